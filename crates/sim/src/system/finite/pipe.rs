//! A device that its users share fairly, as a kernel has them share a network interface or a disk.

use std::collections::BTreeMap;
use std::time::Duration;

pub struct Pipe<User> {
    /// When each user's queue will be empty.
    free_at: BTreeMap<User, Duration>,
}

impl<User> Default for Pipe<User> {
    fn default() -> Self {
        Pipe { free_at: BTreeMap::new() }
    }
}

impl<User: Ord> Pipe<User> {
    pub fn is_busy_with(&self, now: Duration, user: User) -> bool {
        self.free_at.get(&user).is_some_and(|&free_at| free_at > now)
    }

    /// Queues a job that would take `alone` with no other user, and returns when it ends. Its share is
    /// fixed now, by the users who have a queue for as long as it would take.
    pub fn enqueue(&mut self, now: Duration, user: User, alone: Duration) -> Duration {
        self.free_at.retain(|_, free_at| *free_at > now);
        let start = self.free_at.remove(&user).unwrap_or(now);
        let ceded = self.free_at.values().map(|&free_at| (free_at - now).min(alone));
        let end = start + alone + ceded.sum::<Duration>();
        self.free_at.insert(user, end);
        end
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_job_passes_another_users_backlog_but_not_its_own() {
        let (mut pipe, millis) = (Pipe::default(), Duration::from_millis);
        assert_eq!(pipe.enqueue(millis(0), "bulk", millis(100)), millis(100));
        assert_eq!(pipe.enqueue(millis(10), "live", millis(1)), millis(12));
        assert_eq!(pipe.enqueue(millis(20), "bulk", millis(1)), millis(101));
    }
}
