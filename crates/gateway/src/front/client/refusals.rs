//! What follows a write that the gateway refuses before it has a plan.

use resp::{Args, ProtocolError, Reply};

use super::Client;
use crate::front::commands::{Action, preview};
use crate::pipeline::plan::Reach;

/// No limit on the number of arguments or keys refuses a command that has no more than this.
const MODEST_ARGUMENTS: usize = 1024;

/// What a command would stop if it were refused.
#[derive(Clone, Copy)]
pub(super) enum Stake {
    StrictPipeline,
    /// The writes behind it or its transaction, if the reason is its size or a lost watch. A read has no reach of its own.
    Writes(Option<Reach>),
}

/// The command or the transaction that is being parsed.
#[derive(Default)]
pub(super) struct Request {
    reach: Option<Reach>,
    has_failed: bool,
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
        Some(Stake::Writes(preview::reach(words, self.profile.database)))
    }

    /// Ends a strict pipeline at a refusal. In another, returns what must be fenced. A transaction fails at its `EXEC`.
    #[inline]
    pub(super) fn review_refusal(
        &mut self,
        stake: Option<Stake>,
        action: &Action,
    ) -> Option<Reach> {
        let error =
            if let Action::Reply(Reply::Error(it)) = action { Some(it.as_bytes()) } else { None };
        let is_final = !self.profile.transaction.is_open();
        match stake? {
            Stake::StrictPipeline if is_final && error.is_some_and(wire::is_refusal) => {
                self.pipeline.end_strict_pipeline();
            }
            Stake::StrictPipeline => {}
            Stake::Writes(reach) => {
                self.request.reach = self.request.reach.into_iter().chain(reach).reduce(Reach::and);
                self.request.has_failed |= error.is_some_and(wire::is_over_limit)
                    || self.profile.transaction.has_unanswered_watch();
            }
        }
        let request = is_final.then(|| std::mem::take(&mut self.request))?;
        request.reach.filter(|_| request.has_failed && error.is_some())
    }
}
