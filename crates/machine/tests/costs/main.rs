//! Runs every row of the command table on awkward data, and compares what it really costs with what it was charged.
//! No clock is involved.
//!
//! `WAYBILL_COSTS_DRAWS` sets the number of calls of each row on each shape, and `WAYBILL_COSTS_LEVEL` the level.
#![cfg(target_os = "linux")]

mod cost;
mod shapes;
mod shard;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use keyspace::{Access, Command, Group};
use resp::{Args, Reply};
use wire::{Grant, Once, Op};

use shapes::{Dice, LONG, MANY, Shape, numbered};
use shard::{Bill, MOMENT, Shard};

/// The most steps for each nanosecond that was charged.
const STEPS_MAX: usize = 4;
/// The most memory for each byte that the meter or the shard has counted, or that was sent.
const MEMORY_MAX: usize = 8;
const SLACK: usize = 100_000;

fn setting(name: &str, default: u32) -> u32 {
    std::env::var(format!("WAYBILL_COSTS_{name}"))
        .map_or(default, |it| it.parse().expect("a number"))
}

/// The worst excess of each row, in each phase and measure.
#[derive(Default)]
struct Findings(BTreeMap<String, (usize, String)>);

impl Findings {
    /// `shared` is the size of the data, all of which a write may have to copy once.
    fn judge(&mut self, name: &str, Bill { cost, work, bytes }: Bill, shared: usize, call: &str) {
        let peak = cost.peak_bytes.saturating_sub(2 * shared);
        for (measure, real, paid, most) in [
            ("steps", cost.steps, work + SLACK / STEPS_MAX, STEPS_MAX),
            // The limit on work is enough to bound what takes less than a quarter of a byte in a nanosecond.
            ("bytes", peak, bytes + work / 32 + SLACK, MEMORY_MAX),
        ] {
            if real / paid >= most {
                self.note(
                    format!("{name} {measure}"),
                    real / paid,
                    format!("{real} for {paid}: {call:.150}"),
                );
            }
        }
    }

    fn note(&mut self, name: String, ratio: usize, text: String) {
        let worst = self.0.entry(name).or_default();
        *worst = (ratio, text).max(worst.clone());
    }

    fn assert_none(self) {
        let lines = self.0.iter().map(|(name, (ratio, text))| format!("{name} x{ratio} {text}\n"));
        assert!(self.0.is_empty(), "{}", String::from_iter(lines));
    }
}

fn rows() -> impl Iterator<Item = &'static Command> {
    keyspace::commands().iter().filter(|it| it.group != Group::Scripting)
}

fn calls(shape: Shape, row: &Command) -> BTreeSet<String> {
    let dice = &mut Dice(wire::fingerprint(row.name.as_bytes()).into());
    let draws = setting("DRAWS", 2) * (1 + row.syntax.len() as u32 / 30);
    (0..draws).map(|_| shape.call(row, dice)).collect()
}

fn transaction(commands: impl Iterator<Item = Args>) -> Op {
    Op::Transaction { watches: Vec::new(), commands: commands.collect() }
}

/// A call alone. If it is small, also under `WB.ONCE`, and many times in a transaction and in a script.
fn forms(args: impl Fn(usize) -> Args) -> Vec<(&'static str, Op)> {
    let mut forms = vec![("alone", Op::Command(args(0)))];
    if args(0).iter().map(|it| it.len() + 4).sum::<usize>() < 4096 {
        let eval = ["eval", "for i = 1, 20 do redis.pcall(unpack(ARGV)) end", "0"].map(Bytes::from);
        let grant = Grant { is_admin: true, ..Grant::default() }.to_argument();
        forms.extend([
            ("once", Op::Once(Once { id: "default\0id".into(), digest: "0".into() }, args(0))),
            ("in a transaction", transaction((0..20).map(&args))),
            ("in a script", Op::Command(eval.into_iter().chain(args(0)).chain([grant]).collect())),
        ]);
    }
    forms
}

