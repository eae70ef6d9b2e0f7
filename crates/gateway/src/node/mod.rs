//! What a node has once, however many connections it serves.
//!
//! ```text
//! server        settings and statistics, with the next five
//! calls         how often each command has been called
//! error_counts  how often each error has been given
//! latency       how long commands take
//! slowlog       the latest slow commands
//! load          which keys are hot
//! topology      what cluster clients are told
//! old_lists     whether such a client's list of masters lacks one
//! pubsub        the subscriptions, and their messages
//! courier       the steps of a move, on a replica's behalf
//! ```

pub mod calls;
pub mod courier;
pub mod error_counts;
pub mod latency;
pub mod load;
mod old_lists;
pub mod pubsub;
pub mod server;
pub mod slowlog;
pub mod topology;
