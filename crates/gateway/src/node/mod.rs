//! What a node has once, however many connections it serves.
//!
//! ```text
//! server        settings and statistics, with the next five
//! calls         how often each command has been called
//! error_counts  how often each error has been given
//! latency       how long commands take
//! slowlog       the latest slow commands
//! load          which keys are hot
//! idle_writes   which writes are likely to change nothing
//! unordered     the held writes that have had an early reply, and that later ones must follow
//! retries       the writes that it could not finish, and whose clients may send them again
//! unfinished    the memory of commands that have not fully arrived
//! topology      what cluster clients are told
//! old_lists     whether such a client's list of masters lacks one
//! pubsub        the subscriptions, and their messages
//! absences      the homes that such lists have lacked
//! notified      the slots whose notifications cluster clients get here, and (notified_lettuces) which hosts hear them
//! tracking      the keys that clients have cached
//! monitors      the connections that watch all commands
//! courier       the steps of a move, on a replica's behalf
//! ```

pub mod absences;
pub mod calls;
pub mod courier;
pub mod error_counts;
mod idle_writes;
mod large_release;
pub mod latency;
pub mod load;
pub mod monitors;
pub mod notified;
mod notified_lettuces;
mod old_lists;
pub mod pubsub;
pub mod releaser;
pub mod retries;
pub mod server;
pub mod slowlog;
pub mod topology;
pub mod tracking;
mod unfinished;
mod unordered;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cluster::ShardId;

use crate::config::Config;
use crate::delivery::confirmations::Confirmations;
use crate::event::{Attempt, Event};
use crate::follow_ups::FollowUps;
use crate::hands::{Hands, OneThread};
use crate::pipeline::Pacer;
use crate::shards::Shards;
use calls::CallCounts;
use pubsub::PubSub;
use server::Server;
use unfinished::Unfinished;

pub struct Node {
    pub server: Server,
    pub shards: Shards,
    pub pacer: Pacer,
    pub idle_writes: idle_writes::IdleWrites,
    pub retries: retries::Retries,
    pub unordered: unordered::Unordered,
    pub confirmations: Confirmations,
    pub pubsub: PubSub,
    pub notified: notified::Notified,
    pub absences: absences::Absences,
    pub follow_ups: FollowUps,
    pub unfinished: Unfinished,
    /// All input of the clients that have not logged in. It has its own limit, so that they evict no user.
    pub strangers: Unfinished,
    /// What the gateway's caller has yet to take.
    pub events: VecDeque<Event>,
    pub attempts: VecDeque<Attempt>,
    /// When links and sessions are next looked at.
    pub next_tick: Duration,
    pub hands: Arc<dyn Hands>,
    /// What this turn's local reads have cost, in estimated nanoseconds.
    pub local_work: u64,
}

impl Node {
    pub fn new(config: Config, seed: u64, calls: CallCounts) -> Node {
        Node {
            shards: Shards::new(&config, seed),
            pacer: Pacer::default(),
            idle_writes: Default::default(),
            retries: Default::default(),
            unordered: Default::default(),
            confirmations: Confirmations::default(),
            pubsub: PubSub::new(&config),
            notified: Default::default(),
            absences: Default::default(),
            follow_ups: FollowUps::default(),
            unfinished: Unfinished::new(config.max_unfinished_bytes()),
            strangers: Unfinished::new(unfinished::STRANGERS_BYTES_MAX),
            events: VecDeque::new(),
            attempts: VecDeque::new(),
            next_tick: Duration::ZERO,
            hands: Arc::new(OneThread(1)),
            local_work: 0,
            server: Server::new(config, calls),
        }
    }

    /// Work is outstanding.
    pub fn tick_soon(&mut self, now: Duration) {
        self.next_tick = self.next_tick.min(now + self.server.config.busy_tick);
    }

    /// A write waits for the shard. The next tick dials other replicas, if that is what it lacks.
    pub fn note_demand(&mut self, now: Duration, shard: ShardId) {
        self.shards.get_mut(shard).note_demand(now);
        self.tick_soon(now);
    }
}
