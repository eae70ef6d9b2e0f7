//! One Waybill process: the sockets, timers and files around a gateway and its replicas.
//!
//! One thread owns the gateway, every hosted replica and every client (see `event_loop`), so a
//! read of a local key crosses no thread and takes no lock. Whatever can block has a thread of its
//! own and wakes the loop when it is done: fsyncs, checkpoints, transfers, password hashes and
//! name look-ups. So may the links to other nodes, if there are cores to spare.
//!
//! ```text
//! start        listeners, limits and recovery, up to the first turn
//! event_loop   a turn: read, advance, write
//! clients      client sockets, and whether a pop's reply was delivered
//! links        connections to other nodes
//! hosted       one replica, with its storage and the gateways that use it
//! storage      a replica's log and checkpoints
//! transfer     checkpoints between replicas
//! backup       backups, restores, and recovery from one disk
//! passwords    hashing them, off the loop
//! story        a replica's seals and rejoins, as log lines
//! http         reports, metrics, health and the live page
//! net          sockets, TLS, frames and the hello
//! ```

pub mod backup;
pub mod certificates;
mod clients;
mod clock;
mod event_loop;
mod hosted;
pub mod http;
pub mod init;
mod links;
pub mod net;
mod passwords;
mod poller;
mod settings;
mod slow;
mod start;
pub mod storage;
mod story;
mod transfer;

pub use event_loop::Retired;
pub use passwords::hash_password;
pub use start::run;

/// Makes the loop take a turn.
type Wake = std::sync::Arc<dyn Fn() + Send + Sync>;
