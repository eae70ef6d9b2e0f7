//! One flat folder of files: all that the log and the checkpoints ask of a file system.

mod real;
mod simulated;

use std::io;

use bytes::Bytes;

pub use real::RealDisk;
pub use simulated::SimulatedDisk;

/// A folder. Creating, renaming and removing are durable only after [`Disk::sync_folder`].
pub trait Disk: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, in place of any other of that name.
    fn create(&self, name: &str) -> io::Result<Box<dyn File>>;
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Atomically replaces `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync_folder(&self) -> io::Result<()>;

    /// How many more bytes the file system has room for.
    fn free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    /// The whole of a file.
    fn read(&self, name: &str) -> io::Result<Bytes> {
        let file = self.open(name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes)?;
        Ok(bytes.into())
    }
}

/// An open file. Writing and truncating are durable only after [`File::sync`].
pub trait File: Send {
    fn size(&self) -> io::Result<u64>;
    /// Fills all of `buffer`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&mut self, size: u64) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;

    /// Lengthens it to `size` with zeroes, which can later be written over on a full disk.
    fn allocate(&mut self, size: u64) -> io::Result<()> {
        write_zeroes(self, size)
    }

    /// Has the system begin to write out what is not yet synced, without waiting, and drop the rest from its cache.
    fn write_back(&mut self) {}
}

fn write_zeroes(file: &mut (impl File + ?Sized), size: u64) -> io::Result<()> {
    let start = file.size()?;
    file.write_at(start, &vec![0; size.saturating_sub(start) as usize])
}

pub(crate) fn exists(disk: &dyn Disk, name: &str) -> crate::Result<bool> {
    let names = disk.list().map_err(crate::Error::io("list", "the folder"))?;
    Ok(names.iter().any(|it| it == name))
}

/// The size of a file that must be there.
pub(crate) fn size_of(disk: &dyn Disk, name: &str) -> crate::Result<u64> {
    disk.open(name).and_then(|file| file.size()).map_err(crate::Error::reading(name))
}

/// A file name that sorts by `number`.
pub(crate) fn numbered(prefix: &str, number: u64) -> String {
    format!("{prefix}-{number:016x}")
}

/// The numbers of the files that [`numbered`] named with `prefix`, ascending.
pub(crate) fn list_numbered(disk: &dyn Disk, prefix: &str) -> crate::Result<Vec<u64>> {
    let number_of = |name: &String| {
        let number = u64::from_str_radix(name.rsplit_once('-')?.1, 16).ok()?;
        (*name == numbered(prefix, number)).then_some(number)
    };
    let names = disk.list().map_err(crate::Error::io("list", "the folder"))?;
    let mut numbers: Vec<u64> = names.iter().filter_map(number_of).collect();
    numbers.sort_unstable();
    Ok(numbers)
}
