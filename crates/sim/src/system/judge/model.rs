//! Runs the clients' writes one at a time, in the order that the replicas claim. It shares no code
//! with them.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use order::Time;
use replica::{Step, StepKind};
use resp::Reply;
use wire::Op;

use crate::system::history::{Answer, Ask, CallId};
use crate::system::{History, Verdict, promise};

/// A write is known by the first call that sent it. Only a `WB.ONCE` has more than one.
pub type WriteId = CallId;

pub struct Effect {
    pub shard: usize,
    /// Rises along its shard's order.
    pub position: usize,
    /// The order time that its replica claims for it.
    pub stamp: Time,
    pub answer: Answer,
    /// The items that it popped.
    pub took: Vec<String>,
}

/// A key after some write had touched it, or after it had expired.
#[derive(Clone, Copy)]
pub struct Version {
    pub writer: Option<WriteId>,
    pub fingerprint: u64,
}

#[derive(Default)]
pub struct Model {
    /// Every call that sent each write.
    pub attempts: BTreeMap<WriteId, Vec<CallId>>,
    write_of: HashMap<CallId, WriteId>,
    pub effects: BTreeMap<WriteId, Effect>,
    /// The first version of a key is its absence.
    pub versions: BTreeMap<String, Vec<Version>>,
    /// Items that were taken off the ledger.
    pub settled: Vec<String>,
    pub woken: u64,
    pub repeats: u64,

    strings: HashMap<String, String>,
    lists: HashMap<String, VecDeque<String>>,
    /// Oldest first, each with the envelope that gave it its place.
    waiters: Vec<(usize, WriteId)>,
    /// Each time at which a write has parked, with the envelope.
    parkings: HashMap<WriteId, Vec<(Time, usize)>>,
    envelope: usize,
    shard: usize,
    stamp: Time,
    took: Vec<String>,
}

pub fn fingerprint(answer: &Answer) -> u64 {
    let mut hasher = DefaultHasher::new();
    if *answer == Answer::List(Vec::new()) { &Answer::Nil } else { answer }.hash(&mut hasher);
    hasher.finish()
}

impl Model {
    pub fn replay(history: &History) -> Verdict<Model> {
        let (mut model, mut by_text) = (Model::default(), HashMap::new());
        for (id, call) in history.calls.iter().enumerate() {
            if !call.ask.writes().is_empty() {
                let once = if let Ask::Once(id, _) = &call.ask { id.as_str() } else { "" };
                let write = *by_text.entry((once.into(), call.ask.writes().to_vec())).or_insert(id);
                model.attempts.entry(write).or_default().push(id);
                model.write_of.insert(id, write);
            }
        }
        for (shard, trail) in history.trails.iter().enumerate() {
            model.shard = shard;
            let steps = trail.values().enumerate();
            for (envelope, step) in steps.flat_map(|(n, all)| all.iter().map(move |it| (n, it))) {
                model.envelope = envelope;
                // Whatever else is in the log changes no key.
                if let Some(&write) = by_text.get(&text(&step.op)) {
                    model.step(write, step, history)?;
                }
            }
        }
        model.compare_answers(history)?;
        Ok(model)
    }

    /// The write that a call sent, if that took effect.
    pub fn effect_of(&self, call: CallId) -> Option<(WriteId, &Effect)> {
        let write = *self.write_of.get(&call)?;
        Some((write, self.effects.get(&write)?))
    }

    /// Whether the call is the only one that sent its write.
    pub fn is_sole(&self, call: CallId) -> bool {
        self.write_of.get(&call).is_some_and(|write| self.attempts[write].len() == 1)
    }

    fn step(&mut self, write: WriteId, step: &Step, history: &History) -> Verdict {
        let (ask, described) = (&history.calls[write].ask, || history.describe(write));
        self.stamp = step.stamp;
        let was_waiting = self.waiters.iter().any(|&(_, waiter)| waiter == write);
        self.waiters.retain(|&(_, waiter)| waiter != write);
        let (reply, since) = match &step.kind {
            StepKind::Ran(reply) => (&reply[..], None),
            StepKind::Parked(since) => (&[][..], Some(*since)),
            StepKind::TimedOut | StepKind::Withdrawn => {
                promise!("waiters", was_waiting, "the wait of {} ended twice", described());
                if step.kind == StepKind::TimedOut {
                    self.run(write, history, None);
                    self.conclude(write, Answer::Nil);
                }
                return Ok(());
            }
        };
        if self.effects.contains_key(&write) || was_waiting {
            promise!("exactly once", matches!(ask, Ask::Once(..)), "{} ran twice", described());
            self.repeats += 1;
            if !was_waiting {
                return Ok(());
            }
        }
        let claimed = Reply::decode(reply).ok().flatten().map(|(reply, _)| Answer::from(reply));
        match self.run(write, history, claimed.as_ref()) {
            Some(answer) => self.conclude(write, answer),
            None => self.park(write, since, history)?,
        }
        while let Some(place) = self.waiters.iter().position(|it| self.can_wake(it.1, history)) {
            let (_, waiter) = self.waiters.remove(place);
            let answer = self.run(waiter, history, None).expect("its list has an item");
            self.conclude(waiter, answer);
            self.woken += 1;
        }
        Ok(())
    }

