//! The lines in which waiters stand: one for each need of each key, longest wait first.
//!
//! Workers often wait on the same hundreds of queues, and time out and come back every few seconds. Those with the same
//! needs, in any order, form a *crowd*, which has one place in each line. So to join or leave it touches no line.
//!
//! A crowd's place may lie ahead of its first member's turn, since those that leave do not move it. A search looks
//! past such places, and [`Lines::close_up`] moves them in the line that is being served. No answer depends on where they are.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use keyspace::Need;
use level::fixed::CROWD_NEEDS_MIN;
use xxhash_rust::xxh3::xxh3_64;

use super::places::{Places, Turn};
use super::waiters::{Wait, Waiter};

/// It is equal for two waits just if they have the same needs and destinations, in any order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shape(Arc<[u8]>);

impl Shape {
    /// `None` for a wait that is too narrow to join a crowd.
    pub fn of(needs: &[(Bytes, Need)], destinations: &[Bytes]) -> Option<Shape> {
        if needs.len() < CROWD_NEEDS_MIN {
            return None;
        }
        let needs = needs.iter().map(|(key, need)| (key, Some(need)));
        let parts = needs.chain(destinations.iter().map(|key| (key, None)));
        // Keys often begin alike, so their hashes are quicker to compare.
        let mut parts = Vec::from_iter(parts.map(|(key, need)| (xxh3_64(key), key, need)));
        parts.sort_unstable();
        let mut bytes = Vec::with_capacity(parts.iter().map(|it| it.1.len() + 6).sum());
        let put = |bytes: &mut Vec<u8>, name: &[u8]| {
            bytes.extend((name.len() as u32).to_le_bytes());
            bytes.extend_from_slice(name);
        };
        for (_, key, need) in parts {
            put(&mut bytes, key);
            match need {
                None => bytes.push(0),
                Some(Need::Item(kind)) => bytes.extend([1, *kind as u8]),
                Some(Need::DueJob) => bytes.push(2),
                Some(Need::NewEntry(group)) => {
                    bytes.push(3);
                    put(&mut bytes, group);
                }
                Some(Need::IdleEntry(group, idle)) => {
                    bytes.push(4);
                    put(&mut bytes, group);
                    bytes.extend(idle.to_le_bytes());
                }
            }
        }
        Some(Shape(bytes.into()))
    }
}

#[derive(Clone)]
enum Standing {
    Alone(Arc<Waiter>),
    Crowd(u64),
}

#[derive(Clone, Default)]
struct Crowd {
    /// There is always one.
    members: OrdMap<Turn, Arc<Waiter>>,
    /// Where it stands in each line. No member's turn comes before any of these.
    places: OrdMap<(Bytes, Need), Turn>,
    /// None of those comes after this.
    last_place: Turn,
}

#[derive(Clone, Default)]
pub struct Lines {
    places: Places<Standing>,
    /// A crowd's number is the ticket of its founder.
    crowds: OrdMap<u64, Crowd>,
    numbers: OrdMap<Shape, u64>,
}

fn turn_of(waiter: &Waiter) -> Turn {
    (waiter.since, waiter.ticket)
}

impl Lines {
    /// How many stand in the crowd that has this wait's shape.
    pub fn crowd_size(&self, wait: &Wait) -> usize {
        let number = wait.shape.as_ref().and_then(|it| self.numbers.get(it));
        number.map_or(0, |it| self.crowds[it].members.len())
    }

    /// Returns the waiter, and whether it has taken places of its own, alone or as the first of a crowd.
    pub fn add(&mut self, mut waiter: Waiter) -> (Arc<Waiter>, bool) {
        let turn = turn_of(&waiter);
        let Some(shape) = &mut waiter.wait.shape else {
            let waiter = Arc::new(waiter);
            for line in &waiter.wait.needs {
                self.places.insert(line, turn, Standing::Alone(waiter.clone()));
            }
            return (waiter, true);
        };
        let (number, is_founder) = match self.numbers.get_key_value(shape) {
            Some((shared, &number)) => {
                *shape = shared.clone();
                (number, false)
            }
            None => {
                self.numbers.insert(shape.clone(), waiter.ticket);
                (waiter.ticket, true)
            }
        };
        let (waiter, crowd) = (Arc::new(waiter), self.crowds.entry(number).or_default());
        crowd.members.insert(turn, waiter.clone());
        // A waiter that gets an old turn back brings its crowd forward.
        if is_founder || turn < crowd.last_place {
            for line in &waiter.wait.needs {
                if crowd.places.get(line).is_none_or(|&place| turn < place) {
                    crowd.move_to(turn, line, number, &mut self.places);
                }
            }
            crowd.last_place = turn;
        }
        (waiter, is_founder)
    }

