//! Runs `WB.REVISE`. A shard remembers only the claim to the highest revision of the cluster file, and the first claim
//! to a revision keeps it.

use resp::Reply;
use wire::Claim;

use super::Tables;

impl Tables {
    /// Replies with the claim that stands, so a claim that is made twice has the same reply.
    pub(super) fn claim_revision(&mut self, claim: Claim) -> Reply {
        if self.revision_claim.is_none_or(|last| last.revision < claim.revision) {
            self.revision_claim = Some(Claim { logged: self.stamp, ..claim });
        }
        let Claim { revision, base, edition, logged } = self.revision_claim.unwrap_or_default();
        let numbers = [revision.into(), base.into(), edition.into(), logged.nanos() as i64];
        Reply::Array(numbers.map(Reply::Integer).into())
    }
}
