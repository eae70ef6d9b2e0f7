//! Decides which units leave their shards, and where they go.
//!
//! Each move pauses its slots once, whatever its size, so the plan prefers few moves, of
//! neighbouring slots, to a perfect balance.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cluster::SlotSet;

use crate::unit::{BUSY, Unit};
use crate::{Limit, Move, Plan, Refusal, Shard};

// All three are shares of the cost that a shard should have.
/// Shards that are all this close to it are left as they are, since the load is only sampled.
const TOLERANCE: f64 = 0.08;
/// Less than this is not worth a move of its own.
const SLIVER: f64 = 0.02;
/// A unit that costs more is a *lump*. It is placed by itself, and not with its neighbours.
const LUMP: f64 = 0.05;

/// A unit keeps a shard to itself while it has this share of the mean shard's load.
const STILL_BUSY: f64 = 0.5;

/// A shard, as the plan would leave it so far.
struct Bin {
    /// The units that it has now, and keeps.
    kept: Vec<Unit>,
    taken: Vec<Unit>,
    cost: f64,
    room: u64,
    /// It is neither drained nor set aside for one unit.
    is_open: bool,
}

struct Planner<'a> {
    shards: &'a [Shard],
    bins: Vec<Bin>,
    /// The cost that each open bin should have.
    target: f64,
    alone: Vec<(Unit, usize)>,
}

pub fn plan(
    shards: &[Shard],
    units: Vec<Vec<Unit>>,
    isolated: Option<u16>,
) -> Result<Plan, Refusal> {
    let bin = |(shard, kept): (&Shard, Vec<Unit>)| Bin {
        cost: cost(&kept),
        kept,
        taken: Vec::new(),
        room: shard.room(),
        is_open: !shard.is_draining,
    };
    let bins = Vec::from_iter(shards.iter().zip(units).map(bin));
    let mut planner = Planner { shards, bins, target: 0.0, alone: Vec::new() };
    planner.keep_isolated();
    if let Some(slot) = isolated {
        planner.isolate_slot(slot)?;
    }
    while planner.isolate_costliest() {}
    if !planner.is_balanced() {
        planner.spread_lumps()?;
        planner.even_out()?;
    }
    Ok(planner.finish())
}

