//! Shares out a region's vacant seats among its spares, in order of name.
//!
//! Each spare works this out alone, from notices that may be late. If two disagree, one copy is wasted, and the log
//! appoints only one of them.

use std::collections::BTreeSet;

use super::{Notice, Rule};

#[derive(Debug, PartialEq)]
pub enum Share {
    Seat(u32),
    Nothing,
    /// A seat is left, but enough spares are copying.
    Later,
}

/// `others` are in order of name.
pub fn share(me: &Notice, others: &[&Notice], max_rebuilds: usize) -> Share {
    let others =
        others.iter().filter(|it| it.node.name != me.node.name && Rule::SparesPair.is_kept());
    let earlier = others.clone().filter(|it| it.node.name < me.node.name);
    if let Some(seat) = me.taking.filter(|seat| me.due.contains(seat)) {
        let ahead = BTreeSet::from_iter(earlier.clone().filter_map(|it| it.taking));
        if !ahead.contains(&seat) && ahead.len() < max_rebuilds {
            return Share::Seat(seat);
        }
    }
    let mut taken = BTreeSet::from_iter(others.filter_map(|it| it.taking));
    let choice = |spare: &Notice, taken: &BTreeSet<u32>| {
        spare.due.iter().copied().find(|seat| !taken.contains(seat))
    };
    for spare in earlier.filter(|it| it.taking.is_none()) {
        taken.extend(choice(spare, &taken));
    }
    match choice(me, &taken) {
        None => Share::Nothing,
        Some(_) if taken.len() >= max_rebuilds => Share::Later,
        Some(seat) => Share::Seat(seat),
    }
}

#[cfg(test)]
mod tests {
    use cluster::Contact;

    use super::Share::*;
    use super::*;

    /// The shares of spares that all find `due` vacant, and are taking these seats.
    fn shares<const N: usize>(due: &[u32], taking: [Option<u32>; N], most: usize) -> [Share; N] {
        let all: [Notice; N] = std::array::from_fn(|it| Notice {
            node: Contact { name: it.to_string(), ..Contact::default() },
            due: due.into(),
            taking: taking[it],
            ..Notice::default()
        });
        all.each_ref().map(|me| share(me, &all.each_ref(), most))
    }

    #[test]
    fn free_spares_take_seats_in_order_of_name_up_to_the_limit() {
        assert_eq!(shares(&[4], [None; 2], 2), [Seat(4), Nothing]);
        assert_eq!(shares(&[4, 5, 6], [None; 3], 2), [Seat(4), Seat(5), Later]);
    }

    #[test]
    fn a_spare_that_copies_yields_only_to_an_earlier_one_that_copies() {
        assert_eq!(shares(&[4, 5], [None, Some(4)], 2), [Seat(5), Seat(4)]);
        assert_eq!(shares(&[4], [Some(4), Some(4)], 2), [Seat(4), Nothing]);
        assert_eq!(shares(&[4, 5], [Some(5), Some(4)], 1), [Seat(5), Later]);
    }
}
