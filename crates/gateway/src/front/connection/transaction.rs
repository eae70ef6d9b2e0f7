//! What `WATCH` and `MULTI` gather on the gateway, for `EXEC` to send as one op.

use bytes::Bytes;
use cluster::Database;
use resp::Reply;
use wire::Watch;

use crate::pipeline::plan::DataCommand;
use crate::pipeline::splice::Splice;

const MAX_WATCHES: usize = 1 << 16;

const WATCHED_ELSEWHERE: &str = "EXECABORT Transaction discarded because it watches keys of \
    another database";

const LOST_WATCH: &str = "EXECABORT Transaction not applied, because its WATCH has failed";

#[derive(Default)]
pub struct Transaction {
    watches: Vec<Watch>,
    watched_bytes: usize,
    /// A bit for each database in which keys are watched.
    watched_databases: u16,
    /// A `WATCH` failed, so `EXEC` cannot tell whether a watched key has changed.
    has_lost_watch: bool,
    /// That was for a fault, and not for the client's mistake.
    has_unanswered_watch: bool,
    /// Present between `MULTI` and `EXEC`.
    queued: Option<Queued>,
}

#[derive(Default)]
struct Queued {
    commands: Vec<DataCommand>,
    splice: Splice,
    bytes: usize,
    has_error: bool,
}

/// What `EXEC` must do.
pub enum Exec {
    Reply(Reply),
    Send { watches: Vec<Watch>, commands: Vec<DataCommand>, splice: Splice },
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.queued.is_some()
    }

    /// Whether `EXEC` will discard it.
    pub fn is_spoilt(&self) -> bool {
        self.queued.as_ref().is_some_and(|queued| queued.has_error)
    }

    /// The number of commands since `MULTI`.
    pub fn len(&self) -> Option<usize> {
        self.queued.as_ref().map(|queued| queued.commands.len() + queued.splice.len())
    }

    /// Those of them that need a shard.
    pub fn commands(&self) -> &[DataCommand] {
        self.queued.as_ref().map_or(&[], |queued| &queued.commands)
    }

    /// The memory that it holds, roughly.
    pub fn bytes(&self) -> usize {
        let queued = self.queued.as_ref();
        let queued = queued.map(|it| it.bytes + it.commands.len() * size_of::<DataCommand>());
        self.watched_bytes + self.watches.len() * size_of::<Watch>() + queued.unwrap_or(0)
    }

    pub fn has_room_to_watch(&self, keys: &[Bytes], max_bytes: usize) -> bool {
        let bytes: usize = keys.iter().map(Bytes::len).sum();
        self.watches.len() + keys.len() < MAX_WATCHES && self.watched_bytes + bytes <= max_bytes
    }

    pub fn watch(&mut self, database: Database, watch: Watch) {
        self.watched_databases |= 1 << database.number();
        self.watched_bytes += watch.key.len();
        self.watches.push(watch);
    }

    /// A client that pipelines past a failed `WATCH` must not get an unguarded transaction.
    pub fn lose_watch(&mut self) {
        self.has_lost_watch = true;
    }

    /// The same, for a `WATCH` that its shard has not answered. The transaction then counts as a failed write.
    pub fn lose_watch_to_fault(&mut self) {
        (self.has_lost_watch, self.has_unanswered_watch) = (true, true);
    }

    #[inline]
    pub fn has_unanswered_watch(&self) -> bool {
        self.has_unanswered_watch
    }

    pub fn open(&mut self) {
        self.queued = Some(Queued::default());
    }

    pub fn queue(&mut self, mut command: DataCommand, max_bytes: usize) -> Reply {
        let bytes = command.args().iter().map(|arg| arg.len() + size_of::<Bytes>()).sum();
        self.add(bytes, max_bytes, |queued| {
            command.detach_from_input();
            queued.commands.push(command);
        })
    }

    /// Keeps the reply to a command that needed no shard.
    pub fn queue_reply(&mut self, reply: Reply, max_bytes: usize) -> Reply {
        let position = self.len().expect("the transaction is open");
        let bytes = reply.weight() + size_of::<Reply>();
        self.add(bytes, max_bytes, |queued| queued.splice.push(position, reply))
    }

    /// Passes an error through, and makes `EXEC` discard the open transaction, if there is one.
    pub fn spoil(&mut self, error: Reply) -> Reply {
        if let Some(queued) = &mut self.queued {
            queued.has_error = true;
        }
        error
    }

    /// Ends the open transaction.
    pub fn exec(&mut self, database: Database) -> Exec {
        let Some(Queued { commands, splice, has_error, .. }) = self.queued.take() else {
            return Exec::Reply(Reply::error("ERR EXEC without MULTI"));
        };
        let Transaction { watches, watched_databases, has_lost_watch, .. } = std::mem::take(self);
        if has_error {
            Exec::Reply(Reply::error("EXECABORT Transaction discarded because of previous errors."))
        } else if watched_databases & !(1 << database.number()) != 0 {
            Exec::Reply(Reply::error(WATCHED_ELSEWHERE))
        } else if has_lost_watch {
            Exec::Reply(Reply::error(LOST_WATCH))
        } else if commands.is_empty() && watches.is_empty() {
            Exec::Reply(splice.into_reply())
        } else {
            Exec::Send { watches, commands, splice }
        }
    }

    fn add(&mut self, bytes: usize, max_bytes: usize, add: impl FnOnce(&mut Queued)) -> Reply {
        let queued = self.queued.as_mut().expect("the transaction is open");
        if queued.bytes + bytes > max_bytes {
            return self.spoil(Reply::error("ERR the transaction is too large"));
        }
        queued.bytes += bytes;
        add(queued);
        Reply::simple("QUEUED")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pipeline::plan::Recognised;

    #[test]
    fn a_queued_command_does_not_keep_the_input_around_it() {
        let input = Bytes::from(format!("GETk{}", "x".repeat(1 << 20)));
        let args = [input.slice(..3), input.slice(3..4)].into_iter().collect();
        let Recognised::Data(command) = DataCommand::recognise(args) else { panic!() };
        let mut transaction = Transaction::default();
        transaction.open();
        assert_eq!(transaction.queue(command, usize::MAX), Reply::simple("QUEUED"));
        assert!(input.is_unique(), "the transaction holds memory that it does not count");
    }
}
