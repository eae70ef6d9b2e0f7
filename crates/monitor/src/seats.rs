//! Who holds each seat, and what the spares are doing.
//!
//! Spares call the holders, so the holders' reports are enough for the findings. Only `waybill nodes` asks the spares too.

use std::collections::BTreeMap;

use cluster::{Config, Contact, NodeId};
use serde::{Deserialize, Serialize};

use crate::report::{Activity, Phase, Report, Transfer};
use crate::{Answer, Kind, words};

/// The seat that a node believes it holds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Seat {
    pub id: NodeId,
    pub generation: u32,
    /// It is the seat's first holder, or has caught up since it was appointed.
    pub is_settled: bool,
}

/// What a spare last said of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Spare {
    pub name: String,
    pub region: String,
    pub age_ms: u32,
    /// The seat whose shards it is copying.
    pub taking: Option<NodeId>,
    /// How far that has got. Only its own report has this.
    pub transfer: Option<Transfer>,
    /// The silent seats that it may not take, and why.
    pub held: Vec<(NodeId, String)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    Holding,
    /// From a spare's first copy until it has caught up as the seat's holder.
    Copying,
    Spare,
    Down,
}

/// One line of `waybill nodes`.
#[derive(Clone, Debug, Serialize)]
pub struct Machine {
    pub name: String,
    pub region: String,
    pub client: String,
    pub state: State,
    /// No two nodes have the same. A node that is down keeps its own until another is appointed.
    pub seat: Option<String>,
    /// That of its seat, or zero.
    pub generation: u32,
    /// That of the cluster file which it runs on, if it says.
    pub revision: Option<u32>,
    /// The seat for which it is copying.
    pub taking: Option<String>,
    pub version: Option<String>,
    pub note: String,
}

/// The latest word of each spare that some holder hears, in order of name.
pub(crate) fn spares<'a>(config: &Config, answers: &'a [Answer]) -> Vec<&'a Spare> {
    let mut all = Vec::from_iter(answers.iter().flatten().flat_map(|report| &report.spares));
    all.sort_by_key(|it| (&it.name, it.age_ms));
    all.dedup_by_key(|it| &it.name);
    all.retain(|it| config.seat_of(&it.name, None).is_none());
    all
}

/// For each region that was given spares, how many are running and free.
pub(crate) fn free_spares(config: &Config, answers: &[Answer]) -> BTreeMap<String, usize> {
    let unseated = config
        .expected_contacts()
        .into_iter()
        .filter(|it| config.seat_of(&it.name, None).is_none());
    let mut counts = BTreeMap::from_iter(unseated.map(|it| (it.region, 0)));
    for spare in spares(config, answers).into_iter().filter(|it| it.taking.is_none()) {
        *counts.entry(spare.region.clone()).or_default() += 1;
    }
    counts
}

/// The findings, each with its seat. [`Kind::NoSpareLeft`] has some seat of its region.
pub(crate) fn check(config: &Config, answers: &[Answer]) -> Vec<(Kind, NodeId, String)> {
    let (spares, mut found) = (spares(config, answers), Vec::new());
    for seat in config.seat_ids() {
        let mut held = spares.iter().flat_map(|it| &it.held);
        if let Some(spare) = spares.iter().find(|it| it.taking == Some(seat)) {
            found.push((Kind::Replacing, seat, format!("{} is copying its shards", spare.name)));
        } else if let Some((_, why)) = held.find(|it| it.0 == seat) {
            found.push((Kind::ReplacementHeld, seat, why.clone()));
        } else if !config.holder(seat).is_settled {
            let detail = format!("has seat {}, and has yet to catch up", config.nodes[seat].name);
            found.push((Kind::Replacing, seat, detail));
        }
    }
    let wanted = free_spares(config, answers).into_keys();
    for region in wanted.filter(|_| config.fleet.replace_after.is_some()) {
        let would_hear_one = |&seat: &NodeId| {
            let serves = answers[seat].as_ref().is_ok_and(|it| it.seat.is_some());
            serves && config.nodes[seat].region == region
        };
        if let Some(seat) = config.seat_ids().find(would_hear_one)
            && spares.iter().all(|it| it.region != region)
        {
            found.push((Kind::NoSpareLeft, seat, "all have taken seats, or are down".into()));
        }
    }
    found
}

