//! Each verdict can fail: small histories with one planted fault, beside their sound twins.
//!
//! A line is one pipeline: `CLIENT[FLAG]@NODE SENT-ANSWERED COMMAND = REPLY; ...`, with times in ms.
//! A reply that came later than the others ends in ` @TIME`.
//! `^` marks a reconnect, `~` a new `READONLY` connection, and `!` an old one. `*` marks the
//! cluster address. Other lines give a
//! key's `final` state, an `incident`, a `holdup`, a `move`, a `cut`, or wrong clocks: a `skew` of a minority, with 5 ms
//! between the regions, or `chaos`. `%` marks a held connection, `$` a strict one, and `.` and `:`
//! a plain and a strict pipeline that came in pieces, and `,` a plain one whose pieces left at once.
//! The pipelines after a `story` line are that story's.

use waybill_check::Report;
use waybill_check::history::History;
use waybill_check::judge::Promise::{self, *};
use waybill_check::judge::Status;
use waybill_check::keys::Keys;
use waybill_check::record::{
    Answer, Ask, Batch, Call, Entry, Final, Header, Holdup, Mode, Move, Plot, Silence, Story, Tie,
    Via, Window, WrongClocks,
};

/// With two shards, `{a}` is in the second and `{b}` in the first.
const REGIONS: [&str; 4] = ["east", "west", "north", "south"];

