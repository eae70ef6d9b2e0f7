//! `MONITOR`: shows the commands that this node takes up, whichever shards they go to.

use std::io::Write;
use std::net::SocketAddr;

use bytes::Bytes;
use cluster::Database;
use wire::Time;

use crate::event::ClientId;
use crate::words::is;

/// A monitor that leaves this much unread is disconnected.
pub const UNREAD_BYTES_MAX: usize = 32 << 20;

/// No more of a command's arguments is shown.
const SHOWN_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct Monitors {
    /// Each with the position in `lines` from which it is to get them.
    clients: Vec<(ClientId, usize)>,
    /// This turn's lines, as they are sent.
    lines: Vec<u8>,
}

impl Monitors {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn add(&mut self, client: ClientId) {
        self.clients.push((client, self.lines.len()));
    }

    pub fn remove(&mut self, client: ClientId) {
        self.clients.retain(|&(it, _)| it != client);
        if self.is_empty() {
            self.lines = Vec::new();
        }
    }

    #[cold]
    pub fn note(&mut self, date: Time, database: Database, peer: SocketAddr, args: &[Bytes]) {
        // Every monitor is about to be disconnected.
        if self.lines.len() > 2 * UNREAD_BYTES_MAX {
            return;
        }
        let (micros, line) = (date.nanos() / 1000, &mut self.lines);
        _ = write!(line, "+{}.{:06} [{database} {peer}]", micros / 1_000_000, micros % 1_000_000);
        let (secrets, mut room) = (first_secret(args), SHOWN_BYTES_MAX);
        for (index, arg) in args.iter().enumerate() {
            let arg =
                if secrets.is_some_and(|first| index >= first) { b"(redacted)" } else { &arg[..] };
            push_quoted(&arg[..arg.len().min(room)], line);
            let Some(left) = room.checked_sub(arg.len().max(1)) else {
                line.extend_from_slice(b"...");
                break;
            };
            room = left;
        }
        line.extend_from_slice(b"\r\n");
    }

    /// Each monitor, with the lines since the last call.
    pub fn take_lines(&mut self) -> Vec<(ClientId, Bytes)> {
        let lines = Bytes::from(std::mem::take(&mut self.lines));
        let all =
            self.clients.iter_mut().map(|(id, from)| (*id, lines.slice(std::mem::take(from)..)));
        all.filter(|(_, lines)| !lines.is_empty()).collect()
    }
}

/// All that follows the word `AUTH` is hidden, so that a malformed login shows no password either.
/// So is all that follows a name under `WB.ONCE`, unless that is a command on data.
fn first_secret(args: &[Bytes]) -> Option<usize> {
    if let [name, id, inner @ ..] = args
        && is(name, "wb.once")
        && !inner.is_empty()
        && !is(id, "auth")
    {
        let is_data =
            keyspace::lookup(&inner[0]).is_some() || wire::LedgerCommand::parse(inner).is_some();
        return (!is_data).then_some(3);
    }
    let searched = if is(&args[0], "hello") || is(&args[0], "wb.once") { args } else { &args[..1] };
    searched.iter().position(|word| is(word, "auth")).map(|at| at + 1)
}

/// Quotes it as Redis does, which is how its tools read it back.
fn push_quoted(arg: &[u8], line: &mut Vec<u8>) {
    line.extend_from_slice(b" \"");
    for &byte in arg {
        match byte {
            b'\'' => line.push(byte),
            7 => line.extend_from_slice(b"\\a"),
            8 => line.extend_from_slice(b"\\b"),
            _ => line.extend(byte.escape_ascii()),
        }
    }
    line.push(b'"');
}
