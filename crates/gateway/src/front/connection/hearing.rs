//! Decides whether a subscriber gets a message that fits its subscriptions.

use wire::Time;

use super::Profile;

/// How far a subscriber has come in the order of all messages.
#[derive(Clone, Copy, PartialEq)]
pub enum Hearing {
    /// The time and the rank of the last one that it got.
    After(Time, u64),
    /// One has come late, from a shard that was passed over. It can be neither sent nor skipped.
    OutOfOrder,
}

impl Hearing {
    pub const START: Hearing = Hearing::After(Time::ZERO, 0);

    /// `is_own` says whether its address sends the notification of a key.
    pub fn admits(
        &mut self,
        (channel, payload): (&[u8], &[u8]),
        (time, rank): (Time, u64),
        profile: &Profile,
        is_own: impl Fn(&[u8]) -> bool,
    ) -> bool {
        let Hearing::After(last_time, last_rank) = *self else { return false };
        // A key's notifications from one shard keep their order however late they come.
        if let Some((database, key)) = keyspace::notified_key(channel, payload) {
            return is_own(key) && profile.may_access(database, key);
        }
        // A message outside a run has no rank.
        let is_late = time < last_time || time == last_time && (1..last_rank).contains(&rank);
        *self = if is_late { Hearing::OutOfOrder } else { Hearing::After(time, rank) };
        !is_late
    }
}

#[cfg(test)]
mod tests {
    use cluster::{NodeId, Role, User};

    use super::*;

    #[test]
    fn a_confined_user_is_notified_only_of_its_own_keys() {
        let config = crate::Config::new(NodeId(0), "n".into(), Vec::new());
        let mut profile = Profile::new(
            Default::default(),
            1,
            ([127, 0, 0, 1], 1).into(),
            crate::Entrance::Plain,
            &config,
        );
        let (keys, databases) = (Some(vec!["my:*".into()]), Some(vec![0, 12]));
        let user = User { keys, databases, ..User::new("app", Role::ReadOnly) };
        profile.permissions = user.permissions().map(Box::new);
        let mut hearing = Hearing::START;
        for (channel, payload, is_heard) in [
            ("__keyspace@0__:my:a", "set", true),
            ("__keyspace@0__:other", "set", false),
            ("__keyevent@12__:set", "my:a", true),
            ("__keyevent@12__:set", "other", false),
            ("__keyevent@1__:set", "my:a", false),
            ("news", "other", true),
        ] {
            let message = (channel.as_bytes(), payload.as_bytes());
            let admits = hearing.admits(message, (Time::ZERO, 0), &profile, |_| true);
            assert_eq!(admits, is_heard, "{channel} {payload}");
        }
    }
}
