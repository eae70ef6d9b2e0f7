//! Searches one replica's history for another node, on the thread of its transfer link.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, Result, ensure};
use cluster::ShardId;
use host::history::{Found, Query, Question, View};

use super::legacies::inherit;
use crate::storage::{Host, Turn};

/// So that searches leave cores for the loops, and transfer links for peers that catch up.
const SEARCHES_MAX: usize = 4;
/// A replica that takes longer to apply all writes that came before a query counts as behind.
const CATCH_UP_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Searcher {
    /// Each search holds a clone.
    running: Arc<()>,
}

impl Searcher {
    pub fn search(&self, host: &Host, query: &Query) -> Result<Found> {
        let running = self.running.clone();
        ensure!(Arc::strong_count(&running) <= 1 + SEARCHES_MAX, "it is busy with other searches");
        if let Some(Question::Inherit(shard)) = query.question {
            inherit(host, ShardId(shard as usize))?;
        }
        let mut found =
            host.history.search(query, Some(&current_view(host)?)).map_err(Error::msg)?;
        found.awaits_peers |= host.legacies.may_lack_any();
        host.alarms.tell(query, &mut found);
        if let Some(Question::LoneTakes(asked)) = &query.question {
            found.lone_takes = host.takes.ask(&asked.slots)?;
        }
        Ok(found)
    }
}

fn current_view(host: &Host) -> Result<View> {
    let awaited = host.remote.call(|Turn { now, replica, storage }| {
        let order = replica.order();
        let now = order.clock(now).max(order.applied_time().next());
        let is_current = replica.is_serving() && order.hears_majority();
        is_current.then(|| (now, storage.snapshots.at(replica, now)))
    })?;
    if let Some((now, awaited)) = awaited
        && let Ok(snapshot) = awaited.recv_timeout(CATCH_UP_WAIT)
    {
        return Ok(View { snapshot, now, is_behind: false });
    }
    host.remote.call(|Turn { replica, .. }| View {
        snapshot: replica.snapshot(),
        now: replica.order().applied_time(),
        is_behind: true,
    })
}
