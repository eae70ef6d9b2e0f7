//! What a gateway tells `waybill lost` of the connections that have taken jobs.

use prost::Message;

use crate::Time;

/// A connection has taken items from a slot between two times, and has not been seen to store them all again.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct LoneTakes {
    #[prost(uint32, tag = "1")]
    pub slot: u32,
    #[prost(message, required, tag = "2")]
    pub first: Time,
    #[prost(message, required, tag = "3")]
    pub last: Time,
    /// It has ended, or nothing that it stores will count any more.
    #[prost(bool, tag = "4")]
    pub is_over: bool,
}
