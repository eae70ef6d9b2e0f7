//! Numbered files of records, each written once. A log-only replica keeps in these what it has cut from its log and may
//! not yet forget. Its checkpoint says which of them count.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;

use crate::disk::{Disk, list_numbered, numbered};
use crate::{Error, Result, sealed};

const PREFIX: &str = "volume";
const MAGIC: &[u8; 4] = b"WBVO";

#[derive(Message)]
struct Contents {
    #[prost(uint64, tag = "1")]
    number: u64,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    records: Vec<Bytes>,
}

#[derive(Clone)]
pub struct Volumes {
    disk: Arc<dyn Disk>,
}

impl Volumes {
    pub fn on(disk: Arc<dyn Disk>) -> Volumes {
        Volumes { disk }
    }

    /// Makes a volume durable, in place of any that a crash has left with that number.
    pub fn write(&self, number: u64, records: Vec<Bytes>) -> Result<()> {
        let (name, body) = (numbered(PREFIX, number), Contents { number, records }.encode_to_vec());
        sealed::create(&*self.disk, MAGIC, &name, &body)
    }

    pub fn read(&self, number: u64) -> Result<Vec<Bytes>> {
        let name = numbered(PREFIX, number);
        let body =
            sealed::unseal(MAGIC, &name, self.disk.read(&name).map_err(Error::reading(&name))?)?;
        let contents = Contents::decode(body).ok().filter(|it| it.number == number);
        Ok(contents.ok_or_else(|| Error::damaged(&name, "it holds another volume"))?.records)
    }

    /// Deletes all the others.
    pub fn retain(&self, kept: &[u64]) -> Result<()> {
        let mut others = list_numbered(&*self.disk, PREFIX)?;
        others.retain(|it| kept.binary_search(it).is_err());
        let names = others.into_iter().map(|it| numbered(PREFIX, it));
        names
            .into_iter()
            .try_for_each(|name| self.disk.remove(&name).map_err(Error::io("remove", &name)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SimulatedDisk;

    #[test]
    fn a_volume_reads_back_until_it_is_damaged_or_let_go() {
        let disk = Arc::new(SimulatedDisk::default());
        let (volumes, records) = (Volumes::on(disk.clone()), vec![Bytes::from("a"), "bc".into()]);
        (1..=3).for_each(|number| volumes.write(number, records.clone()).unwrap());
        disk.open(&numbered(PREFIX, 3)).unwrap().write_at(12, b"x").unwrap();
        volumes.retain(&[2, 3]).unwrap();
        assert_eq!(volumes.read(2).unwrap(), records);
        assert!(
            [1, 3].into_iter().all(|it| matches!(volumes.read(it), Err(Error::Damaged { .. })))
        );
    }
}
