//! The four regions, the round trips between them, and the faults on their links.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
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
}

impl Default for RoundTrips {
    fn default() -> RoundTrips {
        RoundTrips([60, 80, 150, 140, 100, 150])
    }
}

impl fmt::Display for RoundTrips {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0.map(|ms| ms.to_string()).join(","))
    }
}

impl FromStr for RoundTrips {
    type Err = anyhow::Error;

    /// One number, six numbers, or changes to the default such as `us-east:eu=90,eu:ap=200`.
    fn from_str(text: &str) -> Result<RoundTrips> {
        let ms = |text: &str| {
            text.trim().parse::<u32>().with_context(|| format!("\"{text}\" is not a number of ms"))
        };
        if !text.contains('=') {
            return match text.split(',').map(ms).collect::<Result<Vec<_>>>()?[..] {
                [all] => Ok(RoundTrips::uniform(all)),
                [a, b, c, d, e, f] => Ok(RoundTrips([a, b, c, d, e, f])),
                _ => bail!("give one round trip, or one for each of the six links"),
            };
        }
        let mut table = RoundTrips::default();
        for entry in text.split(',') {
            let parts =
                entry.split_once('=').and_then(|(link, ms)| Some((link.split_once(':')?, ms)));
            let ((a, b), value) = parts.context("write each link as in us-east:eu=80")?;
            table.0[link_between(a.trim(), b.trim())?.0] = ms(value)?;
        }
        Ok(table)
    }
}

/// The link's index, and the end of it at which `from` sits.
fn link_between(from: &str, to: &str) -> Result<(usize, usize)> {
    let (from, to) = (region_index(from)?, region_index(to)?);
    let link = LINKS.iter().position(|&link| link == [from.min(to), from.max(to)]);
    Ok((link.context("a link joins two different regions")?, usize::from(from > to)))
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
    /// Packets lost each way; a loss stalls its connection for a round trip
    #[arg(long = "loss", value_name = "PERCENT", default_value_t = 0.0)]
    pub loss_percent: f64,
    /// A cap on each connection, each way
    #[arg(long = "rate", value_name = "BYTES-PER-SECOND")]
    pub bytes_per_second: Option<u64>,
}

/// The faults in force on each link. The default is none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Faults {
    /// By link, then by the end that sends.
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
        ensure!((0.0..=100.0).contains(&how.loss_percent), "loss is a percentage, from 0 to 100");
        for (link, _) in links_of(region, other)? {
            self.impaired[link] = how;
        }
        Ok(())
    }

    pub fn conditions(&self, link: usize, rtt: RoundTrips, jitter_ms: u32) -> [Conditions; 2] {
        let impaired = self.impaired[link];
        let half = |a: u32, b: u32| Duration::from_millis(u64::from(a) + u64::from(b)) / 2;
        self.cut[link].map(|cut| Conditions {
            cut,
            delay: half(rtt.0[link], impaired.delay_ms),
            jitter: half(jitter_ms, impaired.jitter_ms),
            loss: impaired.loss_percent / 100.0,
            bytes_per_second: impaired.bytes_per_second,
        })
    }
}

fn links_of(region: &str, other: Option<&str>) -> Result<Vec<(usize, usize)>> {
    match other {
        Some(other) => Ok(vec![link_between(region, other)?]),
        None => {
            let others = REGIONS.into_iter().filter(|&other| other != region);
            others.map(|other| link_between(region, other)).collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_are_one_number_six_numbers_or_named_links() {
        let parse = |text: &str| text.parse::<RoundTrips>().ok().map(|table| table.0);
        assert_eq!(parse("0"), Some([0; 6]));
        assert_eq!(parse("1,2,3,4,5,6"), Some([1, 2, 3, 4, 5, 6]));
        assert_eq!(parse("ap:us-west=7"), Some([60, 80, 150, 140, 7, 150]));
        for wrong in ["", "1,2", "eu:eu=1", "eu:mars=1", "eu=1", "-5"] {
            assert_eq!(parse(wrong), None, "{wrong}");
        }
    }

    #[test]
    fn cuts_add_up() {
        let mut faults = Faults::default();
        faults.cut("eu", None, true).unwrap();
        faults.cut("ap", Some("us-east"), false).unwrap();
        let (none, first, second, both) = ([false; 2], [true, false], [false, true], [true; 2]);
        assert_eq!(faults.cut, [none, second, both, second, none, first]);
    }
}
