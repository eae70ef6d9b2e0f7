//! What changes about a running fleet. Every machine has a copy, and any two copies merge alike in either order.

use std::collections::BTreeMap;

use prost::Message;

use crate::{Config, Contact, Holder, Holders, NodeId, Spare, StoreId};

#[derive(Clone, PartialEq, Message)]
pub struct News {
    /// The latest cluster file that has been applied.
    #[prost(message, optional, tag = "1")]
    pub file: Option<Edition>,
    #[prost(message, required, tag = "2")]
    pub holders: Holders,
    /// The spares that have joined with a token, by name.
    #[prost(btree_map = "string, message", tag = "3")]
    pub joined: BTreeMap<String, Joined>,
    #[prost(message, optional, tag = "4")]
    pub restoration: Option<Restoration>,
    /// By seat, the order time of the last whole restore after which it has served. Appointments from before that are void.
    #[prost(btree_map = "uint32, fixed64", tag = "5")]
    pub restored_seats: BTreeMap<u32, u64>,
}

/// The last restore of the whole cluster. It voids every earlier edition, but for the one that the cluster went on with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Restoration {
    /// An order time, in nanoseconds.
    #[prost(fixed64, tag = "1")]
    pub time: u64,
    #[prost(message, optional, tag = "2")]
    pub kept: Option<EditionRank>,
}

impl Restoration {
    fn voids(&self, file: &Edition) -> bool {
        // The checksum is left out, since the HTTP port shows only a part of the text.
        let is_kept =
            self.kept.is_some_and(|it| (it.revision, it.time) == (file.revision, file.time));
        !is_kept && file.time.max(file.after_restoration) < self.time
    }
}

/// A cluster file that a shard has logged.
#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct Edition {
    #[prost(uint32, tag = "1")]
    pub revision: u32,
    /// The order time at which it was logged, in nanoseconds. See [`EditionRank::is_provisional`] for zero.
    #[prost(fixed64, tag = "2")]
    pub time: u64,
    /// It has the hashes of passwords, so only nodes and admins may see it.
    #[prost(string, tag = "3")]
    pub text: String,
    /// The time of the last restoration that its first machine knew of. A provisional edition has no other.
    #[prost(fixed64, tag = "4")]
    pub after_restoration: u64,
    /// This copy has come from a machine with no seat, directly or not. So it may be one that a restore has left behind.
    #[prost(bool, tag = "5")]
    pub is_from_spare: bool,
    /// Release 0.2.1 wrote this in place of `stores`. Every revision from this one on has had the same `backup.to`.
    #[prost(uint32, optional, tag = "6")]
    pub store_since: Option<u32>,
    /// A restore has made it. It yields to an applied file of the same revision and time.
    #[prost(bool, tag = "7")]
    pub is_planned: bool,
    /// Every store that the cluster has had, by which a restore tells a stale file from an edited one.
    #[prost(fixed32, repeated, tag = "8")]
    pub stores: Vec<StoreId>,
}

/// Of two editions, the one of the higher rank is in force.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct EditionRank {
    #[prost(uint32, tag = "1")]
    revision: u32,
    #[prost(fixed64, tag = "2")]
    time: u64,
    /// Below zero for [`Edition::is_planned`].
    #[prost(sint32, tag = "4")]
    standing: i32,
    #[prost(fixed32, tag = "3")]
    checksum: u32,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub struct Joined {
    /// When its token was made, in Unix seconds. Of two with one name, the later counts.
    #[prost(uint64, tag = "1")]
    pub invited: u64,
    #[prost(message, required, tag = "2")]
    pub node: Contact,
}

impl Edition {
    pub fn rank(&self) -> EditionRank {
        let checksum = crc32fast::hash(self.text.as_bytes());
        let standing = -i32::from(self.is_planned);
        EditionRank { revision: self.revision, time: self.time, standing, checksum }
    }
}

impl EditionRank {
    /// Whether it was applied with too few nodes in reach to rule out a rival, and so yields to any of its revision.
    pub fn is_provisional(self) -> bool {
        self.time == 0
    }
}

impl std::fmt::Debug for Edition {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.rank().fmt(f)
    }
}

impl News {
    /// Takes in whatever is later in `other`, and returns whether anything was.
    pub fn merge(&mut self, other: &News) -> bool {
        let mut has_changed = other.restoration > self.restoration;
        self.restoration = self.restoration.max(other.restoration);
        let is_void = |file: &Edition| self.restoration.is_some_and(|it| it.voids(file));
        self.file.take_if(|it| is_void(it));
        if other.file.as_ref().is_some_and(|it| !is_void(it))
            && other.file_rank() > self.file_rank()
        {
            self.file = other.file.clone();
            has_changed = true;
        }
        has_changed |= self.merge_holders(other);
        for (name, spare) in &other.joined {
            let is_sound = || spare.node.name == *name && spare.node.is_sound();
            if self.joined.get(name) < Some(spare) && is_sound() {
                self.joined.insert(name.clone(), spare.clone());
                has_changed = true;
            }
        }
        has_changed
    }

