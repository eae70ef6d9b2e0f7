//! A check of a cluster that someone else runs and breaks.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lab::system::{Interrupt, raise_file_limit};
use lab::{Login, Node};

use crate::clients::{Endpoints, Load, Route};
use crate::keys::Keys;
use crate::overtime::wait_for_evidence;
use crate::record::Recorder;
use crate::settle::Survey;

pub struct Remote {
    pub nodes: Vec<Node>,
    /// The keys to use. All recorders of one run have the same.
    pub keys: Keys,
    pub login: Login,
}

impl Remote {
    /// Runs `clients` clients that are at home in `region`, or in all.
    pub fn record(
        &self,
        path: &Path,
        clients: usize,
        route: Route,
        region: Option<String>,
        duration: Duration,
        interrupt: &Interrupt,
    ) -> Result<()> {
        raise_file_limit();
        let recorder = Recorder::create(path)?;
        let load = Load {
            recorder: &recorder,
            nodes: self.nodes.clone(),
            endpoints: Endpoints::plain(&self.nodes),
            route,
            keys: self.keys.clone(),
            login: self.login.clone(),
            clients,
            region,
            seed: rand::random(),
            is_waybill: true,
            hang_ups: true,
            resends: true,
            knows_faults: false,
            flushes: false,
        };
        load.run(|| {
            wait_until(Instant::now() + duration, interrupt);
            wait_for_evidence(&recorder, interrupt)
        })?;
        recorder.finish()
    }

    /// Records the final state. Every recorder must have finished, and every fault have ended.
    pub fn settle(&self, path: &Path) -> Result<()> {
        let recorder = Recorder::create(path)?;
        let Remote { nodes, keys, login } = self;
        Survey { nodes, keys, login, is_waybill: true }.record(&recorder);
        recorder.finish()
    }
}

pub(crate) fn wait_until(deadline: Instant, interrupt: &Interrupt) {
    while Instant::now() < deadline && !interrupt.is_raised() {
        thread::sleep(Duration::from_millis(50));
    }
}
