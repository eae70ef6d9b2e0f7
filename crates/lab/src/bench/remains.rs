//! After a run: reading what is left in the lists and in their unclaimed ledgers.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use resp::Reply;

use super::jobs::{Account, Job, JobSet, Remains};
use super::loads::Setting;
use super::plan::LoadKind;
use super::recipe::Claim;
use super::route::Pipeline;
use super::taking::{Taking, all_bookings_of, leases_of, token_and_item};
use crate::Node;
use crate::system::Interrupt;

const READS_AT_ONCE: usize = 1024;
const PAGE_BYTES: usize = 4 << 20;
/// A pop whose reply was lost reaches the ledger some seconds later.
pub(super) const LEDGER_DELAY: Duration = Duration::from_secs(8);
const PATIENCE: Duration = Duration::from_secs(20);

/// Asks the nodes in turn until one answers. If `account` is the whole run's and finds jobs
/// missing, asks again for a while, as they may be on their way to the ledger.
pub(super) fn read(
    setting: &Setting,
    nodes: &[Node],
    account: &Account,
    interrupt: &Interrupt,
) -> Result<Remains> {
    let (began, mut node) = (Instant::now(), 0);
    let mut last = None;
    loop {
        interrupt.check()?;
        let is_late = began.elapsed() > PATIENCE;
        let mut remains = Remains::default();
        let outcome = setting.datasets(nodes).iter().try_for_each(|nodes| {
            let client = &mut setting.pipeline(nodes[node % nodes.len()])?;
            client.set_timeout(Duration::from_secs(5))?;
            if setting.plan.part.index == 0 {
                read_queues(client, setting, &mut remains)?;
            }
            if setting.plan.load == LoadKind::WholeJob {
                read_hashes(client, setting, account, &mut remains)?;
            }
            Ok(())
        });
        match outcome {
            Ok(()) => {
                // A take or a booking that was still on its way can fall between the reads of the list, the leases and the bookings.
                // No worker is left, so a job that is really in two places stays so, and asking again hides none.
                let account = (setting.plan.part.count == 1).then_some(account);
                let is_whole = account.map(|it| it.judge(&remains)).is_none_or(|verdict| {
                    let racing = remains.in_two_places();
                    verdict.lost == 0 && (racing == 0 || verdict.duplicated > racing)
                });
                if is_whole || is_late || remains.unclaimed.is_none() {
                    return Ok(remains);
                }
                last = Some(remains);
                thread::sleep(Duration::from_secs(1));
            }
            Err(error) if is_late && node >= setting.regions.len() => return last.ok_or(error),
            Err(_) => {
                node += 1;
                thread::sleep(Duration::from_millis(100));
            }
        }
    }
}

fn all_lists(setting: &Setting) -> Vec<String> {
    let has_hot = setting.plan.hot_rate().is_some() || setting.plan.load == LoadKind::WholeJob;
    let hot = has_hot.then(|| setting.hot_list());
    hot.into_iter().chain(setting.lists()).collect()
}

/// The lists of a list's jobs in progress.
fn in_progress_of(setting: &Setting, list: &str) -> Vec<String> {
    match (setting.plan.load, setting.plan.recipe.claim) {
        (LoadKind::WholeJob, Claim::Move) => {
            (0..setting.plan.workers.into()).map(|worker| setting.taken_by(worker)).collect()
        }
        _ => vec![Setting::in_progress(list)],
    }
}

