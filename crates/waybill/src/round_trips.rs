//! `--rtt`, which every subcommand that takes round trips spells in the same way.

use anyhow::{Context, Result, ensure};

#[derive(clap::Args)]
pub struct RoundTripArgs {
    /// Round trips between regions, in ms: 60 for every link, or us-east:eu=80,eu:ap=150 for some
    ///
    /// It may be repeated, and a later value replaces an earlier one. A list of numbers gives every
    /// link in turn: from the first region to each later one, then from the second, and so on.
    #[arg(long, value_name = "MS|A:B=MS,...")]
    rtt: Vec<String>,
}

/// The round trip in ms between two regions, which are given by position, the lower first.
pub type Link = ([usize; 2], u32);

impl RoundTripArgs {
    /// Every link that was given a round trip, once and in order.
    pub fn among(&self, regions: &[&str]) -> Result<Vec<Link>> {
        let mut links = std::collections::BTreeMap::new();
        for text in &self.rtt {
            links.extend(parse(text, regions).with_context(|| format!("--rtt {text}"))?);
        }
        Ok(Vec::from_iter(links))
    }

    /// For a local cluster, in which the links that are not named keep their defaults.
    #[cfg(feature = "lab")]
    pub fn local(&self) -> Result<lab::local::RoundTrips> {
        let mut table = lab::local::RoundTrips::default();
        for (ends, ms) in self.among(&lab::local::REGIONS)? {
            table.set(ends, ms);
        }
        Ok(table)
    }
}

fn parse(text: &str, regions: &[&str]) -> Result<Vec<Link>> {
    if text.contains(':') {
        return text.split(',').map(|entry| named_link(entry, ':', regions)).collect();
    } else if text.contains('=') {
        // `A,B=MS`, which scripts written for `init` may still have.
        return Ok(vec![named_link(text, ',', regions)?]);
    }
    let count = regions.len();
    let pairs = Vec::from_iter((0..count).flat_map(|a| (a + 1..count).map(move |b| [a, b])));
    let numbers = text.split(',').map(millis).collect::<Result<Vec<_>>>()?;
    let links = pairs.len();
    ensure!(
        [1, links].contains(&numbers.len()),
        "give one number, or one for each of {links} links"
    );
    Ok(pairs.into_iter().zip(numbers.into_iter().cycle()).collect())
}

fn named_link(entry: &str, separator: char, regions: &[&str]) -> Result<Link> {
    let parts =
        entry.split_once('=').and_then(|(ends, ms)| Some((ends.split_once(separator)?, ms)));
    let ((a, b), ms) = parts.context("write each link as in us-east:eu=80")?;
    let position = |name: &str| {
        let position = regions.iter().position(|&region| region == name.trim());
        let known = regions.join(", ");
        position.with_context(|| format!("no node is in region \"{name}\"; use one of {known}"))
    };
    let (a, b) = (position(a)?, position(b)?);
    ensure!(a != b, "a link joins two different regions");
    Ok(([a.min(b), a.max(b)], millis(ms)?))
}

fn millis(text: &str) -> Result<u32> {
    text.trim().parse().ok().with_context(|| format!("\"{text}\" is not a number of ms"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn links(words: &str) -> Option<Vec<Link>> {
        let args = RoundTripArgs { rtt: words.split(' ').map(String::from).collect() };
        args.among(&["a", "b", "c"]).ok()
    }

    #[test]
    fn every_spelling_gives_the_same_links() {
        for words in ["5,7,5", "5 c:a=7", "a:b=5,b:c=5,a:c=7", "a,b=5 a,c=7 c,b=5"] {
            assert_eq!(links(words).unwrap(), [([0, 1], 5), ([0, 2], 7), ([1, 2], 5)], "{words}");
        }
        assert_eq!(links("b:c=9").unwrap(), [([1, 2], 9)]);
        for wrong in ["", "1,2", "a:a=1", "a:mars=1", "a=1", "-5", "a:b=fast", "a:b"] {
            assert_eq!(links(wrong), None, "{wrong}");
        }
    }

    #[cfg(feature = "lab")]
    #[test]
    fn a_local_cluster_keeps_the_links_that_are_not_named() {
        let local = |text: &str| RoundTripArgs { rtt: vec![text.into()] }.local().unwrap().0;
        assert_eq!(local("1,2,3,4,5,6"), [1, 2, 3, 4, 5, 6]);
        assert_eq!(local("ap:us-west=7"), [60, 80, 150, 140, 7, 150]);
    }
}
