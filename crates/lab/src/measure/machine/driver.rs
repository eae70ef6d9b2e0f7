//! Sends streams of commands for less CPU than a server takes to answer them, and checks every answer.
//!
//! Each value names its key or its job. So a reply for another key, a damaged value, a missing key, and a job that was
//! never pushed or is popped twice all count as wrong. A stale value would not be noticed.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use client::Transport;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};
use monitor::histogram::Histogram;
use rand::RngExt;
use rand::rngs::SmallRng;
use resp::Reply;
use roaring::RoaringBitmap;

use super::cores::Group;
use super::loads::{Pace, QUEUE, Store, Stream, Verb, digits};
use crate::system::{Interrupt, poll_precisely};

/// What follows the digits in a value of 200 bytes is taken from this. It is random, so compression gains nothing.
static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| rand::random_iter().take(1 << 19).collect());
const FILLER_BYTES: usize = 191;
const VALUE_HEAD: &[u8] = b"$200\r\n";
/// A shorter sleep costs more than it saves.
const SLEEP_MIN: Duration = Duration::from_micros(50);
const SLEEP_MAX: Duration = Duration::from_millis(20);
/// Commands that get no answer for this long after the end have failed.
const PATIENCE: Duration = Duration::from_secs(10);
/// So have those that are due while their connection has this much unsent.
const UNSENT_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Span {
    pub warmup: Duration,
    pub measured: Duration,
}

/// What has become of one stream's commands.
#[derive(Clone, Default)]
pub struct Outcome {
    /// These two count the right answers that came in the measured time.
    pub answered: u64,
    pub latencies: Histogram,
    /// The rest count the warm-up too.
    pub failed: u64,
    pub wrong: u64,
    pub empty: u64,
    pub first_fault: Option<String>,
    popped: RoaringBitmap,
}

impl Outcome {
    pub fn add(&mut self, other: Outcome) {
        self.answered += other.answered;
        self.latencies.add(&other.latencies);
        self.failed += other.failed;
        self.wrong += other.wrong;
        self.empty += other.empty;
        self.first_fault = self.first_fault.take().or(other.first_fault);
    }

    fn fail(&mut self, count: usize, why: &str) {
        self.failed += count as u64;
        self.first_fault.get_or_insert_with(|| why.into());
    }

    fn condemn(&mut self, count: u64, why: impl FnOnce() -> String) {
        self.wrong += count;
        self.first_fault = Some(why());
    }
}

pub struct Driver<'a> {
    /// Each gets a thread.
    pub cores: &'a Group,
    pub interrupt: &'a Interrupt,
}

impl Driver<'_> {
    /// Runs for the span, or else until each stream has sent its count. Takes a sample at both ends of the measured time.
    pub fn run<T>(
        &self,
        streams: &[Stream],
        store: &Store,
        span: Option<Span>,
        sample: impl Fn() -> T,
    ) -> Result<(Vec<Outcome>, Vec<T>)> {
        let (sent, threads) =
            (Vec::from_iter(streams.iter().map(|_| 0.into())), self.cores.count());
        let worker = |index| Worker::connect(streams, (&sent, &store.jobs), index, threads);
        let workers = Result::<Vec<_>>::from_iter((0..threads).map(worker))?;
        let began = Instant::now();
        let measured = span.map(|it| [began + it.warmup, began + it.warmup + it.measured]);
        let (parts, samples) = thread::scope(|scope| {
            let running = workers.into_iter().zip(self.cores.each()).map(|(worker, core)| {
                scope.spawn(move || core.take().and_then(|()| worker.run(measured, self.interrupt)))
            });
            let running = Vec::from_iter(running);
            let sample_at = |&time| self.interrupt.sleep_until(time).map(|()| sample());
            let samples = Result::<Vec<_>>::from_iter(measured.iter().flatten().map(sample_at));
            let parts = running.into_iter().map(|it| it.join().expect("it does not panic"));
            (Result::<Vec<_>>::from_iter(parts), samples)
        });
        let (mut outcomes, mut popped) =
            (vec![Outcome::default(); streams.len()], RoaringBitmap::new());
        for part in parts? {
            for (outcome, mut part) in outcomes.iter_mut().zip(part) {
                if let twice @ 1.. = popped.intersection_len(&part.popped) {
                    part.condemn(twice, || "a job was popped twice".into());
                }
                popped |= &part.popped;
                outcome.add(part);
            }
        }
        Ok((outcomes, samples?))
    }
}

