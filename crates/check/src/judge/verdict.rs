//! The promises, and what the judge has found for and against each.

use serde::Serialize;

/// How many breaches of one promise are described. All are counted.
const EXAMPLES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    Saved,
    PoppedOnce,
    Accounted,
    Linearizable,
    SerialOrder,
    Session,
    Causal,
    Pipelines,
    Atomic,
    Once,
    Errors,
    Minority,
    CutOffReads,
    Ledger,
    Hold,
    AnswerTime,
    Expiry,
    Scan,
    Messages,
    Flush,
    Recovery,
}

impl Promise {
    pub const ALL: [Promise; 21] = {
        use Promise::*;
        [
            Saved,
            PoppedOnce,
            Accounted,
            Linearizable,
            SerialOrder,
            Session,
            Causal,
            Pipelines,
            Atomic,
            Once,
            Errors,
            Minority,
            CutOffReads,
            Ledger,
            Hold,
            AnswerTime,
            Expiry,
            Scan,
            Messages,
            Flush,
            Recovery,
        ]
    };

    /// Its name in the report, and what it says.
    pub fn words(self) -> (&'static str, &'static str) {
        match self {
            Promise::Saved => ("saved", "what was acknowledged or read is never lost or evicted"),
            Promise::PoppedOnce => ("popped-once", "no item is handed out twice, or made up"),
            Promise::Accounted => ("accounted", "each push is popped, listed or unclaimed"),
            Promise::Linearizable => ("linearizable", "reads, writes and pops respect real time"),
            Promise::SerialOrder => ("serial-order", "one real-time order explains every reply"),
            Promise::Session => ("session", "a client sees its writes and never goes backward"),
            Promise::Causal => ("causal", "seeing a value means seeing what it depended on"),
            Promise::Pipelines => ("pipelines", "in the order sent, with no hole in a slot"),
            Promise::Atomic => ("atomic", "MULTI, WATCH and LMOVE are all or nothing"),
            Promise::Once => ("once", "no write applies twice; WB.ONCE repeats its reply"),
            Promise::Errors => ("errors", "what was refused never applies; a full node pops"),
            Promise::Minority => ("minority", "a minority acknowledges no write"),
            Promise::CutOffReads => {
                ("cut-off-reads", "READONLY connections read on; no other does")
            }
            Promise::Ledger => ("ledger", "\"undelivered\" is true, and an entry is settled once"),
            Promise::Hold => ("hold", "a held write waits through an outage"),
            Promise::AnswerTime => ("answer-time", "a node that can run answers a write in 1.5 s"),
            Promise::Expiry => ("expiry", "a key expires neither early nor late, and stays gone"),
            Promise::Scan => ("scan", "SCAN returns each lasting key once"),
            Promise::Messages => ("messages", "a subscriber gets each message once and in order"),
            Promise::Flush => ("flush", "FLUSHALL runs once, at its place in the pipeline"),
            Promise::Recovery => ("recovery", "all nodes come back, agree, and never crash"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Status {
    Held,
    Broken,
    /// No breach, but the run did too little for that to mean anything. This does not pass.
    Untested,
    /// It is about a fault or a command that the record does not have.
    NotJudged,
}

#[derive(Debug, Serialize)]
pub struct Verdict {
    pub promise: Promise,
    pub breaches: usize,
    pub examples: Vec<String>,
    pub evidence: Vec<Evidence>,
}

#[derive(Debug, Serialize)]
pub struct Evidence {
    pub what: &'static str,
    pub count: usize,
    /// The least count with which the verdict can pass.
    pub needed: usize,
}

impl Verdict {
    pub fn status(&self) -> Status {
        if self.breaches > 0 {
            Status::Broken
        } else if self.evidence.is_empty() {
            Status::NotJudged
        } else if self.evidence.iter().any(|evidence| evidence.count < evidence.needed) {
            Status::Untested
        } else {
            Status::Held
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Verdicts(pub Vec<Verdict>);

impl Verdicts {
    pub(super) fn new() -> Verdicts {
        let blank = |promise| Verdict { promise, breaches: 0, examples: vec![], evidence: vec![] };
        Verdicts(Promise::ALL.map(blank).into())
    }

    pub(super) fn breach(&mut self, promise: Promise, describe: impl FnOnce() -> String) {
        let verdict = &mut self.0[promise as usize];
        verdict.breaches += 1;
        if verdict.examples.len() < EXAMPLES {
            verdict.examples.push(describe());
        }
    }

    pub(super) fn saw(
        &mut self,
        promise: Promise,
        count: usize,
        what: &'static str,
        needed: usize,
    ) {
        self.0[promise as usize].evidence.push(Evidence { what, count, needed });
    }

    pub fn with_status(&self, status: Status) -> Vec<Promise> {
        let verdicts = self.0.iter().filter(|verdict| verdict.status() == status);
        verdicts.map(|verdict| verdict.promise).collect()
    }
}
