//! Producers and workers that lease their jobs, in keys of their own. All that they see goes into `History::leases`.
//!
//! A worker books a job in the same transaction or script that finishes it. It may instead extend the lease, hand the
//! job back, be too slow, or forget the job as if it had died. A producer sends a push again if it does not learn its outcome.

use std::collections::VecDeque;
use std::time::Duration;

use gateway::Entrance;

use super::SLOTS_PER_SHARD;
use crate::dice::Dice;
use crate::system::history::{Answer, Clocks, ConnectionId};
use crate::system::{Feature, Verdict, World, promise};

/// A job that has had this many tries goes to the dead list.
pub const TRIES: i64 = 3;

const BOOK: &str =
    "redis.call('rpush',KEYS[2],ARGV[2])return(redis.call('wb.done',KEYS[1],ARGV[1]))";

/// The places in which a job can be, in the order of the audit's answers.
pub const PLACES: [&str; 4] = ["waiting", "taken", "dead", "booked"];

#[derive(Clone, Debug, PartialEq)]
pub enum LeaseAsk {
    /// With a delay in milliseconds, it is a `WB.LATER`.
    Add {
        job: String,
        delay: Option<u64>,
    },
    Take {
        lease: u64,
        count: u64,
        block: Option<u64>,
    },
    Book {
        token: i64,
        job: String,
    },
    Defer {
        token: i64,
        delay: u64,
    },
    /// Lists the jobs that are taken.
    Look,
    /// Lists one of [`PLACES`], once all has come to rest.
    Audit(&'static str),
}

#[derive(Clone, Debug)]
pub struct LeaseCall {
    /// The hash tag of its queue.
    pub queue: String,
    pub ask: LeaseAsk,
    pub sent: Duration,
    pub answer: Option<(Duration, Answer)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Producer,
    Worker,
    Watcher,
}

struct Client {
    role: Role,
    queue: String,
    connection: Option<ConnectionId>,
    /// For each reply to come, the call that it answers. Those to `SELECT`, `MULTI` and queued commands answer none.
    awaited: VecDeque<Option<usize>>,
    /// The tokens and jobs that it holds.
    held: Vec<(i64, String)>,
    next_at: Duration,
    last_call: Option<usize>,
}

pub struct Leasers {
    dice: Dice,
    is_rude: bool,
    queues: Vec<String>,
    clients: Vec<Client>,
    jobs: u64,
}

impl Client {
    fn new(role: Role, queue: &str) -> Client {
        let (awaited, held) = (VecDeque::new(), Vec::new());
        Client {
            role,
            queue: queue.into(),
            connection: None,
            awaited,
            held,
            next_at: Duration::ZERO,
            last_call: None,
        }
    }

    fn connect(&mut self, node: usize, world: &mut World) {
        let connection = world.connect_raw_at(node, Entrance::Plain);
        self.connection = Some(connection);
        self.awaited.clear();
        let database = world.plan().database;
        if database.is_undivided() {
            world.send_raw(connection, &[format!("SELECT {database}")]);
            self.awaited.push_back(None);
        }
    }

    fn send(&mut self, ask: LeaseAsk, is_scripted: bool, world: &mut World) {
        let [waiting, taken, dead, booked] = PLACES.map(|it| format!("{}{it}", self.queue));
        let commands = match &ask {
            LeaseAsk::Add { job, delay: None } => vec![format!("RPUSH {waiting} {job}")],
            LeaseAsk::Add { job, delay: Some(delay) } => {
                vec![format!("WB.LATER {taken} {delay} {job}")]
            }
            LeaseAsk::Take { lease, count, block } => {
                let block = block.map_or(String::new(), |it| format!(" BLOCK {it}"));
                vec![format!(
                    "WB.TAKE {waiting} {taken} {lease} COUNT {count} TRIES {TRIES} {dead}{block}"
                )]
            }
            LeaseAsk::Book { token, job } if is_scripted => {
                vec![format!("EVAL {BOOK} 2 {taken} {booked} {token} {job}")]
            }
            LeaseAsk::Book { token, job } => {
                let (book, done) =
                    (format!("RPUSH {booked} {job}"), format!("WB.DONE {taken} {token}"));
                vec!["MULTI".into(), book, done, "EXEC".into()]
            }
            LeaseAsk::Defer { token, delay } => vec![format!("WB.DEFER {taken} {token} {delay}")],
            LeaseAsk::Look | LeaseAsk::Audit("taken") => vec![format!("XRANGE {taken} - +")],
            LeaseAsk::Audit(place) => vec![format!("LRANGE {}{place} 0 -1", self.queue)],
        };
        self.awaited.extend(commands.iter().skip(1).map(|_| None));
        self.last_call = Some(world.history.leases.len());
        self.awaited.push_back(self.last_call);
        let call = LeaseCall { queue: self.queue.clone(), ask, sent: world.now(), answer: None };
        world.history.leases.push(call);
        world.send_raw(self.connection.expect("it has connected"), &commands);
    }

