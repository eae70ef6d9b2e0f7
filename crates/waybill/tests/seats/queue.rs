//! A job queue that runs through one node while seats change hands, and must lose and repeat nothing.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use lab::Client;
use resp::Reply;

use crate::common::{TestCluster, eventually};

pub struct Queue<'a> {
    cluster: &'a TestCluster,
    node: &'a str,
    key: String,
    is_over: AtomicBool,
    done: AtomicUsize,
    failures: AtomicUsize,
}

impl Queue<'_> {
    /// Runs `scene` under a queue in `shard`. Returns how many of the queue's commands failed.
    pub fn under(
        cluster: &TestCluster,
        node: &str,
        shard: usize,
        scene: impl FnOnce(&Queue),
    ) -> usize {
        let tag = lab::local::key_in_shard("jobs", shard, cluster.shards());
        let (is_over, done, failures) = Default::default();
        let queue = Queue { cluster, node, key: format!("{{{tag}}}"), is_over, done, failures };
        thread::scope(|scope| {
            scope.spawn(|| queue.work());
            let _end = End(&queue.is_over);
            queue.goes_on();
            scene(&queue);
            queue.goes_on();
        });
        cluster.assert_replicas_agree();
        queue.failures.into_inner()
    }

    /// Waits until jobs that were pushed after this call have been popped.
    pub fn goes_on(&self) {
        let before = self.done.load(SeqCst);
        eventually("more jobs", || (self.done.load(SeqCst) > before + 2 * BACKLOG).then_some(()));
    }

    /// The list is never empty, so a shard that forgot anything would give the wrong job.
    fn work(&self) {
        let mut client = None;
        for job in 0.. {
            let length = self.once(&mut client, job, &["RPUSH", &self.key, &job.to_string()]);
            assert_eq!(length, Reply::Integer(job.min(BACKLOG) as i64 + 1));
            if let Some(oldest) = job.checked_sub(BACKLOG) {
                let popped = self.once(&mut client, job, &["LPOP", &self.key]);
                assert_eq!(popped, Reply::bulk(oldest.to_string()));
            }
            self.done.store(job, SeqCst);
            if self.is_over.load(SeqCst) {
                return;
            }
        }
    }

    fn once(&self, client: &mut Option<Client>, job: usize, command: &[&str]) -> Reply {
        let id = format!("{}{}{job}", self.key, command[0]);
        let words = [&["WB.ONCE", &id], command].concat();
        eventually(&id, || {
            *client = client.take().or_else(|| self.cluster.connect(self.node).ok());
            match client.as_mut().map(|it| it.call(&words)) {
                Some(Ok(Reply::Error(why))) => {
                    assert!(why.starts_with("TRYAGAIN") || why.starts_with("UNKNOWN"), "{why}");
                }
                Some(Ok(reply)) => return Some(reply),
                _ => *client = None,
            }
            self.failures.fetch_add(1, SeqCst);
            None
        })
    }
}

const BACKLOG: usize = 3;

/// Ends the queue even if its scene fails.
struct End<'a>(&'a AtomicBool);

impl Drop for End<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
