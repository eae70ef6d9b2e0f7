//! A search of all the orders of a story's commands, which are few.

use std::hash::Hash;

use rustc_hash::FxHashSet;

use super::stories::Step;

/// A bit for each step that has its place in the order.
type Placed = u128;

/// A story's keys, as Redis would have them.
pub(super) trait Model: Clone + Default + Eq + Hash {
    /// Absent if the step has a reply that it would not get now.
    fn after(&self, step: &Step) -> Option<Self>;

    /// What they may become with no step.
    fn by_itself(&self) -> Vec<Self> {
        Vec::new()
    }
}

/// Whether some order that keeps real time gives every reply. `None` if there are too many steps.
pub(super) fn has_order<M: Model>(steps: &[&Step]) -> Option<bool> {
    let is_few = steps.len() <= Placed::BITS as usize;
    is_few.then(|| search(steps, 0, M::default(), &mut FxHashSet::default()))
}

/// A step in doubt may come at any time after it was sent, or never.
fn search<M: Model>(
    steps: &[&Step],
    placed: Placed,
    model: M,
    tried: &mut FxHashSet<(Placed, M)>,
) -> bool {
    let open = steps.iter().enumerate().filter(|(index, _)| placed & 1 << index == 0);
    let answers = open.clone().filter(|(_, step)| step.is_done()).map(|(_, step)| step.answered);
    let Some(deadline) = answers.min() else { return true };
    if !tried.insert((placed, model.clone())) {
        return false;
    }
    let mut has_tried_flush = false;
    let has_next_step = open.filter(|(_, step)| step.sent <= deadline).any(|(index, step)| {
        // Of the flushes in doubt that may come now, one is as good as another.
        if step.is("FLUSHALL") && !step.is_done() && std::mem::replace(&mut has_tried_flush, true) {
            return false;
        }
        model.after(step).is_some_and(|next| search(steps, placed | 1 << index, next, tried))
    });
    has_next_step || model.by_itself().into_iter().any(|next| search(steps, placed, next, tried))
}
