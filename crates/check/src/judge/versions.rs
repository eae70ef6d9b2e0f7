//! Each counter and log by itself.

use rustc_hash::FxHashMap;

use super::{Highest, Judge, Promise};
use crate::history::{Access, Key, Kind, Op, Outcome};
use crate::keys::{self, LOG, TWINS};
use crate::record::{Answer, Tie};

impl Judge<'_> {
    /// Returns each key's accesses by version, the writer first. They include the unanswered writes
    /// that turned up in a log.
    pub(super) fn versions(&mut self) -> Vec<Vec<Access>> {
        let history = self.history;
        let mut all: Vec<Vec<Access>> =
            history.keys.iter().map(|key| key.accesses.clone()).collect();
        self.logged_items(&mut all);
        for (key, accesses) in history.keys.iter().zip(&mut all) {
            accesses.sort_unstable_by_key(|access| (access.version, !access.writes, access.op));
            self.durability(key, accesses);
            self.freshness(accesses);
        }
        self.sessions();
        self.final_twins();
        let writes = self.count(|op| op.kind == Kind::Raise && op.is_done());
        let reads = self.count(|op| !op.writes() && op.is_done() && self.real_time.is_bound(op));
        let fuses = history.keys.iter().filter(|key| keys::is_fuse(&key.name));
        let gone = fuses.flat_map(|key| &key.accesses).filter(|at| at.version == 2 && !at.writes);
        self.verdicts.saw(
            Promise::SerialOrder,
            gone.count(),
            "reads of deleted or expired keys",
            1,
        );
        self.verdicts.saw(Promise::Saved, writes, "counter and log writes", 200);
        self.verdicts.saw(Promise::Linearizable, reads, "linearizable reads", 500);
        all
    }

    fn logged_items(&mut self, all: &mut [Vec<Access>]) {
        let history = self.history;
        for item in &history.items {
            let Some(id) = item.added_by else { continue };
            let (op, log) = (&history.ops[id], &history.keys[item.key]);
            if keys::role(&log.name) != LOG || log.end.is_none() {
                continue;
            }
            let describe = |what: &str| format!("{} of {} {what}", item.name, history.describe(id));
            match (op.outcome, &item.listed[..]) {
                (_, [_, _, ..]) => {
                    self.verdicts.breach(Promise::Once, || describe("is there twice"))
                }
                (Outcome::Done, []) => self.verdicts.breach(Promise::Saved, || describe("is gone")),
                (Outcome::Done, &[(_, place)]) if op.verb != "MULTI" && op.value != place + 1 => {
                    self.verdicts.breach(Promise::Saved, || describe("has changed its place"));
                }
                (Outcome::Refused | Outcome::Full, [_]) => {
                    self.verdicts.breach(Promise::Errors, || describe("was applied"));
                }
                (Outcome::Unknown, &[(key, place)]) => {
                    all[key].push(Access { op: id, version: place + 1, writes: true });
                }
                _ => {}
            }
        }
    }

    fn durability(&mut self, key: &Key, accesses: &[Access]) {
        let history = self.history;
        for pair in accesses.windows(2) {
            if pair[1].writes && pair[0].version == pair[1].version {
                let [first, second] = [pair[0].op, pair[1].op];
                self.verdicts.breach(Promise::Saved, || {
                    let [first, second] = [first, second].map(|op| history.describe(op));
                    format!("{first} and {second} made the same version of {}", key.name)
                });
            }
        }
        let Some(end) = key.end.as_ref().filter(|_| !accesses.is_empty() || !key.raises.is_empty())
        else {
            return;
        };
        let version = match &end.got {
            Answer::List(items) => items.len(),
            got => got.number().unwrap_or(0) as usize,
        };
        if let Some(last) = accesses.last().filter(|last| last.version as usize > version) {
            self.verdicts.breach(Promise::Saved, || {
                format!("{} ends at {version}, after {}", key.name, history.describe(last.op))
            });
        }
        let may_apply = |op: &&usize| self.took_effect(&history.ops[**op]) != Some(false);
        let most = key.raises.iter().filter(may_apply).count();
        if version > most && keys::role(&key.name) != LOG {
            self.verdicts.breach(Promise::Once, || {
                format!(
                    "{} ends at {version}, but at most {most} writes can have applied",
                    key.name
                )
            });
        }
    }

    fn freshness(&mut self, accesses: &[Access]) {
        let history = self.history;
        let op = |access: &Access| &history.ops[access.op];
        let done = || accesses.iter().filter(|access| op(access).is_done());
        // With any clocks, a write follows any read that has ended, or that read saw the future.
        let ended =
            Highest::new(done().map(|it| (op(it).answered + self.slack, it.version, it.op)));
        let known_at = |access| self.real_time.known_everywhere(op(access));
        let known = Highest::new(done().map(|it| (known_at(it), it.version, it.op)));
        for access in accesses.iter().filter(|it| it.writes || self.real_time.is_bound(op(it))) {
            let earlier = if access.writes { &ended } else { &known }.before(op(access).sent);
            if let Some((version, earlier)) = earlier
                && access.version < version + u32::from(access.writes)
            {
                self.verdicts.breach(Promise::Linearizable, || {
                    format!(
                        "{} began after {}",
                        history.describe(access.op),
                        history.describe(earlier)
                    )
                });
            }
        }
    }

    /// No client goes backward on a key. On one connection, that holds whatever the clocks say.
    fn sessions(&mut self) {
        let history = self.history;
        // For each operation, how often its client had begun afresh, and how often reconnected.
        let mut counts = vec![(0u32, 0u32); history.clients as usize];
        let count = |op: &Op| {
            let (lives, connections) = &mut counts[op.client as usize];
            *lives += u32::from(op.tie == Tie::Fresh);
            *connections += u32::from(op.tie != Tie::Same);
            (*lives, *connections)
        };
        let (life_of, connection_of): (Vec<u32>, Vec<u32>) = history.ops.iter().map(count).unzip();
        let (mut compared, mut elsewhere) = (0, 0);
        for key in &history.keys {
            let mut latest: FxHashMap<(u32, u32), Access> = FxHashMap::default();
            for &access in &key.accesses {
                let op = &history.ops[access.op];
                let Some(last) = latest.insert((op.client, life_of[access.op]), access) else {
                    continue;
                };
                let earlier = &history.ops[last.op];
                let has_stayed = connection_of[access.op] == connection_of[last.op];
                if !has_stayed && !self.real_time.survives_reconnect(earlier, op) {
                    continue;
                }
                compared += 1;
                elsewhere += usize::from(history.region(op) != history.region(earlier));
                if access.version < last.version + u32::from(access.writes) {
                    let is_pipelined = op.shares_pipeline_with(earlier);
                    let promise = if is_pipelined { Promise::Pipelines } else { Promise::Session };
                    self.verdicts.breach(promise, || {
                        let [now, then] = [access.op, last.op].map(|op| history.describe(op));
                        format!("{now} has {} at {} after {then}", key.name, access.version)
                    });
                }
            }
        }
        self.verdicts.saw(Promise::Session, compared, "returns to a key", 500);
        self.verdicts.saw(Promise::Session, elsewhere, "in another region", 10);
    }

    /// Each transaction also logs an item, so the log says how often the twins were raised.
    fn final_twins(&mut self) {
        let history = self.history;
        for key in history.keys.iter().filter(|key| TWINS.contains(&keys::role(&key.name))) {
            let Some(end) = &key.end else { continue };
            let logged = |op: &&usize| {
                let item = history.ops[**op].item;
                item.is_some_and(|item| !history.items[item as usize].listed.is_empty())
            };
            let logged = key.raises.iter().filter(logged).count() as u32;
            if end.got.number() != Some(logged) {
                self.verdicts.breach(Promise::Atomic, || {
                    format!("{} ends at {:?}, but {logged} transactions ran", key.name, end.got)
                });
            }
        }
    }
}
