//! The record of whole restores after which a cluster has gone on with its archive. Each is an empty object:
//!
//! ```text
//! CLUSTER/restores/DATE_BACKUPDATE
//! ```

use bytes::Bytes;
use order::Time;

use crate::Store;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PastRestore {
    /// When `restore` ran, by one host's wall clock.
    pub date: Time,
    /// The moment to which it went back.
    pub backup_date: Time,
}

impl PastRestore {
    pub fn record(self, store: &dyn Store, cluster: &str) -> Result<(), String> {
        let [date, backup_date] = [self.date, self.backup_date].map(Time::nanos);
        store.put(&format!("{}/{date}_{backup_date}", folder(cluster)), Bytes::new())
    }

    /// The earliest is first. Several nodes record each, and the first of those counts.
    pub fn list(store: &dyn Store, cluster: &str) -> Result<Vec<PastRestore>, String> {
        let time = |text: &str| text.parse().ok().map(Time::from_nanos);
        let parse = |(name, _): (String, u64)| {
            let (date, backup_date) = name.rsplit('/').next()?.split_once('_')?;
            Some(PastRestore { date: time(date)?, backup_date: time(backup_date)? })
        };
        let mut all = Vec::from_iter(store.list(&folder(cluster))?.into_iter().filter_map(parse));
        all.sort();
        all.dedup_by_key(|it| it.backup_date);
        Ok(all)
    }
}

/// The `cluster` is empty if the store was opened at its folder.
fn folder(cluster: &str) -> String {
    format!("{cluster}/restores").trim_start_matches('/').into()
}
