//! `EXEC` answers nil only if a watched key has changed, and runs only if none has.

use cluster::ShardId;
use wire::Watch;

use super::*;

pub(super) struct Backup(Keyspace, Tables, BTreeMap<u64, u64>);

impl Rig {
    pub(super) fn watch(&self, key: &'static str) -> Watch {
        let reading = self.state.read(Database::ZERO, &Op::Stamp(key.into()), self.time, 0);
        let mut reply = Vec::new();
        reading.reply.encode(Protocol::Resp2, &mut reply);
        Watch::from_answer(key.into(), &reply, reading.stamp).unwrap()
    }

    pub(super) fn come_and_go(&mut self, key: &str) {
        self.run(&format!("set {key} 1"));
        self.run(&format!("del {key}"));
    }

    /// Puts the shard back to an earlier state, as a restore or a recovery does.
    pub(super) fn found_on(&mut self, Backup(keyspace, mut tables, next_seqs): Backup) {
        tables.end_sessions();
        self.state.replace(keyspace, tables);
        self.next_seqs = next_seqs;
        self.restart();
        self.wait(1, SECOND);
        self.restart();
    }

    pub(super) fn hear_of_cold_start(&mut self, time: Time) {
        self.time += SECOND;
        let payload = Payload { cold_start: Some(time), ..Payload::empty() };
        self.state.apply(self.time, payload.encode_to_vec().into());
        self.restart();
    }

    pub(super) fn back_up(&self) -> Backup {
        Backup(self.state.keyspace.clone(), self.state.tables.clone(), self.next_seqs.clone())
    }

    /// Creates and deletes 1,024 keys.
    pub(super) fn churn(&mut self, round: usize) {
        let keys = numbered(&format!("{{b}}{round}-"), 1024);
        self.run(&format!("mset{}", keys.replace(" {", " 1 {").split_off(2) + " 1"));
        assert_eq!(self.run(&format!("del{keys}")), Reply::Integer(1024));
    }

    /// What becomes of a transaction under this watch.
    pub(super) fn exec(&mut self, watch: &Watch) -> &'static str {
        let count = self.read("get {b}runs");
        let commands = vec![words("incr {b}runs")];
        let outcome = match self.run_op(Op::Transaction { watches: vec![watch.clone()], commands })
        {
            Reply::Array(_) => "ran",
            Reply::NilArray => "nil",
            Reply::Error(text) if text.starts_with("EXECABORT Transaction not applied") => "error",
            other => panic!("{other:?}"),
        };
        assert_eq!(self.read("get {b}runs") != count, outcome == "ran");
        outcome
    }
}

#[test]
fn only_a_change_to_the_watched_key_aborts() {
    // Each step takes a second, and the watch begins between the two lists.
    let cases: [(&[&str], &[&str], _); 14] = [
        (&["set {b}other 1"], &["del {b}other"], "ran"),
        (&[], &["rpush {b}other 1", "lpop {b}other"], "ran"),
        (&[], &["set {b}other 1 px 5", "ping"], "ran"),
        (&["set {b}key 1", "del {b}key"], &["set {b}other 1", "del {b}other"], "ran"),
        // The key has expired before the watch, and is swept after it.
        (&["set {b}other 1 px 6000", "set {b}key 1 px 5"], &["del {b}other"], "ran"),
        (&["set {b}other 1"], &["flushall"], "ran"),
        (&[], &["set far 1", "flushall"], "ran"),
        (&[], &["set {b}key 1"], "nil"),
        (&[], &["set {b}key 1", "del {b}key"], "nil"),
        (&[], &["rpush {b}key 1", "rename {b}key {b}other"], "nil"),
        (&[], &["set {b}key 1 px 5", "ping"], "nil"),
        (&["set {b}key 1 px 1500"], &["ping", "ping"], "nil"),
        (&["set {b}key 1"], &["flushall"], "nil"),
        (&[], &["set {b}key 1", "flushall", "set far 1", "flushall"], "error"),
    ];
    for (before, after, expected) in cases {
        let mut rig = Rig::new();
        let run = |rig: &mut Rig, lines: &[&str]| {
            for line in lines {
                rig.run(line);
                rig.time += SECOND;
            }
        };
        run(&mut rig, before);
        let watch = rig.watch("{b}key");
        run(&mut rig, after);
        assert_eq!(rig.exec(&watch), expected, "{before:?}, {after:?}");
    }
}

