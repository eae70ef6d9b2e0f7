//! Which removals may be a scheduler's take.

use keyspace::history::Request;

use super::query::Removal;

/// With these a client removes the items that it has read before.
const REMOVING: [&str; 8] = [
    "lrem",
    "lset",
    "ltrim",
    "srem",
    "zrem",
    "zremrangebylex",
    "zremrangebyrank",
    "zremrangebyscore",
];
const DELETING: [&str; 5] = ["del", "expire", "hdel", "pexpire", "unlink"];

/// Whether a record's command can have handed its item to a client. The items of a key that is overwritten or expires
/// go to nobody.
pub(super) fn can_take(command: &[u8]) -> bool {
    REMOVING.iter().chain(&DELETING).any(|it| it.as_bytes() == command)
        || keyspace::lookup(command).is_some_and(|it| it.pops)
}

impl Removal {
    /// A scheduler may read a key and then delete it. But so does someone who wants to be rid of its jobs.
    pub fn may_be_no_take(&self) -> bool {
        let is_lone_deletion =
            self.request == Request::Command.name() && DELETING.contains(&&*self.command);
        is_lone_deletion || !can_take(self.command.as_bytes())
    }
}
