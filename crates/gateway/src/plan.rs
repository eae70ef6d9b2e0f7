//! Turns a data command into what must be sent to which shards.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cluster::{shard_of, slot_of};
use keyspace::{Access, Command, Merge, Scope};
use resp::{Args, Protocol, Reply};
use sha2::{Digest, Sha256};
use smallvec::{SmallVec, smallvec};
use wire::{LedgerCommand, Once, Op, WHOLE_SHARD, Watch};

const CROSS_SLOT: &str = "CROSSSLOT Keys in request don't hash to the same slot; \
    give them a common {tag}, as in {jobs}:ready and {jobs}:active";

const MAX_ONCE_ID_BYTES: usize = 256;

/// Slots, or [`WHOLE_SHARD`].
pub type Slots = SmallVec<[u32; 2]>;

/// One op for one shard.
pub struct Step {
    pub shard: usize,
    pub op: Bytes,
}

pub struct Plan {
    pub steps: SmallVec<[Step; 1]>,
    /// How the steps' replies make one, if there are several.
    pub merge: Option<Merge>,
    pub traits: Traits,
    /// Must succeed before any step is sent.
    pub claim: Option<Step>,
}

#[derive(Default)]
pub struct Traits {
    /// That it may change. Empty for a read.
    pub slots: Slots,
    pub grows: bool,
    /// It takes items off a list.
    pub pops: bool,
    pub is_once: bool,
    /// For a blocking pop, its timeout.
    pub blocks: Option<Option<Duration>>,
}

/// A command that names keys, checked as far as is possible without the data.
pub struct Checked {
    command: Option<&'static Command>,
    /// Those of its keys, in order.
    slots: Slots,
    is_write: bool,
}

impl Checked {
    /// `None` if it is not a data command.
    pub fn new(args: &[Bytes]) -> Option<Result<Checked, Reply>> {
        let slot = |key: &Bytes| u32::from(slot_of(key));
        if let Some(command) = keyspace::lookup(&args[0]) {
            return Some(command.check_arity(args).map(|()| Checked {
                command: Some(command),
                slots: match command.keys(args)[..] {
                    [key] => Slots::from_buf_and_len([slot(key); 2], 1),
                    ref keys => keys.iter().map(|key| slot(key)).collect(),
                },
                is_write: command.access == Access::Write,
            }));
        }
        Some(LedgerCommand::parse(args)?.map(|command| Checked {
            command: None,
            slots: command.key().map(slot).into_iter().collect(),
            is_write: command.is_write(),
        }))
    }

    pub fn is_write(&self) -> bool {
        self.is_write
    }

    fn scope(&self) -> Scope {
        match self.command {
            Some(command) => command.scope,
            None if self.slots.is_empty() => Scope::AllShards(Merge::Concat),
            None => Scope::Keys,
        }
    }

    fn is_keyed(&self) -> bool {
        self.scope().is_keyed()
    }

    fn grows(&self) -> bool {
        self.command.is_some_and(|command| command.grows)
    }
}

pub struct Planner {
    pub shards: usize,
    pub protocol: Protocol,
}

impl Planner {
    #[inline]
    pub fn command(&self, checked: Checked, args: Args) -> Result<Plan, Reply> {
        let Checked { command, is_write, .. } = checked;
        let (steps, merge) = match checked.scope() {
            Scope::AllShards(merge) => {
                let op = self.encode(args);
                ((0..self.shards).map(|shard| Step { shard, op: op.clone() }).collect(), merge)
            }
            Scope::EachKey(merge) if !self.is_in_one_shard(&checked.slots) => {
                let keys = command.expect("it has a scope").keys(&args);
                let steps = keys.into_iter().zip(&checked.slots).map(|(key, &slot)| Step {
                    shard: self.shard(slot),
                    op: self.encode(smallvec![args[0].clone(), key.clone()]),
                });
                (steps.collect(), merge)
            }
            Scope::Cursor => {
                let shard = self.shard(keyspace::cursor_slot(&args)?.into());
                return Ok(self.single(shard, Op::Command(args), Traits::default()));
            }
            Scope::Keys | Scope::EachKey(_) => {
                let (shard, traits) = self.place(checked, &args)?;
                return Ok(self.single(shard, Op::Command(args), traits));
            }
        };
        let slots = if is_write { smallvec![WHOLE_SHARD] } else { Slots::new() };
        let traits = Traits { slots, ..Traits::default() };
        Ok(Plan { steps, merge: Some(merge), traits, claim: None })
    }