    /// Its list is in `clients.unique_pushes`, so it may be sent again.
    fn push_in_doubt(&self, world: &World) -> Option<LeaseAsk> {
        let LeaseCall { ask, answer, .. } = &world.history.leases[self.last_call?];
        let is_in_doubt = answer.as_ref().is_none_or(|it| it.1.code() == Some("UNKNOWN"));
        // Clocks that are mostly wrong can make five minutes pass at once.
        let is_safe = world.history.clocks != Clocks::MostlyWrong;
        (is_in_doubt && is_safe && matches!(ask, LeaseAsk::Add { delay: None, .. }))
            .then(|| ask.clone())
    }

    fn hear(&mut self, world: &mut World) {
        for (at, reply) in self.connection.map_or(Vec::new(), |it| world.take_raw(it)) {
            let Some(id) = self.awaited.pop_front().expect("no reply comes unasked") else {
                continue;
            };
            let (call, answer) = (&mut world.history.leases[id], Answer::new(reply, str::to_owned));
            if matches!(call.ask, LeaseAsk::Take { .. }) {
                self.held.extend(answer.items().iter().filter_map(|job| match job.items() {
                    [Answer::Number(token), Answer::Text(job), _] => Some((*token, job.clone())),
                    _ => None,
                }));
            }
            call.answer = Some((at, answer));
        }
    }
}

impl Leasers {
    pub fn new(world: &World, is_rude: bool, mut dice: Dice) -> Leasers {
        let plan = world.plan();
        let count = if plan.features.contains(Feature::Leases) { dice.pick(&[1, 2]) } else { 0 };
        let tags = (0..plan.shards).flat_map(|shard| plan.tags(shard).take(SLOTS_PER_SHARD).last());
        let queues = Vec::from_iter(tags.take(count));
        let mut clients = Vec::new();
        for queue in &queues {
            let workers = std::iter::repeat_n(Role::Worker, dice.pick(&[2, 5, 8]));
            let roles = workers.chain([Role::Producer, Role::Watcher]);
            clients.extend(roles.map(|role| Client::new(role, queue)));
        }
        Leasers { dice, is_rude, queues, clients, jobs: 0 }
    }

    pub fn poll(&mut self, world: &mut World) {
        let mut clients = std::mem::take(&mut self.clients);
        for client in &mut clients {
            client.hear(world);
            let open = client.connection.filter(|&it| world.is_open(it));
            if world.now() < client.next_at {
                continue;
            }
            match open {
                None => {
                    client.connect(self.dice.below(world.plan().nodes()), world);
                    client.next_at = world.now() + self.dice.millis(&[0, 50]);
                }
                Some(connection) if self.is_rude && self.dice.chance(0.0005) => {
                    world.hang_up(connection, self.dice.chance(0.5));
                }
                Some(_) if client.awaited.is_empty() => self.act(client, world),
                Some(_) => {}
            }
        }
        self.clients = clients;
    }

    fn act(&mut self, client: &mut Client, world: &mut World) {
        let dice = &mut self.dice;
        let (ask, pauses): (_, &[u64]) = match (client.role, client.held.pop()) {
            (Role::Watcher, _) => (LeaseAsk::Look, &[2, 10, 60]),
            (Role::Producer, _) if let Some(push) = client.push_in_doubt(world) => (push, &[0]),
            (Role::Producer, _) => {
                self.jobs += 1;
                let delay = dice.chance(0.25).then(|| dice.pick(&[0, 100, 700]));
                (LeaseAsk::Add { job: format!("j{}", self.jobs), delay }, &[0, 0, 100, 600])
            }
            (Role::Worker, None) => {
                let (lease, count) = (dice.pick(&[1, 150, 400, 400, 1200]), dice.pick(&[1, 1, 3]));
                let block = dice.chance(0.85).then(|| dice.pick(&[30, 600, 4000, 4000]));
                (LeaseAsk::Take { lease, count, block }, &[0, 0, 0, 400])
            }
            (Role::Worker, Some((token, job))) => match dice.below(10) {
                0..3 => return,
                3 | 4 => {
                    client.held.extend(dice.chance(0.5).then_some((token, job)));
                    (LeaseAsk::Defer { token, delay: dice.pick(&[0, 200, 900]) }, &[0, 200])
                }
                _ => {
                    // Now and then it books the job again.
                    client.held.extend(dice.chance(0.1).then(|| (token, job.clone())));
                    (LeaseAsk::Book { token, job }, &[0])
                }
            },
        };
        client.next_at = world.now() + dice.millis(pauses);
        client.send(ask, world.plan().has_scripts && dice.chance(0.5), world);
    }

    /// Once the world has wound down, records the last answers and where every job is.
    pub fn audit(&mut self, world: &mut World) -> Verdict {
        self.clients.iter_mut().for_each(|client| client.hear(world));
        for queue in &self.queues {
            world.wait_until_whole()?;
            let mut auditor = Client::new(Role::Watcher, queue);
            auditor.connect(self.dice.below(world.plan().nodes()), world);
            let connection = auditor.connection.expect("it has connected");
            for place in PLACES {
                auditor.send(LeaseAsk::Audit(place), false, world);
                world.run_until(Duration::from_secs(10), |it| it.unanswered(connection) == 0)?;
                auditor.hear(world);
                let last = world.history.leases.last().expect("it has been sent");
                let is_served = matches!(last.answer, Some((_, Answer::List(_))));
                promise!("progress", is_served, "after the heal, {last:?}");
            }
            world.hang_up(connection, false);
        }
        Ok(())
    }
}