    fn merge_holders(&mut self, other: &News) -> bool {
        let mut has_changed = false;
        for (&seat, time) in &other.restored_seats {
            if self.restored_seats.get(&seat) < Some(time) {
                self.restored_seats.insert(seat, *time);
                self.holders.remove(seat);
                has_changed = true;
            }
        }
        for holder in other.holders.iter() {
            let seat = holder.seat().0 as u32;
            if self.restored_seats.get(&seat) == other.restored_seats.get(&seat) {
                has_changed |= self.holders.insert(holder);
            }
        }
        has_changed
    }

    /// Whether a restore has voided a file or an appointment that this machine knew `before`.
    pub fn has_gone_back_from(&self, before: &News) -> bool {
        let is_lost = |old: &Holder| {
            let new = self.holders.get(old.seat());
            new < Some(old)
                && new.is_none_or(|it| (it.generation, &it.node) != (old.generation, &old.node))
        };
        self.file_rank() < before.file_rank() || before.holders.iter().any(is_lost)
    }

    pub fn file_rank(&self) -> Option<EditionRank> {
        self.file.as_ref().map(Edition::rank)
    }

    /// Only who holds this seat, and which restore that follows.
    pub fn of_seat(&self, seat: NodeId) -> News {
        let restored = self.restored_seats.get_key_value(&(seat.0 as u32));
        News {
            holders: self.holders.get(seat).map(Holders::from).unwrap_or_default(),
            restored_seats: restored.into_iter().map(|(&seat, &time)| (seat, time)).collect(),
            ..News::default()
        }
    }

    /// All but the file, which is far larger and changes apart from the rest.
    pub fn of_machines(&self) -> News {
        News {
            file: None,
            holders: self.holders.clone(),
            joined: self.joined.clone(),
            restoration: self.restoration,
            restored_seats: self.restored_seats.clone(),
        }
    }
}

impl From<Holders> for News {
    fn from(holders: Holders) -> News {
        News { holders, ..News::default() }
    }
}

impl From<Edition> for News {
    fn from(file: Edition) -> News {
        News { file: Some(file), ..News::default() }
    }
}

impl Config {
    /// Adds the spares that have joined, and gives each seat its holder.
    pub fn take_in(&mut self, news: &News) {
        for (name, Joined { node, .. }) in &news.joined {
            if self.listed(name).is_none()
                && self.check_not_banned(name).is_ok()
                && self.regions().contains(&&*node.region)
            {
                // Only its own file says where its data is.
                self.spares.push(Spare::new(node.clone(), Default::default()));
            }
        }
        self.seat(&news.holders);
    }

    /// The `edition` by which a revised copy shows that it was made from this file.
    pub fn edition_of_copies(&self) -> String {
        self.edition.clone().unwrap_or_else(|| format!("after-{}", self.revision))
    }

    /// Whether this file is later than `applied`, or is a copy of it that has perhaps been edited.
    pub fn is_based_on(&self, applied: &Config) -> bool {
        self.revision > applied.revision
            || (self.revision, &self.edition) == (applied.revision, &applied.edition)
    }

    /// Gives a file that has come from elsewhere the paths that this machine's `own` file has.
    pub fn keep_paths_of(&mut self, own: &Config) {
        self.security.certificates = own.security.certificates.clone();
        self.security.http_password_file = own.security.http_password_file.clone();
        let own_nodes = own.nodes.iter().map(|it| (&it.name, &it.data));
        let folders =
            BTreeMap::from_iter(own_nodes.chain(own.spares.iter().map(|it| (&it.name, &it.data))));
        let nodes = self.nodes.iter_mut().map(|it| (&it.name, &mut it.data));
        for (name, data) in nodes.chain(self.spares.iter_mut().map(|it| (&it.name, &mut it.data))) {
            if let Some(&folder) = folders.get(name) {
                data.clone_from(folder);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hosts_missing_store_yields_to_the_file_as_it_was_applied() {
        for share in 0..20 {
            let applied =
                Edition { revision: 2, time: 9, text: share.to_string(), ..Edition::default() };
            let planned = Edition { text: "none".into(), is_planned: true, ..applied.clone() };
            assert!(planned.rank() < applied.rank());
        }
    }

    #[test]
    fn a_restoration_voids_only_the_editions_that_it_has_left_behind() {
        let file = |revision, time, after_restoration| {
            News::from(Edition { revision, time, after_restoration, ..Edition::default() })
        };
        let mut restored = file(2, 10, 0);
        restored.restoration = Some(Restoration { time: 50, kept: restored.file_rank() });
        for mut abandoned in [file(5, 40, 0), file(3, 0, 0), file(3, 0, 20)] {
            assert!(!restored.merge(&abandoned));
            assert!(abandoned.merge(&restored));
            assert_eq!(abandoned, restored);
        }
        for later in [file(3, 60, 0), file(3, 0, 50), file(3, 40, 50)] {
            assert!(restored.clone().merge(&later));
        }
    }
}
