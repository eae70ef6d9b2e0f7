//! What must hold of a cluster under more load than it can carry.

use std::time::Duration;

use crate::system::load::{Load, Measure, Span, Traffic};
use crate::system::{History, Verdict, promise};

/// All is well again this long after the cause of an overload has ended.
pub const RECOVERY: Duration = Duration::from_secs(5);

/// The least share of its best that an overloaded cluster gets done.
const LEAST_GOODPUT: f64 = 0.9;

/// A p99 may grow by a tenth and this much, and still count as unchanged.
const SLACK: Duration = Duration::from_millis(10);

/// Without one replica, commits take longer and its region makes a detour. So a client that waits for
/// its replies gets less done.
const LEAST_GOODPUT_WITHOUT_ONE: f64 = 0.7;

/// A slow node has nothing to carry while its lane is closed, so it may wrongly seem to have
/// recovered. It may find that out no more often than this.
const REOPENINGS_APART: Duration = Duration::from_secs(3);

/// Some traffic fares as well in the span `during` as it did in the span `before`.
pub fn check_unnoticed(
    load: &Load,
    which: impl Fn(&Traffic) -> bool,
    before: &Span,
    during: &Span,
) -> Verdict {
    check_only_delayed(load, which, before, during, Duration::ZERO)
}

/// The same, except that it may take `delay` longer.
pub fn check_only_delayed(
    load: &Load,
    which: impl Fn(&Traffic) -> bool,
    before: &Span,
    during: &Span,
    delay: Duration,
) -> Verdict {
    let (before, during) = (load.measure(before, &which), load.measure(during, &which));
    promise!(
        "isolation",
        is_as_good(&during, &before, delay),
        "it had {before}\nand then {during}"
    );
    Ok(())
}

/// The work that gets done does not fall from one span to the next, as more is offered in each.
pub fn check_goodput(load: &Load, which: impl Fn(&Traffic) -> bool, spans: &[Span]) -> Verdict {
    let mut best = 0.0_f64;
    for span in spans {
        let measure = load.measure(span, &which);
        best = best.max(measure.goodput);
        let holds = measure.goodput > 0.0 && measure.goodput >= best * LEAST_GOODPUT;
        promise!("goodput", holds, "after {best:.0} a second, it had {measure}");
    }
    Ok(())
}

/// In the span `after`, from [`RECOVERY`] on, every lane is open and some traffic fares as it did
/// `before`. That span begins as the cause ends.
pub fn check_recovery(
    load: &Load,
    history: &History,
    which: impl Fn(&Traffic) -> bool,
    before: &Span,
    after: &Span,
) -> Verdict {
    let settled = after.start + RECOVERY..after.end;
    let (before, then) = (load.measure(before, &which), load.measure(&settled, &which));
    promise!(
        "recovery",
        is_as_good(&then, &before, Duration::ZERO),
        "it had {before}\nand in the end {then}"
    );
    let closed = closures(history, &settled);
    promise!("recovery", closed.is_empty(), "lanes are still closed: {closed:.3?}");
    Ok(())
}

/// No lane is closed at any time in the span.
pub fn check_lanes_stay_open(history: &History, span: &Span) -> Verdict {
    let closed = closures(history, span);
    promise!("steady lanes", closed.is_empty(), "{closed:.3?}");
    Ok(())
}

/// Traffic through the other nodes goes on while one is slow: none of it fails, and about as much gets
/// done as if that node were dead.
pub fn check_goes_on(
    load: &Load,
    which: impl Fn(&Traffic) -> bool,
    before: &Span,
    during: &Span,
) -> Verdict {
    let (before, during) = (load.measure(before, &which), load.measure(during, &which));
    promise!("no refusal", during.failed() == 0, "the other nodes had {during}");
    let holds = during.goodput >= before.goodput * LEAST_GOODPUT_WITHOUT_ONE;
    promise!("goodput", holds, "the other nodes had {before}\nand then {during}");
    Ok(())
}

/// No lane but a slow node's is closed in the span, and that one does not flap.
pub fn check_one_lane_closes(history: &History, slow_node: usize, span: &Span) -> Verdict {
    let (own, others): (Vec<_>, _) =
        closures(history, span).into_iter().partition(|it| it.node == slow_node);
    promise!("steady lanes", others.is_empty(), "healthy lanes were closed: {others:.3?}");
    let is_steady = own.windows(2).all(|it| it[1].span.end >= it[0].span.end + REOPENINGS_APART);
    promise!("steady lanes", is_steady, "the slow node's lane flaps: {own:.3?}");
    Ok(())
}

/// Each time that a lane was closed in the span.
pub fn closures(history: &History, span: &Span) -> Vec<Closure> {
    let all = history.closures.iter().flat_map(|(&(shard, node), times)| {
        times.iter().map(move |&(from, to)| Closure { shard, node, span: from..to })
    });
    all.filter(|it| it.span.start < span.end && span.start < it.span.end).collect()
}

#[derive(Debug)]
pub struct Closure {
    pub shard: usize,
    pub node: usize,
    pub span: Span,
}

/// A call that is never answered is in no percentile, so the goodput must keep up too. Arrivals are
/// random, and the bound on it is loose.
fn is_as_good(now: &Measure, before: &Measure, delay: Duration) -> bool {
    now.failed() == 0
        && now.done() > 0
        && now.goodput >= before.goodput * 0.7
        && now.percentile(99) <= before.percentile(99).mul_f64(1.1) + SLACK + delay
}
