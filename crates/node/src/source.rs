//! What a poll token stands for.

use mio::Token;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Source {
    /// Another thread or a signal has left something for the loop.
    Wake,
    ClientListener,
    PeerListener,
    Client(u64),
    Link(u64),
}

impl Source {
    pub fn token(self) -> Token {
        let (tag, id) = match self {
            Source::Client(id) => (0, id),
            Source::Link(id) => (1, id),
            Source::Wake => (2, 0),
            Source::ClientListener => (2, 1),
            Source::PeerListener => (2, 2),
        };
        Token((id << 2 | tag) as usize)
    }

    pub fn of(token: Token) -> Source {
        match (token.0 & 3, token.0 as u64 >> 2) {
            (0, id) => Source::Client(id),
            (1, id) => Source::Link(id),
            (_, 1) => Source::ClientListener,
            (_, 2) => Source::PeerListener,
            _ => Source::Wake,
        }
    }
}
