//! Uniquely numbered jobs, and the account of what became of each.

use std::io::Write;
use std::sync::LazyLock;

use rand::distr::Alphanumeric;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::tally::Micros;

/// A job starts with its id and the time of its push, in 16 hex digits each.
pub(super) const HEADER_BYTES: usize = 32;
const FILLER_BYTES_MAX: usize = 1 << 20;
/// So many that two large values seldom overlap, or a copy of the keys would compress to nothing.
const FILLER_OFFSETS: u64 = 4_194_301;

static FILLER: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let random = Xoshiro256PlusPlus::seed_from_u64(0).sample_iter(Alphanumeric);
    random.take(FILLER_BYTES_MAX + FILLER_OFFSETS as usize).collect()
});

/// Bytes that every generator derives from `seed` alone, so a value is checked by one comparison.
pub(super) fn filler(seed: u64, bytes: usize) -> &'static [u8] {
    &FILLER[(seed % FILLER_OFFSETS) as usize..][..bytes]
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Job {
    pub id: u64,
    pub pushed_at: Micros,
}

impl Job {
    pub fn write(self, bytes: usize, out: &mut Vec<u8>) {
        out.clear();
        write!(out, "{:016x}{:016x}", self.id, self.pushed_at).expect("a Vec takes any write");
        out.extend_from_slice(filler(self.id, bytes - HEADER_BYTES));
    }

    /// `None` unless `item` is exactly a job of `bytes` bytes.
    pub fn read(item: &[u8], bytes: usize) -> Option<Job> {
        let number =
            |at: usize| u64::from_str_radix(str::from_utf8(item.get(at..at + 16)?).ok()?, 16).ok();
        let job = Job { id: number(0)?, pushed_at: number(16)? };
        (&item[HEADER_BYTES..] == filler(job.id, bytes - HEADER_BYTES)).then_some(job)
    }
}

/// Hands out job ids that no other source uses.
pub(super) struct JobIds(u64);

impl JobIds {
    pub fn new(part: u32, source: u8) -> JobIds {
        JobIds(u64::from(part) << 48 | u64::from(source) << 40)
    }

    pub fn next(&mut self) -> u64 {
        self.0 += 1;
        self.0
    }
}

/// What clients saw happen to jobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Account {
    /// Pushes that were acknowledged.
    pub pushed: JobSet,
    /// Pushes with an unknown outcome.
    pub perhaps_pushed: JobSet,
    pub taken: JobSet,
    pub taken_again: JobSet,
    /// Pops with an unknown outcome.
    pub perhaps_taken: u64,
    /// Takes of jobs whose leases had ended.
    pub retaken: u64,
}

/// What the servers held after the run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Remains {
    pub listed: JobSet,
    pub listed_again: JobSet,
    /// The jobs that are in a worker's list of jobs in progress.
    pub in_progress: JobSet,
    /// Present if the workers book their jobs.
    pub booked: Option<JobSet>,
    pub booked_again: JobSet,
    /// `None` for a server that keeps no unclaimed ledger.
    pub unclaimed: Option<JobSet>,
    /// Items that are no job of this run.
    pub garbled: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Verdict {
    pub pushed: u64,
    /// Found, although its push was never answered or got `UNKNOWN`.
    pub unacknowledged: u64,
    pub popped: u64,
    pub still_listed: u64,
    /// Entries in the server's unclaimed ledger, whether or not their reply did arrive.
    pub unclaimed: u64,
    /// The jobs taken by a pop whose reply no worker got.
    pub in_doubt: u64,
    /// Takes of jobs whose leases had ended.
    pub retaken: u64,
    /// The jobs that were popped twice, or popped and still listed.
    pub duplicated: u64,
    /// The jobs that were acknowledged, and are nowhere to be found.
    pub lost: u64,
    /// Found, although its push was refused or never sent.
    pub invented: u64,
}

impl Account {
    pub fn take(&mut self, id: u64) {
        if !self.taken.0.insert(id) {
            self.taken_again.0.insert(id);
        }
    }

    pub fn add(&mut self, other: &Account) {
        self.taken_again.0 |= &other.taken_again.0 | (&self.taken.0 & &other.taken.0);
        self.taken.0 |= &other.taken.0;
        self.pushed.0 |= &other.pushed.0;
        self.perhaps_pushed.0 |= &other.perhaps_pushed.0;
        self.perhaps_taken += other.perhaps_taken;
        self.retaken += other.retaken;
    }

    pub fn judge(&self, remains: &Remains) -> Verdict {
        // The servers' bookings count, since a worker may not have heard of its own.
        let (taken, listed) =
            (&remains.booked.as_ref().unwrap_or(&self.taken).0, &remains.listed.0);
        let booked_and_leased = remains.booked.as_ref().map(|it| &it.0 & &remains.in_progress.0);
        let again = &self.taken_again.0 | &remains.listed_again.0 | &remains.booked_again.0;
        let unclaimed = remains.unclaimed.clone().unwrap_or_default().0;
        let removed = taken | &unclaimed | &remains.in_progress.0;
        let found = &removed | listed;
        let missing = self.pushed.0.difference_len(&found);
        // Without a ledger, each pop whose reply was lost excuses one missing job.
        let excused = if remains.unclaimed.is_some() { 0 } else { missing.min(self.perhaps_taken) };
        Verdict {
            pushed: self.pushed.0.len(),
            unacknowledged: (&found - &self.pushed.0).intersection_len(&self.perhaps_pushed.0),
            popped: taken.len(),
            still_listed: listed.len(),
            unclaimed: unclaimed.len(),
            in_doubt: removed.difference_len(taken) + excused,
            duplicated: (&removed & listed | again | booked_and_leased.unwrap_or_default()).len(),
            retaken: self.retaken,
            lost: missing - excused + (&self.taken.0 - taken).intersection_len(&found),
            invented: (found - &self.pushed.0 - &self.perhaps_pushed.0).len() + remains.garbled,
        }
    }
}

