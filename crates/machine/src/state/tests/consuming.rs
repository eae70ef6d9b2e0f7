//! Consumers that block in `XREADGROUP`.

use super::*;

const MS: Duration = Duration::from_millis(1);

fn with_groups(groups: &[&str]) -> Rig {
    let mut rig = Rig::new();
    for group in groups {
        assert_eq!(rig.run(&format!("XGROUP CREATE s {group} $ MKSTREAM")), Reply::OK);
    }
    rig
}

fn consume(group: &str, consumer: &str, options: &str) -> Op {
    command(&format!("XREADGROUP GROUP {group} {consumer} COUNT 1 BLOCK 0{options} STREAMS s >"))
}

impl Rig {
    pub(super) fn park(&mut self, session: u64, op: Op) {
        assert_eq!(self.send(session, &[op]), [(Outcome::Parked, Reply::Nil)]);
    }

    /// The session's last reply, unless it still waits.
    pub(super) fn woken(&self, session: u64) -> Option<Reply> {
        let outcomes = self.state.tables.outcomes_after(session, 0).flat_map(|it| it.iter());
        let (_, outcome, reply) = outcomes.last().filter(|it| it.1 != Outcome::Parked)?;
        assert_eq!(outcome, Outcome::Replied, "it needs no receipt");
        Some(Reply::decode(&reply).unwrap().unwrap().0)
    }

    /// The id of the entry that the session's consumer was woken with.
    fn entry_of(&self, session: u64) -> Option<String> {
        let reply = self.woken(session)?;
        let Reply::Bulk(id) = [0, 1, 0, 0].iter().fold(&reply, |it, &index| item(it, index)) else {
            panic!("{reply:?}")
        };
        Some(String::from_utf8_lossy(id).into())
    }
}

pub(super) fn item(reply: &Reply, index: usize) -> &Reply {
    let Reply::Array(items) = reply else { panic!("{reply:?}") };
    &items[index]
}

#[test]
fn an_entry_wakes_the_longest_waiting_consumer_of_each_group() {
    let mut rig = with_groups(&["g", "h"]);
    rig.park(2, consume("g", "a", " CLAIM 60000"));
    rig.park(3, consume("g", "b", ""));
    rig.park(4, consume("h", "a", " NOACK"));
    rig.park(5, command("BLPOP other 0"));
    rig.restart();
    let entries = |rig: &Rig| [2, 3, 4].map(|it| rig.entry_of(it).unwrap_or_default());
    rig.run("XADD s 1-1 f v");
    assert_eq!(entries(&rig), ["1-1", "", "1-1"]);
    rig.run("XADD s 1-2 f v");
    assert_eq!(entries(&rig), ["1-1", "1-2", "1-1"]);
    assert_eq!(*item(&rig.read("XPENDING s g"), 0), Reply::Integer(2));
    assert_eq!((rig.state.stats().waiters, rig.state.stats().unconfirmed), (1, 0));
}

#[test]
fn only_a_lone_read_with_block_waits() {
    let mut rig = with_groups(&["g"]);
    assert_eq!(rig.run("XREADGROUP GROUP g a STREAMS s >"), Reply::NilArray);
    let in_multi = rig.run_op(multi(["XREADGROUP GROUP g a BLOCK 0 STREAMS s >"]));
    assert_eq!(in_multi, Reply::Array(vec![Reply::NilArray]));
    assert!(matches!(rig.run("XREADGROUP GROUP g a BLOCK 0 STREAMS s 0"), Reply::Array(_)));
    assert_error(rig.run("XREADGROUP GROUP g x:5000000 BLOCK 0 STREAMS s >"), "ERR too many");
    assert_eq!(rig.state.stats().waiters, 0);
}

#[test]
fn an_entry_costs_the_same_however_many_consumers_wait() {
    let work = |consumers: usize| {
        let mut rig = with_groups(&["g"]);
        // Each has its own idle time, as jitter would give them.
        let one = |it| consume("g", &format!("{it:04}"), &format!(" CLAIM {}", 100_000 + it));
        for chunk in Vec::from_iter((0..consumers).map(one)).chunks(500) {
            assert!(rig.send(2, chunk).iter().all(|it| it.0 == Outcome::Parked));
        }
        rig.run("XADD s 1-1 f v");
        assert_eq!(rig.state.stats().waiters, consumers - 1);
        rig.state.last_work()
    };
    assert_eq!(work(5000), work(2));
}

