//! The jobs in doubt that a node could tell no ledger of before it stopped. They wait in its folder for its next start.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gateway::Gateway;
use prost::Message;
use tracing::warn;
use wire::Recalled;

#[derive(Message)]
struct Saved {
    #[prost(message, repeated, tag = "1")]
    jobs: Vec<Recalled>,
}

pub struct Unlisted {
    path: PathBuf,
    /// The file is from the last stop, and goes once the ledgers have its jobs.
    is_pending: bool,
}

impl Unlisted {
    pub fn load(folder: &Path, gateway: &mut Gateway) -> Result<Unlisted> {
        let path = folder.join("unlisted-jobs");
        let context = || format!("cannot read the jobs in doubt in {}", path.display());
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(context)?,
        };
        match Saved::decode(&bytes[..]) {
            Ok(saved) => gateway.list_jobs(saved.jobs),
            Err(error) => warn!("{}, so they are only in the history: {error}", context()),
        }
        Ok(Unlisted { path, is_pending: gateway.has_unlisted_jobs() })
    }

    pub fn review(&mut self, gateway: &Gateway) {
        if self.is_pending && !gateway.has_unlisted_jobs() {
            self.is_pending = false;
            if let Err(error) = fs::remove_file(&self.path) {
                warn!("cannot delete {}: {error}", self.path.display());
            }
        }
    }

    pub fn save(&mut self, gateway: &Gateway) {
        let saved = Saved { jobs: gateway.unlisted_jobs() };
        let (jobs, staged) = (saved.jobs.len(), self.path.with_extension("new"));
        if jobs == 0 {
            return self.review(gateway);
        }
        let written = fs::File::create(&staged)
            .and_then(|mut file| file.write_all(&saved.encode_to_vec()).and(file.sync_all()))
            .and_then(|()| fs::rename(&staged, &self.path))
            .and_then(|()| fs::File::open(self.path.with_file_name("."))?.sync_all());
        match written {
            Ok(()) => warn!(jobs, "some jobs in doubt will be listed when this node starts again"),
            Err(error) => warn!(jobs, "some jobs in doubt are only in the history: {error}"),
        }
    }
}
