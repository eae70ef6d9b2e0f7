//! Which writes must be refused behind a failed one, and which may be.

use std::collections::HashMap;
use std::time::Duration;

use super::contract::{ahead_of, says};
use super::model::{Model, grows};
use super::ownership::believed_owners;
use crate::system::history::{Answer, Ask, Call, CallId, UNDECIDED};
use crate::system::{History, Plan, Verdict, promise};

/// Bytes sent this long before an error arrived had reached the node before the error left it.
const CROSSING: Duration = Duration::from_millis(12);

/// A connection with no more hand-outs unanswered has each of them follow all its saves.
const UNMIXED_JOBS: usize = 3;

pub fn check(history: &History, model: &Model, plan: &Plan) -> Verdict {
    check_holes(history, model, plan)?;
    check_whole_jobs(history, model)?;
    check_strict_pipelines(history, model)
}

fn has_write(call: &Call, passes: impl Fn(&keyspace::Command) -> bool) -> bool {
    call.ask.writes().iter().any(|command| {
        command
            .split(' ')
            .next()
            .and_then(|name| keyspace::lookup(name.as_bytes()))
            .is_some_and(&passes)
    })
}

pub fn saves(model: &Model, call: &Call) -> bool {
    model.is_script(&call.ask) || has_write(call, keyspace::Command::saves)
}

pub fn hands_out(model: &Model, call: &Call) -> bool {
    model.is_script(&call.ask) || has_write(call, |it| it.hands_out)
}

/// Whether it is a hand-out behind a failed save, or follows such a one in its slot.
fn follows_failed_save(history: &History, model: &Model, id: CallId) -> bool {
    let call = &history.calls[id];
    let failed = || {
        let ahead = ahead_of(history, id).map(|it| &history.calls[it]);
        ahead.filter(|it| it.error_code().is_some() && call.sent < it.answered())
    };
    let is_akin = |it| only_slot(model, it).zip(only_slot(model, call)).is_none_or(|(a, b)| a == b);
    failed().any(|it| saves(model, it))
        && (hands_out(model, call) || failed().any(|it| hands_out(model, it) && is_akin(it)))
}

/// No hand-out is applied behind a save of its pipeline that was not, unless its connection may count as mixed.
fn check_whole_jobs(history: &History, model: &Model) -> Verdict {
    let mut failed: HashMap<usize, CallId> = HashMap::new();
    for (id, call) in history.calls.iter().enumerate() {
        if call.ask.begins_strict_pipeline() {
            failed.remove(&call.connection);
        }
        if model.effect_of(id).is_none() {
            let has_failed = matches!(call.error_code(), Some("TRYAGAIN" | "UNKNOWN" | "OOM"));
            if has_failed
                && has_write(call, keyspace::Command::saves)
                && !raises_no_fence(history, model, id)
            {
                failed.insert(call.connection, id);
            }
        } else if let Some(&save) = failed.get(&call.connection)
            && is_pipelined(&history.calls[save], call)
            && has_write(call, |it| it.hands_out)
            && model.is_sole(id)
        {
            let overlaps = |it: &&Call| {
                it.connection == call.connection
                    && it.sent <= call.answered()
                    && it.answered() >= call.sent
                    && hands_out(model, it)
            };
            if history.calls.iter().filter(overlaps).count() <= UNMIXED_JOBS {
                check_passing(history, model, save, id)?;
            }
        }
    }
    Ok(())
}

/// Whether it is refused for an earlier write of its connection, whose own error is judged by itself.
pub fn is_cut(history: &History, model: &Model, id: CallId) -> bool {
    let call = &history.calls[id];
    let is_strict = says(call, "WB.WRITES STRICT to go on");
    let slot = |it: &Call| only_slot(model, it);
    let is_akin = |it: &Call| {
        slot(it).zip(slot(call)).is_none_or(|(a, b)| a == b)
            || says(call, "could lack its data") && follows_failed_save(history, model, id)
    };
    let is_cause = |it: &Call| {
        matches!(it.error_code(), Some("TRYAGAIN" | "UNKNOWN" | "OOM"))
            && !it.ask.writes().is_empty()
            && (!says(it, "an earlier write") || !is_strict && is_unconfined(model, it))
            && (is_strict || is_akin(it) && call.sent < it.answered())
    };
    let ahead = ahead_of(history, id).map(|it| &history.calls[it]);
    says(call, "an earlier write")
        && ahead.take_while(|it| !it.ask.begins_strict_pipeline()).any(is_cause)
}

/// Whether it got `OOM`, or the error that a possible retry gets in its place behind one.
pub fn lacked_room(call: &Call) -> bool {
    call.error_code() == Some("OOM") || says(call, "found no room")
}

/// Whether it is pipelined behind a write that a full shard has refused, and that may have needed its slot.
pub fn follows_oom(history: &History, model: &Model, id: CallId) -> bool {
    let call = &history.calls[id];
    ahead_of(history, id).map(|it| &history.calls[it]).any(|it| {
        lacked_room(it)
            && call.sent < it.answered()
            && (only_slot(model, it).zip(only_slot(model, call)).is_none_or(|(a, b)| a == b)
                || follows_failed_save(history, model, id))
            && model.may_meet_full_shard(history, it)
    })
}