    /// `WB.ONCE id command...`. Ids are kept apart by user.
    pub fn once(&self, user: &[u8], id: &[u8], args: Args) -> Result<Plan, Reply> {
        const NEEDS_WRITE: &str = "ERR WB.ONCE takes a command that writes to named keys";
        if id.is_empty() || id.len() > MAX_ONCE_ID_BYTES {
            return Err(Reply::error("ERR a WB.ONCE id has 1 to 256 bytes"));
        }
        let checked = Checked::new(&args).ok_or(Reply::error(NEEDS_WRITE))??;
        if !checked.is_write || !checked.is_keyed() {
            return Err(Reply::error(NEEDS_WRITE));
        }
        let (shard, traits) = self.place(checked, &args)?;
        let traits = Traits { is_once: true, ..traits };
        let once = Once { id: [user, b"\0", id].concat().into(), digest: digest(&args) };
        // Only the id's own shard sees every use of it, whatever the keys.
        let home = self.shard(slot_of(id).into());
        let claim = (home != shard)
            .then(|| Step { shard: home, op: Op::Claim(once.clone()).encode(self.protocol) });
        Ok(Plan { claim, ..self.single(shard, Op::Once(once, args), traits) })
    }

    /// `EXEC`. Even one that only reads goes through the log, which makes it atomic.
    pub fn transaction(
        &self,
        watches: Vec<Watch>,
        commands: Vec<(Checked, Args)>,
    ) -> Result<Plan, Reply> {
        let mut slots: Slots = watches.iter().map(|watch| slot_of(&watch.key).into()).collect();
        for (checked, _) in &commands {
            slots.extend_from_slice(if checked.is_keyed() {
                &checked.slots
            } else {
                &[WHOLE_SHARD]
            });
        }
        let shard = self.confine(&mut slots)?;
        let grows = commands.iter().any(|(checked, _)| checked.grows());
        let commands = commands.into_iter().map(|(_, args)| args).collect();
        let op = Op::Transaction { watches, commands };
        Ok(self.single(shard, op, Traits { slots, grows, ..Traits::default() }))
    }

    /// `WATCH`: one step for each key, in order.
    pub fn stamps(&self, keys: &[Bytes]) -> Plan {
        let steps = keys.iter().map(|key| Step {
            shard: self.shard(slot_of(key).into()),
            op: Op::Stamp(key.clone()).encode(self.protocol),
        });
        let traits = Traits::default();
        Plan { steps: steps.collect(), merge: Some(Merge::Ok), traits, claim: None }
    }

    #[inline]
    fn place(&self, checked: Checked, args: &[Bytes]) -> Result<(usize, Traits), Reply> {
        let blocks = checked.command.filter(|command| command.blocking);
        let blocks = blocks.map(|command| command.timeout(args)).transpose()?;
        let (grows, can_split) = (checked.grows(), matches!(checked.scope(), Scope::EachKey(_)));
        let pops = checked.command.is_some_and(|command| command.pops);
        let Checked { mut slots, is_write, .. } = checked;
        let shard = if can_split { self.shard(slots[0]) } else { self.confine(&mut slots)? };
        if blocks.is_some() && slots.len() > 1 {
            // While it waits, a push to one of its slots can change another.
            slots.push(WHOLE_SHARD);
        }
        let slots = if is_write { slots } else { Slots::new() };
        Ok((shard, Traits { slots, grows, pops, blocks, is_once: false }))
    }

    /// The one shard in which these slots can change atomically. Leaves at least one, each once.
    #[inline]
    fn confine(&self, slots: &mut Slots) -> Result<usize, Reply> {
        if slots.len() > 1 {
            *slots = BTreeSet::from_iter(slots.iter().copied()).into_iter().collect();
        }
        match slots[..] {
            // A malformed command. Any shard can say what is wrong with it.
            [] => slots.push(0),
            [slot] if slot != WHOLE_SHARD => {}
            _ if self.shards == 1 => return Ok(0),
            _ => return Err(Reply::error(CROSS_SLOT)),
        }
        Ok(self.shard(slots[0]))
    }

    #[inline]
    fn single(&self, shard: usize, op: Op, traits: Traits) -> Plan {
        let steps = SmallVec::from_buf([Step { shard, op: op.encode(self.protocol) }]);
        Plan { steps, merge: None, traits, claim: None }
    }

    fn encode(&self, args: Args) -> Bytes {
        Op::Command(args).encode(self.protocol)
    }

    fn shard(&self, slot: u32) -> usize {
        shard_of(slot as u16, self.shards)
    }

    fn is_in_one_shard(&self, slots: &[u32]) -> bool {
        slots.windows(2).all(|pair| self.shard(pair[0]) == self.shard(pair[1]))
    }
}

fn digest(args: &[Bytes]) -> Bytes {
    let mut hash = Sha256::new();
    let name = Bytes::from(args[0].to_ascii_lowercase());
    for arg in [&name].into_iter().chain(&args[1..]) {
        hash.update((arg.len() as u64).to_le_bytes());
        hash.update(arg);
    }
    Bytes::copy_from_slice(&hash.finalize()[..16])
}
