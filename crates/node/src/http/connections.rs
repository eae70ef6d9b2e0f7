//! Bounds the HTTP port's connections without ever making a new one wait.
//!
//! A balancer's health check must get in however many sockets others hold open. So when the port is
//! full, an old connection is closed to make room: first one that has not sent its request.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::task::{JoinHandle, yield_now};

pub const CONNECTIONS_MAX: usize = 256;

/// The newest connections are spared, since their requests may be on the way.
const SPARED: usize = CONNECTIONS_MAX / 2;

#[derive(Default)]
pub struct Connections {
    oldest_first: VecDeque<Connection>,
}

struct Connection {
    task: JoinHandle<()>,
    has_asked: Arc<AtomicBool>,
}

impl Connections {
    /// Spawns a connection's task, which must set the flag once it has read a request.
    pub async fn admit<Task>(&mut self, serve: impl FnOnce(Arc<AtomicBool>) -> Task)
    where
        Task: Future<Output = ()> + Send + 'static,
    {
        self.oldest_first.retain(|connection| !connection.task.is_finished());
        if self.oldest_first.len() >= CONNECTIONS_MAX {
            let mut older = self.oldest_first.range(..CONNECTIONS_MAX - SPARED);
            let silent = older.position(|connection| !connection.has_asked.load(Ordering::Relaxed));
            self.oldest_first.remove(silent.unwrap_or(0)).expect("the port is full").task.abort();
        }
        let has_asked = Arc::new(AtomicBool::new(false));
        let task = tokio::spawn(serve(has_asked.clone()));
        self.oldest_first.push_back(Connection { task, has_asked });
        // The other tasks read their requests, or close their sockets, before the next is accepted.
        yield_now().await;
    }
}
