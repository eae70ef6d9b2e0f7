//! Reading every key in every region, once the clients and the faults have stopped.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lab::{Client, Login, Node};

use crate::keys::{self, COUNTER, HASH, Keys, QUEUE, TWINS};
use crate::record::{self, Answer, Entry, Final, Recorder};

/// A dead node's unconfirmed pops take five seconds to reach the ledger.
const LEDGER_DELAY: Duration = Duration::from_secs(7);
const TIME_LIMIT: Duration = Duration::from_secs(120);
const PAGE: usize = 5000;

pub struct Survey<'a> {
    pub nodes: &'a [Node],
    pub keys: &'a Keys,
    pub login: &'a Login,
    pub is_waybill: bool,
}

impl Survey<'_> {
    /// Records the state of each region as soon as it has stopped changing. Whether the regions
    /// agree is for the judge to say.
    pub fn record(&self, recorder: &Recorder) {
        thread::sleep(if self.is_waybill { LEDGER_DELAY } else { Duration::ZERO });
        match self.settled_state() {
            Ok(state) => state.into_iter().for_each(|key| recorder.add(&Entry::Final(key))),
            Err(error) => recorder.add(&Entry::Incident(format!("no final state: {error:#}"))),
        }
    }

    fn settled_state(&self) -> Result<Vec<Final>> {
        let deadline = Instant::now() + TIME_LIMIT;
        let mut last = None;
        loop {
            match self.read_regions() {
                Ok(state) if last.as_ref() == Some(&state) => return Ok(state),
                outcome if Instant::now() > deadline => {
                    bail!(outcome.map(|_| "it keeps changing")?)
                }
                outcome => last = outcome.ok(),
            }
            thread::sleep(Duration::from_secs(1));
        }
    }

    fn read_regions(&self) -> Result<Vec<Final>> {
        let mut witnesses: Vec<&Node> = self.nodes.iter().collect();
        witnesses.sort_by_key(|node| &node.region);
        witnesses.dedup_by_key(|node| &node.region);
        let groups = self.keys.groups();
        let share = groups.len().div_ceil(30);
        thread::scope(|scope| {
            let mut readers = Vec::new();
            for node in witnesses {
                for groups in groups.chunks(share) {
                    let read = move || self.read_groups(node, groups).context(node.name.clone());
                    readers.push(scope.spawn(read));
                }
            }
            let parts = readers.into_iter().map(|reader| reader.join().expect("a reader panicked"));
            Ok(parts.collect::<Result<Vec<_>>>()?.concat())
        })
    }

    fn read_groups(&self, node: &Node, groups: &[String]) -> Result<Vec<Final>> {
        let client = &mut Client::connect_as(node.addr, self.login)?;
        let mut state = Vec::new();
        for (group, role) in groups.iter().flat_map(|group| keys::ALL.map(|role| (group, role))) {
            let key = format!("{group}{role}");
            let got = match role {
                HASH => call(client, &["HGET", &key, "field"])?,
                _ if role == COUNTER || TWINS.contains(&role) => call(client, &["GET", &key])?,
                _ => read_list(client, &key)?,
            };
            let has_ledger = role == QUEUE && self.is_waybill;
            let unclaimed = if has_ledger { read_ledger(client, &key)? } else { Vec::new() };
            state.push(Final { node: node.name.clone(), key, got, unclaimed });
        }
        Ok(state)
    }
}

fn call(client: &mut Client, args: &[&str]) -> Result<Answer> {
    let got = record::answer(client.call(args)?);
    ensure!(got.is_success(), "{} got {got:?}", args.join(" "));
    Ok(got)
}

fn call_for_list(client: &mut Client, args: &[&str]) -> Result<Vec<Answer>> {
    match call(client, args)? {
        Answer::List(items) => Ok(items),
        other => bail!("{} got {other:?}", args.join(" ")),
    }
}

fn read_list(client: &mut Client, key: &str) -> Result<Answer> {
    let mut items = Vec::new();
    loop {
        let [first, last] = [items.len(), items.len() + PAGE - 1].map(|index| index.to_string());
        let page = call_for_list(client, &["LRANGE", key, &first, &last])?;
        let is_last = page.len() < PAGE;
        items.extend(page);
        if is_last {
            return Ok(Answer::List(items));
        }
    }
}

fn read_ledger(client: &mut Client, key: &str) -> Result<Vec<(String, bool)>> {
    let (mut entries, mut last) = (Vec::new(), 0);
    loop {
        let request = ["WB.UNCLAIMED", key, &PAGE.to_string(), &last.to_string()];
        let page = call_for_list(client, &request)?;
        if page.is_empty() {
            return Ok(entries);
        }
        for entry in page {
            let Answer::List(fields) = &entry else { bail!("WB.UNCLAIMED gave {entry:?}") };
            let [Answer::Number(id), Answer::Text(item), _, _, Answer::Text(status)] = &fields[..]
            else {
                bail!("WB.UNCLAIMED gave {entry:?}")
            };
            entries.push((item.clone(), status == "undelivered"));
            last = *id;
        }
    }
}
