//! Decides how much data a disk has room for, and how much of the disk the log may use.
//!
//! A replica needs room for two checkpoints and the log between them. A shard that grew past that could not cut its
//! log again, even after deletes. So it refuses new data first. On a small disk the log gives way to the data, down to
//! a sixth of the disk. The replicas of a node share one disk, and each leaves alone what the others may need.
//!
//! The archive's spools get only what is left, so their room counts as free.

use store::Space;

const LEAST_LOG_BYTES: u64 = 16 << 20;
/// A log that follows the data changes its size in such steps.
const LOG_STEP: u64 = 256 << 20;
const LEAST_RESERVE_BYTES: u64 = 4 << 20;

/// The sizes for a replica's files.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sizes {
    /// For [`store::Log::resize`]. It is what the settings and the data ask for, unless the disk is too small for that.
    pub log_bytes: u64,
    /// For [`store::Log::keep_reserve`]. It is part of `log_bytes`.
    pub reserve_bytes: u64,
}

/// What some replicas on one disk may yet take of its free room, with the data that they have.
#[derive(Clone, Copy, Default)]
pub struct Claims {
    replicas: u64,
    bytes: u64,
    /// What their spools would give up.
    spooled_bytes: u64,
}

impl std::iter::Sum for Claims {
    fn sum<I: Iterator<Item = Claims>>(all: I) -> Claims {
        all.fold(Claims::default(), |sum, it| Claims {
            replicas: sum.replicas + it.replicas,
            bytes: sum.bytes + it.bytes,
            spooled_bytes: sum.spooled_bytes + it.spooled_bytes,
        })
    }
}

pub(super) struct Capacity {
    log_size: u64,
    /// More than that, if the log follows large data. It gets only room that the data leaves.
    wanted_log_bytes: u64,
    space: Space,
    data_bytes: u64,
    others: Claims,
}

impl Capacity {
    pub fn new(log_size: u64, space: Space) -> Capacity {
        Capacity {
            log_size,
            wanted_log_bytes: log_size,
            space,
            data_bytes: 0,
            others: Claims::default(),
        }
    }

    pub fn note_space(&mut self, space: Space) {
        self.space = space;
    }

    pub fn note_data(&mut self, bytes: u64) {
        self.data_bytes = bytes;
    }

    /// Scattered writes can make each checkpoint rewrite all the data, and one is due at half of the log. With a log of four
    /// fifths of the data, checkpoints therefore write under three times as much as the log.
    pub fn grow_log_with(&mut self, data_bytes: u64) {
        self.wanted_log_bytes = self.log_size.max(data_bytes / 5 * 4 / LOG_STEP * LOG_STEP);
    }

    pub fn claim(&self) -> Claims {
        let needed = 2 * self.data_bytes + with_margin(self.least_log_bytes());
        let Space { used_bytes, spooled_bytes, .. } = self.space;
        Claims { replicas: 1, bytes: needed.saturating_sub(used_bytes), spooled_bytes }
    }

    /// `all` includes the present [`Capacity::claim`].
    pub fn note_claims(&mut self, all: Claims) {
        self.others = Claims {
            replicas: all.replicas - 1,
            bytes: all.bytes - self.claim().bytes,
            spooled_bytes: all.spooled_bytes - self.space.spooled_bytes,
        };
    }

    pub fn claimed_by_others(&self) -> u64 {
        self.others.bytes
    }

    pub fn most_data_bytes(&self) -> u64 {
        // Its own files never take the margin, so something else has filled the disk.
        if self.is_filled() { 0 } else { self.room_for_data() }
    }

    fn is_filled(&self) -> bool {
        self.space.free_bytes < self.least_log_bytes() / 16
    }

    fn room_for_data(&self) -> u64 {
        let log = self.least_log_bytes();
        let room = self.space.used_bytes.saturating_add(self.free_bytes());
        room.saturating_sub(self.others.bytes + with_margin(log)) / 2
    }

    pub fn sizes(&self) -> Sizes {
        // A larger log is no reason to give a spool up.
        let left = self.unclaimed_share().saturating_sub(with_margin(self.space.spooled_bytes));
        let share = if self.is_filled() { 0 } else { left / 3 * 2 };
        let for_data = (self.data_bytes / 16).next_multiple_of(LEAST_RESERVE_BYTES);
        Sizes {
            log_bytes: self.wanted_log_bytes.min(self.least_log_bytes().saturating_add(share)),
            reserve_bytes: for_data.max(LEAST_RESERVE_BYTES).min(self.log_size / 16),
        }
    }

    /// The room that neither the data nor the log of any replica needs now, as far as it is this one's.
    pub fn room_for_spool(&self) -> u64 {
        let beyond_least = self.sizes().log_bytes.saturating_sub(self.least_log_bytes());
        self.unclaimed_share().saturating_sub(with_margin(beyond_least))
    }

    fn unclaimed_share(&self) -> u64 {
        2 * self.room_for_data().saturating_sub(self.data_bytes) / (self.others.replicas + 1)
    }

    fn free_bytes(&self) -> u64 {
        self.space.free_bytes.saturating_add(self.space.spooled_bytes + self.others.spooled_bytes)
    }

    fn least_log_bytes(&self) -> u64 {
        let free = self.free_bytes() / (self.others.replicas + 1);
        self.log_size.min(LEAST_LOG_BYTES.max(self.space.used_bytes.saturating_add(free) / 6))
    }
}

