//! A generator thread: it connects, waits for the common start, and drives one load.

use std::sync::OnceLock;
use std::sync::mpsc::Sender;
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::Result;
use mio::{Events, Poll};

use super::Plan;
use super::connection::{Answer, Endpoint};
use super::jobs::Account;
use super::pool::{Measurements, Pool};
use super::tally::{Micros, SECOND};
use crate::system::{Interrupt, poll_precisely};

/// Connections that one thread sets up at once: enough to hide a far server, too few to overflow
/// a listen queue.
const GREETINGS_MAX: usize = 200;
/// How long set-up may make no progress before the run starts without the stragglers.
const GREETING_PATIENCE: Duration = Duration::from_secs(15);
const REPORT_INTERVAL: Micros = SECOND / 4;
/// How long after its last reply a finished thread stays, for jobs on their way to parked workers
/// and for the servers to see their replies delivered.
const LINGER: Micros = SECOND;

pub(super) trait Load {
    type Op;
    /// The least time between two turns. Gathering work saves CPU, and adds up to twice this much
    /// to a measured latency.
    const TURN: Duration;

    /// When [`Self::issue`] next has something to do.
    fn next_due(&self) -> Micros;
    /// Sends the requests that are due at [`Self::next_due`].
    fn issue(&mut self, pool: &mut Pool<Self::Op>);
    fn handle(&mut self, answer: Answer<Self::Op>, pool: &mut Pool<Self::Op>);
}

pub(super) enum Message {
    Connected { ready: usize, wanted: usize },
    Measured(Measurements),
    Finished { account: Account, busy_share: f64 },
    Failed(anyhow::Error),
}

/// What all of a run's threads share.
#[derive(Clone)]
pub(super) struct Context<'a> {
    pub plan: &'a Plan,
    /// `None` calls the run off.
    pub start: &'a OnceLock<Option<Instant>>,
    pub interrupt: &'a Interrupt,
    pub messages: Sender<Message>,
}

struct Generator<'a, L: Load> {
    context: &'a Context<'a>,
    load: L,
    pool: Pool<L::Op>,
    poll: Poll,
    events: Events,
}

/// Starts a thread for the load, and returns how many connections it will open.
pub(super) fn spawn<'s>(
    scope: &'s Scope<'s, '_>,
    context: Context<'s>,
    (load, endpoints): (impl Load + Send + 's, Vec<Endpoint>),
) -> usize {
    let sockets = |endpoint: &Endpoint| match endpoint {
        Endpoint { map: Some(map), only_key: None, .. } => map.servers().len(),
        _ => 1,
    };
    let connections = endpoints.iter().map(sockets).sum();
    scope.spawn(move || {
        let outcome = Generator::new(&context, load, endpoints).and_then(|mut generator| {
            generator.connect()?;
            context.start.wait().map_or(Ok(()), |start| generator.drive(start))
        });
        if let Err(error) = outcome {
            context.tell(Message::Failed(error));
        }
    });
    connections
}

impl Context<'_> {
    fn tell(&self, message: Message) {
        // The receiver goes away only when the run has failed already.
        let _ = self.messages.send(message);
    }
}

impl<'a, L: Load> Generator<'a, L> {
    fn new(context: &'a Context, load: L, endpoints: Vec<Endpoint>) -> Result<Self> {
        let (plan, poll) = (context.plan, Poll::new()?);
        let end = Micros::from(plan.warmup + plan.duration) * SECOND;
        let pool = Pool::new(endpoints, plan.wait(), poll.registry().try_clone()?, end);
        Ok(Generator { context, load, pool, poll, events: Events::with_capacity(1024) })
    }

    fn connect(&mut self) -> Result<()> {
        let indexes = self.pool.wanted();
        let wanted = indexes.len();
        let (mut dialled, mut greeting) = (0, Vec::new());
        let mut last_progress = Instant::now();
        while dialled < wanted || !greeting.is_empty() {
            self.context.interrupt.check()?;
            while dialled < wanted && greeting.len() < GREETINGS_MAX {
                self.pool.dial(indexes[dialled]);
                greeting.push(indexes[dialled]);
                dialled += 1;
                last_progress = Instant::now();
            }
            poll_precisely(&mut self.poll, &mut self.events, Duration::from_millis(20))?;
            self.events.iter().for_each(|event| self.pool.handle_event(event));
            self.pool.flush();
            greeting.retain(|&index| self.pool.connections()[index].is_greeting());
            if last_progress.elapsed() > GREETING_PATIENCE {
                greeting.clear();
            }
        }
        let ready =
            self.pool.connections().iter().filter(|connection| connection.is_ready()).count();
        self.report();
        self.context.tell(Message::Connected { ready, wanted });
        Ok(())
    }

    fn drive(&mut self, start: Instant) -> Result<()> {
        self.context.interrupt.sleep_until(start)?;
        let clock = || start.elapsed().as_micros() as Micros;
        let end = self.pool.end;
        let turn = self.context.plan.gather.map_or(L::TURN, Duration::from_micros);
        let give_up = end + Micros::from(self.context.plan.drain) * SECOND;
        let (mut began, mut last_work, mut next_report, mut busy) = (0, 0, 0, 0);
        while began < end
            || began < give_up && (self.pool.outstanding > 0 || began < last_work + LINGER)
        {
            let due = Some(self.load.next_due()).filter(|&due| due < end).unwrap_or(Micros::MAX);
            let rest = turn.saturating_sub(Duration::from_micros(clock() - began));
            if !rest.is_zero() {
                thread::sleep(rest);
            }
            let timeout = Duration::from_micros(due.min(next_report).saturating_sub(clock()));
            poll_precisely(&mut self.poll, &mut self.events, timeout)?;
            began = clock();
            let work = self.turn(clock);
            let ended = clock();
            if work > 0 {
                // Everything in a turn is charged with the lateness of its oldest request.
                let lag = self.pool.measured.lag.entry((began / SECOND) as usize).or_default();
                lag.record(ended - due.min(began), work);
                last_work = ended;
            }
            busy += if began < end { ended - began } else { 0 };
            if ended >= next_report {
                self.context.interrupt.check()?;
                self.report();
                next_report = ended + REPORT_INTERVAL;
            }
            self.pool.redial(Instant::now());
        }
        self.pool.close();
        self.pool.now = clock();
        self.handle_answers();
        self.report();
        let account = std::mem::take(&mut self.pool.account);
        self.context.tell(Message::Finished { account, busy_share: busy as f64 / end as f64 });
        Ok(())
    }

    /// Sends what is due and takes what has come. Returns how many things that was.
    fn turn(&mut self, clock: impl Fn() -> Micros) -> u64 {
        let mut work = 0;
        self.pool.now = clock();
        while self.load.next_due() <= self.pool.now && self.load.next_due() < self.pool.end {
            self.load.issue(&mut self.pool);
            work += 1;
        }
        self.pool.flush();
        for event in &self.events {
            self.pool.handle_event(event);
            self.pool.now = clock();
            while let Some(answer) = self.pool.next_answer() {
                self.load.handle(answer, &mut self.pool);
                work += 1;
            }
        }
        self.handle_answers();
        self.pool.flush();
        work
    }

    fn handle_answers(&mut self) {
        while let Some(answer) = self.pool.next_answer() {
            self.load.handle(answer, &mut self.pool);
        }
    }

    fn report(&mut self) {
        self.context.tell(Message::Measured(std::mem::take(&mut self.pool.measured)));
    }
}
