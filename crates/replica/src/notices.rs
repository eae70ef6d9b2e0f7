//! Tells the gateways that pipeline across shards which keys may be held, and tells the shard which families those use.
//!
//! The news goes just ahead of each time bound and reservation, so a gateway that asks for neither is sent nothing.

use std::collections::{BTreeMap, VecDeque};

use order::Time;
use wire::Response;
use wire::holds::Notices;

use crate::state::{Holds, State};
use crate::{LinkId, Replica};

/// The oldest changes are dropped beyond this many. That can only cost a pipeline an error.
const CHANGES_MAX: usize = 1 << 18;

#[derive(Default)]
pub struct NoticeBoard {
    /// The recent [`State::notices`], each with its stamp.
    changes: VecDeque<(Time, (u32, bool))>,
    dropped: u64,
    told: BTreeMap<LinkId, Told>,
}

/// What a link has been told of.
#[derive(Default)]
struct Told {
    changes: u64,
    families: u64,
    words: Vec<u64>,
}

impl NoticeBoard {
    /// Call it after each envelope that is applied.
    #[inline]
    pub fn follow(&mut self, state: &State) {
        let time = state.tables.stamp;
        self.changes.extend(state.notices().iter().map(|&it| (time, it)));
        while let Some(&(first, _)) = self.changes.front()
            && (first + Notices::LIFE < time || self.changes.len() > CHANGES_MAX)
        {
            self.changes.pop_front();
            self.dropped += 1;
        }
    }

    pub fn forget_link(&mut self, link: LinkId) {
        self.told.remove(&link);
    }

    fn news_for(&mut self, link: LinkId, holds: &Holds) -> Option<Notices> {
        let changes = self.dropped + self.changes.len() as u64;
        let families = holds.noticed_families();
        let told =
            self.told.entry(link).or_insert(Told { changes: self.dropped, ..Told::default() });
        if (told.changes, told.families) == (changes, families)
            && holds.noticed_words().eq(told.words.iter().copied())
        {
            return None;
        }
        let untold = self.changes.range(told.changes.saturating_sub(self.dropped) as usize..);
        let words = Vec::from_iter(holds.noticed_words());
        *told = Told { changes, families, words: words.clone() };
        let latest = BTreeMap::from_iter(untold.map(|it| it.1));
        let keys = |stands| latest.iter().filter(|it| *it.1 == stands).map(|it| *it.0).collect();
        Some(Notices { families, given: keys(true), ended: keys(false), words })
    }
}

impl Replica {
    pub(crate) fn send_notices(&mut self, link: LinkId) {
        if let Some(news) = self.notices.news_for(link, &self.state.tables.holds) {
            self.links.send(link, Response::Notices(news));
        }
    }

    pub(crate) fn note_pipelined(&mut self, link: LinkId, families: u64) {
        // The gateway may have heard of them from another replica.
        self.notices.told.entry(link).or_default().families |= families;
        self.intake.note_pipelined(families);
    }
}
