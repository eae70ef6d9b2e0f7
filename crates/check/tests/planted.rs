//! Each verdict can fail: small histories with one planted fault, beside their sound twins.
//!
//! A line is one pipeline: `CLIENT[FLAG]@NODE SENT-ANSWERED COMMAND = REPLY; ...`, with times in ms.
//! `^` marks a reconnect, `~` a new `READONLY` connection, and `!` an old one. `*` marks the
//! cluster address, and `+` the same after a redirect. Other lines give a
//! key's `final` state, an `incident`, a `cut`, or wrong clocks: a `skew` of a minority, with 5 ms
//! between the regions, or `chaos`.

use waybill_check::Report;
use waybill_check::history::History;
use waybill_check::judge::Promise::{self, *};
use waybill_check::judge::Status;
use waybill_check::keys::Keys;
use waybill_check::record::{
    Answer, Ask, Batch, Call, Entry, Final, Header, Mode, Tie, Via, Window, WrongClocks,
};

/// With two shards, `{a}` is in the second and `{b}` in the first.
const REGIONS: [&str; 2] = ["east", "west"];

fn reply(text: &str) -> Answer {
    match text.trim() {
        "nil" => Answer::Nil,
        "?" => Answer::Lost,
        list if list.starts_with('[') => {
            Answer::List(list.trim_matches(['[', ']']).split_whitespace().map(reply).collect())
        }
        error if error.starts_with('-') => Answer::Error(error[1..].into()),
        word => word.parse().map_or_else(|_| Answer::Text(word.into()), Answer::Number),
    }
}

fn span(text: &str) -> (u64, u64) {
    let (from, until) = text.split_once('-').unwrap();
    (1000 * from.parse::<u64>().unwrap(), 1000 * until.parse::<u64>().unwrap())
}

fn entry(line: &str) -> Entry {
    let [first, second, rest] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
        panic!("{line}")
    };
    let window = || {
        let (from, until) = span(second);
        Window { began: from, from, until, ended: until, ..Window::default() }
    };
    match first {
        "incident" => Entry::Incident(line.into()),
        "cut" => Entry::Fault(Window { isolated: vec![rest.into()], ..window() }),
        "skew" => {
            Entry::Fault(Window { wrong_clocks: Some(WrongClocks::Minority(5000)), ..window() })
        }
        "chaos" => Entry::Fault(Window { wrong_clocks: Some(WrongClocks::Majority), ..window() }),
        "final" => {
            let (value, ledger) = rest.split_once(" unclaimed ").unwrap_or((rest, ""));
            let mark = |item: &str| (item.replace('!', ""), item.ends_with('!'));
            let unclaimed = ledger.split_whitespace().map(mark).collect();
            Entry::Final(Final {
                node: "east".into(),
                key: second.into(),
                got: reply(value),
                unclaimed,
            })
        }
        _ => Entry::Batch(batch(first, span(second), rest)),
    }
}

fn batch(who: &str, (sent, answered): (u64, u64), calls: &str) -> Batch {
    let (client, region) = who.split_once('@').unwrap_or((who, "east"));
    let (tie, mode) = match &client[1..] {
        "^" | "*" | "+" => (Tie::Reconnect, Mode::Plain),
        "~" => (Tie::Fresh, Mode::ReadOnly),
        "!" => (Tie::Same, Mode::ReadOnly),
        _ => (Tie::Same, Mode::Plain),
    };
    let call = |call: &str| {
        let (command, got) = call.split_once(" = ").unwrap_or((call, "OK"));
        let ask = match command.strip_prefix("MULTI ") {
            Some(body) => Ask::Transaction {
                guard: None,
                commands: body.split(", ").map(String::from).collect(),
            },
            None => command.to_owned().into(),
        };
        Call(ask, reply(got), answered)
    };
    Batch {
        client: client[..1].parse().unwrap(),
        node: REGIONS.iter().position(|&name| name == region).unwrap() as u32,
        tie,
        mode,
        via: match &client[1..] {
            "*" => Via::Direct,
            "+" => Via::Redirect,
            _ => Via::Gateway,
        },
        opened: if tie == Tie::Same { 0 } else { sent },
        sent,
        calls: calls.split("; ").map(call).collect(),
    }
}

fn judge(script: &str, slack_ms: u64) -> Report {
    let nodes = REGIONS.map(|name| (name.to_owned(), name.to_owned())).into();
    let header = Header { keys: Keys { run: "test".into(), shards: 2 }, nodes, knows_faults: true };
    let mut history = History::default();
    let lines = script.lines().map(str::trim).filter(|line| !line.is_empty()).map(entry);
    for (entry, line) in [Entry::Header(header)].into_iter().chain(lines).zip(0..) {
        history.add(entry, line).unwrap();
    }
    Report::new(&history, 1000 * slack_ms)
}

