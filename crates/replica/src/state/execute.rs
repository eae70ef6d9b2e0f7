//! Runs one op against the state: a command, a `WB.ONCE`, or a woken waiter.

use bytes::Bytes;
use cluster::slot_of;
use keyspace::{Access, Command, Reading};
use order::Time;
use resp::{Protocol, Reply};
use smallvec::SmallVec;
use wire::{Cancel, LedgerCommand, Malformed, Once, Op, Outcome};

use super::outcomes::OutcomesBuilder;
use super::waiters::Waiter;
use super::{State, StepKind};

const ONCE_MISMATCH: &str = "ERR this WB.ONCE id was already used with another command";
const ONCE_REPEATED: &str = "UNKNOWN this WB.ONCE id was sent again, and that copy now waits";

/// What a read depends on.
pub enum Footprint {
    Slots(SmallVec<[u16; 2]>),
    Everything,
}

enum Target<'a> {
    Keyspace(&'static Command),
    Ledger(LedgerCommand<'a>),
}

type Decoded = Result<(Op, Protocol), Malformed>;

/// Whether the op may add data.
pub fn grows(op: &Decoded) -> bool {
    match op {
        Ok((Op::Command(args) | Op::Once(_, args), _)) => command_grows(args),
        Ok((Op::Transaction { commands, .. }, _)) => commands.iter().any(|it| command_grows(it)),
        _ => false,
    }
}

pub fn command_grows(args: &[Bytes]) -> bool {
    keyspace::lookup(&args[0]).is_some_and(|command| command.grows)
}

impl State {
    /// `salt` varies the answers of commands that pick at random.
    pub fn read(&self, op: &Op, time: Time, salt: u64) -> Reading {
        let plain = |reply, stamp| Reading {
            reply,
            stamp,
            expires: Time::MAX,
            is_repeatable: false,
            strain: 0,
        };
        let args = match op {
            Op::Command(args) => args,
            Op::Stamp(key) if self.owns(key) => {
                return plain(Reply::OK, self.keyspace.stamp(key, time));
            }
            _ => return plain(Reply::error("ERR not a read"), 0),
        };
        match self.resolve(args) {
            Ok(Target::Keyspace(command)) if command.access == Access::Read => {
                self.keyspace.read_salted(command, args, time.max(self.tables.stamp), salt)
            }
            Ok(Target::Ledger(LedgerCommand::List { key, count })) => {
                plain(self.tables.ledger.list(key, count), self.tables.stamp)
            }
            Ok(_) => plain(Reply::error("ERR not a read"), 0),
            Err(reply) => plain(reply, 0),
        }
    }

    pub fn footprint(&self, op: &Op) -> Footprint {
        if self.tables.waiters.any_crosses_slots() {
            return Footprint::Everything;
        }
        match op {
            Op::Stamp(key) => Footprint::Slots([slot_of(key)].into_iter().collect()),
            Op::Command(args) => match self.resolve(args) {
                Ok(Target::Keyspace(command)) if command.scope.is_keyed() => {
                    Footprint::Slots(command.keys(args).iter().map(|key| slot_of(key)).collect())
                }
                _ => Footprint::Everything,
            },
            _ => Footprint::Everything,
        }
    }

    /// Adds exactly one outcome.
    pub(super) fn run_op(
        &mut self,
        session: u64,
        encoded: &[u8],
        decoded: &Decoded,
        out: &mut OutcomesBuilder,
    ) {
        let mark = out.mark();
        let (op, protocol) = match decoded {
            Ok((op, protocol)) => (op, *protocol),
            Err(error) => {
                Reply::error(format!("ERR {error}")).encode(Protocol::Resp2, &mut out.replies);
                return out.push_reply(mark);
            }
        };
        let reply = match op {
            Op::Command(args) => self.run_command(args),
            Op::Transaction { watches, commands } => self.run_transaction(watches, commands),
            Op::Once(once, args) => self.run_once(session, once, args, out),
            Op::Claim(once) => self.claim(session, once),
            Op::Stamp(_) => Reply::error("ERR not a write"),
        };
        if !self.effects.blocked_on.is_empty() {
            self.park(session, encoded, op, out);
            return;
        }
        let once = if let Op::Once(once, _) = op { Some(&once.id) } else { None };
        reply.encode(protocol, &mut out.replies);
        for (key, item) in self.effects.taken.iter() {
            out.add_receipt(key, item, once.map_or(&[], |once| once));
        }
        self.effects.taken.clear();
        out.push_reply(mark);
        out.has_loose_ends |= once.is_some() && out.mark().receipts > mark.receipts;
    }

    /// Hands newly pushed items to whoever has waited longest. A woken move can wake others.
    pub(super) fn serve_waiters(&mut self) {
        let mut served = 0;
        while let Some(key) = self.effects.ready.get(served).cloned() {
            while let Some(waiter) = self.tables.waiters.first_for(&key)
                && self.keyspace.has_list(&key, self.tables.stamp)
            {
                if !self.has_lease(&waiter) {
                    self.cancel_waiter(waiter.session, Cancel { op: waiter.id, timed_out: false });
                    self.note_before_push();
                    continue;
                }
                self.tables.waiters.remove(waiter.session, waiter.id);
                let mut out = OutcomesBuilder::new(waiter.id);
                self.run_op(waiter.session, &waiter.op, &Op::decode(waiter.op.clone()), &mut out);
                self.post(waiter.session, &mut out);
            }
            served += 1;
        }
        self.effects.ready.clear();
    }

    pub(super) fn cancel_waiter(&mut self, session: u64, cancel: Cancel) {
        if let Some(waiter) = self.tables.waiters.remove(session, cancel.op) {
            let (op, protocol) = Op::decode(waiter.op.clone()).expect("it has run before");
            // Its nil is an effect too: it says that the list is empty at this place in the order.
            let timed_out = cancel.timed_out && self.has_lease(&waiter);
            if let (Op::Once(once, _), true) = (&op, timed_out) {
                self.remember(session, once, &Reply::NilArray);
            }
            let kind = if timed_out { StepKind::TimedOut } else { StepKind::Withdrawn };
            self.note(&waiter.op, || kind);
            self.end_wait(&waiter, timed_out.then_some((Reply::NilArray, protocol)));
        }
    }

    /// Ends the waits of a gateway that has fallen silent.
    pub(super) fn dismiss_waiters(&mut self, session: u64) {
        while let Some(op) = self.tables.waiters.first_of(session) {
            self.cancel_waiter(session, Cancel { op, timed_out: false });
        }
    }

    fn has_lease(&self, waiter: &Waiter) -> bool {
        self.tables.sessions[&waiter.session].has_lease(waiter, self.tables.stamp)
    }

    fn end_wait(&mut self, waiter: &Waiter, reply: Option<(Reply, Protocol)>) {
        let mut out = OutcomesBuilder::new(waiter.id);
        let mark = out.mark();
        match reply {
            Some((reply, protocol)) => {
                reply.encode(protocol, &mut out.replies);
                out.push_reply(mark);
            }
            None => out.push_silent(Outcome::Void),
        }
        self.post(waiter.session, &mut out);
    }

    fn park(&mut self, session: u64, encoded: &[u8], op: &Op, out: &mut OutcomesBuilder) {
        let (once, args) = match op {
            Op::Once(once, args) => (&once.id[..], args),
            Op::Command(args) => (&[][..], args),
            _ => unreachable!("only a lone command blocks"),
        };
        let command = keyspace::lookup(&args[0]).expect("it has just run");
        let keys = command.keys(args);
        let id = out.next_op();
        let place = self.places.binary_search_by_key(&id.index, |place| place.index);
        // Copied, or each waiter would keep a whole envelope alive.
        self.tables.waiters.park(Waiter {
            ticket: 0,
            session,
            id,
            since: place.map_or(self.tables.stamp, |found| self.places[found].since),
            deadline: self.first_lease,
            parked_in: self.tables.sessions[&session].next_number(),
            op: Bytes::copy_from_slice(encoded),
            keys: self.effects.blocked_on.drain(..).map(|k| Bytes::copy_from_slice(&k)).collect(),
            once: Bytes::copy_from_slice(once),
            crosses_slots: keys.windows(2).any(|pair| slot_of(pair[0]) != slot_of(pair[1])),
        });
        out.push_silent(Outcome::Parked);
        out.has_loose_ends = true;
    }

    pub(super) fn run_command(&mut self, args: &[Bytes]) -> Reply {
        match self.resolve(args) {
            Ok(Target::Keyspace(command)) => {
                self.keyspace.execute(command, args, self.tables.stamp, &mut self.effects)
            }
            Ok(Target::Ledger(command)) => self.run_on_ledger(command),
            Err(reply) => reply,
        }
    }

    fn run_on_ledger(&mut self, command: LedgerCommand) -> Reply {
        match command {
            LedgerCommand::List { key, count } => self.tables.ledger.list(key, count),
            LedgerCommand::Drop { key, id } => {
                Reply::Integer(self.tables.ledger.remove(key, id).is_some().into())
            }
            LedgerCommand::Requeue { key, id, left } => {
                let Some(entry) = self.tables.ledger.get(key, id) else { return Reply::Integer(0) };
                let push = Bytes::from(if left { "lpush" } else { "rpush" });
                let reply = self.run_command(&[push, key.clone(), entry.item.clone()]);
                if reply.is_error() {
                    return reply;
                }
                self.tables.ledger.remove(key, id);
                Reply::Integer(1)
            }
        }
    }

    fn run_once(
        &mut self,
        session: u64,
        once: &Once,
        args: &[Bytes],
        out: &mut OutcomesBuilder,
    ) -> Reply {
        let time = self.tables.stamp;
        match self.tables.once.get(&once.id, time).cloned() {
            Some(record) if record.digest != once.digest => return Reply::error(ONCE_MISMATCH),
            Some(record) if !record.reply.is_empty() => {
                // This answer is now the one whose delivery settles the items.
                let mut receipts = self.tables.ledger.withdraw(&once.id, record.time);
                if let Some(earlier) = self.tables.sessions.get_mut(&record.session) {
                    receipts.extend(earlier.withdraw(&once.id, record.time));
                }
                receipts.iter().for_each(|it| out.add_receipt(&it.key, &it.item, &it.once));
                self.tables.once.record(once, record.reply.clone(), session, time);
                let stored = Reply::decode(&record.reply).ok().flatten();
                return stored.expect("a stored reply is whole").0;
            }
            _ => {}
        }
        if let Some(earlier) = self.tables.waiters.with_once(&once.id) {
            self.tables.waiters.remove(earlier.session, earlier.id);
            self.end_wait(&earlier, Some((Reply::error(ONCE_REPEATED), Protocol::Resp2)));
        }
        let reply = self.run_command(args);
        if self.effects.blocked_on.is_empty() {
            self.remember(session, once, &reply);
        } else {
            self.claim(session, once);
        }
        reply
    }

    fn claim(&mut self, session: u64, once: &Once) -> Reply {
        let time = self.tables.stamp;
        match self.tables.once.get(&once.id, time) {
            Some(record) if record.digest != once.digest => return Reply::error(ONCE_MISMATCH),
            Some(record) if !record.reply.is_empty() => {}
            _ => self.tables.once.record(once, Bytes::new(), session, time),
        }
        Reply::OK
    }

    fn remember(&mut self, session: u64, once: &Once, reply: &Reply) {
        let mut stored = Vec::new();
        reply.encode_lossless(&mut stored);
        self.tables.once.record(once, stored.into(), session, self.tables.stamp);
    }

    /// The gateway has checked all this. It is checked again because a mistake here would stop
    /// every replica at once, and again at each restart.
    fn resolve<'a>(&self, args: &'a [Bytes]) -> Result<Target<'a>, Reply> {
        let (target, is_mine) = if let Some(command) = keyspace::lookup(&args[0]) {
            command.check_arity(args)?;
            let owns_all = self.slots.len() == cluster::SLOTS;
            let is_mine = owns_all || command.keys(args).iter().all(|key| self.owns(key));
            (Target::Keyspace(command), is_mine)
        } else {
            let command =
                LedgerCommand::parse(args).ok_or(Reply::error("ERR unknown command"))??;
            (Target::Ledger(command), self.owns(command.key()))
        };
        if is_mine { Ok(target) } else { Err(Reply::error("ERR the key is in another shard")) }
    }

    pub(super) fn owns(&self, key: &[u8]) -> bool {
        self.slots.contains(&slot_of(key))
    }
}
