//! What follows a write that the gateway refuses before it has a plan.

use resp::{Args, ProtocolError, Reply};

use super::Client;
use crate::front::commands::{Action, preview};

/// No limit on the number of arguments or keys refuses a command that has no more than this.
const MODEST_ARGUMENTS: usize = 1024;

/// What a command would stop if it were refused.
#[derive(Clone, Copy)]
pub(super) enum Stake {
    StrictPipeline,
    /// The later writes to this slot, if the reason is its size.
    Slot(u16),
}

impl Client {
    #[inline]
    pub(super) fn stake_of(&self, parsed: &Result<Args, ProtocolError>) -> Option<Stake> {
        if self.pipeline.is_strict() {
            // A request that was too large to be parsed may have been a write.
            let is_write = parsed.as_ref().map_or(true, |args| preview::is_write(args));
            return is_write.then_some(Stake::StrictPipeline);
        }
        let words = match parsed {
            Ok(args) if args.len() > MODEST_ARGUMENTS || self.profile.transaction.is_open() => {
                &args[..]
            }
            Err(ProtocolError::TooLarge { words, .. }) => words,
            _ => return None,
        };
        preview::written_slot(words, self.profile.database).map(Stake::Slot)
    }

    /// Ends a strict pipeline at a refusal. In another, returns the slot that must be fenced. A transaction fails at its `EXEC`.
    #[inline]
    pub(super) fn review_refusal(&mut self, stake: Option<Stake>, action: &Action) -> Option<u16> {
        let error =
            if let Action::Reply(Reply::Error(it)) = action { Some(it.as_bytes()) } else { None };
        let is_final = !self.profile.transaction.is_open();
        match stake.zip(error) {
            Some((Stake::StrictPipeline, error)) if is_final && wire::is_refusal(error) => {
                self.pipeline.end_strict_pipeline();
            }
            Some((Stake::Slot(slot), error)) if wire::is_over_limit(error) => {
                self.oversized.get_or_insert(slot);
            }
            _ => {}
        }
        self.oversized.take_if(|_| is_final).filter(|_| error.is_some())
    }
}