struct Connection {
    socket: Transport<TcpStream>,
    stream: usize,
    output: Vec<u8>,
    /// The start of a reply that has not all arrived.
    input: Vec<u8>,
    /// Each unanswered command's key, and when it was due.
    awaited: VecDeque<(u32, Instant)>,
}

/// One thread's part of a stream.
struct Part {
    connections: std::ops::Range<usize>,
    /// Its share of the stream's connections.
    share: f64,
    due: Instant,
    /// How many commands it owes beside the first stream's.
    credit: f64,
    outcome: Outcome,
}

struct Worker<'a> {
    streams: &'a [Stream<'a>],
    /// How many commands all threads have sent in each stream that has a count, and how many jobs they have pushed.
    sent: &'a [AtomicU32],
    jobs: &'a AtomicU32,
    poll: Poll,
    connections: Vec<Connection>,
    parts: Vec<Part>,
    unanswered: usize,
    random: SmallRng,
}

impl<'a> Worker<'a> {
    fn connect(
        streams: &'a [Stream<'a>],
        (sent, jobs): (&'a [AtomicU32], &'a AtomicU32),
        index: usize,
        threads: usize,
    ) -> Result<Worker<'a>> {
        let (poll, mut connections, mut parts) = (Poll::new()?, Vec::new(), Vec::new());
        for (number, stream) in streams.iter().enumerate() {
            let (first, count) = (connections.len(), (stream.connections + index) / threads);
            for token in (first..first + count).map(Token) {
                let socket = std::net::TcpStream::connect(stream.addr)
                    .with_context(|| format!("cannot connect to {}", stream.addr))?;
                socket.set_nonblocking(true).and_then(|()| socket.set_nodelay(true))?;
                let mut socket = TcpStream::from_std(socket);
                poll.registry().register(
                    &mut socket,
                    token,
                    Interest::READABLE | Interest::WRITABLE,
                )?;
                let socket = Transport::new(socket, stream.addr, stream.login)?;
                let (output, input, awaited) = Default::default();
                connections.push(Connection { socket, stream: number, output, input, awaited });
            }
            parts.push(Part {
                connections: first..first + count,
                share: count as f64 / stream.connections as f64,
                due: Instant::now(),
                credit: 0.0,
                outcome: Outcome::default(),
            });
        }
        let random = rand::make_rng();
        Ok(Worker { streams, sent, jobs, poll, connections, parts, unanswered: 0, random })
    }

    fn run(
        mut self,
        measured: Option<[Instant; 2]>,
        interrupt: &Interrupt,
    ) -> Result<Vec<Outcome>> {
        let (mut events, mut buffer) = (Events::with_capacity(32), vec![0; 256 << 10]);
        let mut now = Instant::now();
        self.parts.iter_mut().for_each(|part| part.due = now);
        for index in 0..self.connections.len() {
            self.ask_if_idle(index, now)?;
        }
        let (is_on, mut last_heard) = (|now| measured.is_none_or(|[_, end]| now < end), now);
        while measured.is_some() && is_on(now) || self.unanswered > 0 && now < last_heard + PATIENCE
        {
            interrupt.check()?;
            let wake = if is_on(now) { self.ask_what_is_due(now)? } else { now + SLEEP_MAX };
            let rest =
                Some(wake.saturating_duration_since(Instant::now())).filter(|&it| it > SLEEP_MIN);
            poll_precisely(&mut self.poll, &mut events, Duration::ZERO)?;
            if let Some(rest) = rest.filter(|_| events.is_empty()) {
                poll_precisely(&mut self.poll, &mut events, rest)?;
            }
            for event in &events {
                let Token(index) = event.token();
                if event.is_readable() {
                    last_heard = self.receive(index, &mut buffer, measured)?;
                    if is_on(last_heard) {
                        self.ask_if_idle(index, last_heard)?;
                    }
                }
                self.connections[index].flush()?;
            }
            now = Instant::now();
        }
        for it in self.connections.iter().filter(|it| !it.awaited.is_empty()) {
            self.parts[it.stream].outcome.fail(it.awaited.len(), "no answer came");
        }
        Ok(self.parts.into_iter().map(|it| it.outcome).collect())
    }

    /// Returns when more will be.
    fn ask_what_is_due(&mut self, now: Instant) -> Result<Instant> {
        let mut wake = now + SLEEP_MAX;
        for (number, stream) in self.streams.iter().enumerate() {
            let (Pace::Rate(rate), share) = (stream.pace, self.parts[number].share) else {
                continue;
            };
            // A thread that has fallen behind still reads its answers.
            for _ in 0..32 {
                let due = self.parts[number].due;
                if due > now || share == 0.0 {
                    break;
                }
                self.ask_any(number, due)?;
                let gap = self.random.sample::<f64, _>(rand_distr::Exp1) * stream.depth as f64;
                self.parts[number].due += Duration::from_secs_f64(gap / rate / share);
            }
            wake = if share > 0.0 { wake.min(self.parts[number].due) } else { wake };
        }
        Ok(wake)
    }

    fn ask_if_idle(&mut self, index: usize, now: Instant) -> Result<()> {
        let Connection { stream, awaited, .. } = &self.connections[index];
        let Stream { pace, depth, .. } = self.streams[*stream];
        if !awaited.is_empty() || !matches!(pace, Pace::FlatOut | Pace::Count(_)) {
            return Ok(());
        }
        self.ask(index, now)?;
        for (number, stream) in self.streams.iter().enumerate() {
            let Pace::Beside(share) = stream.pace else { continue };
            self.parts[number].credit += share * depth as f64;
            while self.parts[number].credit >= stream.depth as f64 {
                self.parts[number].credit -= stream.depth as f64;
                self.ask_any(number, now)?;
            }
        }
        Ok(())
    }

    fn ask_any(&mut self, stream: usize, due: Instant) -> Result<()> {
        let index = self.random.random_range(self.parts[stream].connections.clone());
        self.ask(index, due)
    }

    fn ask(&mut self, index: usize, due: Instant) -> Result<()> {
        let connection = &mut self.connections[index];
        let Stream { verb, pace, keys, depth, .. } = self.streams[connection.stream];
        if connection.output.len() > UNSENT_BYTES_MAX {
            self.parts[connection.stream].outcome.fail(depth, "the server read no more");
            return Ok(());
        }
        let log_of_ranks = (2.0 * keys.len() as f64 + 1.0).ln();
        for _ in 0..depth {
            let rank = match pace {
                Pace::Count(count) => match self.sent[connection.stream].fetch_add(1, Relaxed) {
                    serial if serial < count => serial as usize,
                    _ => break,
                },
                // This inverts the integral of Zipf's law.
                _ => (0.5 * (log_of_ranks * self.random.random::<f64>()).exp() - 0.5) as usize,
            };
            let number = match verb {
                Verb::Push => self.jobs.fetch_add(1, Relaxed),
                _ => keys[rank.min(keys.len() - 1)],
            };
            encode(verb, number, &mut connection.output);
            connection.awaited.push_back((number, due));
            self.unanswered += 1;
        }
        Ok(connection.flush()?)
    }

    /// Reads all that has arrived, and returns when that was.
    fn receive(
        &mut self,
        index: usize,
        buffer: &mut [u8],
        measured: Option<[Instant; 2]>,
    ) -> Result<Instant> {
        let Connection { socket, stream, input, awaited, .. } = &mut self.connections[index];
        let (verb, outcome) = (self.streams[*stream].verb, &mut self.parts[*stream].outcome);
        loop {
            let count = match socket.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Instant::now()),
                result => result?,
            };
            ensure!(count > 0, "the server closed a connection");
            let (now, held) = (Instant::now(), input.len());
            if held > 0 {
                input.extend_from_slice(&buffer[..count]);
            }
            let mut rest = if held > 0 { &input[..] } else { &buffer[..count] };
            let is_measured = measured.is_some_and(|[start, end]| start <= now && now < end);
            while let Some(&(number, due)) = awaited.front()
                && let Some((length, is_right)) = judge(verb, (number, self.jobs), rest, outcome)?
            {
                awaited.pop_front();
                (rest, self.unanswered) = (&rest[length..], self.unanswered - 1);
                if is_right && is_measured {
                    outcome.answered += 1;
                    outcome.latencies.record((now - due).as_micros() as u64, 1);
                }
            }
            ensure!(rest.is_empty() || !awaited.is_empty(), "a reply answers no request");
            *input = rest.to_vec();
            if count < buffer.len() && socket.is_plain() {
                return Ok(now);
            }
        }
    }
}