#[test]
fn a_transaction_that_is_rolled_back_aborts_no_watch() {
    let mut rig = Rig::new();
    let watch = rig.watch("{b}key");
    let lines = ["set {b}key 1", "del {b}key", "script nosuch"];
    assert_error(rig.run_op(multi(lines)), "EXECABORT");
    assert_eq!(rig.exec(&watch), "ran");
}

#[test]
fn a_shard_that_has_forgotten_the_deletions_since_a_watch_answers_with_an_error() {
    let mut rig = Rig::new();
    rig.run("set {b}present 1");
    let [gone, untouched, present] =
        ["{b}gone", "{b}untouched", "{b}present"].map(|it| rig.watch(it));
    rig.come_and_go("{b}gone");
    rig.run("del {b}present");
    let most = Level::FIRST.limits().tombstones();
    let mut recent = None;
    for round in 0..most / 1024 {
        if round == most / 2048 + 1 {
            assert_eq!([&gone, &untouched].map(|it| rig.exec(it)), ["nil", "ran"]);
            recent = Some(rig.watch("{b}untouched"));
        }
        rig.churn(round);
    }
    let watches = [gone, untouched, present, recent.unwrap()];
    assert_eq!(watches.map(|it| rig.exec(&it)), ["error", "error", "nil", "ran"]);
}

#[test]
fn a_push_that_goes_straight_to_a_blocked_pop_is_a_change() {
    let mut rig = Rig::new();
    rig.send(2, &[command("blpop {b}key 0")]);
    let watch = rig.watch("{b}key");
    rig.run("rpush {b}key job");
    assert_eq!(rig.read("exists {b}key"), Reply::Integer(0));
    assert_eq!(rig.exec(&watch), "nil");
}

/// The client may have read what was written after its `WATCH`, and the keys are as they were before that.
#[test]
fn no_watch_outlasts_a_restore_that_has_erased_the_changes_since() {
    let mut rig = Rig::new();
    rig.run("set {b}present 1");
    let backup = rig.back_up();
    let watches = ["{b}absent", "{b}present"].map(|key| rig.watch(key));
    rig.run("mset {b}absent 2 {b}present 2");
    rig.found_on(backup);
    let later = ["{b}absent", "{b}present"].map(|key| rig.watch(key));
    assert_eq!(watches.map(|it| rig.exec(&it)), ["error", "error"]);
    assert_eq!(later.map(|it| rig.exec(&it)), ["ran", "ran"]);
}

/// A shard that was added after the backup is made of other shards' keys, and has no tables of its own there.
#[test]
fn no_watch_outlasts_the_restore_of_a_shard_that_the_backup_lacks() {
    let mut rig = Rig::new();
    rig.run("set {b}key 1");
    let (Backup(keyspace, tables, _), watch) = (rig.back_up(), rig.watch("{b}key"));
    rig.run("set {b}key 2");
    let layout = crate::Layout::new([(ShardId(0), tables.claims())].into());
    let share = layout.share(ShardId(1), SlotSet::all());
    let read = |_, _: &_| Ok::<_, ()>((keyspace.clone(), tables.clone()));
    let (_, _, restored) = share.assemble(tables.stamp, read).unwrap();
    assert!(restored.has_gone_back_since(watch.read_at));
}

#[test]
fn no_watch_outlasts_a_return_to_old_disks() {
    let mut rig = Rig::new();
    rig.run("set {b}other 1");
    let (Backup(keyspace, tables, next_seqs), watch) = (rig.back_up(), rig.watch("{b}key"));
    rig.run("set {b}key 1");
    rig.state.replace(keyspace, tables);
    rig.next_seqs = next_seqs;
    // The shard serves a `WATCH` before its first envelope.
    let started = rig.time;
    rig.time += SECOND;
    let later = rig.watch("{b}key");
    rig.hear_of_cold_start(started);
    assert_eq!([&watch, &later].map(|it| rig.exec(it)), ["error", "ran"]);
}

#[test]
fn a_cold_start_that_is_dated_in_the_future_ends_no_later_watch() {
    let mut rig = Rig::new();
    rig.hear_of_cold_start(Time::MAX);
    let watch = rig.watch("{b}key");
    assert_eq!(rig.exec(&watch), "ran");
}
