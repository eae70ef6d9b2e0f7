//! The four regions, the round trips between them, and the faults on their links.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::proxy::Conditions;

pub const REGIONS: [&str; 4] = ["us-east", "us-west", "eu", "ap"];
/// Each pair of regions, in the order in which a [`RoundTrips`] table lists them.
pub(super) const LINKS: [[usize; 2]; 6] = [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]];

/// Where a cluster has its log-only node, if any. It lies between us-east and us-west.
pub const LOG_ONLY_REGION: &str = "us-central";
/// That region's number. Its links are numbered after [`LINKS`], in the order of [`REGIONS`].
pub(super) const FIFTH: usize = REGIONS.len();

pub(super) fn region_name(region: usize) -> &'static str {
    REGIONS.get(region).unwrap_or(&LOG_ONLY_REGION)
}

/// The regions that a link joins, the lower first.
pub(super) fn ends_of(link: usize) -> [usize; 2] {
    LINKS.get(link).copied().unwrap_or_else(|| [link - LINKS.len(), FIFTH])
}

pub(super) fn region_index(name: &str) -> Result<usize> {
    let index = (0..=FIFTH).find(|&region| region_name(region) == name);
    index.with_context(|| format!("there is no region \"{name}\"; use {}", REGIONS.join(", ")))
}

/// The round trip of each link in ms: us-east to us-west, eu and ap; us-west to eu and ap; eu to ap.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundTrips(pub [u32; 6]);

impl RoundTrips {
    pub const fn uniform(ms: u32) -> RoundTrips {
        RoundTrips([ms; 6])
    }

    /// Those of the fifth region follow from the others'.
    pub(super) fn of(self, link: usize) -> u32 {
        let [east_west, east_eu, east_ap, west_eu, west_ap, _] = self.0;
        let of_fifth = [
            east_west / 2,
            east_west * 2 / 3,
            east_eu.midpoint(west_eu),
            east_ap.midpoint(west_ap),
        ];
        self.0.get(link).copied().unwrap_or_else(|| of_fifth[link - LINKS.len()])
    }

    /// `ends` are positions in [`REGIONS`], the lower first.
    pub fn set(&mut self, ends: [usize; 2], ms: u32) {
        self.0[LINKS.iter().position(|&link| link == ends).expect("there is such a link")] = ms;
    }
}

impl Default for RoundTrips {
    fn default() -> RoundTrips {
        RoundTrips([60, 80, 150, 140, 100, 150])
    }
}

/// The link's index, and the end of it at which `from` sits.
pub(super) fn link_between(from: usize, to: usize) -> Result<(usize, usize)> {
    let link = (0..LINKS.len() + FIFTH).find(|&it| ends_of(it) == [from.min(to), from.max(to)]);
    Ok((link.context("a link joins two different regions")?, usize::from(from > to)))
}

/// What all links are like for a cluster's whole life, apart from their round trips.
#[derive(clap::Args, Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wan {
    /// A random extra on each round trip, of up to this much
    #[arg(long = "jitter", value_name = "MS", default_value_t = 0)]
    pub jitter_ms: u32,
    /// Packets that every link loses, each way
    #[arg(long = "loss", value_name = "PERCENT", default_value_t = 0.0, value_parser = percentage)]
    pub loss_percent: f64,
    /// Make every link drop all packets for this long, about every 2 s
    #[arg(long = "burst", value_name = "MS", default_value_t = 0)]
    pub burst_ms: u32,
    /// Carry TCP too as real packets of 1,500 bytes. Needs Linux and `unshare -rn`
    #[arg(long)]
    pub packets: bool,
    /// The round trip between two nodes of one region. Needs Linux
    #[arg(long = "inside-rtt", value_name = "MS", default_value_t = 0, conflicts_with = "packets")]
    #[serde(default)]
    pub inside_rtt_ms: u32,
    /// A random extra on that, of up to this much
    #[arg(
        long = "inside-jitter",
        value_name = "MS",
        default_value_t = 0,
        conflicts_with = "packets"
    )]
    #[serde(default)]
    pub inside_jitter_ms: u32,
}

impl Wan {
    /// Each way between the nodes of one region, if that is not at once.
    pub(super) fn inside(self) -> Option<Conditions> {
        let [delay, jitter] = [self.inside_rtt_ms, self.inside_jitter_ms]
            .map(|it| Duration::from_millis(it.into()) / 2);
        (delay + jitter > Duration::ZERO).then(|| Conditions {
            delay,
            jitter,
            ..Conditions::default()
        })
    }
}

