//! Decides whether a subscriber gets a message that fits its subscriptions.

use wire::Time;

use super::Profile;
use crate::node::pubsub::Origin;

/// How far a subscriber has come in the order of all messages.
#[derive(Clone, Copy, PartialEq)]
pub enum Hearing {
    /// The time and the rank of the last message that it got, and the time of its latest notification.
    After { message: (Time, u64), notification: Time },
    /// One has come late, from a shard that was passed over. It can be neither sent nor skipped.
    OutOfOrder,
}

impl Hearing {
    pub const START: Hearing =
        Hearing::After { message: (Time::ZERO, 0), notification: Time::ZERO };

    /// `is_own` says whether its address sends the notification of a key.
    pub fn admits(
        &mut self,
        (channel, payload): (&[u8], &[u8]),
        Origin { time, rank, is_overtaken, .. }: Origin,
        profile: &Profile,
        is_own: impl Fn(&[u8]) -> bool,
    ) -> bool {
        let Hearing::After { message, notification } = self else { return false };
        let is_late = match keyspace::notified_key(channel, payload) {
            Some((database, key)) if !is_own(key) || !profile.may_access(database, key) => {
                return false;
            }
            // A notification need only keep its place among those of its key.
            Some(_) => {
                *notification = time.max(*notification);
                is_overtaken && time < *notification
            }
            None => {
                let (last_time, last_rank) = std::mem::replace(message, (time, rank));
                // A message outside a run has no rank.
                time < last_time || time == last_time && (1..last_rank).contains(&rank)
            }
        };
        if is_late {
            *self = Hearing::OutOfOrder;
        }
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
            let admits = hearing.admits(message, Origin::default(), &profile, |_| true);
            assert_eq!(admits, is_heard, "{channel} {payload}");
        }
    }
}
