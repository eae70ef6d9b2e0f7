//! A slot's part in a request that commits in all its slots at once. docs/internals/transactions.md explains the protocol.
//!
//! ```text
//!   a hash's slot     Prepare ─────────────── Settle ── Discard
//!   the queue's slot          Decide ──────── Settle ── Discard
//! ```
//!
//! ```text
//! table      the pledges and the intents
//! by_attempt finds a request in that
//! parts      turns a part into an intent, or runs it
//! promises   a push that goes straight to a waiting worker
//! settling   ends intents, and answers questions about pledges
//! guarding   keeps other commands off the streams that have jobs in doubt
//! ```

mod by_attempt;
mod guarding;
mod parts;
mod promises;
mod settling;
mod table;

pub(super) use table::{Intent, Intents, SavedIntents};