/// Every node with what came of asking it, region by region, and in each first the seats in their order.
pub fn machines(config: &Config, answers: &[(Contact, Answer)]) -> Vec<Machine> {
    let holders = holders(config, answers);
    let seat_of = |node: &Contact, answer: &Answer| {
        let claimed = answer.as_ref().ok().and_then(|it| it.seat).map(|it| it.id);
        let held = holders.iter().filter(|(_, (_, name))| *name == node.name);
        held.map(|(&seat, &(generation, _))| (seat, generation))
            .min_by_key(|&(seat, _)| Some(seat) != claimed)
    };
    let regions = config.regions();
    let mut all = Vec::from_iter(answers.iter().map(|(node, it)| (node, it, seat_of(node, it))));
    all.sort_by_key(|&(node, _, seat)| {
        (regions.iter().position(|it| *it == node.region), seat.is_none(), seat)
    });
    let name_of = |seat: NodeId| Some(config.nodes.get(seat.0)?.name.clone());
    let line = |(node, answer, held): (&Contact, &Answer, Option<(NodeId, u32)>)| {
        let (seat, report) = (held.map(|it| it.0), answer.as_ref().ok());
        let (state, taking, note) = match answer {
            Ok(report) => describe(config, report, seat),
            Err(why) => (State::Down, None, why.clone()),
        };
        let is_blank =
            |it: &&Report| matches!(it.activity, Activity::Recovering | Activity::Stalled);
        Machine {
            name: node.name.clone(),
            region: node.region.clone(),
            client: node.client.to_string(),
            state,
            seat: seat.and_then(name_of),
            generation: held.map_or(0, |it| it.1),
            revision: report.filter(|it| !is_blank(it)).map(|it| it.revision),
            taking: taking.and_then(name_of),
            version: report.map(|it| it.version.clone()),
            note,
        }
    };
    all.into_iter().map(line).collect()
}

/// Each seat's generation and holder. A node's own word may be later than the news in `config`.
fn holders<'a>(
    config: &'a Config,
    answers: &'a [(Contact, Answer)],
) -> BTreeMap<NodeId, (u32, &'a str)> {
    let listed = |seat| (seat, (config.holder(seat).generation, config.holder_name(seat)));
    let mut holders = BTreeMap::from_iter(config.node_ids().map(listed));
    for (node, answer) in answers {
        if let Some(seat) = answer.as_ref().ok().and_then(|it| it.seat)
            && let Some(holder) = holders.get_mut(&seat.id).filter(|it| it.0 < seat.generation)
        {
            *holder = (seat.generation, &node.name);
        }
    }
    holders
}

/// The state of a node that answers, the seat that it is taking, and a few words more.
fn describe(
    config: &Config,
    report: &Report,
    seat: Option<NodeId>,
) -> (State, Option<NodeId>, String) {
    let progress = |transfer: Option<&Transfer>| {
        transfer.map_or(String::new(), |it| {
            let percent = 100 * u64::from(it.slots_done) / u64::from(it.slots_total.max(1));
            format!("{percent}% of a shard, {}", words::bytes(it.bytes))
        })
    };
    match (report.activity, seat) {
        (Activity::Spare, None) => match report.spares.first().filter(|it| it.taking.is_some()) {
            Some(own) => (State::Copying, own.taking, progress(own.transfer.as_ref())),
            None => (State::Spare, None, String::new()),
        },
        (_, None) => (State::Down, None, "runs, and has yet to hear of its successor".into()),
        (Activity::Spare, Some(seat)) if config.holder(seat).is_settled => {
            (State::Spare, None, "has stepped aside".into())
        }
        (_, Some(seat)) => {
            let transfer = report.voters().find_map(|it| it.disk.transfer.as_ref());
            let is_settled = report.seat.map_or(config.holder(seat).is_settled, |it| it.is_settled);
            let is_starting = report.activity == Activity::Recovering
                || report.voters().any(|it| it.phase == Phase::Starting);
            let note = match report.activity {
                Activity::Leaving => "leaving".into(),
                Activity::Stalled => "stalled".into(),
                _ if is_starting && transfer.is_none() => "starting".into(),
                _ => progress(transfer),
            };
            if is_settled {
                (State::Holding, None, note)
            } else {
                (State::Copying, Some(seat), note)
            }
        }
    }
}

pub fn table(machines: &[Machine]) -> String {
    let heads = ["node", "state", "seat", "generation", "revision", "version", "client", ""];
    let or_dash = |cell: Option<String>| cell.unwrap_or("-".into());
    let row = |it: &Machine| {
        [
            it.name.clone(),
            format!("{:?}", it.state).to_lowercase(),
            or_dash(it.seat.clone().or(it.taking.as_ref().map(|seat| format!("({seat})")))),
            or_dash(it.seat.as_ref().map(|_| it.generation.to_string())),
            or_dash(it.revision.map(|revision| revision.to_string())),
            or_dash(it.version.clone()),
            it.client.clone(),
            it.note.clone(),
        ]
    };
    let rows =
        Vec::from_iter([heads.map(String::from)].into_iter().chain(machines.iter().map(row)));
    let widths = (0..heads.len()).map(|column| rows.iter().map(|it| it[column].len()).max());
    let widths = Vec::from_iter(widths.flatten());
    let line = |cells: &[String; 8]| {
        let cells = cells.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}
