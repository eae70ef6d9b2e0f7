//! What a node's two sides say to each other. Nothing is encoded, and nothing is lost or reordered.
//!
//! A whole turn's notes are handed over at once, and taken all at once. Their number is bounded by
//! the gateway, which has only so many writes and reads in flight to a shard.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};

use gateway::ReplicaId;
use wire::{Request, Response};

use crate::Wake;
use crate::http::Sample;
use crate::links::LinkId;
use crate::net::hello::Identity;

/// The first three are the gateway's link to the replica of a shard on its own node.
#[expect(clippy::large_enum_variant, reason = "nearly all are requests")]
pub enum ToReplicas {
    Open(usize, LinkId),
    Request(usize, Request),
    Close(usize),
    /// For the replicas to complete and send on.
    Sample(Box<Sample>),
    /// New addresses and certificates.
    Become(Arc<Identity>),
    /// The gateway has left.
    Leave,
    /// Another machine has taken this node's place.
    Retire,
}

/// These can still come for a link that the gateway has closed.
pub enum ToGateway {
    Response(ReplicaId, LinkId, Response),
    Closed(ReplicaId, LinkId),
}

pub struct Sender<T> {
    gathered: Vec<T>,
    shared: Arc<Mutex<Vec<T>>>,
    wake: Option<Wake>,
}

pub struct Receiver<T> {
    shared: Arc<Mutex<Vec<T>>>,
}

/// `wake` is for a receiver on another thread.
pub fn mailbox<T>(wake: Option<Wake>) -> (Sender<T>, Receiver<T>) {
    let shared = Arc::new(Mutex::new(Vec::new()));
    (Sender { gathered: Vec::new(), shared: shared.clone(), wake }, Receiver { shared })
}

impl<T> Sender<T> {
    pub fn gather(&mut self, note: T) {
        self.gathered.push(note);
    }

    /// Returns whether there was anything.
    pub fn hand_over(&mut self) -> bool {
        if self.gathered.is_empty() {
            return false;
        }
        let mut shared = lock(&self.shared);
        let was_empty = shared.is_empty();
        shared.append(&mut self.gathered);
        drop(shared);
        // Otherwise it has been woken already, and has yet to look.
        if was_empty && let Some(wake) = &self.wake {
            wake();
        }
        true
    }
}

impl<T> Receiver<T> {
    /// Moves all that has been handed over into `notes`, which must be empty.
    pub fn take(&self, notes: &mut Vec<T>) {
        mem::swap(&mut *lock(&self.shared), notes);
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.shared).is_empty()
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no holder panics")
}
