//! What [`super::Clients`] needs of a connection.

use std::io::{self, IoSlice};

/// A non-blocking TCP connection, with or without TLS, that remembers its own readiness.
/// All positions count the plain bytes of output since it opened.
pub trait Connection {
    /// Whether a read may bring input, or find its end.
    fn is_readable(&self) -> bool;
    /// Whether it takes output. A dialled one first does once it has connected.
    fn is_writable(&self) -> bool;
    /// Whether the other end has closed its side, even if we have not read up to there.
    fn is_hung_up(&self) -> bool;
    /// Whether everything that the other end will ever send has been read.
    fn has_ended(&self) -> bool;
    /// Whether the connection was reset, or timed out.
    fn has_failed(&self) -> bool;

    /// No more than this much can have left.
    fn written(&self) -> u64;
    /// The other host has acknowledged at least this much.
    fn acknowledged(&mut self) -> u64;

    /// Closes after what was written has been sent.
    fn close(self);
    /// Closes with a reset, so that the kernel sends none of the stale bytes that it holds.
    fn abort(self);

    /// Whether TLS is not yet ready to take output.
    fn is_handshaking(&self) -> bool {
        false
    }

    /// Whether some of what was written has yet to reach the kernel.
    fn has_unflushed(&self) -> bool {
        false
    }
}

/// A connection that a client has opened.
pub trait ClientSocket: Connection {
    /// What all sockets share for reading, so that an idle connection needs no buffer.
    type Reader;

    /// Reads once, and takes at most `limit` bytes from the kernel. If the client has just shown a certificate,
    /// it calls `certify` with the user that this proves, if any.
    fn read<'a>(
        &mut self,
        reader: &'a mut Self::Reader,
        limit: usize,
        certify: impl FnMut(Option<&str>),
    ) -> io::Result<&'a [u8]>;
    /// Asks the kernel whether input is waiting, which the last poll may not have reported.
    fn has_input(&self) -> bool;
    /// The same for anything that a read would find, which includes the end of the input.
    fn has_input_or_end(&self) -> bool;
    /// Writes once. [`Connection::written`] shows how much was taken, even after an error: TLS can
    /// send several records before one fails.
    fn write(&mut self, pieces: &[IoSlice]) -> io::Result<()>;
}
