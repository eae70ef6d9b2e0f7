//! The pipelines of one session in which the shard has left a write out.
//!
//! A gateway sends a connection's writes without waiting for their replies. If one gets `OOM`, or is
//! put off for its cost or for a key that is due, those behind it may be on their way already, and would leave a hole. So the
//! shard voids them until the gateway has seen that outcome. Other connections are not affected.

use std::collections::BTreeMap;

use prost::Message;
use wire::OpId;

/// What has become of a [chain](wire::Chained).
#[derive(Clone, Copy, Message)]
pub struct Cut {
    #[prost(message, required, tag = "1")]
    chain: OpId,
    /// An op was void or [over a limit](wire::is_over_limit), so none may follow it. Otherwise one got `OOM`, and pops still may.
    #[prost(bool, tag = "2")]
    pub is_total: bool,
    /// The number of the outcomes that say so. Absent until those are posted.
    #[prost(uint64, optional, tag = "3")]
    told_in: Option<u64>,
    /// An op was [refused](wire::is_refusal), which stops only a strict pipeline.
    #[prost(bool, tag = "4")]
    pub is_only_for_strict: bool,
}

impl Cut {
    fn of(chain: OpId) -> Cut {
        Cut { chain, is_total: false, told_in: None, is_only_for_strict: false }
    }
}

#[derive(Clone, Default)]
pub struct Cuts(BTreeMap<OpId, Cut>);

impl Cuts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, chain: OpId) -> Option<Cut> {
        self.0.get(&chain).copied()
    }

    pub fn note_oom(&mut self, chain: OpId) {
        self.0.insert(chain, Cut::of(chain));
    }

    pub fn note_void(&mut self, chain: OpId) {
        self.0.insert(chain, Cut { is_total: true, ..Cut::of(chain) });
    }

    /// The first op of a chain does not say whether it is strict, so this is noted for any.
    pub fn note_refusal(&mut self, chain: OpId) {
        self.0.entry(chain).or_insert(Cut { is_only_for_strict: true, ..Cut::of(chain) });
    }

    /// All outcomes so far have been posted, the last with this number.
    pub fn note_posted(&mut self, number: u64) {
        self.0.values_mut().for_each(|cut| _ = cut.told_in.get_or_insert(number));
    }

    /// The next batch was made by a gateway that had the outcomes up to `received`.
    pub fn forget_told(&mut self, received: u64) {
        self.0.retain(|_, cut| cut.told_in > Some(received));
    }

    pub fn save(&self) -> Vec<Cut> {
        self.0.values().copied().collect()
    }

    pub fn load(saved: Vec<Cut>) -> Cuts {
        Cuts(saved.into_iter().map(|cut| (cut.chain, cut)).collect())
    }
}