impl Remains {
    /// The jobs that were seen at two stages of their way, by reads at different moments. So too those that were seen on
    /// two pages of their list, as happens when undelivered jobs go back to its head between the pages.
    pub fn in_two_places(&self) -> u64 {
        let booked = self.booked.clone().unwrap_or_default().0;
        let (listed, leased) = (&self.listed.0, &self.in_progress.0);
        let unclaimed = self.unclaimed.clone().unwrap_or_default().0;
        (&booked & leased | listed & (booked | leased | unclaimed) | &self.listed_again.0).len()
    }

    /// Adds what another generator of the run has read.
    pub fn add(&mut self, other: Remains) {
        self.listed.0 |= other.listed.0;
        self.listed_again.0 |= other.listed_again.0;
        self.in_progress.0 |= other.in_progress.0;
        self.booked_again.0 |= other.booked_again.0;
        self.garbled += other.garbled;
        for (mine, theirs) in
            [(&mut self.booked, other.booked), (&mut self.unclaimed, other.unclaimed)]
        {
            if let Some(theirs) = theirs {
                mine.get_or_insert_default().0 |= theirs.0;
            }
        }
    }
}

/// Stored as the base64 of a Roaring bitmap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(super) struct JobSet(pub RoaringTreemap);

impl From<JobSet> for String {
    fn from(mut set: JobSet) -> String {
        let mut bytes = Vec::new();
        set.0.optimize();
        set.0.serialize_into(&mut bytes).expect("a Vec takes any write");
        base64::Engine::encode(&base64::prelude::BASE64_STANDARD, bytes)
    }
}

impl TryFrom<String> for JobSet {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<JobSet> {
        let bytes = base64::Engine::decode(&base64::prelude::BASE64_STANDARD, text)?;
        Ok(JobSet(RoaringTreemap::deserialize_from(&bytes[..])?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set<const N: usize>(ids: [u64; N]) -> JobSet {
        JobSet(ids.into())
    }

    #[test]
    fn a_damaged_job_is_no_job() {
        let (job, mut item) = (Job { id: 7 << 40, pushed_at: 9 }, Vec::new());
        job.write(200, &mut item);
        assert_eq!(Job::read(&item, 200), Some(job));
        assert_eq!(Job::read(&item[..199], 200), None);
        assert_eq!(Job::read(&item[..20], 200), None);
        item[100] ^= 1;
        assert_eq!(Job::read(&item, 200), None);
    }

    #[test]
    fn a_duplicate_is_found_across_generators() {
        let mut first =
            Account { pushed: set([1, 2, 3]), taken: set([1, 2]), ..Account::default() };
        let second = Account { taken: set([2, 3]), ..Account::default() };
        first.add(&serde_json::from_str(&serde_json::to_string(&second).unwrap()).unwrap());
        assert_eq!(first.judge(&Remains::default()).duplicated, 1);
        assert_eq!(first.judge(&Remains { listed: set([1]), ..Remains::default() }).duplicated, 2);
    }

    #[test]
    fn a_job_on_two_pages_is_a_duplicate_that_is_worth_reading_again() {
        let account = Account { pushed: set([1, 2]), ..Account::default() };
        let remains = Remains { listed: set([1, 2]), listed_again: set([2]), ..Remains::default() };
        assert_eq!((account.judge(&remains).duplicated, remains.in_two_places()), (1, 1));
    }

    #[test]
    fn a_ledger_must_name_each_job_in_doubt() {
        let account = Account { pushed: set([1, 2, 3]), perhaps_taken: 2, ..Account::default() };
        let judge = |unclaimed| {
            let verdict = account.judge(&Remains { unclaimed, ..Remains::default() });
            (verdict.in_doubt, verdict.lost)
        };
        assert_eq!(judge(None), (2, 1));
        assert_eq!(judge(Some(set([1]))), (1, 2));
    }

    #[test]
    fn each_job_is_booked_once_and_an_acknowledged_booking_stays() {
        let account = Account { pushed: set([1, 2]), taken: set([1]), ..Account::default() };
        let judge = |booked, booked_again, in_progress| {
            let remains =
                Remains { booked: Some(booked), booked_again, in_progress, ..Remains::default() };
            let verdict = account.judge(&remains);
            (verdict.popped, verdict.duplicated, verdict.lost)
        };
        assert_eq!(judge(set([1, 2]), set([]), set([])), (2, 0, 0));
        assert_eq!(judge(set([1, 2]), set([1]), set([2])), (2, 2, 0));
        assert_eq!(judge(set([2]), set([]), set([1])), (1, 0, 1));
    }

    #[test]
    fn a_refused_push_must_not_appear() {
        let account =
            Account { perhaps_pushed: set([1]), taken: set([1, 2]), ..Account::default() };
        assert_eq!(account.judge(&Remains::default()).invented, 1);
    }
}
