//! Producers and workers of whole jobs, whose hashes are in other slots than their queue. All that they see goes into
//! `History::bookings`.
//!
//! A producer saves a job and pushes it, in a pipeline or a transaction. A worker leases it, reads its hash, and books it
//! in a transaction. Meddlers read and write the same keys meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use gateway::Entrance;

use crate::dice::Dice;
use crate::system::history::{Answer, ConnectionId};
use crate::system::{Feature, Verdict, World, promise};

const READY: &str = "{work}ready";
const TAKEN: &str = "{work}taken";

/// In seconds. It outlasts the leaps with which a run ends.
const LONG_LIFE: u64 = 300_000_000;

/// A job's number says how it is enqueued and booked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Job(pub u64);

impl Job {
    pub fn is_enqueued_whole(self) -> bool {
        self.0.is_multiple_of(3)
    }

    /// Whether its booking also writes a receipt, in a third slot.
    pub fn has_receipt(self) -> bool {
        self.0.is_multiple_of(4)
    }

    pub fn named(name: &Answer) -> Job {
        let number = name.to_string().strip_prefix("task:").and_then(|it| it.parse().ok());
        Job(number.unwrap_or_else(|| panic!("{name} is no job")))
    }

    fn hash(self) -> String {
        format!("task:{}", self.0)
    }