impl Planner<'_> {
    /// Leaves alone each unit that has a shard to itself and is still busy.
    fn keep_isolated(&mut self) {
        let loads = self.shards.iter().map(|shard| shard.load);
        let least = (STILL_BUSY * loads.sum::<f64>() / self.shards.len() as f64).max(BUSY);
        for bin in Vec::from_iter(self.open()) {
            if let [unit] = &self.bins[bin].kept[..]
                && unit.load >= least
            {
                self.isolate(unit.clone());
            }
        }
    }

    fn isolate_slot(&mut self, slot: u16) -> Result<(), Refusal> {
        if self.alone.iter().any(|(unit, _)| unit.slots.contains(&slot)) {
            return Ok(());
        }
        let mut units = self.bins.iter().flat_map(|bin| &bin.kept);
        let unit =
            units.find(|unit| unit.slots.contains(&slot)).ok_or(Refusal::NoSuchSlot(slot))?;
        let limit = Limit::of_staying(self.shards);
        let refusal = Refusal::NoShardToSpare { unit: unit.name(), limit };
        if self.isolate(unit.clone()) { Ok(()) } else { Err(refusal) }
    }

    /// Sets the target, and gives the costliest unit a shard to itself if it reaches that alone.
    fn isolate_costliest(&mut self) -> bool {
        let open = self.open().count() as f64;
        self.target = self.bins.iter().map(|bin| cost(&bin.kept)).sum::<f64>() / open;
        let units = self.bins.iter().flat_map(|bin| &bin.kept);
        let Some(unit) = units.max_by(|a, b| a.cost.total_cmp(&b.cost)).cloned() else {
            return false;
        };
        unit.cost >= self.target && self.isolate(unit)
    }

    /// Sets a shard aside for the unit, the one for which the least must move. Fails if none can be spared.
    fn isolate(&mut self, unit: Unit) -> bool {
        let open = Vec::from_iter(self.open());
        if open.len() == 1 {
            return false;
        }
        // What must move if this is the shard: all else in it, and the unit if it is elsewhere.
        let upheaval = |&bin: &usize| {
            let others = self.bins[bin].kept.iter().filter(|it| it.slots != unit.slots);
            let arriving = (bin != unit.owner).then_some(&unit);
            // A busy unit is the hardest thing to move, so it goes only if that halves the rest.
            let weight = if arriving.is_some() { 2 } else { 1 };
            let add = |(bytes, count), it: &Unit| (bytes + it.bytes * weight, count + weight);
            others.chain(arriving).fold((0, 0), add)
        };
        // The others must have room for what it gives up, and for all else that has to move.
        let homeless: u64 =
            self.bins.iter().filter(|it| !it.is_open).map(|it| bytes(&it.kept)).sum();
        let room = open.iter().map(|&bin| self.bins[bin].room).fold(0, u64::saturating_add);
        let fits = |bin: &usize| {
            let Bin { kept, room: own_room, .. } = &self.bins[*bin];
            let is_counted = *bin == unit.owner || !self.bins[unit.owner].is_open;
            let needed = homeless + bytes(kept) - if is_counted { unit.bytes } else { 0 };
            (*bin == unit.owner || unit.bytes <= *own_room) && needed <= (room - own_room) / 10 * 9
        };
        let Some(home) = open.iter().copied().filter(fits).min_by_key(upheaval) else {
            return false;
        };
        self.bins[unit.owner].kept.retain(|it| it.slots != unit.slots);
        self.bins[unit.owner].cost -= unit.cost;
        self.bins[home].is_open = false;
        self.alone.push((unit, home));
        true
    }

    fn is_balanced(&self) -> bool {
        self.bins.iter().all(|bin| match bin.is_open {
            true => (bin.cost - self.target).abs() <= TOLERANCE * self.target,
            false => bin.kept.is_empty(),
        })
    }

    /// Spreads the lumps, costliest first. So two hot slots are parted, by moving the cooler.
    fn spread_lumps(&mut self) -> Result<(), Refusal> {
        let least = LUMP * self.target;
        let lumps =
            self.bins.iter_mut().flat_map(|bin| bin.kept.extract_if(.., |it| it.cost > least));
        let mut lumps = Vec::from_iter(lumps);
        lumps.sort_by(|a, b| b.cost.total_cmp(&a.cost));
        let mut lumped = vec![0.0; self.bins.len()];
        for lump in lumps {
            let owner = &self.bins[lump.owner];
            let best = self.best_bin(&lump, |bin| (lumped[bin], self.bins[bin].cost))?;
            let is_crowded = owner.cost > (1.0 + TOLERANCE) * self.target
                && lumped[lump.owner] > lumped[best] + lump.cost / 2.0;
            let bin = if owner.is_open && !is_crowded { lump.owner } else { best };
            lumped[bin] += lump.cost;
            self.bins[lump.owner].cost -= lump.cost;
            self.put(lump, bin);
        }
        Ok(())
    }

    /// Moves the small units from the bins that have too much to those that have too little.
    fn even_out(&mut self) -> Result<(), Refusal> {
        let excess = |bin: &Bin| (bin.cost - self.target).max(0.0);
        let slivers = self.bins.iter().map(excess).filter(|&it| it <= SLIVER * self.target);
        // One new shard among many gets nothing but slivers.
        let do_slivers_count = slivers.sum::<f64>() > TOLERANCE / 2.0 * self.target;
        let least = if do_slivers_count { 0.0 } else { SLIVER * self.target };
        // Each bin rounds to whole slots, and the next makes up for that.
        let (mut runs, mut owed) = (Vec::new(), 0.0);
        for bin in &mut self.bins {
            let excess = bin.cost - self.target;
            if !bin.is_open {
                runs.push(bin.shed(|_| true));
            } else if excess > least {
                owed += excess;
                runs.push(bin.shed(|unit| {
                    let goes = !unit.is_database() && unit.cost <= owed.min(LUMP * self.target);
                    owed -= if goes { unit.cost } else { 0.0 };
                    goes
                }));
                owed = owed.min(SLIVER * self.target);
            }
        }
        // What must move goes first, while there is room.
        runs.sort_by_key(|run| run.first().is_some_and(|unit| self.bins[unit.owner].is_open));
        runs.into_iter().try_for_each(|run| self.place(run))
    }

    /// Fills one bin after another, so that each gets neighbouring slots.
    fn place(&mut self, run: Vec<Unit>) -> Result<(), Refusal> {
        let mut rest = cost(&run);
        let mut filling: Option<usize> = None;
        for unit in run {
            let goes_on = |&bin: &usize| {
                let Bin { cost, room, .. } = self.bins[bin];
                unit.bytes <= room && (cost < self.target || rest < SLIVER * self.target)
            };
            let bin = match filling.filter(goes_on) {
                Some(bin) => bin,
                None => self.best_bin(&unit, |bin| self.bins[bin].cost)?,
            };
            (filling, rest) = (Some(bin), rest - unit.cost);
            self.put(unit, bin);
        }
        Ok(())
    }

    fn put(&mut self, unit: Unit, bin: usize) {
        let (is_home, bin) = (bin == unit.owner, &mut self.bins[bin]);
        bin.cost += unit.cost;
        bin.room -= if is_home { 0 } else { unit.bytes };
        if is_home { bin.kept.push(unit) } else { bin.taken.push(unit) }
    }

    /// The open bin of the lowest rank, of those with room. That may be the one it came from.
    fn best_bin<T: PartialOrd>(
        &self,
        unit: &Unit,
        rank: impl Fn(usize) -> T,
    ) -> Result<usize, Refusal> {
        let fitting =
            self.open().filter(|&bin| bin == unit.owner || unit.bytes <= self.bins[bin].room);
        let best =
            fitting.min_by(|&a, &b| rank(a).partial_cmp(&rank(b)).expect("costs are numbers"));
        best.ok_or_else(|| Refusal::UnitTooLarge {
            unit: unit.name(),
            from: self.shards[unit.owner].id,
            needed: unit.bytes,
            limit: Limit::of_staying(self.shards),
            room: self.open().map(|bin| self.bins[bin].room).max().unwrap_or(0),
        })
    }

    fn open(&self) -> impl Iterator<Item = usize> {
        (0..self.bins.len()).filter(|&bin| self.bins[bin].is_open)
    }

    fn finish(self) -> Plan {
        let alone = self.alone.iter().map(|(unit, home)| (unit, *home));
        let taken = self.bins.iter().enumerate();
        let taken = taken.flat_map(|(to, bin)| bin.taken.iter().map(move |unit| (unit, to)));
        let mut routes: BTreeMap<(usize, usize), Vec<Unit>> = BTreeMap::new();
        for (unit, to) in taken.chain(alone.clone()).filter(|(unit, to)| unit.owner != *to) {
            routes.entry((unit.owner, to)).or_default().push(unit.clone());
        }
        let id = |bin: usize| self.shards[bin].id;
        let describe = |((from, to), units): (_, &[Unit])| Move {
            from: id(from),
            to: id(to),
            slots: units.iter().map(|unit| unit.slots.clone()).collect(),
            bytes: bytes(units),
            load: units.iter().map(|unit| unit.load).sum(),
        };
        let parts = routes.iter().flat_map(|(&(from, to), units)| {
            let most = self.shards[to].largest_move.unwrap_or(u64::MAX);
            parts_of(units, most).map(move |part| ((from, to), part))
        });
        Plan {
            moves: parts.map(describe).collect(),
            alone: alone
                .map(|(unit, home)| (SlotSet::from(unit.slots.clone()), id(home)))
                .collect(),
        }
    }
}

impl Bin {
    /// Offers its units from the highest slot down, and returns those that go, lowest first.
    fn shed(&mut self, mut goes: impl FnMut(&Unit) -> bool) -> Vec<Unit> {
        self.kept.sort_by_key(|unit| Reverse(unit.slots.start));
        let mut leaving = Vec::from_iter(self.kept.extract_if(.., |unit| goes(unit)));
        leaving.reverse();
        self.cost -= cost(&leaving);
        leaving
    }
}

/// Each part has one unit, or no more than `most` bytes.
fn parts_of(mut units: &[Unit], most: u64) -> impl Iterator<Item = &[Unit]> {
    std::iter::from_fn(move || {
        let mut total = units.first()?.bytes;
        let others = units[1..].iter().take_while(|unit| {
            total += unit.bytes;
            total <= most
        });
        let count = 1 + others.count();
        units.split_off(..count)
    })
}

fn cost(units: &[Unit]) -> f64 {
    units.iter().map(|unit| unit.cost).sum()
}

fn bytes(units: &[Unit]) -> u64 {
    units.iter().map(|unit| unit.bytes).sum()
}