    /// Returns whether it has given up places, being alone or the last of its crowd.
    pub fn remove(&mut self, waiter: &Waiter) -> bool {
        let Some(shape) = &waiter.wait.shape else {
            waiter.wait.needs.iter().for_each(|line| self.places.remove(line, turn_of(waiter)));
            return true;
        };
        let number = self.numbers[shape];
        let crowd = &mut self.crowds[&number];
        crowd.members.remove(&turn_of(waiter));
        if !crowd.members.is_empty() {
            return false;
        }
        self.numbers.remove(shape);
        for (line, turn) in self.crowds.remove(&number).expect("it was found").places {
            self.places.remove(&line, turn);
        }
        true
    }

    fn first_of<'a>(&'a self, standing: &'a Standing) -> &'a Arc<Waiter> {
        match standing {
            Standing::Alone(waiter) => waiter,
            Standing::Crowd(number) => &self.crowds[number].members.get_min().expect("some").1,
        }
    }

    /// The key's first waiter whose need lies beyond `from`, with that need.
    pub fn first_from(&self, key: &Bytes, from: Bound<Need>) -> Option<(&Need, &Arc<Waiter>)> {
        let (need, line) = self.places.line_from(key, from.as_ref())?;
        let mut places = line.iter();
        let (place, standing) = places.next()?;
        let mut first = self.first_of(standing);
        if matches!(standing, Standing::Crowd(_)) && place < turn_of(first) {
            while let Some((_, standing)) = places.next().filter(|it| it.0 < turn_of(first)) {
                first = std::cmp::min_by_key(first, self.first_of(standing), |it| turn_of(it));
            }
        }
        Some((need, first))
    }

    /// Moves crowds back to their turns, until [`Lines::first_from`] has none to look past.
    #[inline]
    pub fn close_up(&mut self, key: &Bytes, from: &Bound<Need>) {
        while !self.crowds.is_empty()
            && let Some((need, line)) = self.places.line_from(key, from.as_ref())
            && let Some((place, standing @ &Standing::Crowd(number))) = { line.iter().next() }
            && let turn = turn_of(self.first_of(standing))
            && place < turn
        {
            let (line, crowd) = ((key.clone(), need.clone()), &mut self.crowds[&number]);
            crowd.move_to(turn, &line, number, &mut self.places);
        }
    }

    pub fn has_any(&self, key: &Bytes) -> bool {
        self.places.has_any(key)
    }

    /// Whether any of the key's waiters is a consumer of a group.
    pub fn has_consumers(&self, key: &Bytes) -> bool {
        self.places.has_line_of_group(key)
    }

    /// All who have this need of the key, first to last.
    pub fn whole(&self, key: Bytes, need: Need) -> Vec<&Waiter> {
        let line = self.places.line_from(&key, Bound::Included(&need)).filter(|it| *it.0 == need);
        let mut all = Vec::new();
        for (_, standing) in line.into_iter().flat_map(|it| it.1.iter()) {
            match standing {
                Standing::Alone(waiter) => all.push(&**waiter),
                Standing::Crowd(it) => {
                    all.extend(self.crowds[it].members.values().map(Arc::as_ref))
                }
            }
        }
        all.sort_by_key(|it| turn_of(it));
        all
    }