    /// A pop that parks again keeps its first place. Each copy of a `WB.ONCE` has a place of its own.
    fn park(&mut self, write: WriteId, claimed: Option<Time>, history: &History) -> Verdict {
        let is_sole = self.is_sole(write);
        let parkings = self.parkings.entry(write).or_default();
        parkings.push((self.stamp, self.envelope));
        let places = if is_sole { &parkings[..1] } else { &parkings[..] };
        let since = places.iter().find(|place| Some(place.0) == claimed).map(|place| place.1);
        promise!("waiters", since.is_some(), "not in its place: {}", history.describe(write));
        let place = self.waiters.partition_point(|&(earlier, _)| Some(earlier) <= since);
        self.waiters.splice(place..place, since.map(|since| (since, write)));
        Ok(())
    }

    fn can_wake(&self, waiter: WriteId, history: &History) -> bool {
        let words: Vec<&str> = history.calls[waiter].ask.writes()[0].split(' ').collect();
        let keys = if words[0] == "BLMOVE" { &words[1..2] } else { &words[1..words.len() - 1] };
        self.first_list(keys).is_some()
    }

    fn first_list<'a>(&self, keys: &[&'a str]) -> Option<&'a str> {
        keys.iter().copied().find(|&key| self.lists.get(key).is_some_and(|it| !it.is_empty()))
    }

    fn conclude(&mut self, write: WriteId, answer: Answer) {
        let (shard, position, took) =
            (self.shard, self.effects.len(), std::mem::take(&mut self.took));
        self.effects.insert(write, Effect { shard, position, stamp: self.stamp, answer, took });
    }

    /// `None` if it blocks. The replica's `claimed` answer is believed only where the model cannot
    /// know better: that a `WATCH` aborted, or that the ledger held some entry.
    fn run(
        &mut self,
        write: WriteId,
        history: &History,
        claimed: Option<&Answer>,
    ) -> Option<Answer> {
        let ask = &history.calls[write].ask;
        let words: Vec<&str> = ask.writes()[0].split(' ').collect();
        if let Ask::Transaction { guard, commands } = ask {
            if guard.is_some() && claimed == Some(&Answer::Nil) {
                return Some(Answer::Nil);
            }
            if let Some((_, seen)) = guard.and_then(|get| history.calls[get].success()) {
                let Ask::Read(get) = &history.calls[(*guard)?].ask else { unreachable!() };
                if self.execute(write, &get.split(' ').collect::<Vec<_>>())? != *seen {
                    return Some(Answer::Text("an abort: the watched key has changed".into()));
                }
            }
            let each =
                commands.iter().map(|it| self.execute(write, &it.split(' ').collect::<Vec<_>>()));
            return each.collect::<Option<_>>().map(Answer::List);
        }
        let [verb @ ("WB.REQUEUE" | "WB.DROP"), key, id] = words[..] else {
            return self.execute(write, &words);
        };
        if claimed == Some(&Answer::Number(1)) {
            let item = listed_item(history, key, id);
            self.settled.push(item.clone());
            if verb == "WB.REQUEUE" {
                self.lists.entry(key.into()).or_default().push_front(item);
                self.touch(write, key);
            }
        }
        claimed.cloned()
    }

    fn execute(&mut self, write: WriteId, words: &[&str]) -> Option<Answer> {
        let text = |text: &str| Answer::Text(text.into());
        let (answer, keys) = match *words {
            ["GET", key] => (self.strings.get(key).map_or(Answer::Nil, |it| text(it)), &words[1..]),
            ["APPEND", key, more] => {
                let string = self.strings.entry(key.into()).or_default();
                *string += more;
                (Answer::Number(string.len() as i64), &words[1..2])
            }
            ["SET", key, value, "PX", life] => {
                self.strings.insert(key.into(), value.into());
                self.touch(write, key);
                let expired = Version { writer: None, fingerprint: fingerprint(&Answer::Nil) };
                // No run lasts ten minutes, and one wrong clock must not end a key's life.
                let is_brief = life.parse::<u64>().ok()? < 600_000;
                self.versions.get_mut(key)?.extend(is_brief.then_some(expired));
                (text("OK"), &[][..])
            }
            ["RPUSH", key, item] => {
                let list = self.lists.entry(key.into()).or_default();
                list.push_back(item.into());
                (Answer::Number(list.len() as i64), &words[1..2])
            }
            ["LMPOP", _, key, ref rest @ ..] => {
                let count = rest.last()?.parse().unwrap_or(1);
                let items: Vec<Answer> = (0..count).map_while(|_| self.take(key)).collect();
                let found = Answer::List(vec![text(key), Answer::List(items.clone())]);
                (if items.is_empty() { Answer::Nil } else { found }, &words[2..3])
            }
            ["BLPOP", ref keys @ .., _] => {
                let key = self.first_list(keys)?;
                (Answer::List(vec![text(key), self.take(key)?]), &keys[..keys.len() - 1])
            }
            ["BLMOVE", from, to, "LEFT", "RIGHT", _] => {
                let item = self.lists.get_mut(from)?.pop_front()?;
                self.lists.entry(to.into()).or_default().push_back(item.clone());
                (Answer::Text(item), &words[1..3])
            }
            _ => panic!("the model does not know {words:?}"),
        };
        keys.iter().for_each(|key| self.touch(write, key));
        Some(answer)
    }

    fn take(&mut self, key: &str) -> Option<Answer> {
        let item = self.lists.get_mut(key)?.pop_front()?;
        self.took.push(item.clone());
        Some(Answer::Text(item))
    }

    fn touch(&mut self, write: WriteId, key: &str) {
        let value = match (self.strings.get(key), self.lists.get(key)) {
            (Some(string), _) => Answer::Text(string.clone()),
            (_, Some(list)) => Answer::List(list.iter().cloned().map(Answer::Text).collect()),
            _ => Answer::Nil,
        };
        let absent = || vec![Version { writer: None, fingerprint: fingerprint(&Answer::Nil) }];
        let versions = self.versions.entry(key.into()).or_insert_with(absent);
        // Nobody may see the middle of a transaction.
        versions.pop_if(|last| last.writer == Some(write));
        versions.push(Version { writer: Some(write), fingerprint: fingerprint(&value) });
    }

    fn compare_answers(&self, history: &History) -> Verdict {
        for &id in self.attempts.values().flatten() {
            let (call, described) = (&history.calls[id], || history.describe(id));
            let Some((_, answer)) = call.success() else { continue };
            let Some((_, effect)) = self.effect_of(id) else {
                // A transaction whose `WATCH` failed is aborted without being sent.
                let is_guarded = matches!(call.ask, Ask::Transaction { guard: Some(_), .. });
                promise!(
                    "durability",
                    is_guarded && *answer == Answer::Nil,
                    "lost {}",
                    described()
                );
                continue;
            };
            let expected = &effect.answer;
            promise!("answers", answer == expected, "{}, not {expected}", described());
        }
        Ok(())
    }
}

/// An op's `WB.ONCE` id and its commands, as the client wrote them.
fn text(op: &Bytes) -> (String, Vec<String>) {
    let join = |args: &resp::Args| String::from_utf8_lossy(&args.join(&b' ')).into_owned();
    match Op::decode(op.clone()).expect("a gateway encoded it").0 {
        Op::Command(args) => (String::new(), vec![join(&args)]),
        Op::Transaction { commands, .. } => (String::new(), commands.iter().map(join).collect()),
        Op::Once(once, args) => {
            let id = once.id.rsplit(|&byte| byte == 0).next().unwrap_or_default();
            (String::from_utf8_lossy(id).into(), vec![join(&args)])
        }
        _ => Default::default(),
    }
}

/// The item that some client saw under this id in the key's ledger.
fn listed_item(history: &History, key: &str, id: &str) -> String {
    let listings =
        history.calls.iter().filter(|it| matches!(&it.ask, Ask::Unclaimed(k) if k == key));
    let mut entries = listings.filter_map(|call| call.success()).flat_map(|(_, it)| it.items());
    let entry = entries.find(|entry| entry.items()[0].to_string() == id);
    entry.expect("clients name only entries that they have seen").items()[1].to_string()
}