fn read_queues(client: &mut Pipeline, setting: &Setting, remains: &mut Remains) -> Result<()> {
    let bytes = setting.item_bytes();
    for list in all_lists(setting) {
        let (waiting, taken) = match setting.taking_of(&list) {
            Taking::Pop => (
                read_list(client, &list, bytes)?,
                read_short_lists(client, &in_progress_of(setting, &list), bytes)?,
            ),
            Taking::Lease | Taking::Booking => (
                read_list(client, &list, bytes)?,
                read_stream(client, &leases_of(&list), ["-", "+"], bytes)?,
            ),
            Taking::Group => {
                let last = last_delivered(client, &list)?;
                let waiting = read_stream(client, &list, [&format!("({last}"), "+"], bytes)?;
                (waiting, read_stream(client, &list, ["-", &last], bytes)?)
            }
        };
        for item in waiting {
            match item {
                Some(id) if remains.listed.0.insert(id) => {}
                Some(id) => _ = remains.listed_again.0.insert(id),
                None => remains.garbled += 1,
            }
        }
        if setting.taking_of(&list) == Taking::Booking {
            read_bookings(client, &list, remains)?;
        }
        for id in taken.into_iter().flatten() {
            if !remains.in_progress.0.insert(id) {
                remains.listed_again.0.insert(id);
            }
        }
        if let Some(items) = read_ledger(client, &list)? {
            let JobSet(unclaimed) = remains.unclaimed.get_or_insert_default();
            unclaimed.extend(items.iter().filter_map(|item| id_of(item, bytes)));
        }
    }
    Ok(())
}

fn number(reply: &Reply) -> Option<u64> {
    let Reply::Bulk(text) = reply else { return None };
    str::from_utf8(text).ok()?.parse().ok()
}

/// Reads the count of bookings in the hash of each whole job that this generator knows of.
fn read_hashes(
    client: &mut Pipeline,
    setting: &Setting,
    account: &Account,
    remains: &mut Remains,
) -> Result<()> {
    let ids = Vec::from_iter(&account.pushed.0 | &account.perhaps_pushed.0 | &account.taken.0);
    let (prefix, JobSet(booked)) = (setting.hash_prefix(), remains.booked.get_or_insert_default());
    for some in ids.chunks(READS_AT_ONCE) {
        some.iter().for_each(|id| client.queue(&["HGET", &format!("{prefix}{id:x}"), "booked"]));
        for &id in some {
            match client.receive()? {
                Reply::Nil => {}
                reply if let Some(count) = number(&reply) => {
                    booked.insert(id);
                    remains.booked_again.0.extend((count != 1).then_some(id));
                }
                other => bail!("HGET got {other:?}"),
            }
        }
    }
    Ok(())
}

fn read_bookings(client: &mut Pipeline, list: &str, remains: &mut Remains) -> Result<()> {
    let JobSet(booked) = remains.booked.get_or_insert_default();
    let hashes = Vec::from_iter(all_bookings_of(list));
    for some in hashes.chunks(READS_AT_ONCE) {
        some.iter().for_each(|hash| client.queue(&["HGETALL", hash]));
        for hash in some {
            let reply = client.receive()?;
            let Reply::Array(fields) = reply else { bail!("HGETALL {hash} got {reply:?}") };
            for pair in fields.as_chunks().0 {
                match pair.each_ref().map(number) {
                    [Some(id), Some(count)] => {
                        booked.insert(id);
                        remains.booked_again.0.extend((count != 1).then_some(id));
                    }
                    _ => remains.garbled += 1,
                }
            }
        }
    }
    Ok(())
}

/// The items in a list's ledger, or `None` from a server that has no ledgers.
fn read_ledger(client: &mut Pipeline, list: &str) -> Result<Option<Vec<Reply>>> {
    let (mut items, mut reply) = (Vec::new(), client.call(&["WB.UNCLAIMED", list])?);
    loop {
        let entries = match reply {
            Reply::Array(entries) => entries,
            Reply::Error(error) if error.starts_with("ERR unknown command") => return Ok(None),
            other => bail!("WB.UNCLAIMED got {other:?}"),
        };
        let mut last = None;
        for entry in entries {
            let Reply::Array(fields) = &entry else { bail!("a ledger entry is {entry:?}") };
            let [Reply::Integer(id), item, ..] = &fields[..] else { bail!("{entry:?} has no id") };
            last = Some(id.to_string());
            items.push(item.clone());
        }
        let Some(last) = last else { return Ok(Some(items)) };
        reply = client.call(&["WB.UNCLAIMED", list, "1000000", &last])?;
    }
}

