//! What the two ends of a link send each other. Messages are numbered from zero in each direction.

use bytes::Bytes;
use prost::Message;

use crate::Error;

/// The first byte of a control frame. No message begins with it.
const CONTROL: u8 = 0xFF;

/// A random name for one QUIC connection, and the right to open it.
pub(crate) type Permit = [u8; 16];

/// Whether a frame on a link's TCP connection is the transport's own, and not a message.
pub fn is_control(frame: &[u8]) -> bool {
    frame.first() == Some(&CONTROL)
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub(crate) enum Control {
    #[prost(message, tag = "1")]
    Invitation(Invitation),
    /// The sender has given up the QUIC connection that has this permit.
    #[prost(bytes, tag = "2")]
    Ended(Bytes),
    /// The next message on TCP has this number. Those in between went by QUIC alone.
    #[prost(uint64, tag = "3")]
    Skip(u64),
    /// The sender has received this many messages.
    #[prost(uint64, tag = "4")]
    Received(u64),
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Invitation {
    #[prost(bytes = "bytes", tag = "1")]
    pub permit: Bytes,
    /// The acceptor's throwaway certificate. It is empty in a cluster that has certificates.
    #[prost(bytes = "bytes", tag = "2")]
    pub certificate: Bytes,
}

#[derive(Clone, PartialEq, prost::Message)]
struct ControlFrame {
    #[prost(oneof = "Control", tags = "1, 2, 3, 4")]
    control: Option<Control>,
}

impl Control {
    pub fn into_frame(self) -> Bytes {
        let mut frame = vec![CONTROL];
        self.encode(&mut frame);
        frame.into()
    }

    /// A frame of a kind that this release does not know gives `None`.
    pub fn from_frame(frame: Bytes) -> Result<Option<Control>, Error> {
        let frame = ControlFrame::decode(frame.slice(1..));
        Ok(frame.map_err(|_| Error::Malformed("a damaged control frame"))?.control)
    }
}

/// The QUIC stream is a series of these, each after its length.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Record {
    /// The number of this message, or of the next if there is none.
    #[prost(uint64, tag = "1")]
    pub number: u64,
    /// The sender has read the opposite stream up to the message of this number.
    #[prost(uint64, tag = "2")]
    pub seen: u64,
    /// It is empty in a record that only confirms.
    #[prost(bytes = "bytes", tag = "3")]
    pub message: Bytes,
    /// See [`crate::patches`] for these two.
    #[prost(bool, tag = "4")]
    pub is_patch: bool,
    #[prost(bool, tag = "5")]
    pub asks_for_patches: bool,
    /// And [`crate::compression`] for these. Only a connection's first record says the second.
    #[prost(bool, tag = "20")]
    pub is_compressed: bool,
    #[prost(bool, tag = "21")]
    pub takes_compressed: bool,
}

/// A QUIC datagram: some parity, or else a repeat of a part of the stream.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Datagram {
    /// Where in the stream the group or the repeated part begins.
    #[prost(uint64, tag = "1")]
    pub offset: u64,
    #[prost(message, optional, tag = "2")]
    pub shape: Option<Shape>,
    /// Which of the group's parity blocks comes first in `bytes`.
    #[prost(uint32, tag = "3")]
    pub first_block: u32,
    #[prost(bytes = "bytes", tag = "4")]
    pub bytes: Bytes,
}

impl Datagram {
    /// The most that its encoding adds to `bytes`.
    pub const HEADER_BYTES_MAX: usize = 28;
}

/// How a group is laid out. [`crate::parity`] has a picture.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Shape {
    /// The bytes of the stream that it covers.
    #[prost(uint32, tag = "1")]
    pub length: u32,
    #[prost(uint32, tag = "2")]
    pub columns: u32,
    #[prost(uint32, tag = "3")]
    pub parity_rows: u32,
}