    fn receipt(self) -> String {
        format!("receipt:{}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JobAsk {
    Save(Job),
    /// A push behind its save, or a transaction that has both.
    Enqueue(Job),
    Take,
    Book(Job),
    /// Adds one to a field of the job's hash.
    Poke(Job),
    ReadHash(Job),
    ReadReceipt(Job),
    ReadReady,
    ReadTaken,
    /// Waits for new entries among the jobs that are taken.
    Follow,
    /// It changes no job's place, and shows none.
    Other,
}

#[derive(Clone, Debug)]
pub struct JobCall {
    pub connection: ConnectionId,
    pub ask: JobAsk,
    pub allows_stale_reads: bool,
    /// It was sent once all had come to rest.
    pub is_audit: bool,
    pub sent: Duration,
    pub answer: Option<(Duration, Answer)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Role {
    Producer,
    Worker,
    Meddler,
    StaleReader,
    #[default]
    Auditor,
}

#[derive(Default)]
struct Client {
    role: Role,
    connection: Option<ConnectionId>,
    /// For each reply to come, the call that it answers. Those to `MULTI` and queued commands answer none.
    awaited: VecDeque<Option<usize>>,
    unsent: Vec<String>,
    /// The tokens and jobs that it has leased, each with whether it has read the hash.
    held: Vec<(i64, Job, bool)>,
    next_at: Duration,
}

pub struct Bookers {
    dice: Dice,
    is_rude: bool,
    clients: Vec<Client>,
    jobs: u64,
    /// The last job that was taken.
    busy: Option<(i64, Job)>,
    /// How often a client does what the quickest route does not cover.
    oddness: f64,
    /// How often one sends several jobs, or all its bookings, in one pipeline.
    bulk: f64,
}

impl Client {
    fn connect(&mut self, node: usize, world: &mut World) {
        self.connection = Some(world.connect_raw_at(node, Entrance::Plain));
        self.awaited.clear();
        if self.role == Role::StaleReader {
            self.add(JobAsk::Other, vec!["READONLY".into()], world);
            self.send(world);
        }
    }

    fn add(&mut self, ask: JobAsk, commands: Vec<String>, world: &mut World) {
        self.awaited.extend(commands.iter().skip(1).map(|_| None));
        self.awaited.push_back(Some(world.history.bookings.len()));
        self.unsent.extend(commands);
        world.history.bookings.push(JobCall {
            connection: self.connection.expect("it has connected"),
            ask,
            allows_stale_reads: self.role == Role::StaleReader,
            is_audit: self.role == Role::Auditor,
            sent: world.now(),
            answer: None,
        });
    }

    fn add_read(&mut self, ask: JobAsk, world: &mut World) {
        let command = match ask {
            JobAsk::ReadHash(job) => format!("HMGET {} saved booked pokes", job.hash()),
            JobAsk::ReadReceipt(job) => format!("GET {}", job.receipt()),
            JobAsk::ReadReady => format!("LRANGE {READY} 0 -1"),
            JobAsk::ReadTaken => format!("XRANGE {TAKEN} - +"),
            _ => unreachable!("it is no plain read"),
        };
        self.add(ask, vec![command], world);
    }

    fn send(&mut self, world: &mut World) {
        let commands = std::mem::take(&mut self.unsent);
        world.send_raw(self.connection.expect("it has connected"), &commands);
    }

    fn hear(&mut self, world: &mut World) {
        for (at, reply) in self.connection.map_or(Vec::new(), |it| world.take_raw(it)) {
            let Some(id) = self.awaited.pop_front().expect("no reply comes unasked") else {
                continue;
            };
            let (call, answer) =
                (&mut world.history.bookings[id], Answer::new(reply, str::to_owned));
            if call.ask == JobAsk::Take {
                self.held.extend(answer.items().iter().map(|it| match it.items() {
                    [Answer::Number(token), name, _] => (*token, Job::named(name), false),
                    _ => panic!("{it} is no job"),
                }));
            }
            call.answer = Some((at, answer));
        }
    }
}

fn transaction(commands: Vec<String>) -> Vec<String> {
    ["MULTI".into()].into_iter().chain(commands).chain(["EXEC".into()]).collect()
}

impl Bookers {
    pub fn new(world: &World, is_rude: bool, mut dice: Dice) -> Bookers {
        let counts = [
            (Role::Producer, dice.pick(&[1, 3])),
            (Role::Worker, dice.pick(&[2, 8, 14])),
            (Role::Meddler, dice.pick(&[1, 3])),
            (Role::StaleReader, 1),
        ];
        let roles = counts.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
        let roles = roles.filter(|_| world.plan().features.contains(Feature::WholeJobs));
        let clients = roles.map(|role| Client { role, ..Client::default() }).collect();
        let oddness = dice.pick(&[0.0, 0.02, 0.15]);
        let bulk = dice.pick(&[0.02, 0.3, 0.9]);
        Bookers { dice, is_rude, clients, jobs: 0, busy: None, oddness, bulk }
    }

    pub fn poll(&mut self, world: &mut World) {
        let mut clients = std::mem::take(&mut self.clients);
        for client in &mut clients {
            client.hear(world);
            match client.connection.filter(|&it| world.is_open(it)) {
                _ if world.now() < client.next_at => {}
                None => {
                    client.connect(self.dice.below(world.plan().nodes()), world);
                    client.next_at = world.now() + self.dice.millis(&[0, 50]);
                }
                Some(connection) if self.is_rude && self.dice.chance(0.0005) => {
                    world.hang_up(connection, self.dice.chance(0.5));
                }
                Some(_) if client.awaited.is_empty() => {
                    let pauses = match client.role {
                        Role::Producer => self.produce(client, world),
                        Role::Worker => self.work(client, world),
                        _ => self.meddle(client, world),
                    };
                    client.next_at = world.now() + self.dice.millis(pauses);
                    client.send(world);
                }
                Some(_) => {}
            }
        }
        self.clients = clients;
    }

    fn is_odd(&mut self) -> bool {
        self.dice.chance(self.oddness)
    }

    /// Like the two below, it returns the pauses of which one is to follow.
    fn produce(&mut self, client: &mut Client, world: &mut World) -> &'static [u64] {
        let count = if self.dice.chance(self.bulk) { self.dice.pick(&[2, 3, 6]) } else { 1 };
        for _ in 0..count {
            self.jobs += 1;
            let (job, hash) = (Job(self.jobs), Job(self.jobs).hash());
            let save = format!("HSET {hash} saved 1");
            let life = self.is_odd().then(|| format!("EXPIRE {hash} {LONG_LIFE}"));
            let push = format!("RPUSH {READY} {hash}");
            if job.is_enqueued_whole() {
                let all = [save].into_iter().chain(life).chain([push]);
                client.add(JobAsk::Enqueue(job), transaction(all.collect()), world);
            } else {
                client.add(JobAsk::Save(job), vec![save], world);
                life.into_iter().for_each(|it| client.add(JobAsk::Other, vec![it], world));
                client.add(JobAsk::Enqueue(job), vec![push], world);
            }
        }
        &[0, 0, 200]
    }

    fn take(&mut self, client: &mut Client, world: &mut World) {
        let (lease, block) = (self.dice.pick(&[100, 900, 2000]), self.dice.pick(&[300, 4000]));
        let take = format!("WB.TAKE {READY} {TAKEN} {lease} COUNT 4 BLOCK {block}");
        client.add(JobAsk::Take, vec![take], world);
    }

    fn book(&mut self, client: &mut Client, (token, job): (i64, Job), world: &mut World) {
        let mut commands = vec![format!("HINCRBY {} booked 1", job.hash())];
        commands.extend(job.has_receipt().then(|| format!("INCR {}", job.receipt())));
        commands.extend(self.is_odd().then(|| "INCR bookings".into()));
        commands.extend(self.is_odd().then(|| format!("EXPIRE {} {LONG_LIFE}", job.hash())));
        commands.insert(self.dice.below(2), format!("WB.DONE {TAKEN} {token}"));
        client.add(JobAsk::Book(job), transaction(commands), world);
        client.held.extend(self.is_odd().then_some((token, job, true)));
    }

    fn work(&mut self, client: &mut Client, world: &mut World) -> &'static [u64] {
        let Some((token, job, has_read)) = client.held.pop() else {
            self.take(client, world);
            return &[0];
        };
        self.busy = Some((token, job));
        if !has_read {
            client.add_read(JobAsk::ReadHash(job), world);
            client.held.extend((!self.is_odd()).then_some((token, job, true)));
            return &[0, 0, 0, 0, 300];
        }
        let others =
            if self.dice.chance(self.bulk) { std::mem::take(&mut client.held) } else { Vec::new() };
        for (token, job, _) in [(token, job, true)].into_iter().chain(others) {
            self.book(client, (token, job), world);
        }
        match self.dice.below(4) {
            0 => client.add_read(JobAsk::ReadHash(job), world),
            1 => client.add_read(JobAsk::ReadTaken, world),
            _ if client.held.is_empty() && self.dice.chance(0.7) => self.take(client, world),
            _ => {}
        }
        &[0]
    }

    fn meddle(&mut self, client: &mut Client, world: &mut World) -> &'static [u64] {
        let newest = (0, Job(self.jobs.max(1)));
        let (token, job) = self.busy.filter(|_| self.dice.chance(0.7)).unwrap_or(newest);
        if client.role == Role::Meddler && self.is_odd() {
            let (ask, commands) = match self.dice.below(8) {
                0 => (JobAsk::Other, vec![format!("XTRIM {TAKEN} MAXLEN 1000000")]),
                1 => (JobAsk::Other, vec![format!("WB.DEFER {TAKEN} {token} 300")]),
                2 => (JobAsk::Other, vec![format!("WATCH {TAKEN}"), "UNWATCH".into()]),
                3 => (JobAsk::Follow, vec![format!("XREAD BLOCK 400 STREAMS {TAKEN} $")]),
                4 => (JobAsk::Other, vec!["DBSIZE".into()]),
                _ => (JobAsk::Poke(job), vec![format!("HINCRBY {} pokes 1", job.hash())]),
            };
            client.add(ask, commands, world);
        } else {
            use JobAsk::{ReadHash, ReadReady, ReadReceipt, ReadTaken};
            let reads = [ReadHash(job), ReadHash(job), ReadReceipt(job), ReadTaken, ReadReady];
            (0..self.dice.pick(&[1, 2, 4]))
                .for_each(|_| client.add_read(self.dice.pick(&reads), world));
        }
        &[0, 5, 40]
    }