/// In the script, `<sound|bad>` is one text in the sound history and the other in the bad one.
#[track_caller]
fn plant(broken: &[Promise], script: &str) {
    for (side, expected) in [&[], broken].into_iter().enumerate() {
        let parts = script.split(['<', '>']).enumerate();
        let pick = |(index, part): (usize, &str)| match index % 2 {
            0 => part.to_owned(),
            _ => part.split('|').nth(side).unwrap().to_owned(),
        };
        let report = judge(&parts.map(pick).collect::<String>(), 0);
        assert_eq!(report.verdicts.with_status(Status::Broken), expected, "\n{report}");
    }
}

#[test]
fn a_redirect_that_breaks_its_rules() {
    let plant = |broken, script: &str| plant(broken, &script.replace("MOVED", "-MOVED 1 h:1"));
    let repeated = "1* 0-1 INCR {a}counter = MOVED \n 1+ 2-3 INCR {a}counter = 1";
    plant(&[Once], &format!("{repeated} \n final {{a}}counter <1|2>"));
    plant(&[Errors], "1<*|> 0-1 INCR {a}counter = MOVED");
    plant(&[Errors], "1<*|+> 0-1 INCR {a}counter = MOVED");
    plant(&[Errors], "1* 0-1 <|WB.ONCE id >INCR {a}counter = MOVED");
    plant(&[Pipelines], "1* 0-1 INCR {a}counter = MOVED; INCR <{b}|{a}>counter = 1");
    plant(&[Pipelines], "1* 0-1 INCR <{b}|{a}>counter = -TRYAGAIN; INCR {a}counter = MOVED");
}

#[test]
fn a_lost_write() {
    plant(&[Saved], "1 0-1 INCR {a}counter = 1 \n final {a}counter <1|nil>");
    plant(&[Saved], "1 0-5 INCR {a}counter = 1 \n 2 0-5 INCR {a}counter = <2|1>");
    plant(&[Saved], "1 0-1 RPUSH {a}log x = 1 \n 2 0-1 RPUSH {a}log y = ? \n final {a}log [<x|y>]");
    // Nobody was told that it was saved, but somebody read it.
    plant(
        &[Saved],
        "1 0-1 INCR {a}counter = ? \n 2 2-3 GET {a}counter = 1 \n final {a}counter <1|nil>",
    );
}

#[test]
fn an_item_handed_out_twice_or_made_up() {
    let pushed = "1 0-1 RPUSH {a}queue x = 1 \n 2 2-9 LPOP {a}queue = x \n";
    plant(&[PoppedOnce], &format!("{pushed} 3@west 2-9 BLPOP {{a}}queue 1 = <nil|[q x]>"));
    plant(&[PoppedOnce], &format!("{pushed} 3 2-9 LPOP {{a}}queue = <nil|y>"));
    plant(&[PoppedOnce], &format!("{pushed} final {{a}}queue [<|x>]"));
    // An entry in doubt may have been delivered; one marked undelivered may not.
    plant(
        &[PoppedOnce],
        &format!("{pushed} cut 20-30 west \n final {{a}}queue [] unclaimed x<|!>"),
    );
}

#[test]
fn a_push_that_is_not_accounted_for() {
    let pushed = "1 0-1 RPUSH {a}queue x = 1 \n";
    plant(&[Accounted], &format!("{pushed} final {{a}}queue [<x|>]"));
    plant(
        &[Accounted],
        &format!("{pushed} 2 2-3 LPOP {{a}}queue = ? \n final {{a}}queue []< unclaimed x|>"),
    );
    // With no failure the ledger stays empty.
    plant(
        &[Accounted],
        &format!("{pushed} 2 2-3 LPOP {{a}}queue = x \n final {{a}}queue []<| unclaimed x>"),
    );
}

#[test]
fn a_false_nil() {
    // Neither item is there for the whole of the last pop, but one of them always is.
    plant(
        &[Linearizable],
        "1 0-1 RPUSH {a}queue x = 1
         2 <3-6|3-4> RPUSH {a}queue y = 2
         3 5-7 LPOP {a}queue = x
         4 9-10 LPOP {a}queue = y
         5 2-8 LPOP {a}queue = nil",
    );
}

