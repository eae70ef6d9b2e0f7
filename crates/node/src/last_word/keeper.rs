//! The node's side: a thread that holds the page's lock, and keeps a watcher running.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use cluster::ShardId;
use tracing::warn;

use super::page::Page;
use super::watcher;

/// How often the watcher is looked at, and replaced if it has ended.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// To drop this ends the watcher, with nothing said.
pub struct Keeper {
    page: Arc<Page>,
    _in_use: mpsc::Sender<()>,
}

impl Keeper {
    pub fn start(path: &Path, node: &str, shard: ShardId) -> io::Result<Keeper> {
        let page = Arc::new(Page::create()?);
        // That is this very program, even if its file has since been replaced.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(watcher::NAME).args(["watch", "--", node, &shard.to_string()]).arg(path);
        // Whoever reads the node's output to its end must not have to wait for a second writer.
        command.stdin(page.share()?).stdout(Stdio::null()).stderr(Stdio::null());
        let (in_use, dropped) = mpsc::channel();
        let keeper = Keeper { page: page.clone(), _in_use: in_use };
        thread::Builder::new().name(format!("keeper-{shard}")).spawn(move || {
            let _life = page.lock().expect("nobody else has the page yet");
            keep_running(&mut command, shard, &dropped);
        })?;
        Ok(keeper)
    }

    pub fn leave(&mut self, word: &[u8]) {
        assert!(self.page.leave(word), "this replica's last word has been sent");
    }
}

fn keep_running(command: &mut Command, shard: ShardId, dropped: &Receiver<()>) {
    let (mut watcher, mut last_trouble) = (command.spawn(), None);
    while dropped.recv_timeout(CHECK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
        let trouble = match watcher.as_mut().map(Child::try_wait) {
            Ok(Ok(None)) => None,
            Ok(Ok(Some(status))) => Some(format!("has ended ({status})")),
            Ok(Err(error)) => Some(format!("is lost ({error})")),
            Err(error) => Some(format!("cannot start ({error})")),
        };
        if let Some(trouble) = &trouble {
            if last_trouble.as_ref() != Some(trouble) {
                warn_unwatched(shard, trouble);
            }
            watcher = command.spawn();
        }
        last_trouble = trouble;
    }
    if let Ok(mut watcher) = watcher {
        _ = watcher.kill().and_then(|()| watcher.wait());
    }
}

pub fn warn_unwatched(shard: ShardId, trouble: &str) {
    warn!(
        event = "watcher_ended",
        %shard,
        "the replica's watcher {trouble}. Until one runs, a crash of this node would hold its \
         peers up for as long as a power cut does"
    );
}