fn try_rows(shape: Shape, findings: &mut Findings) {
    let mut shard = Shard::of(shape);
    let command = |line: &str| Op::Command(shape.args(line, &[]));
    shard.apply(&[command("wb.take key:l key:j 3600000")], MOMENT, Some(0));
    let taken = format!("{:?}", shard.replies);
    let token =
        taken.split(['(', ')']).find(|it| it.parse::<u64>().is_ok()).expect("a job was due");
    let dumps = ["s", "l", "h", "t", "z", "x", "x2"].map(|key| {
        match shard.try_out(command(&format!("dump key:{key}"))).1.pop() {
            Some(Reply::Bulk(dump)) => dump,
            _ => Bytes::new(),
        }
    });
    let (idle, shared) = (shard.try_out(command("set idle 1")).0, shard.state.used_bytes());
    let (mut aged, name) = (shard.fork(), format!("{}/{}", shape.long, shape.many));
    for seconds in [0, 2, 6, 400, 4000, 40_000] {
        let bill = aged.apply(&[], MOMENT + Duration::from_secs(seconds), Some(0));
        findings.judge(&format!("{name} chores"), bill, shared, &format!("{seconds} s pass"));
    }
    // A thread's first script makes its interpreter.
    forms(|_| shape.args("get a", &[])).into_iter().for_each(|(_, op)| _ = shard.try_out(op));
    let mut succeeded = BTreeSet::new();
    for (row, line) in rows().flat_map(|row| calls(shape, row).into_iter().map(move |it| (row, it)))
    {
        let line = line.replace("token:0", token);
        for (form, op) in forms(|number| shape.args(&numbered(&line, number), &dumps)) {
            let (bills, replies) = shard.try_out(op);
            succeeded.extend(
                (form == "alone" && !replies.iter().any(Reply::is_error)).then_some(row.name),
            );
            for ((phase, bill), idle) in
                ["request", "saving", "settling"].into_iter().zip(bills).zip(idle)
            {
                let bill = Bill { cost: bill.cost.beyond(idle.cost), ..bill };
                findings.judge(
                    &format!("{name} {} {phase}", row.name),
                    bill,
                    shared,
                    &format!("{form}: {line}"),
                );
            }
            if bills[0].work > 1_000_000 {
                break;
            }
        }
    }
    assert!(succeeded.len() > rows().count() * 3 / 4, "{name}: {} rows ran", succeeded.len());
}

fn try_shapes(shapes: impl IntoIterator<Item = Shape>) {
    let mut findings = Findings::default();
    shapes.into_iter().for_each(|shape| try_rows(shape, &mut findings));
    findings.assert_none();
}

#[test]
fn commands_pay_for_the_long_strings_that_they_meet() {
    try_shapes(LONG.map(|long| Shape { long, many: "none" }));
}

#[test]
fn commands_pay_for_the_many_things_that_they_meet() {
    try_shapes(MANY.map(|many| Shape { long: "none", many }));
}

#[test]
fn commands_pay_for_long_names_that_many_things_share() {
    let pairs = [("key", "members"), ("group", "pending"), ("consumer", "pending")];
    try_shapes(pairs.map(|(long, many)| Shape { long, many }));
}

#[test]
#[ignore = "it takes many minutes"]
fn commands_pay_on_every_shape() {
    let shapes = MANY.into_iter().flat_map(|many| LONG.map(|long| Shape { long, many }));
    try_shapes(shapes.filter(|it| it.long == "none" || !matches!(it.many, "waiters" | "lines")));
}

/// Each write in turn with one that moves or drops its key.
#[test]
fn the_work_of_a_transaction_grows_no_faster_than_its_charge() {
    let shape = Shape { long: "none", many: "none" };
    let (shard, mut findings) = (Shard::of(shape), Findings::default());
    let others = [
        "rename @ other%",
        "copy @ other%",
        "copy @ other REPLACE",
        "del @",
        "pexpire @ 99999%",
        "flushdb",
    ];
    for line in rows().filter(|it| it.access == Access::Write).flat_map(|it| calls(shape, it)) {
        let Some(key) = line.split(' ').find(|it| it.starts_with("key:")) else { continue };
        for lines in others.map(|it| [line.clone(), it.replace('@', key)]) {
            let pair = |n| {
                lines
                    .each_ref()
                    .map(|it| shape.args(&numbered(it, n), &[const { Bytes::new() }; 7]))
            };
            let bills = |count| shard.try_out(transaction((0..count).flat_map(pair))).0;
            let outgrows = |count| {
                bills(count).into_iter().zip(bills(4 * count)).any(|(few, many)| {
                    many.cost.steps * few.work >= 2 * few.cost.steps * many.work
                        && 8 * many.cost.steps > many.work
                })
            };
            // The copy of a block costs more and more too, but only until that is full.
            if outgrows(150) && outgrows(600) {
                findings.note(lines.join("; "), 2, "or more, for four times the pairs".into());
            }
        }
    }
    findings.assert_none();
}
