//! The hashes of removed items that outcomes carried. Uncollected outcomes are part of the state.

use keyspace::Origin;
use memchr::memmem;
use wire::{Outcome, Outcomes};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::state::receipts::Receipts;

/// Sidekiq sets this field of a job as it queues it. The job's id stays.
const SIDEKIQ_TIME: &[u8] = br#","enqueued_at":"#;
const SIDEKIQ_ID: &[u8] = br#""jid":""#;

/// Gives outcomes the digests of what scripts and transactions removed, in place of their receipts.
pub fn replace_receipts(outcomes: &mut Outcomes, receipts: &Receipts) {
    let kinds = Vec::from_iter(outcomes.iter().map(|(_, outcome, _)| outcome));
    let removed = receipts.iter().filter(|it| kinds[it.position as usize] == Outcome::Removed);
    outcomes.digests =
        removed.map(|it| item_digest(Origin::from_code(it.origin).value(&it.item))).collect();
    outcomes.receipts.clear();
    outcomes.withholds_receipts = false;
}

/// A hash of exactly these bytes, but for the time at which a job of Sidekiq's was queued.
fn item_digest(item: &[u8]) -> u64 {
    let is_sidekiqs = item.starts_with(b"{") && memmem::find(item, SIDEKIQ_ID).is_some();
    let field = is_sidekiqs.then(|| memmem::find_iter(item, SIDEKIQ_TIME).last()).flatten();
    let Some(field) = field else { return xxh3_64(item) };
    let time = &item[field + SIDEKIQ_TIME.len()..];
    let digits = time.iter().take_while(|it| it.is_ascii_digit() || **it == b'.').count();
    let mut hasher = Xxh3Default::new();
    hasher.update(&item[..field]);
    hasher.update(&time[digits..]);
    hasher.digest()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_of_a_job_of_sidekiqs_may_differ() {
        let is_same = |a: &str, b: &str| item_digest(a.as_bytes()) == item_digest(b.as_bytes());
        assert!(is_same(r#"{"jid":"9f"}"#, r#"{"jid":"9f","enqueued_at":17.5}"#));
        let retried = |time, tries| format!(r#"{{"jid":"9f","enqueued_at":{time},"n":{tries}}}"#);
        assert!(is_same(&retried(17, 1), &retried(18, 1)));
        assert!(!is_same(&retried(17, 1), &retried(17, 2)));
        assert!(!is_same(r#"{"to":4,"enqueued_at":17}"#, r#"{"to":4,"enqueued_at":18}"#));
        assert!(!is_same(r#"{"who":17,"whom":42}"#, r#"{"who":42,"whom":17}"#));
    }
}
