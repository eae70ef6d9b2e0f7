//! `waybill measure streamed`.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anstream::println;
use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::cost::{cpu_seconds, metrics};
use super::rig::{Rig, Trial};
use crate::system::Interrupt;

const KEYS: usize = 40;
/// Each region increments the first so many keys, in turn, in each [`STEP`].
const WRITTEN_KEYS: usize = 8;
const STEP: Duration = Duration::from_millis(1);
const WARM_UP: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(60);

/// One connection that streams reads of keys that are being written, as ioredis and Lettuce do
///
/// It sends its reads each millisecond, without waiting for replies, and times them from when they
/// were due. The target is for 16 nodes on 8 cores, so run it under `taskset -c 0-7`.
#[derive(clap::Args)]
pub struct Streamed {
    /// Thousands of reads a second, each in turn
    #[arg(default_values_t = [1, 10, 40])]
    rates: Vec<usize>,
    /// Seconds at each rate
    #[arg(long, default_value_t = 4)]
    duration: u32,
    #[command(flatten)]
    rig: Rig,
}

#[derive(Default)]
struct Replies {
    times: Vec<Duration>,
    refused: usize,
    /// The replies that showed an older state than an earlier one had.
    backward: usize,
}

impl Streamed {
    pub(super) fn run(self, interrupt: &Interrupt) -> Result<()> {
        let trial = self.rig.up("--shards 4", interrupt)?;
        let mut nodes = trial.cluster.nodes()?;
        nodes.dedup_by(|a, b| a.region == b.region);
        let is_over = &AtomicBool::new(false);
        thread::scope(|scope| {
            let writers = nodes.iter().map(|it| scope.spawn(|| write_until(it.addr, is_over)));
            let writers = Vec::from_iter(writers);
            let measured = trial.sleep(WARM_UP).and_then(|()| {
                self.rates.iter().try_for_each(|&rate| self.measure(&trial, nodes[0].addr, rate))
            });
            is_over.store(true, Relaxed);
            writers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))?;
            measured
        })
    }

    fn measure(&self, trial: &Trial, addr: SocketAddr, per_step: usize) -> Result<()> {
        ensure!(per_step > 0 && self.duration > 0, "there is nothing to send");
        let pids = trial.pids("all")?;
        let (run_before, cpu_before) = (reads_run(trial)?, cpu_seconds(&pids));
        let Replies { mut times, refused, backward } =
            stream(addr, per_step, self.duration * 1000)?;
        let cpu = cpu_seconds(&pids) - cpu_before;
        let ratio = (reads_run(trial)? - run_before) / times.len() as f64;
        times.sort();
        let [p50, p99, most] =
            [50, 99, 100].map(|it| times[(times.len() - 1) * it / 100].as_secs_f64() * 1e3);
        println!(
            "{per_step},000 reads a second: p50 {p50:.1} p99 {p99:.1} most {most:.1} ms; \
             {ratio:.2} run for each sent; refused {refused}; nodes' cpu {cpu:.1} s"
        );
        ensure!(backward == 0, "{backward} replies went backward");
        Ok(())
    }
}

fn reads_run(trial: &Trial) -> Result<f64> {
    // A node's metrics may be a sample from the last second.
    trial.sleep(Duration::from_millis(1100))?;
    let nodes = trial.cluster.nodes()?;
    let of_node = |name| -> Result<f64> {
        let metrics = metrics(trial.cluster.http_addr(name)?, TIMEOUT);
        metrics.get("replica_reads_total").copied().context("a node gives no metrics")
    };
    nodes.iter().map(|node| of_node(&node.name)).sum()
}

fn connect(addr: SocketAddr) -> Result<TcpStream> {
    let socket = TcpStream::connect(addr)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.set_write_timeout(Some(TIMEOUT))?;
    Ok(socket)
}

fn encode(name: &str, keys: impl IntoIterator<Item = usize>) -> Vec<u8> {
    let mut bytes = Vec::new();
    keys.into_iter().for_each(|key| resp::encode_command(&[name, &format!("k:{key}")], &mut bytes));
    bytes
}

fn write_until(addr: SocketAddr, is_over: &AtomicBool) -> Result<()> {
    let (socket, commands) = (&connect(addr)?, encode("INCR", 0..WRITTEN_KEYS));
    thread::scope(|scope| {
        scope.spawn(|| std::io::copy(&mut &*socket, &mut std::io::sink()));
        let mut written = Ok(());
        while written.is_ok() && !is_over.load(Relaxed) {
            written = (&*socket).write_all(&commands);
            thread::sleep(STEP);
        }
        socket.shutdown(std::net::Shutdown::Both)?;
        Ok(written?)
    })
}

fn stream(addr: SocketAddr, per_step: usize, steps: u32) -> Result<Replies> {
    let mut random: SmallRng = rand::make_rng();
    let keys = Vec::from_iter((0..per_step * steps as usize).map(|_| random.random_range(0..KEYS)));
    let bursts = Vec::from_iter(keys.chunks(per_step).map(|it| encode("GET", it.to_vec())));
    let (socket, began) = (&connect(addr)?, Instant::now());
    thread::scope(|scope| {
        scope.spawn(|| {
            (0..).zip(&bursts).try_for_each(|(step, burst)| {
                thread::sleep((began + STEP * step).saturating_duration_since(Instant::now()));
                (&*socket).write_all(burst)
            })
        });
        let (mut input, mut replies, mut seen) =
            (BufReader::new(socket), Replies::default(), [0; KEYS]);
        for (index, &key) in keys.iter().enumerate() {
            match read_count(&mut input)? {
                Some(count) => {
                    replies.backward +=
                        usize::from(count < std::mem::replace(&mut seen[key], count))
                }
                None => replies.refused += 1,
            }
            replies.times.push((began + STEP * (index / per_step) as u32).elapsed());
        }
        Ok(replies)
    })
}

/// The reply to a `GET` of a counter, or `None` for an error.
fn read_count(input: &mut impl BufRead) -> Result<Option<u64>> {
    let mut line = String::new();
    input.read_line(&mut line)?;
    match line.as_bytes() {
        [b'-', ..] => Ok(None),
        [b'$', b'-', ..] => Ok(Some(0)),
        [b'$', ..] => {
            line.clear();
            input.read_line(&mut line)?;
            Ok(Some(line.trim_end().parse()?))
        }
        _ => bail!("the node answered {line:?}"),
    }
}
