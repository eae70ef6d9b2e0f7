//! Saves the news on a thread of its own, so that a disk which hangs cannot keep a machine from hearing more.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use cluster::News;

use super::OwnFile;

/// A save that takes longer counts as failed until it ends.
const SAVE_WITHIN: Duration = Duration::from_secs(5);
const HANGS: &str = "the disk does not finish writing the news";

#[derive(Default)]
pub struct Saver {
    overdue: Option<(Arc<News>, mpsc::Receiver<Result<()>>)>,
}

impl Saver {
    pub fn save(&mut self, own: &OwnFile, name: &str, news: &Arc<News>) -> Result<()> {
        if let Some((earlier, ended)) = &self.overdue {
            let (outcome, is_same) = (ended.try_recv().ok().context(HANGS)?, earlier == news);
            self.overdue = None;
            if is_same {
                return outcome;
            }
        }
        let ((end, ended), own, name, saved) =
            (mpsc::channel(), own.clone(), name.to_owned(), news.clone());
        let save = move || drop(end.send(own.save_news(&name, &saved)));
        thread::Builder::new().name("news-save".into()).spawn(save)?;
        let outcome = ended.recv_timeout(SAVE_WITHIN).ok();
        self.overdue = outcome.is_none().then(|| (news.clone(), ended));
        outcome.context(HANGS)?
    }
}
