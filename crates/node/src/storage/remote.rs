//! How a thread reaches the replica: by having the event loop run a closure for it.

use std::sync::mpsc;

use anyhow::Context;
use order::Now;
use replica::Replica;

use super::Storage;
use crate::Wake;

/// What a closure may use. The loop serves no one meanwhile, so it must be quick.
pub(crate) struct Turn<'a> {
    pub now: Now,
    pub replica: &'a mut Replica,
    pub storage: &'a mut Storage,
}

pub(super) type Task = Box<dyn FnOnce(Turn) -> anyhow::Result<()> + Send>;

#[derive(Clone)]
pub(crate) struct Remote {
    tasks: mpsc::Sender<Task>,
    wake: Wake,
}

impl Remote {
    pub(super) fn new(wake: Wake) -> (Remote, mpsc::Receiver<Task>) {
        let (tasks, receiver) = mpsc::channel();
        (Remote { tasks, wake }, receiver)
    }

    /// Runs `task` on the loop, without waiting for it.
    pub fn post(&self, task: impl FnOnce(Turn) + Send + 'static) {
        self.send(Box::new(|turn| {
            task(turn);
            Ok(())
        }));
    }

    /// Runs `task` on the loop, and waits for its result.
    pub fn call<T: Send + 'static>(
        &self,
        task: impl FnOnce(Turn) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (sender, result) = mpsc::channel();
        self.post(move |turn| drop(sender.send(task(turn))));
        result.recv().context("the node is stopping")
    }

    /// Stops the node, because its disk can no longer be trusted to keep what we write.
    pub fn fail(&self, error: store::Error) {
        let advice = "the disk has failed; nothing acknowledged is lost: mend or replace it";
        self.stop(anyhow::Error::new(error).context(advice));
    }

    /// Ends the node's loop with this error.
    pub fn stop(&self, error: anyhow::Error) {
        self.send(Box::new(move |_| Err(error)));
    }

    fn send(&self, task: Task) {
        if self.tasks.send(task).is_ok() {
            (self.wake)();
        }
    }
}
