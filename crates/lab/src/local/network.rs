//! The four regions, the round trips between them, and the faults on their links.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::proxy::Conditions;

pub const REGIONS: [&str; 4] = ["us-east", "us-west", "eu", "ap"];
/// Each pair of regions, in the order in which a [`RoundTrips`] table lists them.
pub(super) const LINKS: [[usize; 2]; 6] = [[0, 1], [0, 2], [0, 3], [1, 2], [1, 3], [2, 3]];

pub(super) fn region_index(name: &str) -> Result<usize> {
    let index = REGIONS.iter().position(|&region| region == name);
    index.with_context(|| format!("there is no region \"{name}\"; use {}", REGIONS.join(", ")))
}

/// The round trip of each link in ms: us-east to us-west, eu and ap; us-west to eu and ap; eu to ap.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoundTrips(pub [u32; 6]);

impl RoundTrips {
    pub const fn uniform(ms: u32) -> RoundTrips {
        RoundTrips([ms; 6])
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
    let link = LINKS.iter().position(|&link| link == [from.min(to), from.max(to)]);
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
}

impl Faults {
    pub fn cut(&mut self, region: &str, other: Option<&str>, one_way: bool) -> Result<()> {
        for (link, end) in links_of(region, other)? {
            self.cut[link][end] = true;
            self.cut[link][1 - end] |= !one_way;
        }
        Ok(())
    }

    pub fn impair(&mut self, region: &str, other: Option<&str>, how: Impairment) -> Result<()> {
        for (link, _) in links_of(region, other)? {
            self.impaired[link] = how;
        }
        Ok(())
    }

    pub fn conditions(&self, link: usize, rtt: RoundTrips, wan: Wan) -> [Conditions; 2] {
        let impaired = self.impaired[link];
        let half = |a: u32, b: u32| Duration::from_millis(u64::from(a) + u64::from(b)) / 2;
        self.cut[link].map(|cut| Conditions {
            cut,
            delay: half(rtt.0[link], impaired.delay_ms),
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
        return Ok(Vec::from_iter((0..LINKS.len()).flat_map(|link| [(link, 0), (link, 1)])));
    }
    let from = region_index(region)?;
    match other {
        Some(other) => Ok(vec![link_between(from, region_index(other)?)?]),
        None => {
            (0..REGIONS.len()).filter(|&to| to != from).map(|to| link_between(from, to)).collect()
        }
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