#[test]
fn an_item_that_overtakes() {
    let pushed = "1 0-2 RPUSH {a}queue x = 1 \n 2 <1|3>-4 RPUSH {a}queue y = 2 \n";
    plant(
        &[Linearizable],
        &format!("{pushed} 3 5-6 LPOP {{a}}queue = y \n 4 7-8 LPOP {{a}}queue = x"),
    );
    plant(&[Linearizable], &format!("{pushed} 3 5-6 LPOP {{a}}queue 2 = [y x]"));
    plant(&[Linearizable], &format!("{pushed} 3 5-6 LPOP {{a}}queue = y \n final {{a}}queue [x]"));
    plant(&[Linearizable], &format!("{pushed} final {{a}}queue [y x]"));
}

#[test]
fn writes_or_reads_against_real_time() {
    plant(
        &[Linearizable, SerialOrder],
        "1 0-2 INCR {a}counter = 2 \n 2 <1|3>-4 INCR {a}counter = 1",
    );
    let stale = [Linearizable, SerialOrder];
    plant(&stale, "1 0-1 INCR {a}counter = 1 \n 2<!|>@west 2-3 GET {a}counter = nil");
    plant(
        &stale,
        "1 0-9 INCR {a}counter = 1
         2! 1-2 GET {a}counter = 1
         3@west <2|3>-4 GET {a}counter = nil",
    );
}

/// Each key by itself is linearizable.
#[test]
fn keys_of_two_shards_against_real_time() {
    plant(
        &[SerialOrder],
        "1 0-2 INCR {a}counter = 1
         2@west <1|3>-4 INCR {b}counter = 1
         3 0-9 MGET {a}counter {b}counter = [nil 1]",
    );
}

#[test]
fn two_readers_that_disagree_on_the_order() {
    plant(
        &[SerialOrder],
        "1 0-9 INCR {a}counter = 1
         2 0-9 INCR {b}counter = 1
         3 1-2 GET {a}counter = 1; GET {b}counter = nil
         4 1-2 GET {b}counter = 1; GET {a}counter = <1|nil>",
    );
}

#[test]
fn a_client_that_goes_backward() {
    let broken = [Linearizable, SerialOrder, Session, Causal];
    plant(&broken[1..], "1! 0-1 INCR {a}counter = 1 \n 1! 2-3 GET {a}counter = <1|nil>");
    plant(&broken, "1 0-1 INCR {a}counter = 1 \n 1 2-3 GET {a}counter = <1|nil>");
    plant(
        &broken,
        "2 0-9 INCR {a}counter = 1
         1 1-2 GET {a}counter = 1
         1<~|^>@west 3-4 GET {a}counter = nil",
    );
}

#[test]
fn a_key_that_comes_back_or_goes_by_itself() {
    plant(&[Saved], "1 0-1 SET {a}fuse 1 = OK \n 1 2-3 DEL {a}fuse = <1|0>");
    plant(
        &[SerialOrder],
        "1 0-1 SET {a}fuse 1 PX 2 = OK
         1 4-5 GET {a}fuse = nil; INCR {b}counter = 1
         2 5-7 GET {b}counter = 1; GET {a}fuse = <nil|1>",
    );
}

#[test]
fn a_job_without_its_hash() {
    plant(
        &[SerialOrder, Causal],
        "1 0-9 HINCRBY {a}hash field 1 = 1; RPUSH {b}queue x = 1
         2@west 1-5 LPOP {b}queue = x
         2@west 6-7 HGET {a}hash field = <1|nil>",
    );
}

#[test]
fn a_minority_of_wrong_clocks_excuses_only_a_client_that_outruns_the_links() {
    let write = "skew 0-9 east \n 1 0-1 INCR {a}counter = 1 \n";
    let read = "GET {a}counter = nil";
    plant(&[Linearizable, SerialOrder], &format!("{write} 2@west <5|7>-8 {read}"));
    plant(&[SerialOrder], &format!("{write} 2@<west|east> 2-3 {read}"));
    plant(&[SerialOrder, Session, Causal], &format!("{write} 1^@<west|east> 2-3 {read}"));
}

#[test]
fn mostly_wrong_clocks_excuse_nothing_on_one_connection_among_writes_or_afterwards() {
    let write = "chaos 0-9 all \n 1 0-2 INCR {a}counter = 2 \n";
    let read = "GET {a}counter = nil";
    plant(&[SerialOrder, Session, Causal], &format!("{write} 1<^|> 3-4 {read}"));
    plant(&[Linearizable, SerialOrder], &format!("{write} 2 <1|3>-4 INCR {{a}}counter = 1"));
    plant(&[Linearizable, SerialOrder], &format!("{write} 2 <3000|3100>-3200 {read}"));
}