#[test]
fn time_alone_wakes_a_consumer_that_claims_and_reads_see_that_coming() {
    let mut rig = with_groups(&["g"]);
    rig.run("XADD s 1-1 f v");
    rig.run("XREADGROUP GROUP g dead STREAMS s >");
    let delivered = rig.time;
    rig.park(2, consume("g", "patient", " CLAIM 900"));
    rig.park(3, consume("g", "eager", " CLAIM 300"));
    rig.restart();
    let due = rig.state.next_chore();
    assert!(due <= delivered + 300 * MS && due > delivered + 299 * MS);
    let holds_until = |line| match rig.state.footprint(Database::ZERO, &command(line)) {
        Footprint::Keys { until, .. } => until,
        Footprint::Everything => Time::ZERO,
    };
    assert!(holds_until("XPENDING s g") < due && holds_until("XPENDING s g") > due - MS);
    assert_eq!(holds_until("XLEN other"), Time::MAX);
    rig.wait(1, 298 * MS);
    assert_eq!(rig.entry_of(3), None);
    rig.wait(1, 2 * MS);
    assert_eq!((rig.entry_of(2), rig.entry_of(3)), (None, Some("1-1".into())));
    // The claim has begun its idle time anew.
    rig.wait(2, 800 * MS);
    assert_eq!(rig.entry_of(2), None);
    rig.wait(1, 101 * MS);
    assert_eq!(rig.entry_of(2).as_deref(), Some("1-1"));
    assert!(rig.state.tables.waiters.alarms.is_empty());
}

#[test]
fn an_entry_that_is_handed_back_or_rewound_to_wakes_a_consumer() {
    for (options, change) in
        [(" CLAIM 60000", "XNACK s g FAIL IDS 1 1-1"), ("", "XGROUP SETID s g 0")]
    {
        let mut rig = with_groups(&["g"]);
        // An entry that is handed back counts as delivered in 1970.
        rig.wait(1, 100 * SECOND);
        rig.run("XADD s 1-1 f v");
        rig.run("XREADGROUP GROUP g first STREAMS s >");
        rig.park(2, consume("g", "second", options));
        rig.run(change);
        assert_eq!(rig.entry_of(2).as_deref(), Some("1-1"), "{change}");
    }
}

#[test]
fn a_consumer_that_is_woken_for_a_deleted_entry_keeps_its_place() {
    let mut rig = with_groups(&["g"]);
    rig.run("XADD s 1-1 f v");
    rig.run("XREADGROUP GROUP g dead STREAMS s >");
    rig.run("XDEL s 1-1");
    rig.park(2, consume("g", "a", " CLAIM 50"));
    rig.park(3, consume("g", "b", ""));
    rig.wait(1, 60 * MS);
    assert!(rig.woken(2).is_none() && rig.state.tables.waiters.alarms.is_empty());
    rig.run("XADD s 1-2 f v");
    assert_eq!((rig.entry_of(2).as_deref(), rig.entry_of(3)), (Some("1-2"), None));
}

#[test]
fn a_wait_ends_with_an_error_when_its_group_is_gone() {
    for (change, error) in [
        ("XGROUP DESTROY s g", "NOGROUP"),
        ("DEL s", "NOGROUP"),
        ("RENAME s t", "NOGROUP"),
        ("FLUSHALL", "NOGROUP"),
        ("PEXPIRE s 10", "NOGROUP"),
        ("SET s text", "WRONGTYPE"),
    ] {
        let mut rig = with_groups(&["g"]);
        (2..4).for_each(|session| rig.park(session, consume("g", "a", "")));
        rig.run(change);
        rig.wait(1, 20 * MS);
        (2..4).for_each(|session| assert_error(rig.woken(session).expect(change), error));
    }
}

#[test]
fn a_change_that_is_rolled_back_or_made_good_wakes_nobody() {
    let mut rig = with_groups(&["g"]);
    rig.park(2, consume("g", "a", ""));
    assert_error(rig.run_op(multi(["XADD s 1-1 f v", "NOSUCHCOMMAND"])), "EXECABORT");
    rig.run_op(multi(["XADD s 1-1 f v", "XDEL s 1-1"]));
    rig.run_op(multi(["DEL s", "XGROUP CREATE s g $ MKSTREAM"]));
    assert_eq!(rig.woken(2), None);
}

#[test]
fn a_read_of_one_stream_waits_for_what_may_wake_a_consumer_of_two() {
    let mut rig = with_groups(&["g"]);
    rig.run("XGROUP CREATE t g $ MKSTREAM");
    let is_keyed = |rig: &Rig| {
        let footprint = rig.state.footprint(Database::ZERO, &command("XINFO CONSUMERS s g"));
        matches!(footprint, Footprint::Keys { keys, .. } if !keys.contains(&wire::fingerprint(b"t")))
    };
    rig.park(2, consume("g", "a", ""));
    assert!(is_keyed(&rig));
    rig.park(3, command("XREADGROUP GROUP g b BLOCK 0 STREAMS s t > >"));
    assert!(!is_keyed(&rig));
    rig.run("XADD t 7-1 f v");
    assert!(rig.entry_of(3).as_deref() == Some("7-1") && is_keyed(&rig));
}

#[test]
fn a_crowd_of_consumers_is_woken_over_several_envelopes() {
    let mut rig = with_groups(&["g"]);
    for _ in 0..20 {
        rig.send(2, &vec![consume("g", "a", ""); 500]);
    }
    rig.run("DEL s");
    assert!(rig.state.has_wake_backlog());
    for _ in 0..30 {
        rig.wait(2, CHORE_INTERVAL);
    }
    assert_eq!(rig.state.stats().waiters, 0);
}