    /// Once the world has wound down, records the last answers and what has become of every job.
    pub fn audit(&mut self, world: &mut World) -> Verdict {
        if self.clients.is_empty() {
            return Ok(());
        }
        self.clients.iter_mut().for_each(|client| client.hear(world));
        world.wait_until_whole()?;
        let (mut auditor, first) = (Client::default(), world.history.bookings.len());
        auditor.connect(self.dice.below(world.plan().nodes()), world);
        let of_jobs =
            (1..=self.jobs).map(Job).flat_map(|it| [JobAsk::ReadHash(it), JobAsk::ReadReceipt(it)]);
        for ask in [JobAsk::ReadReady, JobAsk::ReadTaken].into_iter().chain(of_jobs) {
            auditor.add_read(ask, world);
        }
        auditor.send(world);
        let connection = auditor.connection.expect("it has connected");
        world.run_until(Duration::from_secs(20), |it| it.unanswered(connection) == 0)?;
        auditor.hear(world);
        world.hang_up(connection, false);
        let has_failed = |it: &&JobCall| it.answer.as_ref().is_none_or(|it| it.1.code().is_some());
        let failed = world.history.bookings[first..].iter().find(has_failed);
        promise!("progress", failed.is_none(), "after the heal, {failed:?}");
        Ok(())
    }
}