    /// Panics unless just these waiters stand in line. Returns one for each set of places.
    pub fn check_invariants<'a>(&self, all: impl Iterator<Item = &'a Waiter>) -> Vec<&'a Waiter> {
        let (mut owners, mut places, mut members) = (Vec::new(), Vec::new(), 0);
        for waiter in all {
            let Some(shape) = &waiter.wait.shape else {
                owners.push(waiter);
                places.extend(waiter.wait.needs.iter().map(|it| (&it.0, &it.1, turn_of(waiter))));
                continue;
            };
            let crowd = &self.crowds[&self.numbers[shape]];
            assert!(crowd.members.contains_key(&turn_of(waiter)));
            members += 1;
            if crowd.members.get_min().is_some_and(|it| it.0 == turn_of(waiter)) {
                owners.push(waiter);
                for line @ (key, need) in &waiter.wait.needs {
                    let place = crowd.places[line];
                    assert!(place <= turn_of(waiter).min(crowd.last_place));
                    places.push((key, need, place));
                }
            }
        }
        places.sort_unstable();
        places.dedup();
        let mut taken = Vec::from_iter(self.places.all());
        taken.sort_unstable();
        assert!(taken == places);
        assert_eq!(self.crowds.values().map(|it| it.members.len()).sum::<usize>(), members);
        assert_eq!(self.crowds.len(), self.numbers.len());
        owners
    }
}

impl Crowd {
    fn move_to(
        &mut self,
        turn: Turn,
        line: &(Bytes, Need),
        number: u64,
        places: &mut Places<Standing>,
    ) {
        if let Some(old) = self.places.insert(line.clone(), turn) {
            places.remove(line, old);
        }
        places.insert(line, turn, Standing::Crowd(number));
        self.last_place = self.last_place.max(turn);
    }
}

#[cfg(test)]
mod tests {
    use cluster::Database;
    use keyspace::Kind;
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use timestamp::Time;

    use super::*;

    const KEYS: usize = CROWD_NEEDS_MIN + 4;

    fn key(number: usize) -> Bytes {
        format!("queue:{number}").into()
    }

    /// Its keys are one of a few sets, some too narrow for a crowd, in any order and perhaps with a repeat.
    fn some_waiter(ticket: u64, random: &mut SmallRng) -> Waiter {
        let (first, count) = (random.random_range(0..3), random.random_range(0..3));
        let mut keys = Vec::from_iter((first..first + CROWD_NEEDS_MIN - 1 + count).map(key));
        keys.extend(random.random_bool(0.1).then(|| key(first)));
        keys.shuffle(random);
        let args = [vec!["blpop".into()], keys, vec!["0".into()]].concat();
        let wait = Wait::of(Database::ZERO, keyspace::lookup(b"blpop").unwrap(), &args).unwrap();
        let age = if random.random_bool(0.1) { random.random_range(0..=ticket) } else { 0 };
        Waiter {
            ticket,
            session: 1,
            id: Default::default(),
            op: Bytes::new(),
            wait,
            once: Bytes::new(),
            since: Time::from_nanos(ticket - age),
            deadline: Time::MAX,
            parked_in: 0,
            has_timed_out: false,
        }
    }

    #[test]
    fn crowds_change_nobodys_turn() {
        let random = &mut SmallRng::seed_from_u64(1);
        let (mut lines, mut all, mut gone) = (Lines::default(), Vec::<Arc<Waiter>>::new(), None);
        let (need, mut most_crowded) = (Need::Item(Kind::List), 0);
        for ticket in 1..4000 {
            match random.random_range(0..8) {
                0..3 if all.len() < 60 => all.push(lines.add(some_waiter(ticket, random)).0),
                3 => all.extend(gone.take().map(|it| lines.add(it).0)),
                4 | 5 if !all.is_empty() => {
                    let at = if random.random() { 0 } else { random.random_range(0..all.len()) };
                    lines.remove(gone.insert(Waiter::clone(&all.remove(at))));
                }
                _ => lines.close_up(&key(random.random_range(0..KEYS)), &Bound::Unbounded),
            }
            all.sort_by_key(|it| turn_of(it));
            lines.check_invariants(all.iter().map(Arc::as_ref));
            most_crowded =
                all.iter().map(|it| lines.crowd_size(&it.wait)).fold(most_crowded, usize::max);
            for key in (0..KEYS).map(key) {
                let line = all.iter().filter(|it| it.wait.keys().any(|it| *it == key));
                let tickets = Vec::from_iter(line.map(|it| it.ticket));
                let first = lines.first_from(&key, Bound::Unbounded).map(|it| it.1.ticket);
                assert_eq!(
                    (first, lines.has_any(&key)),
                    (tickets.first().copied(), first.is_some())
                );
                assert!(lines.whole(key, need.clone()).iter().map(|it| it.ticket).eq(tickets));
            }
        }
        assert!(most_crowded > 5);
    }
}