/// After a write that did not apply, no later one of its pipeline does in the same slot.
fn check_holes(history: &History, model: &Model, plan: &Plan) -> Verdict {
    let mut failed: HashMap<(usize, u16), Vec<CallId>> = HashMap::new();
    for (id, call) in history.calls.iter().enumerate() {
        if call.ask.begins_strict_pipeline() {
            failed.retain(|&(connection, _), _| connection != call.connection);
        }
        // A part of a `FLUSHALL` that never ran has the slots that its gateway meant it for.
        let is_flushed = |shard: usize, tag: &String| match model.effect_of(id) {
            Some((_, it)) => model.ownership.at(shard, it.stamp).contains(plan.slot_of(tag)),
            None => believed_owners(history, model, call, tag, call.answered()) == [shard].into(),
        };
        let flushed = model.flush_shards.get(&id).into_iter();
        let tags =
            flushed.flat_map(|&shard| plan.used_tags().filter(move |it| is_flushed(shard, it)));
        for key in tags.chain(call.ask.key().map(String::from)) {
            // A pipeline has no hole anywhere in an undivided database.
            let database = plan.database_of(&key);
            let slot =
                if database.is_undivided() { database.slots().start } else { plan.slot_of(&key) };
            let failed = failed.entry((call.connection, slot)).or_default();
            if model.effect_of(id).is_none() {
                failed.extend(call.success().is_none().then_some(id));
            } else if model.is_sole(id) {
                failed
                    .drain(..)
                    .try_for_each(|earlier| check_passing(history, model, earlier, id))?;
            }
        }
    }
    Ok(())
}

/// `id` was applied, and `earlier_id`, which it must not pass, was not.
fn check_passing(history: &History, model: &Model, earlier_id: CallId, id: CallId) -> Verdict {
    let (earlier, call) = (&history.calls[earlier_id], &history.calls[id]);
    let is_aborted = model.effect_of(id).is_some_and(|(_, it)| match &it.answer {
        Answer::Error(text) => text.starts_with(UNDECIDED),
        answer => *answer == Answer::Nil,
    });
    let grows = !is_aborted && call.ask.writes().iter().any(|command| grows(command));
    // An error that was never read may have been an OOM, or have left long before.
    let is_unsure = earlier.answer.is_none() && earlier.pipeline != call.pipeline;
    let was_full =
        lacked_room(earlier) || earlier.error_code().is_none() || model.is_starved(earlier_id);
    let may_pass = !grows && was_full;
    let (first, second) = (|| history.describe(earlier_id), || history.describe(id));
    let is_fine = !is_pipelined(earlier, call)
        || is_unsure
        || may_pass
        || model.may_have_idled(history, earlier_id, id)
        || raises_no_fence(history, model, earlier_id);
    promise!("no holes", is_fine, "{} was skipped, but not {}", first(), second());
    Ok(())
}

/// Whether `later` reached the node before the answer to `earlier` can have left it.
fn is_pipelined(earlier: &Call, later: &Call) -> bool {
    earlier.pipeline == later.pipeline || later.sent + CROSSING < earlier.answered()
}

/// A write that is only refused behind another stops nothing, unless it is for all slots and the other is not.
fn raises_no_fence(history: &History, model: &Model, refused: CallId) -> bool {
    let call = &history.calls[refused];
    // Its own refusal may never have been read. An error that left as its pipeline was arriving parts that all the same.
    let crosses = |it: &Call| {
        let slots = only_slot(model, it).zip(only_slot(model, call));
        call.answer.is_none()
            && !it.ask.writes().is_empty()
            && matches!(it.error_code(), Some("TRYAGAIN" | "UNKNOWN"))
            && it.answered() <= call.sent + CROSSING
            && slots.is_none_or(|(a, b)| a == b)
    };
    let is_cause = |it: &Call| {
        (says(call, "an earlier write") && it.error_code().is_some()
            // An OOM that is a cause looks like one that is a consequence.
            || lacked_room(call) && lacked_room(it)
            || crosses(it))
            && call.sent <= it.answered()
            && (is_unconfined(model, it) || !matches!(call.ask, Ask::Flush { .. }))
    };
    ahead_of(history, refused).any(|it| is_cause(&history.calls[it]))
}

/// Whether it may write to any slot.
fn is_unconfined(model: &Model, call: &Call) -> bool {
    call.ask.key().is_none() || model.is_script(&call.ask) || model.is_crossing(&call.ask)
}

/// The id of a `WB.ONCE` may be in any slot too.
pub fn only_slot(model: &Model, call: &Call) -> Option<u16> {
    let is_confined = !is_unconfined(model, call) && !matches!(call.ask, Ask::Once(..));
    call.ask.key().filter(|_| is_confined).map(|key| model.slot_of(key))
}

/// After a write that did not apply, no later one of a strict pipeline does, in any shard.
fn check_strict_pipelines(history: &History, model: &Model) -> Verdict {
    let mut all_missing: HashMap<usize, Vec<CallId>> = HashMap::new();
    for (id, call) in history.calls.iter().enumerate() {
        if call.ask.begins_strict_pipeline() {
            all_missing.insert(call.connection, Vec::new());
        }
        let Some(missing) = all_missing.get_mut(&call.connection) else { continue };
        if model.effect_of(id).is_none() {
            let is_missing = !call.ask.writes().is_empty()
                && call.success().is_none()
                && !model.is_left_out(history, id);
            missing.extend(is_missing.then_some(id));
        } else if model.is_sole(id)
            && let Some(missing) =
                missing.drain(..).find(|&it| !model.may_have_idled(history, it, id))
        {
            let (first, second) = (history.describe(missing), history.describe(id));
            promise!("strict pipelines", false, "{first} was skipped, but not {second}");
        }
    }
    Ok(())
}