fn reply(text: &str) -> Answer {
    match text.trim() {
        "nil" => Answer::Nil,
        "?" => Answer::Lost,
        list if list.starts_with('[') => {
            let mut depth = 0;
            let items = list[1..list.len() - 1].split(|letter| {
                depth += i32::from(letter == '[') - i32::from(letter == ']');
                letter == ' ' && depth == 0
            });
            Answer::List(items.filter(|item| !item.is_empty()).map(reply).collect())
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
        "story" => {
            let plot = match second {
                "small" => Plot::SmallKey,
                "across" => Plot::Across,
                "expiry" => Plot::Expiry,
                "scan" => Plot::Scan { walks: rest.parse().unwrap() },
                "late" => Plot::LatePop,
                "lost" => Plot::LostPop,
                "messages" => Plot::Messages,
                _ => Plot::Flush,
            };
            Entry::Story(Story { plot, batches: Vec::new() })
        }
        "stop" | "slow-links" | "slow-disk" | "overload" | "full-disk" | "clock-all" | "freeze"
        | "suspend" => {
            Entry::Fault(Window { kind: first.into(), nodes: vec![rest.into()], ..window() })
        }
        "kill" => {
            let (nodes, shard) = (vec![format!("west-{rest}")], rest.parse().ok());
            Entry::Fault(Window { kind: first.into(), nodes, shard, ..window() })
        }
        "holdup" => {
            let ((from, until), (node, millis)) = (span(second), rest.split_once(' ').unwrap());
            let length = 1000 * millis.parse::<u64>().unwrap();
            Entry::Holdup(Holdup { node: node.into(), from, until, length })
        }
        "cut" => Entry::Fault(Window { isolated: vec![rest.into()], ..window() }),
        "pairs" => {
            Entry::Fault(Window { isolated: vec![rest.into()], leaves_pairs: true, ..window() })
        }
        "skew" | "clock-nudge" => {
            let wrong_clocks = Some(WrongClocks::Minority(5000));
            Entry::Fault(Window { kind: first.into(), wrong_clocks, ..window() })
        }
        "chaos" => Entry::Fault(Window { wrong_clocks: Some(WrongClocks::Majority), ..window() }),
        "move" => Entry::Move(Move { slots: rest.into(), from: 0, to: 1, at: span(second).0 }),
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
        "^" | "*" => (Tie::Reconnect, Mode::Plain),
        "~" => (Tie::Fresh, Mode::ReadOnly),
        "!" => (Tie::Same, Mode::ReadOnly),
        "%" => (Tie::Same, Mode::Held),
        "$" | ":" => (Tie::Same, Mode::Strict),
        _ => (Tie::Same, Mode::Plain),
    };
    let mut silences = vec![Silence { call: 0, flushed: sent, from: sent, until: answered }];
    let call = |(place, call): (usize, &str)| {
        let later =
            call.split_once(" @").map(|(call, at)| (call, 1000 * at.parse::<u64>().unwrap()));
        let silence = |(_, until)| Silence { call: place, flushed: sent, from: answered, until };
        silences.extend(later.map(silence));
        let (call, answered) = later.unwrap_or((call, answered));
        let (command, got) = call.split_once(" = ").unwrap_or((call, "OK"));
        let ask = match command.strip_prefix("MULTI ") {
            Some(body) => Ask::Transaction {
                guard: None,
                commands: body.split(", ").map(String::from).collect(),
            },
            None => match command.strip_prefix("WB.UNCLAIMED ") {
                Some(queue) => Ask::Unclaimed(queue.into()),
                None => command.to_owned().into(),
            },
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
            _ => Via::Gateway,
        },
        is_dripped: [".", ",", ":"].contains(&&client[1..]),
        flushed: (&client[1..] == ",").then_some(sent),
        opened: if tie == Tie::Same { 0 } else { sent },
        sent,
        calls: calls.split("; ").enumerate().map(call).collect(),
        silences,
    }
}

fn judge(script: &str, slack_ms: u64) -> Report {
    let nodes = REGIONS.map(|name| (name.to_owned(), name.to_owned())).into();
    let header = Header { keys: Keys { run: "test".into(), shards: 2 }, nodes, knows_faults: true };
    let mut history = History::default();
    let mut entries = vec![Entry::Header(header)];
    for line in script.lines().map(str::trim).filter(|line| !line.is_empty()) {
        match (entry(line), entries.last_mut()) {
            (Entry::Batch(batch), Some(Entry::Story(story))) => story.batches.push(batch),
            (entry, _) => entries.push(entry),
        }
    }
    for (entry, line) in entries.into_iter().zip(0..) {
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
fn any_redirect() {
    plant(&[Errors], "1* 0-1 INCR {a}counter = <1|-MOVED 1 h:1>");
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
    plant(&[PoppedOnce], &format!("{pushed} 3@west 2-9 BLPOP {{a}}queue 0.007 = <nil|[q x]>"));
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
fn an_item_that_was_away_with_no_unanswered_pop_of_its_own() {
    let pushed = "1 9000-9001 RPUSH {a}queue x = 1 \n 1 9002-9003 RPUSH {a}queue y = 2 \n";
    let passed = "3 9006-9007 LPOP {a}queue = y \n 4 9008-9009 LPOP {a}queue = x";
    // The pop comes too late, or has lapsed long before.
    for times in ["<9004-9005|9008-9009>", "<9004-9005|0-1>"] {
        plant(
            &[Linearizable],
            &format!("{pushed} 2 {times} LPOP {{a}}queue = -UNKNOWN \n {passed}"),
        );
    }
    let missed = "3 9006-9007 LPOP {a}queue = nil \n final {a}queue [x y]";
    plant(&[Linearizable], &format!("{pushed} 2 9004-9005 LPOP {{a}}queue< 2|> = ? \n {missed}"));
}

#[test]
fn a_slow_nil_beside_items_that_overlap() {
    plant(
        &[Linearizable],
        "1 9000-9001 RPUSH {a}queue x = 1
         2 9002-9010 LPOP {a}queue = nil
         1 9003-9004 RPUSH {a}queue y = 2
         3 9005-9006 LPOP {a}queue = x
         4 <9005-9008|0-1> LPOP {a}queue = -UNKNOWN
         5 9012-9013 LPOP {a}queue = y",
    );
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
    plant(
        &[Pipelines],
        "1 0-1 GET {a}counter = nil; INCR {a}counter = -TRYAGAIN; RPUSH {<b|a>}log x = 1",
    );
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
    plant(&[Minority], "<pairs|cut> 10-20 west \n 1@west 11-19 INCR {a}counter = 1");
    plant(&[Minority], "pairs 10-2000 west \n 1@west <900|1100>-1200 INCR {a}counter = 1");
    plant(&[CutOffReads], "cut 10-2000 west \n 1<!|>@west 1100-1101 GET {a}counter = nil");
    let refusals = "1~@west 11-12 GET {a}counter = -TRYAGAIN \n".repeat(5);
    plant(
        &[CutOffReads],
        &format!("cut 10-20 west \n {refusals} <1~@west 13-14 GET {{b}}counter = nil|>"),
    );
}

#[test]
fn only_a_long_cut_must_show_a_stale_read() {
    let is_untested =
        |cut| judge(cut, 0).verdicts.with_status(Status::Untested).contains(&CutOffReads);
    assert!(is_untested("cut 0-2001 west") && !is_untested("cut 0-2000 west"));
}

#[test]
fn two_regions_that_write_while_the_others_are_cut_off() {
    plant(&[Minority], "cut 10-20 north \n cut <14|10>-20 south \n 1 11-13 INCR {a}counter = 1");
}

#[test]
fn a_move_that_copies_or_loses_its_item() {
    let moved = "1 0-1 RPUSH {a}queue x = 1 \n 2 2-3 LMOVE {a}queue {a}work LEFT RIGHT =";
    plant(
        &[PoppedOnce],
        &format!("{moved} -UNKNOWN \n final {{a}}queue [<|x>] \n final {{a}}work [x]"),
    );
    plant(&[Atomic], &format!("{moved} x \n final {{a}}queue [] \n final {{a}}work [<x|>]"));
}

#[test]
fn a_torn_read_of_two_keys() {
    plant(
        &[SerialOrder, Causal],
        "1 0-9 INCR {a}counter = 1; INCR {b}counter = 1
         2 1-2 MGET {a}counter {b}counter = [<1|nil> 1]",
    );
}

#[test]
fn a_write_in_doubt_that_follows_a_later_one_of_its_connection() {
    let broken = [SerialOrder, Causal];
    plant(&broken, "1 0-9 RPUSH {a}log x = ?; RPUSH {a}log y = ? \n final {a}log [<x y|y x>]");
    plant(
        &broken,
        "1 0-9 RPUSH {a}log x = ?; WB.ONCE id RPUSH {a}log y = ? \n final {a}log [<x y|y x>]",
    );
    plant(
        &broken,
        "1 0-3 RPUSH {a}log x = -UNKNOWN \n 1<^|> 4-5 RPUSH {a}log y = 1 \n final {a}log [y x]",
    );
}

#[test]
fn pipelined_pushes_that_are_popped_out_of_order() {
    plant(
        &[Pipelines],
        "1 0-9 RPUSH {a}queue x = 1; RPUSH {a}queue y = 2
         2 0-9 LPOP {a}queue = <x|y>; LPOP {a}queue = <y|x>",
    );
}

#[test]
fn a_repeated_pop_that_gets_another_item() {
    plant(
        &[Once],
        "1 0-1 RPUSH {a}queue x = 1; RPUSH {a}queue y = 2
         2 2-3 WB.ONCE id LPOP {a}queue = x
         2 4-5 WB.ONCE id LPOP {a}queue = <x|y>",
    );
}

#[test]
fn a_strict_pipeline_with_a_hole() {
    let refused = "GET {a}counter = nil; INCR {a}counter = -TRYAGAIN";
    plant(&[Pipelines], &format!("1<%|$> 0-40000 {refused}; INCR {{b}}counter = 1"));
    plant(&[Pipelines], &format!("1<.|:> 0-<1400|40000> {refused}; INCR {{a}}counter = 1"));
}

#[test]
fn a_hole_in_a_pipeline_that_came_in_pieces() {
    let hole = "GET {a}counter = nil; INCR {a}counter = -TRYAGAIN; INCR {a}counter = 1";
    plant(&[Pipelines], &format!("1. 0-<260|240> {hole}"));
    plant(&[Pipelines], &format!("1<.|,> 0-900 {hole}"));
}

#[test]
fn a_write_that_adds_data_behind_one_that_found_no_room() {
    let later = "<LPOP {a}queue = nil|RPUSH {a}log y = 1>";
    plant(&[Pipelines], &format!("1 0-1 RPUSH {{a}}log x = -OOM; {later}"));
}

#[test]
fn a_wait_that_ends_early() {
    let [first, second] = ["INCR {a}counter = -TRYAGAIN", "INCR {b}counter = -TRYAGAIN"];
    plant(&[Hold], &format!("1% 0-<39600|39599> {first}"));
    plant(&[Hold], &format!("stop 0-9 <east|west> \n 1% 0-3000 {first}"));
    plant(&[Hold], &format!("1<%|$> 0-3000 {first}; {second}"));
    plant(&[Hold], &format!("<stop|overload> 0-9 east \n 1% 0-3000 {first}"));
    plant(&[Hold], &format!("<stop|full-disk> 0-9 east \n 1% 0-3000 {first}"));
    let behind = format!("{first} an earlier write failed");
    let failed = format!("1% 0-40000 {first} \n");
    plant(&[Hold], &format!("1<%|$> 0-40000 {first} \n 1<%|$> 39000-42000 {behind}"));
    plant(&[Hold], &format!("{failed} 1% 39000-42000 <{behind}|{first}>"));
    plant(&[Hold], &format!("{failed} <1|2>% 39000-42000 {behind}"));
    // One refusal does not excuse the next.
    plant(&[Hold], &format!("{failed} 1% 39000-42000 {behind} \n 1% <39500|41000>-42001 {behind}"));
    plant(&[Linearizable], "1 0-<500|100> BLPOP {a}queue 0.5 = nil");
}

#[test]
fn a_ledger_that_misleads() {
    let pushed = "1 0-1 RPUSH {a}queue x = 1; RPUSH {a}queue y = 2 \n 2 2-3 LPOP {a}queue = x";
    let list = "3 4-5 WB.UNCLAIMED {a}queue = ";
    plant(&[Ledger], &format!("{pushed} \n {list} [[1 x 0 east <in-doubt|undelivered>]]"));
    plant(
        &[Ledger],
        &format!("{pushed} \n {list} [[1 x 0 east in-doubt] [<2|1> y 0 east in-doubt]]"),
    );
}

#[test]
fn an_entry_that_is_not_settled_once() {
    let lost = "story lost - \n 1 0-1 RPUSH k x = 1 \n 1 2-3 WB.ONCE id LPOP k = ?";
    let plant = |broken, rest: &str| plant(broken, &format!("{lost} \n 1 4-5 {rest}"));
    plant(&[Ledger], "WB.REQUEUE k 1 = 1; WB.UNCLAIMED k = [<|[1 x 0 east in-doubt]>]");
    plant(&[Ledger], "WB.REQUEUE k 1 = 1; LRANGE k 0 -1 = [<x|>]");
    plant(&[Ledger], "WB.DROP k 1 = 1; LRANGE k 0 -1 = [<|x>]");
    plant(&[Ledger], "WB.REQUEUE k 1 = 1; WB.ONCE id LPOP k = <-ERR requeued or dropped|x>");
    plant(&[Errors], "WB.REQUEUE k 1 = <1|0>; WB.ONCE id LPOP k = -ERR requeued or dropped");
}

#[test]
fn a_message_that_is_missed_repeated_refused_or_out_of_order() {
    let plant = |second: &str, heard: &str, fault: &str| {
        let published = format!(
            "1 2-3 PUBLISH c a = 1 \n 1 4-5 PUBLISH c b = {second} \n 1 6-7 PUBLISH c z = 1"
        );
        let story = format!("1 0-1 SUBSCRIBE c \n {published} \n 1 8-9 UNSUBSCRIBE c = {heard}");
        plant(&[Messages], &format!("{fault} \n story messages - \n {story}"));
    };
    for heard in ["[a <b z|z b>]", "[a b<| b>]", "[a <b|z>]", "[<a |>b]", "[a b< z|> unsubscribe]"]
    {
        plant("1", heard, "");
    }
    plant("<-UNKNOWN|1>", "[a z b unsubscribe]", "");
    plant("<-UNKNOWN|-TRYAGAIN>", "[a b z unsubscribe]", "");
    // Wrong clocks excuse no gap.
    plant("1", "[<b|a z> unsubscribe]", "skew 0-9 east");
    // A gap takes both a shard that is down and a disconnection.
    plant("1", "[a z<| unsubscribe>]", "stop 4-9 east \n stop 4-9 west");
    plant("1", "[a z]", "stop 4-9 east \n stop 4-9 <west|east>");
    plant("1", "[a z]", "stop 4-9 east \n stop <4-9|0-1> west");
    plant("1", "[a z<| timeout>]", "stop 4-9 east \n stop 4-9 west");
    plant("1", "[a z]", "stop 4-9 east \n <stop|slow-disk> 4-9 west");
    plant("1", "[a <b |>z]", "slow-links 4-9 east \n slow-disk 4-9 west");
    // The channel is in the first shard.
    plant("1", "[a z]", "stop 4-9 east \n kill 4-9 <0|1>");
}

#[test]
fn a_small_key_that_no_order_explains() {
    plant(&[Linearizable], "story small - \n 1 0-2 SETNX k x = 1 \n 2 1-3 SETNX k y = <0|1>");
    plant(
        &[Linearizable],
        "story small -
         1 0-1 RPUSH k x = 1
         1 2-3 <LPUSH|RPUSH> k y = -UNKNOWN
         2 4-5 LPOP k = y
         2 6-7 LRANGE k 0 -1 = [x]",
    );
    plant(&[Errors], "story small - \n 1 0-1 <SET k x|GETDEL k> = -OOM");
}

#[test]
fn a_small_keys_item_that_comes_back_at_the_wrong_end_or_twice_or_after_an_answered_pop() {
    let plant = |pop: &str, end: &str| {
        let pushed = "story small - \n 1 0-1 RPUSH k x = 1 \n 1 2-3 RPUSH k y = 2";
        let reads = format!("2 6-7 LLEN k = 1 \n 2 8-9 LRANGE k 0 -1 = {end}");
        plant(&[Linearizable], &format!("{pushed} \n 1 4-5 {pop} \n {reads}"));
    };
    plant("LPOP k = -UNKNOWN", "[<x y|y x>]");
    plant("RPOP k = -UNKNOWN", "[x y<| y>]");
    plant("LPOP k = <-UNKNOWN|x>", "[x y]");
}

#[test]
fn a_blocking_pop_that_acts_after_it_has_ended() {
    let plant = |rest: &str| plant(&[Pipelines], &format!("story late - \n {rest}"));
    let taken = "1 20-21 LRANGE k 0 -1 = []";
    plant(&format!(
        "1 0-3 BLPOP k 1 = -UNKNOWN \n 1 4-6 SET j 1 \n 2 <5|7>-8 RPUSH k x = 1 \n {taken}"
    ));
    plant(&format!(
        "1 0-3 BLMOVE k moved LEFT RIGHT 1 = -UNKNOWN; SET j 1
         1 4-5 LLEN moved = <1|0>
         2 0-8 RPUSH k x = 1
         {taken}"
    ));
    plant("1 0-3 BLPOP k 1 = nil \n 2 4-5 RPUSH k x = 1 \n 1 6-7 LRANGE k 0 -1 = [<x|>]");
}

#[test]
fn a_key_that_expires_at_the_wrong_time() {
    let plant = |rest: &str| {
        plant(&[Expiry], &format!("story expiry - \n 1 0-100 SET k x PX 500 \n {rest}"))
    };
    plant("1 300-<500|400> GET k = nil");
    plant("1 <600|700>-800 GET k = x");
    plant("1 400-550 GET k = nil; GET k = <nil|x>");
    plant("1 300-400 GET k = nil \n <chaos|cut> 0-200 west");
    plant("1 300-400 GET k = nil \n <chaos|skew> 0-200 west");
    plant("1 300-400 GET k = nil \n <chaos|clock-all> 0-200 west");
    plant("1 700-800 GET k = x \n <clock-all|freeze> 0-200 west");
    plant("1 <2600|2700>-2800 GET k = x \n clock-all 0-3000 west");
    plant("1 2700-2800 GET k = x \n clock-all 0-3000 west \n cut <500|2900>-3000 west");
    plant("1 700-800 GET k = x \n <clock-nudge|suspend> 0-200 west");
    plant("1 700-800 GET k = x \n clock-nudge <0|150>-200 west");
    plant("1 <1100|1200>-1300 GET k = x \n clock-nudge 0-200 west");
    plant("1 <2600|2700>-2800 GET k = x \n clock-nudge 0-200 west \n move 0-0 0-16383");
    plant("1 300-400 GET k = <x|nil> \n freeze 0-200 west");
}

#[test]
fn a_scan_that_repeats_or_misses_a_key() {
    let plant = |walks, rest: &str| {
        plant(&[Scan], &format!("story scan {walks} \n 1 0-1 SET j 1; SET k 1 \n {rest}"))
    };
    plant(1, "1 2-3 SCAN 0 = [7 [j]] \n 1 4-5 SCAN 7 = [0 [k <|j>]]");
    plant(1, "1 2-3 SCAN 0 = [7 [j]] \n 1 4-5 SCAN 7 = [0 [<k|>]]");
    plant(2, "1* 2-3 SCAN 0 = [0 [j]] \n 1*@west 4-5 SCAN 0 = [0 [<k|>]]");
    plant(2, "1* 2-3 SCAN 0 = [0 [j k]] \n 1*@west 4-5 SCAN 0 = [0 [k <|k>]]");
}

#[test]
fn a_flush_that_is_out_of_place() {
    let flush = |rest: &str| plant(&[Flush], &format!("story flush - \n 1 0-1 {rest}"));
    flush("SET k 1; FLUSHALL = <-UNKNOWN|OK> \n 1 2-3 MGET k = [1]");
    flush("FLUSHALL = -UNKNOWN; SET k 1 \n 1 2-3 MGET k = [<1|nil>]");
    flush("SET k 1; FLUSHALL = <-UNKNOWN|-TRYAGAIN> \n 1 2-3 MGET k = [nil]");
    // It runs twice.
    plant(
        &[Linearizable],
        "story flush -
         2 2-9 FLUSHALL
         story small -
         1 0-1 SET k x
         1 3-4 SETNX k y = 1
         1 5-6 GET k = <y|nil>",
    );
}

#[test]
fn a_write_across_shards_that_is_half_applied() {
    let plant = |story| {
        plant(
            &[Atomic],
            &format!("story across - \n 1 0-1 HELLO 3 = [server]; MSET a x b x \n {story}"),
        )
    };
    plant("1 2-3 MGET a b = [x <x|nil>]");
    plant("1 2-3 MSET a y b y = -UNKNOWN \n 2 4-5 MGET a b = [y <y|x>]");
    plant("1 2-9 MSET a y b y \n 2 4-5 MGET a b = [x <x|y>]");
    plant("1 2-3 MSET a y b y = -<UNKNOWN|TRYAGAIN> \n 2 4-5 MGET a b = [y y]");
    plant("1 2-3 DEL a b = ? \n 2 4-5 MGET a b = [nil <nil|x>]");
    plant("1 2-3 RENAME a c = -UNKNOWN \n 2 4-5 MGET a c = [<nil|x> x]");
    plant("1 2-3 RENAME a c = -UNKNOWN \n 2 4-5 MGET a c = [<x|nil> nil]");
    plant("1 2-3 RENAME <c|a> b = -ERR no such key");
    plant(
        "1 2-3 WATCH a; MGET a = [x]
         1 6-7 MULTI MGET a, MSET b z c z = <nil|[[y] OK]>
         2 4-5 MSET a y b y",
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

#[test]
fn a_write_that_is_answered_late() {
    let plant = |script: &str| plant(&[AnswerTime], script);
    let refused = "INCR {a}counter = -TRYAGAIN";
    plant(&format!("1 0-<1500|60000> {refused} \n final {{a}}counter nil"));
    plant("1 0-<1500|1501> INCR {a}counter = 1");
    plant("1 0-<1500|5000> INCR {a}counter = ?");
    plant("1 0-<2000|2001> BLPOP {a}queue 0.5 = -UNKNOWN");
    plant(&format!("1% 0-<40100|40101> {refused}"));
    plant(&format!("1 0-2000 GET {{a}}counter = nil<|; {refused}>"));
    plant("story small - \n 1 0-<1500|1501> SET k x");
}

#[test]
fn a_failure_gives_the_writes_behind_it_no_more_time() {
    let second = "INCR {a}counter = -TRYAGAIN @";
    let plant = |first, answered| {
        plant(&[AnswerTime], &format!("1 0-1400 {first}; {second}{answered}"));
    };
    plant("INCR {a}counter = -TRYAGAIN", "<1500|1501>");
    plant("INCR {a}counter = <1|-TRYAGAIN>", "2800");
    plant("<BLPOP {a}queue 1|LPOP {a}queue> = -UNKNOWN", "2800");
}

#[test]
fn a_write_takes_turns_only_while_it_has_a_rival() {
    let plant = |story: &str| plant(&[AnswerTime], &format!("story across - \n {story}"));
    let write = "MSET a x b x = -TRYAGAIN";
    plant(&format!("1 0-<1500|1501> {write}"));
    plant(&format!("1 0-<3200|3201> {write} \n 2 0-1000 DEL b c = 0"));
    plant(&format!("1 1000-<2700|2701> {write} \n 1 0-500 DEL b c = 0"));
    plant(&format!("1 0-3000 {write} \n 2 <1500|1501>-2500 DEL b c = 0"));
    plant(&format!("1 0-3000 {write} \n 2 0-1000 <DEL b c = 0|DEL c d = 0>"));
    plant(&format!("1 0-3000 {write} \n 2 0-1000 <DEL b c = 0|DEL b = 0>"));
    plant(&format!("1 0-3000 {write} \n 2 0-1000 <DEL b c = 0|MGET b c = [nil nil]>"));
    plant(&format!("1 0-<10100|10101> {write} \n 2 0-10000 DEL b c = 0"));
    plant(&format!("1 0-3000 {write} \n 2 1-3000 DEL b c = <0|-TRYAGAIN>"));
    // Its node's holdups count only in the stretch that is too long.
    plant(&format!(
        "1 0-4000 {write} \n 2 0-1000 DEL b c = 0 \n holdup <1700-2500|0-800> east 800"
    ));
}

#[test]
fn a_late_answer_is_excused_by_no_more_than_its_node_was_held_up() {
    let plant = |holdups: &str| {
        plant(&[AnswerTime], &format!("1 1000-3000 INCR {{a}}counter = -TRYAGAIN \n {holdups}"))
    };
    plant("holdup 1000-3000 east <500|499>");
    plant("holdup 1000-3000 <east|west> 500");
    plant("holdup 0-<1500|1499> east 1400");
    plant("holdup 1000-1400 east 300 \n holdup <2800|2801>-4000 east 300");
    plant("<holdup 0-9000 east 9000|stop 0-9000 east>");
}

#[test]
fn a_late_item_that_is_not_in_the_ledger() {
    let pushed = "stop 0-9 east \n holdup 0-50000 east 50000 \n 1 0-1 RPUSH {a}queue x = 1";
    let plant = |pop: &str, ledger: &str| {
        plant(&[Accounted], &format!("{pushed} \n {pop} \n final {{a}}queue []{ledger}"))
    };
    plant("2 10-2111 LPOP {a}queue = x", "< unclaimed x|>");
    plant("2 10-<2110|2111> LPOP {a}queue = x", "");
    plant("2 10-<2110|2111> GET {a}counter = nil; LPOP {a}queue = x", "");
    plant("2 10-<2610|2611> BLPOP {a}queue 0.5 = [q x]", "");
    plant("2<%|> 10-3000 LPOP {a}queue = x", "");
}