/// How much more room a disk needs, before replicas with these files and this much data each would take new data.
pub fn lacking_bytes(log_size: u64, replicas: &[(Space, u64)]) -> u64 {
    let of = |&(space, data_bytes)| Capacity { data_bytes, ..Capacity::new(log_size, space) };
    let mut all = Vec::from_iter(replicas.iter().map(of));
    // The size of each log depends on how many share the disk.
    for _ in 0..2 {
        let claims = all.iter().map(Capacity::claim).sum();
        all.iter_mut().for_each(|it| it.note_claims(claims));
    }
    all.iter().map(|it| 2 * it.data_bytes.saturating_sub(it.most_data_bytes())).max().unwrap_or(0)
}

/// The margin is for the writes in flight as the shard becomes full, the history, and the folder's small files.
fn with_margin(log_bytes: u64) -> u64 {
    log_bytes + log_bytes / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn replica(free: u64, used: u64, data: u64) -> Capacity {
        let space = Space { free_bytes: free * MIB, used_bytes: used * MIB, spooled_bytes: 0 };
        let mut capacity = Capacity::new(1024 * MIB, space);
        capacity.note_data(data * MIB);
        capacity
    }

    #[test]
    fn a_disk_of_the_advised_size_limits_neither_the_data_nor_the_log() {
        // Of twice the data, the log and the history, the last is half used.
        let capacity = replica(8192 + 1024 + 512, 8192, 8192);
        assert_eq!(capacity.most_data_bytes(), 8192 * MIB);
        assert_eq!(capacity.sizes(), Sizes { log_bytes: 1024 * MIB, reserve_bytes: 64 * MIB });
    }

    #[test]
    fn a_disk_of_the_advised_size_lacks_room_beside_a_copy_that_is_set_aside() {
        let lacks = |free: u64, replicas| {
            let space = Space { free_bytes: free * MIB, used_bytes: 58 * MIB, spooled_bytes: 0 };
            lacking_bytes(16 * MIB, &vec![(space, 58 * MIB); replicas]) / MIB
        };
        assert_eq!([lacks(170 - 58, 1), lacks(170 - 2 * 58, 1)], [0, 28]);
        assert_eq!([lacks(340 - 2 * 58, 2), lacks(340 - 4 * 58, 2)], [0, 56]);
    }

    #[test]
    fn the_log_grows_with_large_data_as_far_as_the_data_leaves_room() {
        for (disk, data, log) in
            [(200_000, 1000, 1024), (200_000, 25_600, 20_480), (55_736, 25_600, 3024)]
        {
            let mut capacity = replica(disk - data, data, data);
            let most = capacity.most_data_bytes();
            capacity.grow_log_with(data * MIB);
            assert_eq!((capacity.sizes().log_bytes, capacity.most_data_bytes()), (log * MIB, most));
        }
    }

    #[test]
    fn on_a_small_disk_the_log_gives_way_to_the_data() {
        for (data, log) in [(0, 160), (45, 100), (90, 40), (100, 40)] {
            let capacity = replica(240 - data, data, data);
            assert_eq!(capacity.most_data_bytes(), 90 * MIB);
            assert_eq!(capacity.sizes().log_bytes, log * MIB);
        }
    }

    #[test]
    fn a_disk_that_something_else_has_filled_takes_no_data_whatever_the_spares_hold() {
        assert_eq!(replica(0, 700, 10).most_data_bytes(), 0);
    }

    #[test]
    fn the_spools_change_no_limit_and_get_only_what_all_the_data_leaves() {
        let limits = |spooled: u64, data: u64| {
            let mut replicas = [(); 2].map(|()| replica(50_000 - 2 * (data + spooled), data, data));
            replicas.iter_mut().for_each(|it| it.space.spooled_bytes = spooled * MIB);
            for _ in 0..2 {
                let all = replicas.iter().map(Capacity::claim).sum();
                replicas.iter_mut().for_each(|it| it.note_claims(all));
            }
            [replicas[0].most_data_bytes(), replicas[0].room_for_spool()].map(|it| it / MIB)
        };
        assert_eq!(limits(10_000, 1000), limits(0, 1000));
        assert_eq!([1000, 11_000].map(|data| limits(0, data)[1]), [21_464, 1464]);
    }

    #[test]
    fn a_spool_stays_on_a_disk_that_something_else_fills_unless_the_data_needs_its_room() {
        for free in [0, 10, 100] {
            let mut capacity = replica(free, 50, 2);
            capacity.space.spooled_bytes = 40 * MIB;
            assert!(capacity.room_for_spool() / 4 * 3 >= 40 * MIB, "with {free} MiB free");
        }
    }

    #[test]
    fn one_replica_may_take_what_its_neighbours_do_not_need() {
        let mut replicas = [replica(50_000, 30_000, 30_000), replica(50_000, 1000, 1000)];
        for _ in 0..2 {
            let all = replicas.iter().map(Capacity::claim).sum();
            replicas.iter_mut().for_each(|it| it.note_claims(all));
        }
        // Either may grow by half of what is left after the next checkpoints and the logs.
        let left = 50_000 - 31_000 - 2 * 1536;
        let limits = replicas.map(|it| it.most_data_bytes() / MIB);
        assert_eq!(limits, [30_000 + left / 2, 1000 + left / 2]);
    }
}
