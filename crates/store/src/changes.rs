//! Changes to a data folder that take effect together, though each is a step of its own.
//!
//! The steps are first written down, in the file `changes`. From then on they will all be taken: if the process dies,
//! by the next one that opens the folder. The list is shortened after each, so only the last can be repeated.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use prost::Message;

use crate::disk::{Disk, RealDisk};
use crate::{Error, Result, sealed};

const NAME: &str = "changes";
const MAGIC: &[u8; 4] = b"WBCH";

/// Nothing happens before [`Changes::carry_out`].
pub struct Changes {
    folder: PathBuf,
    list: List,
}

#[derive(Message)]
struct List {
    #[prost(message, repeated, tag = "1")]
    steps: Vec<Step>,
    #[prost(bytes, tag = "2")]
    label: Vec<u8>,
}

/// It removes the path, unless it has a source or contents. Paths begin at the data folder.
#[derive(Message)]
struct Step {
    #[prost(string, tag = "1")]
    path: String,
    #[prost(string, optional, tag = "2")]
    source: Option<String>,
    #[prost(bytes, optional, tag = "3")]
    contents: Option<Vec<u8>>,
}

impl Changes {
    /// Only the holder of the folder's lock may make any.
    pub(crate) fn new(folder: &Path) -> Changes {
        Changes { folder: folder.into(), list: List::default() }
    }

    /// Every path must lie in the data folder.
    pub fn write(&mut self, path: &Path, contents: Vec<u8>) {
        self.list.steps.push(Step { contents: Some(contents), ..self.step(path) });
    }

    /// Of a file or a folder, which need not exist.
    pub fn remove(&mut self, path: &Path) {
        self.list.steps.push(self.step(path));
    }

    /// It is passed over if there is no `source`.
    pub(crate) fn rename(&mut self, source: &Path, path: &Path) {
        self.list.steps.push(Step { source: Some(self.step(source).path), ..self.step(path) });
    }

    /// A file as the writes and removals so far will leave it.
    pub fn read(&self, path: &Path) -> io::Result<Option<Vec<u8>>> {
        let own = self.step(path).path;
        match self.list.steps.iter().rfind(|it| it.path == own) {
            Some(step) => Ok(step.contents.clone()),
            None => unless_absent(fs::read(path)),
        }
    }

    /// The `label` is for whoever has to [finish](crate::Folder::finish_changes) them.
    pub fn carry_out(mut self, label: Vec<u8>) -> Result<()> {
        self.list.label = label;
        self.save()?;
        self.take_steps()
    }

    pub(crate) fn are_pending(folder: &Path) -> bool {
        folder.join(NAME).exists()
    }

    /// Returns the label of those that were interrupted, if any were.
    pub(crate) fn finish(folder: &Path) -> Result<Option<Vec<u8>>> {
        let file = unless_absent(fs::read(folder.join(NAME))).map_err(Error::io("read", NAME))?;
        let Some(file) = file else { return Ok(None) };
        let list = List::decode(sealed::unseal(MAGIC, NAME, file.into())?);
        let list = list.map_err(|why| Error::unintelligible(NAME, why))?;
        let label = list.label.clone();
        Changes { folder: folder.into(), list }.take_steps().map(|()| Some(label))
    }

    fn step(&self, path: &Path) -> Step {
        let inside = path.strip_prefix(&self.folder).expect("it is in the data folder");
        Step { path: inside.display().to_string(), ..Step::default() }
    }

    fn take_steps(mut self) -> Result<()> {
        while !self.list.steps.is_empty() {
            let step = self.list.steps.remove(0);
            step.take(&self.folder).map_err(Error::io("change", &step.path))?;
            self.save()?;
        }
        let end = Step { path: NAME.into(), ..Step::default() };
        end.take(&self.folder).map_err(Error::io("delete", NAME))
    }

    fn save(&self) -> Result<()> {
        let file = sealed::seal(MAGIC, &self.list.encode_to_vec());
        replace_file(&self.folder.join(NAME), &file).map_err(Error::io("write", NAME))
    }
}

impl Step {
    fn take(&self, folder: &Path) -> io::Result<()> {
        let path = folder.join(&self.path);
        if let Some(contents) = &self.contents {
            return replace_file(&path, contents);
        } else if let Some(source) = self.source.as_ref().map(|it| folder.join(it)) {
            if source.try_exists()? {
                fs::rename(&source, &path)?;
            }
            sync_parent(&source)?;
        } else if let Some(found) = unless_absent(path.symlink_metadata())? {
            if found.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) }?;
        }
        sync_parent(&path)
    }
}

/// Writes a private file durably. A crash leaves the old one or the new one.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let (folder, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidFilename)?;
    let (disk, name) = (RealDisk::new(&Path::new(".").join(folder))?, name.to_string_lossy());
    let draft = format!("{name}.draft");
    let mut file = disk.create(&draft)?;
    file.write_at(0, contents)?;
    file.sync()?;
    disk.rename(&draft, &name)?;
    disk.sync_folder()
}

fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = unless_absent(fs::File::open(path.with_file_name(".")))?;
    parent.map_or(Ok(()), |it| it.sync_all())
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
