//! What a connection's traffic shows of where its pipelines begin.
//!
//! An *exchange* begins with input from a client that has been sent the answer to all that it had asked. A library
//! writes a short pipeline at once, so that is one exchange. A long one comes in pieces, and may span several.

/// A client that has sent more than this at once may be in the middle of a pipeline.
const WHOLE_REQUEST_BYTES: u64 = 512;

/// The latest exchange. Positions count bytes since the connection opened.
#[derive(Default)]
pub struct Exchange {
    /// Where it begins in the input and in the output.
    input_start: u64,
    output_start: u64,
    /// The one before it was long, and may have been the start of the same pipeline.
    may_be_sequel: bool,
    /// More input has come after some of its replies had left.
    is_overlapped: bool,
    /// Where in the output the last exchange begins that was no sequel.
    read: u64,
}

impl Exchange {
    /// Call this before the input is counted. Returns whether it surely begins a pipeline.
    #[inline]
    pub fn note_input(&mut self, is_idle: bool, received: u64, written: u64) -> bool {
        if !is_idle {
            self.is_overlapped |= written > self.output_start;
            return false;
        }
        let may_be_sequel = !self.is_short(received);
        *self = Exchange {
            input_start: received,
            output_start: written,
            may_be_sequel,
            is_overlapped: false,
            read: if may_be_sequel { self.read } else { written },
        };
        !may_be_sequel
    }

    /// How much output the client has read, if it waits for each request's replies.
    pub fn read_in_turn(&self) -> u64 {
        self.read
    }

    /// Whether the client has been seen to go on sending while it was being answered.
    pub fn is_overlapped(&self) -> bool {
        self.is_overlapped
    }

    /// Whether it is a whole pipeline, of which no reply has been produced yet.
    pub fn is_whole_and_unanswered(&self, received: u64, produced: u64) -> bool {
        !self.may_be_sequel && self.is_short(received) && produced == self.output_start
    }

    fn is_short(&self, received: u64) -> bool {
        received - self.input_start <= WHOLE_REQUEST_BYTES
    }
}
