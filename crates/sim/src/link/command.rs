//! `waybill-sim link`.

use std::process::ExitCode;
use std::time::Duration;

use anstream::println;

use super::{Algorithm, Link};
use crate::route::Conditions;

/// Measure the transport on one link, in virtual time
///
/// The link is idle and perfect for 3 s. Then the load and all that is asked for begin, and after
/// the warm-up it is measured. There is one line for each rate, round trip and seed.
#[derive(clap::Args)]
pub struct Measure {
    /// The load, in MB a second
    #[arg(long, value_delimiter = ',', default_value = "2")]
    rate: Vec<f64>,
    /// The round trip, in ms
    #[arg(long, value_delimiter = ',', default_value = "150")]
    rtt: Vec<u64>,
    /// The percentage of packets that is lost at random
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Lose every packet for this many ms, about every 2 s
    #[arg(long, default_value_t = 0)]
    burst: u64,
    /// Hold each packet back by up to this many ms, which reorders them
    #[arg(long, default_value_t = 0)]
    scatter: u64,
    /// Add up to this many ms to the one-way trip, anew every 100 ms, without reordering
    #[arg(long, default_value_t = 0)]
    jitter: u64,
    /// The rate of a bottleneck, in MB a second
    #[arg(long, default_value_t = 1000.0)]
    bottleneck: f64,
    /// Its queue, in ms
    #[arg(long, default_value_t = 50)]
    queue: u64,
    /// Run a TCP flow through the bottleneck too
    #[arg(long)]
    rival: Option<Algorithm>,
    /// Lengthen the round trip by this many ms after the warm-up
    #[arg(long, default_value_t = 0)]
    longer: u64,
    /// Send no parity and no repeats
    #[arg(long)]
    no_parity: bool,
    /// In seconds
    #[arg(long, default_value_t = 5)]
    warmup: u64,
    /// In seconds
    #[arg(long, default_value_t = 60)]
    duration: u64,
    /// Measure in this many parts, with a line for each
    #[arg(long, default_value_t = 1)]
    parts: u32,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
}

impl Measure {
    pub fn run(self) -> ExitCode {
        for &rate in &self.rate {
            for &rtt in &self.rtt {
                (0..self.seeds).for_each(|seed| self.measure(rate, rtt, seed));
            }
        }
        ExitCode::SUCCESS
    }

    fn measure(&self, rate: f64, rtt: u64, seed: u64) {
        let mut link = Link::new(Duration::from_millis(rtt), seed);
        link.set_parity(!self.no_parity);
        link.run_for(Duration::from_secs(3));
        let [burst, scatter, jitter] =
            [self.burst, self.scatter, self.jitter].map(Duration::from_millis);
        link.set_jitter(jitter);
        link.impair(Conditions {
            loss: self.loss / 100.0,
            burst,
            scatter,
            ..Conditions::default()
        });
        link.limit(self.bottleneck * 1e6, Duration::from_millis(self.queue));
        link.offer(rate * 1e6);
        self.rival.into_iter().for_each(|algorithm| link.add_rival(algorithm));
        link.run_for(Duration::from_secs(self.warmup));
        link.reroute(Duration::from_millis(rtt + self.longer));
        for _ in 0..self.parts {
            let report = link.run_for(Duration::from_secs(self.duration) / self.parts);
            let window = link.stats(0).window_bytes / 1000;
            println!("{rate} MB/s, {rtt} ms, seed {seed}: {report}; window {window} kB");
        }
    }
}
