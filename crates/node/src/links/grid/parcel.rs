//! A frame that can take either way.
//!
//! ```text
//! 0: u8 | content: u8 | is for host: u8 | gateway: u16 | host: u16 | token: u64
//!       | number: u64 | received: u64 | message                                  (little-endian)
//! ```
//!
//! No request or response begins with a zero, so a link can carry parcels and bare messages.

use bytes::{Buf, BufMut, Bytes};

pub const HEADER_BYTES: usize = 31;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Content {
    Message,
    /// Only says what has been received.
    Confirmation,
    /// Asks for an echo with the same number, to learn whether the grid works.
    Probe,
    Echo,
    /// The gateway has left the grid, and the host should too.
    Retreat,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Address {
    pub is_for_host: bool,
    pub gateway: u16,
    pub host: u16,
    /// Drawn for each link, so that a parcel that outlives its link is not taken by the next.
    pub token: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Header {
    pub content: Content,
    pub address: Address,
    pub number: u64,
    /// The sender has all of the other end's messages up to this one.
    pub received: u64,
}

#[derive(Clone, Debug)]
pub struct Parcel {
    pub header: Header,
    /// With the header.
    pub frame: Bytes,
}

pub fn is_parcel(frame: &[u8]) -> bool {
    frame.first() == Some(&0)
}

impl Address {
    pub fn destination(&self) -> usize {
        usize::from(if self.is_for_host { self.host } else { self.gateway })
    }

    pub fn reversed(self) -> Address {
        Address { is_for_host: !self.is_for_host, ..self }
    }
}

impl Parcel {
    /// `fill` appends a message of `length` bytes.
    pub fn new(header: Header, length: usize, fill: impl FnOnce(&mut Vec<u8>)) -> Parcel {
        let Header { content, address, number, received } = header;
        let mut frame = Vec::with_capacity(HEADER_BYTES + length);
        frame.put_slice(&[0, content as u8, address.is_for_host.into()]);
        frame.put_u16_le(address.gateway);
        frame.put_u16_le(address.host);
        [address.token, number, received].into_iter().for_each(|word| frame.put_u64_le(word));
        fill(&mut frame);
        Parcel { header, frame: frame.into() }
    }

    pub fn decode(frame: Bytes) -> Result<Parcel, &'static str> {
        use Content::*;
        const MALFORMED: &str = "it sent a malformed parcel";
        let Some([0, content, is_for_host @ (0 | 1), rest @ ..]) = frame.get(..HEADER_BYTES) else {
            return Err(MALFORMED);
        };
        let contents = [Message, Confirmation, Probe, Echo, Retreat];
        let (content, mut rest) = (*contents.get(usize::from(*content)).ok_or(MALFORMED)?, rest);
        let (gateway, host, token) = (rest.get_u16_le(), rest.get_u16_le(), rest.get_u64_le());
        let address = Address { is_for_host: *is_for_host == 1, gateway, host, token };
        let (number, received) = (rest.get_u64_le(), rest.get_u64_le());
        Ok(Parcel { header: Header { content, address, number, received }, frame })
    }

    pub fn into_message(mut self) -> Bytes {
        self.frame.advance(HEADER_BYTES);
        self.frame
    }
}