impl Connection {
    fn flush(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.socket.write(&self.output) {
                Ok(count) => drop(self.output.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        self.socket.flush()
    }
}

fn encode(verb: Verb, number: u32, out: &mut Vec<u8>) {
    let digits = digits(number);
    let mut add = |parts: &[&[u8]]| parts.iter().for_each(|it| out.extend_from_slice(it));
    match verb {
        Verb::Get => add(&[b"*2\r\n$3\r\nGET\r\n$11\r\nk:", &digits, b"\r\n"]),
        Verb::Set => add(&[b"*3\r\n$3\r\nSET\r\n$11\r\nk:", &digits, b"\r\n"]),
        Verb::Pop => add(&[b"*2\r\n$4\r\nLPOP\r\n$7\r\n", QUEUE.as_bytes(), b"\r\n"]),
        Verb::Push => add(&[b"*3\r\n$5\r\nRPUSH\r\n$7\r\n", QUEUE.as_bytes(), b"\r\n"]),
    }
    if matches!(verb, Verb::Set | Verb::Push) {
        add(&[VALUE_HEAD, &digits, filler(number), b"\r\n"]);
    }
}

fn filler(number: u32) -> &'static [u8] {
    &NOISE[number as usize * 7919 % (NOISE.len() - FILLER_BYTES)..][..FILLER_BYTES]
}

/// The number of the sound value with which the input begins, and the length of that reply.
fn value_in(input: &[u8]) -> Option<(u32, usize)> {
    let (digits, rest) = input.strip_prefix(VALUE_HEAD)?.split_at_checked(9)?;
    let add =
        |number: u32, it: &u8| it.is_ascii_digit().then(|| number * 10 + u32::from(it - b'0'));
    let number = digits.iter().try_fold(0, add)?;
    let rest = rest.strip_prefix(filler(number))?.strip_prefix(b"\r\n")?;
    Some((number, input.len() - rest.len()))
}

/// Returns the length of the first reply if it has all arrived, and whether it is a success. Any other is noted.
fn judge(
    verb: Verb,
    (number, jobs): (u32, &AtomicU32),
    input: &[u8],
    outcome: &mut Outcome,
) -> Result<Option<(usize, bool)>> {
    let mut is_new_job = |job| job < jobs.load(Relaxed) && outcome.popped.insert(job);
    let length = match verb {
        Verb::Get => value_in(input).filter(|it| it.0 == number).map(|it| it.1),
        Verb::Pop => value_in(input).filter(|it| is_new_job(it.0)).map(|it| it.1),
        Verb::Set => input.starts_with(b"+OK\r\n").then_some(5),
        Verb::Push => None,
    };
    if let Some(length) = length {
        return Ok(Some((length, true)));
    }
    let Some((reply, length)) = Reply::decode(input)? else { return Ok(None) };
    match (verb, &reply) {
        (Verb::Push, Reply::Integer(1..)) => return Ok(Some((length, true))),
        (Verb::Pop, Reply::Nil) => outcome.empty += 1,
        (_, Reply::Error(error)) => outcome.fail(1, error),
        _ => outcome.condemn(1, || format!("{reply:?}").chars().take(60).collect()),
    }
    Ok(Some((length, false)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_must_be_whole_and_its_keys_and_a_job_comes_once() {
        let value = |number| [VALUE_HEAD, &digits(number), filler(number), b"\r\n"].concat();
        let (jobs, mut outcome) = (AtomicU32::new(8), Outcome::default());
        let mut judge = |verb, input: &[u8]| judge(verb, (7, &jobs), input, &mut outcome).unwrap();
        assert_eq!(judge(Verb::Get, &value(7)[..207]), None);
        assert_eq!([Verb::Get, Verb::Pop].map(|it| judge(it, &value(7))), [Some((208, true)); 2]);
        let mut damaged = value(7);
        damaged[100] ^= 1;
        let wrong = [(Verb::Get, value(6)), (Verb::Get, damaged), (Verb::Get, b"$-1\r\n".into())];
        for (verb, reply) in wrong.into_iter().chain([7, 8].map(|it| (Verb::Pop, value(it)))) {
            assert_eq!(judge(verb, &reply), Some((reply.len(), false)));
        }
        assert_eq!(judge(Verb::Set, b"-TRYAGAIN\r\n"), Some((11, false)));
        assert_eq!((outcome.wrong, outcome.failed), (5, 1));
    }
}