fn read_list(client: &mut Pipeline, list: &str, item_bytes: usize) -> Result<Vec<Option<u64>>> {
    let (mut ids, page) = (Vec::new(), PAGE_BYTES.div_ceil(item_bytes.max(100)));
    loop {
        let (first, last) = (ids.len().to_string(), (ids.len() + page - 1).to_string());
        let reply = client.call(&["LRANGE", list, &first, &last])?;
        let Reply::Array(items) = reply else { bail!("LRANGE got {reply:?}") };
        ids.extend(items.iter().map(|item| id_of(item, item_bytes)));
        if items.len() < page {
            return Ok(ids);
        }
    }
}

fn read_short_lists(
    client: &mut Pipeline,
    lists: &[String],
    item_bytes: usize,
) -> Result<Vec<Option<u64>>> {
    let mut ids = Vec::new();
    for some in lists.chunks(READS_AT_ONCE) {
        some.iter().for_each(|list| client.queue(&["LRANGE", list, "0", "-1"]));
        for _ in some {
            let reply = client.receive()?;
            let Reply::Array(items) = reply else { bail!("LRANGE got {reply:?}") };
            ids.extend(items.iter().map(|item| id_of(item, item_bytes)));
        }
    }
    Ok(ids)
}

fn last_delivered(client: &mut Pipeline, stream: &str) -> Result<String> {
    client.queue_for(stream.as_bytes(), &["XINFO", "GROUPS", stream]);
    let reply = client.receive()?;
    if let Reply::Array(groups) = &reply
        && let [Reply::Array(fields)] = &groups[..]
        && let Some([_, Reply::Bulk(id)]) =
            fields.chunks(2).find(|it| it[0] == Reply::bulk("last-delivered-id"))
    {
        return Ok(String::from_utf8_lossy(id).into());
    }
    bail!("XINFO GROUPS got {reply:?}")
}

fn read_stream(
    client: &mut Pipeline,
    stream: &str,
    [first, last]: [&str; 2],
    item_bytes: usize,
) -> Result<Vec<Option<u64>>> {
    let (mut ids, mut first, page) =
        (Vec::new(), first.to_owned(), PAGE_BYTES.div_ceil(item_bytes.max(400)));
    loop {
        let reply = client.call(&["XRANGE", stream, &first, last, "COUNT", &page.to_string()])?;
        let Reply::Array(entries) = reply else { bail!("XRANGE got {reply:?}") };
        ids.extend(
            entries.iter().map(|entry| Some(Job::read(token_and_item(entry)?.1, item_bytes)?.id)),
        );
        match entries.last().and_then(token_and_item) {
            Some((id, _)) if entries.len() == page => {
                first = format!("({}", String::from_utf8_lossy(&id))
            }
            _ => return Ok(ids),
        }
    }
}

fn id_of(item: &Reply, item_bytes: usize) -> Option<u64> {
    let Reply::Bulk(item) = item else { return None };
    Some(Job::read(item, item_bytes)?.id)
}

/// Deletes the run's lists through the first node that will. They are only litter if none does.
pub(super) fn delete_lists(setting: &Setting, nodes: &[Node]) {
    let mut lists = all_lists(setting);
    if matches!(setting.taking_of(&setting.hot_list()), Taking::Lease | Taking::Booking) {
        lists.push(leases_of(&setting.hot_list()));
    }
    if setting.plan.take == Taking::Booking {
        lists.extend(all_bookings_of(&setting.hot_list()));
    }
    let delete = |node: &Node| -> Result<bool> {
        let mut client = setting.pipeline(node)?;
        client.set_timeout(Duration::from_secs(3))?;
        lists.iter().for_each(|list| client.queue(&["DEL", list]));
        lists.iter().try_fold(true, |all, _| Ok(all & !client.receive()?.is_error()))
    };
    for nodes in setting.datasets(nodes) {
        nodes.iter().take(4).any(|node| delete(node).unwrap_or(false));
    }
}