fn percentage(text: &str) -> Result<f64> {
    let number = text.parse()?;
    ensure!((0.0..=100.0).contains(&number), "loss is a percentage, from 0 to 100");
    Ok(number)
}

/// A link that works, but badly. The default is a healthy one.
#[derive(clap::Args, Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Impairment {
    /// Added to the round trip
    #[arg(long = "delay", value_name = "MS", default_value_t = 0)]
    pub delay_ms: u32,
    /// A random extra on the round trip, of up to this much
    #[arg(long = "jitter", value_name = "MS", default_value_t = 0)]
    pub jitter_ms: u32,
    /// Packets lost each way
    #[arg(long = "loss", value_name = "PERCENT", default_value_t = 0.0, value_parser = percentage)]
    pub loss_percent: f64,
    /// A bottleneck with a queue of 50 ms, each way
    #[arg(long = "rate", value_name = "BYTES-PER-SECOND")]
    pub bytes_per_second: Option<u64>,
    /// Drop all packets for this long, about every 2 s
    #[arg(long = "burst", value_name = "MS", default_value_t = 0)]
    pub burst_ms: u32,
    /// Drop all UDP, as a firewall would
    #[arg(long)]
    pub block_udp: bool,
    /// Repeat old UDP packets, and alter half of the copies
    #[arg(long)]
    pub forge_udp: bool,
    /// Silently drop packets that are larger
    #[arg(long, value_name = "BYTES")]
    pub largest_packet: Option<usize>,
}

/// The faults in force on each link. The default is none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Faults {
    /// Whether traffic is cut, by link and then by the end that sends.
    cut: [[bool; 2]; 6],
    impaired: [Impairment; 6],
    /// The peer ports of the nodes that have no links to other regions.
    #[serde(default)]
    pub stranded: Vec<u16>,
    /// Both, for the links of the fifth region.
    #[serde(default)]
    of_fifth: [([bool; 2], Impairment); FIFTH],
}

impl Faults {
    fn of(&mut self, link: usize) -> (&mut [bool; 2], &mut Impairment) {
        match link.checked_sub(LINKS.len()).map(|it| &mut self.of_fifth[it]) {
            Some((cut, impaired)) => (cut, impaired),
            None => (&mut self.cut[link], &mut self.impaired[link]),
        }
    }

    pub fn cut(&mut self, region: &str, other: Option<&str>, one_way: bool) -> Result<()> {
        for (link, end) in links_of(region, other)? {
            let (cut, _) = self.of(link);
            cut[end] = true;
            cut[1 - end] |= !one_way;
        }
        Ok(())
    }

    pub fn impair(&mut self, region: &str, other: Option<&str>, how: Impairment) -> Result<()> {
        for (link, _) in links_of(region, other)? {
            *self.of(link).1 = how;
        }
        Ok(())
    }

    pub fn conditions(&self, link: usize, rtt: RoundTrips, wan: Wan) -> [Conditions; 2] {
        let (cut, impaired) = match link.checked_sub(LINKS.len()) {
            Some(region) => self.of_fifth[region],
            None => (self.cut[link], self.impaired[link]),
        };
        let half = |a: u32, b: u32| Duration::from_millis(u64::from(a) + u64::from(b)) / 2;
        cut.map(|cut| Conditions {
            cut,
            delay: half(rtt.of(link), impaired.delay_ms),
            jitter: half(wan.jitter_ms, impaired.jitter_ms),
            loss: impaired.loss_percent.max(wan.loss_percent) / 100.0,
            bytes_per_second: impaired.bytes_per_second,
            burst: Duration::from_millis(impaired.burst_ms.max(wan.burst_ms).into()),
            blocks_udp: impaired.block_udp,
            forges_udp: impaired.forge_udp,
            largest_packet: impaired.largest_packet,
        })
    }
}

fn links_of(region: &str, other: Option<&str>) -> Result<Vec<(usize, usize)>> {
    if (region, other) == ("all", None) {
        return Ok(Vec::from_iter(
            (0..LINKS.len() + FIFTH).flat_map(|link| [(link, 0), (link, 1)]),
        ));
    }
    let from = region_index(region)?;
    match other {
        Some(other) => Ok(vec![link_between(from, region_index(other)?)?]),
        None => (0..=FIFTH).filter(|&to| to != from).map(|to| link_between(from, to)).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_add_up() {
        let mut faults = Faults::default();
        faults.cut("eu", None, true).unwrap();
        faults.cut("ap", Some("us-east"), false).unwrap();
        let (none, first, second, both) = ([false; 2], [true, false], [false, true], [true; 2]);
        assert_eq!(faults.cut, [none, second, both, second, none, first]);
    }
}