#[test]
fn a_pipeline_with_a_hole_or_out_of_order() {
    plant(&[Pipelines], "1 0-1 INCR {a}counter = -TRYAGAIN; RPUSH {<b|a>}log x = 1");
    plant(&[Pipelines], "1 0-1 RPUSH {a}log x = ?; RPUSH {a}log y = ? \n final {a}log [<x|y>]");
    plant(
        &[Pipelines],
        "1 0-1 RPUSH {a}queue x = 1; RPUSH {a}queue y = 2 \n final {a}queue [<x y|y x>]",
    );
}

#[test]
fn half_a_transaction() {
    let raise = "MULTI INCR {a}left, RPUSH {a}log x, INCR {a}right";
    plant(
        &[Atomic],
        &format!("1 0-9 {raise} = ? \n 2 1-2 MGET {{a}}left {{a}}right = [1 <1|nil>]"),
    );
    plant(
        &[Atomic],
        &format!("1 0-9 {raise} = ? \n final {{a}}log [x] \n final {{a}}left <1|nil>"),
    );
    plant(
        &[Atomic],
        "1 0-1 WATCH {a}counter; GET {a}counter = nil
         2 2-3 INCR {a}counter = 1
         1 4-5 MULTI INCR {a}counter = <nil|[2]>",
    );
    plant(
        &[Atomic],
        "1 0-1 RPUSH {a}queue x = 1
         2 2-3 LMOVE {a}queue {a}work LEFT RIGHT = x
         2 4-5 LREM {a}work 1 x = <1|0>",
    );
}

#[test]
fn a_write_that_applies_twice() {
    let once = "WB.ONCE id INCR {a}counter";
    plant(&[Once], &format!("1 0-1 {once} = 1 \n 1^@west 2-3 {once} = <1|2>"));
    plant(
        &[Once],
        &format!("1 0-1 {once} = ? \n 1^ 2-3 {once} = -TRYAGAIN \n final {{a}}counter <1|2>"),
    );
    plant(&[Once], &format!("1 0-1 {once} = 1 \n 1 2-3 WB.ONCE id INCR {{b}}counter = <-ERR|1>"));
    plant(&[Once], "1 0-1 RPUSH {a}log x = ? \n final {a}log [x<| x>]");
}

#[test]
fn a_refusal_that_was_not_one() {
    plant(&[Errors], "1 0-1 RPUSH {a}log x = <-UNKNOWN|-TRYAGAIN> \n final {a}log [x]");
    plant(&[Errors], "1 0-1 RPUSH {a}queue x = <?|-OOM> \n 2 2-3 LPOP {a}queue = x");
    plant(&[Errors], "1 0-1 LPOP {a}queue = <nil|-OOM>");
    plant(&[Errors], "1 0-1 INCR {a}counter = <-TRYAGAIN|-LOADING>");
    plant(
        &[Errors],
        "cut 20-30 west
         1 0-1 RPUSH {a}queue x = 1
         2 2-3 LPOP {a}queue = <-UNKNOWN|-TRYAGAIN>
         final {a}queue [] unclaimed x",
    );
}

#[test]
fn a_minority_that_acts_alone() {
    plant(&[Minority], "cut 10-20 west \n 1@west 11-<21|19> INCR {a}counter = 1");
    plant(&[CutOffReads], "cut 10-2000 west \n 1<!|>@west 1100-1101 GET {a}counter = nil");
    let refusals = "1~@west 11-12 GET {a}counter = -TRYAGAIN \n".repeat(5);
    plant(
        &[CutOffReads],
        &format!("cut 10-20 west \n {refusals} <1~@west 13-14 GET {{b}}counter = nil|>"),
    );
}

#[test]
fn a_cluster_that_does_not_recover() {
    plant(&[Recovery], "<|incident eu-0 panicked>");
    plant(
        &[Recovery],
        "1 0-1 INCR {a}counter = ? \n final {a}counter 1 \n final {a}counter <1|nil>",
    );
}

#[test]
fn clock_slack_excuses_only_what_it_can() {
    let script = "1 0-10 INCR {a}counter = 2 \n 2 15-20 INCR {a}counter = 1";
    assert_eq!(judge(script, 6).verdicts.with_status(Status::Broken), []);
    assert_eq!(judge(script, 4).verdicts.with_status(Status::Broken), [Linearizable, SerialOrder]);
}

#[test]
fn a_run_that_did_too_little_does_not_pass() {
    for script in ["", "1 0-1 INCR {a}counter = 1 \n final {a}counter 1"] {
        let report = judge(script, 0);
        assert!(!report.passed && report.verdicts.with_status(Status::Broken).is_empty());
    }
}
