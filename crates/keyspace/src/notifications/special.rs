//! The events of the commands whose options decide them, or which treat their keys differently.

use resp::Reply;

use super::{EventClasses, Run};
use crate::changes::How;

const EXPIRIES: [&str; 4] = ["ex", "px", "exat", "pxat"];

/// Whether the options from this argument on give an expiry.
fn has_expiry(run: &Run, from: usize) -> bool {
    let mut words = run.args[from..].iter();
    while let Some(word) = words.next() {
        if EXPIRIES.iter().any(|name| word.eq_ignore_ascii_case(name.as_bytes())) {
            return true;
        } else if word.get(..2).is_some_and(|it| it.eq_ignore_ascii_case(b"if")) {
            // The value of a condition could be any word.
            words.next();
        }
    }
    false
}

pub fn msetex(run: &mut Run) {
    let expires = has_expiry(run, run.after_keys() + 1);
    run.say_of_each(if expires { &["expire", "set"] } else { &["set"] });
}

pub fn set(run: &mut Run) {
    let expires = has_expiry(run, run.after_keys() + 1);
    run.say_of_each(if expires { &["set", "expire"] } else { &["set"] });
}

pub fn getex(run: &mut Run) {
    run.say_of_each(if has_expiry(run, 2) { &["expire"] } else { &["persist"] });
}

pub fn rename(run: &mut Run) {
    let (Some(from), Some(to)) = (run.key_at(1), run.key_at(2)) else { return };
    run.notifier.say(EventClasses::GENERIC, "rename_from", run.keys[from].key);
    arrive(run, "rename_to", to);
}

pub fn copy(run: &mut Run) {
    arrive(run, "copy_to", 0);
}

pub fn restore(run: &mut Run) {
    arrive(run, "restore", 0);
}

/// Redis deletes the destination first, so that is new even if it was there.
fn arrive(run: &mut Run, event: &'static str, index: usize) {
    if let How::Stored { replaced: Some(_), .. } = run.keys[index].how {
        run.notifier.say(EventClasses::NEW, "new", run.keys[index].key);
    }
    run.say(&[event], index);
}

pub fn incrby(run: &mut Run) {
    edit(run, "incrby");
}

pub fn incrbyfloat(run: &mut Run) {
    edit(run, "incrbyfloat");
}

/// Its handler mentions what becomes of the expiry.
pub fn increx(run: &mut Run) {
    let is_whole = matches!(run.reply, Reply::Array(it) if matches!(it[0], Reply::Integer(_)));
    edit(run, if is_whole { "incrby" } else { "incrbyfloat" });
}

pub fn pfadd(run: &mut Run) {
    edit(run, "pfadd");
}

pub fn georadius(run: &mut Run) {
    run.say_of_each(if run.keys[0].is_gone { &[] } else { &["georadiusstore"] });
}

/// For a command that stores a new value, and yet does not count as overwriting the old.
fn edit(run: &mut Run, event: &'static str) {
    if let How::Stored { kind, replaced: Some(_) } = run.keys[0].how {
        run.keys[0].how = How::Edited(kind);
    }
    run.say(&[event], 0);
}

/// Its string grows even if all its writes overflow, and that has no event.
pub fn bitfield(run: &mut Run) {
    let Reply::Array(replies) = run.reply else { return };
    let words = run.args[2..].iter().map(|word| word.to_ascii_lowercase());
    let verbs = words.filter(|word| matches!(&word[..], b"get" | b"set" | b"incrby"));
    if verbs.zip(replies).any(|(verb, reply)| verb != b"get" && *reply != Reply::Nil) {
        edit(run, "setbit");
    } else if let How::Stored { replaced: None, .. } = run.keys[0].how {
        run.say(&[], 0);
    }
}

pub fn lmove(run: &mut Run) {
    let [from_left, to_left] = [3, 4].map(|at| run.args[at].eq_ignore_ascii_case(b"left"));
    move_item(
        run,
        if from_left { "lpop" } else { "rpop" },
        if to_left { "lpush" } else { "rpush" },
    );
}

pub fn rpoplpush(run: &mut Run) {
    move_item(run, "rpop", "lpush");
}

fn move_item(run: &mut Run, pop: &'static str, push: &'static str) {
    run.key_at(2).inspect(|&to| run.say(&[push], to));
    run.key_at(1).inspect(|&from| run.say(&[pop], from));
}

pub fn smove(run: &mut Run) {
    run.key_at(1).inspect(|&from| run.say(&["srem"], from));
    run.key_at(2).inspect(|&to| run.say(&["sadd"], to));
}

/// `LMPOP`, `ZMPOP` and their blocking forms, whose last key is followed by the end to pop from.
pub fn pop_from_any(run: &mut Run) {
    let end = &run.args[run.after_keys()];
    run.say_of_each(match &end.to_ascii_lowercase()[..] {
        b"left" => &["lpop"],
        b"right" => &["rpop"],
        b"min" => &["zpopmin"],
        _ => &["zpopmax"],
    });
}

pub fn zadd(run: &mut Run) {
    // Only with `INCR` is its reply a score.
    run.say_of_each(if matches!(run.reply, Reply::Integer(_)) { &["zadd"] } else { &["zincr"] });
}

/// A repeat under `IDMP` only counts itself.
pub fn xadd(run: &mut Run) {
    if !matches!(run.keys[0].how, How::Edited(_)) {
        run.say_of_each(&["xadd"]);
    }
}

/// Whatever makes a consumer mentions that itself.
pub fn xgroup(run: &mut Run) {
    run.say_of_each(match &run.args[1].to_ascii_lowercase()[..] {
        b"create" => &["xgroup-create"],
        b"setid" => &["xgroup-setid"],
        b"destroy" => &["xgroup-destroy"],
        b"delconsumer" => &["xgroup-delconsumer"],
        _ => &[],
    });
}

/// For a command whose handler mentions all its other events, `del` included.
pub fn only_new(run: &mut Run) {
    run.keys[0].is_gone = false;
    run.say(&[], 0);
}
