//! Tells a replica's peers that its process has ended, so that they need not wait for its seal.
//!
//! Each replica has a *watcher*, which is a child of the node. So the node keeps its process id, its
//! signals and its exit code, and whoever supervises it need know of nothing else. A watcher that is dead,
//! paused or out of touch costs only time: the peers then seal the lane, as after a power cut.
//!
//! ```text
//! page      the memory that the two share: the latest last word, and a lock that the node's end releases
//! keeper    the node's thread that holds that lock, and keeps a watcher running
//! watcher   the child, and its link to each peer
//! ```
//!
//! `journal/last-word.md` has the designs that were weighed.

mod keeper;
mod page;
mod watcher;

use std::path::Path;

use cluster::ShardId;
use order::Order;

use self::keeper::Keeper;
pub use self::watcher::watch;

/// Gives the replica a watcher for as long as it lives. `path` is that of the cluster file.
pub fn attach(order: &mut Order, path: &Path, node: &str, shard: ShardId) {
    // A smaller shard cannot go on without any of its replicas. Nobody waits for a log-only one.
    if order.replicas() < 3 || order.is_log_only() {
        return;
    }
    match Keeper::start(path, node, shard) {
        Ok(mut keeper) => order.leave_last_words_with(move |word| keeper.leave(&word)),
        Err(error) => keeper::warn_unwatched(shard, &format!("cannot start ({error})")),
    }
}
