//! An operator's edited cluster file, on its way to being the next revision.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cluster::Config;
use toml_edit::{DocumentMut, value};

use crate::news::{OwnFile, locate_from};
use crate::redis_client::Credentials;

pub struct Edit {
    /// It is read as revision 0, so that it needs no `founding_shards`, and yields to the file in force.
    own: OwnFile,
    as_written: String,
    revision: u32,
}

/// An edit with its numbers filled in.
pub struct Numbered {
    pub text: String,
    /// A checksum of all but the revision.
    pub edition: u32,
}

impl Edit {
    pub fn read(path: &Path) -> Result<Edit> {
        let as_written = Config::read(path)?;
        let unnumbered = as_written.parse().ok().and_then(|mut file: DocumentMut| {
            let revision = file.get("revision")?.as_integer()?.try_into().ok()?;
            file["revision"] = value(0);
            Some((file.to_string(), revision))
        });
        let (text, revision) = unnumbered.unwrap_or((as_written.clone(), 0));
        Ok(Edit { own: OwnFile::with_text(path, text)?, as_written, revision })
    }

    pub fn config(&self) -> &Config {
        &self.own.config
    }

    /// Where the running cluster is. The machines that this edit bans are listed, and count as banned.
    pub fn locate(&self, credentials: &Credentials) -> Result<Config> {
        let mut own = self.own.clone();
        let banned = std::mem::take(&mut own.config.security.banned);
        let mut config = locate_from(&own, Some(credentials), &[])?;
        config.security.banned.extend(banned);
        Ok(config)
    }

    /// It must be a copy of the `present` file. One that has no `edition` to tell that by may have the next number instead.
    pub fn check_follows(&self, present: &Config) -> Result<()> {
        let (path, ours, theirs) = (self.own.path.display(), self.revision, present.revision);
        let next = theirs.checked_add(1).context("the cluster has used up its revisions")?;
        let follows = match &self.own.config.edition {
            None => ours == next || ours == theirs && present.edition.is_none(),
            Some(base) => ours >= theirs && *base == present.edition_of_copies(),
        };
        if follows {
            return Ok(());
        }
        ensure!(
            ours < next || self.own.config.edition.is_some(),
            "{path} says that it is revision {ours}, but {theirs} is in force. If it has all that \
             `waybill config` prints, give it `revision = {next}`"
        );
        bail!("revision {theirs} has been applied, and {path} is not an edit of that. {REDO}")
    }

    pub fn numbered(&self, revision: u32, present: &Config) -> Result<Numbered> {
        let mut file: DocumentMut = self.own.text.parse()?;
        file["revision"] = value(0);
        file["edition"] = value("");
        file["founding_shards"].or_insert(value(present.founding_shards() as i64));
        let edition = crc32fast::hash(file.to_string().as_bytes());
        file["revision"] = value(i64::from(revision));
        file["edition"] = value(format!("{edition:08x}"));
        Ok(Numbered { text: file.to_string(), edition })
    }

    /// Writes the numbers into the operator's file, so that the next edit of it follows this one.
    pub fn save(&self, numbered: &Numbered) -> Result<()> {
        if numbered.text == self.as_written {
            return Ok(());
        }
        let path = &self.own.path;
        ensure!(Config::read(path)? == self.as_written, "{} has changed meanwhile", path.display());
        replace_file(path, &numbered.text)
    }
}

/// What to do about an edit that another has overtaken.
pub const REDO: &str = "Save what `waybill config` prints to a new file beside this one, make your change there, and apply that";

impl Numbered {
    /// Whether it is the file that was last applied. A host may have edited its copy of that since.
    pub fn was_applied_as(&self, present: &Config) -> bool {
        present.edition == Some(format!("{:08x}", self.edition))
    }
}

/// A crash leaves the old file or the new one.
pub(super) fn replace_file(path: &Path, text: &str) -> Result<()> {
    let replace = || {
        let path = fs::canonicalize(path)?;
        let (draft, old) = (path.with_added_extension("draft"), fs::metadata(&path)?);
        // The copy has the file's permissions, which guard its password hashes, and its node must still read it.
        fs::copy(&path, &draft)?;
        let owner = rustix::process::geteuid().is_root().then(|| old.uid());
        chown(&draft, owner, Some(old.gid()))
            .and_then(|()| fs::write(&draft, text))
            .and_then(|()| fs::File::open(&draft)?.sync_all())
            .and_then(|()| fs::rename(&draft, path))
            .inspect_err(|_| _ = fs::remove_file(&draft))
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}
