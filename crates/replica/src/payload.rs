//! What an envelope carries, and what it must not. Once one has committed, every replica has to
//! apply it, and again at each replay of its log. So it is checked before any of them holds it.

use bytes::Bytes;
use prost::Message;
use wire::Batch;

/// Far more than a gateway's batch leaves out.
const REPEATED_BYTES_MAX: usize = 4 << 20;

#[derive(Message)]
pub struct Payload {
    #[prost(message, repeated, tag = "1")]
    pub batches: Vec<Batch>,
    /// Bytes of state above which ops that add data are void. Gateways stop well before, but not
    /// at once, and a short command can add megabytes. It travels here so that replicas agree.
    #[prost(uint64, optional, tag = "2")]
    pub memory_limit: Option<u64>,
    /// [`crate::Config::max_outbox_bytes`], for the same reason.
    #[prost(uint64, optional, tag = "3")]
    pub outbox_limit: Option<u64>,
}

/// For a gateway's batch.
pub fn check_batch(batch: &Batch) -> Result<(), &'static str> {
    let is_modest = batch.repeated_bytes() <= REPEATED_BYTES_MAX;
    is_modest.then_some(()).ok_or("a batch that expands beyond reason")
}

/// For a peer's envelope.
pub fn check(payload: Bytes) -> Result<(), &'static str> {
    let payload = Payload::decode(payload).or(Err("something other than batches"))?;
    payload.batches.iter().try_for_each(check_batch)
}
