//! One generator thread's connections, and its tallies of what came back on them.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::fmt::Debug;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::Transport;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use monitor::histogram::Histogram;
use resp::Reply;
use rustc_hash::FxHashMap;

use super::connection::{
    Answer, Connection, Endpoint, Failure, Inbox, Kind, REDIRECTED, Request, Sent, Wait,
};
use super::jobs::{Account, Job};
use super::taking::token_and_item;
use super::tally::{Class, Errors, Micros, SECOND, Tally};

const REDIAL_MS: std::ops::Range<u64> = 250..750;
const NOTES_MAX: usize = 5;
/// A request that is redirected more often than this counts as refused.
const REDIRECTS_MAX: u8 = 5;

/// What a thread has measured since it last reported.
#[derive(Default)]
pub(super) struct Measurements {
    /// The tallies by class, region and second.
    pub tallies: FxHashMap<(Class, usize, usize), Tally>,
    /// How late the generator was, in each second.
    pub lag: FxHashMap<usize, Histogram>,
    /// Examples of wrong answers.
    pub wrong: BTreeSet<String>,
    /// Examples of why connections failed.
    pub broken: BTreeSet<String>,
    pub errors: Errors,
}

pub(super) struct Pool<Op> {
    connections: Vec<Connection<Op>>,
    /// For each endpoint, the index of the first of its connections.
    firsts: Vec<usize>,
    registry: Registry,
    to_flush: Vec<usize>,
    to_redial: BinaryHeap<Reverse<(Instant, usize)>>,
    inbox: Inbox<Op>,
    buffer: Vec<u8>,
    /// Requests that must be answered before the run is over.
    pub outstanding: usize,
    pub now: Micros,
    /// When the load stops issuing new work.
    pub end: Micros,
    pub measured: Measurements,
    pub account: Account,
}

impl<Op> Pool<Op> {
    pub fn new(
        endpoints: Vec<Endpoint>,
        wait: Option<Wait>,
        registry: Registry,
        end: Micros,
    ) -> Self {
        let (mut connections, mut firsts) = (Vec::new(), Vec::new());
        for endpoint in endpoints.into_iter().map(Arc::new) {
            firsts.push(connections.len());
            let own = [endpoint.addr];
            let servers = endpoint.map.as_ref().map_or(&own[..], |map| map.servers());
            connections
                .extend(servers.iter().map(|&to| Connection::new(endpoint.clone(), to, wait)));
        }
        Pool {
            connections,
            firsts,
            registry,
            to_flush: Vec::new(),
            to_redial: BinaryHeap::new(),
            inbox: Inbox { answers: VecDeque::new(), moved: Vec::new() },
            buffer: vec![0; 256 << 10],
            outstanding: 0,
            now: 0,
            end,
            measured: Measurements::default(),
            account: Account::default(),
        }
    }

    pub fn connections(&self) -> &[Connection<Op>] {
        &self.connections
    }

    pub fn endpoint(&self, index: usize) -> &Endpoint {
        &self.connections[self.firsts[index]].endpoint
    }

    /// The connections to open before the run.
    pub fn wanted(&self) -> Vec<usize> {
        let mut wanted = Vec::new();
        for (index, &first) in self.firsts.iter().enumerate() {
            match self.endpoint(index) {
                Endpoint { map: None, .. } => wanted.push(first),
                Endpoint { map: Some(map), only_key: Some(key), .. } => {
                    wanted.push(first + map.owner_of(key.as_bytes()));
                }
                Endpoint { map: Some(map), .. } => {
                    wanted.extend(first..first + map.servers().len())
                }
            }
        }
        wanted
    }

    pub fn dial(&mut self, index: usize) {
        self.connections[index].was_dialled = true;
        let dialled = TcpStream::connect(self.connections[index].addr).and_then(|mut socket| {
            socket.set_nodelay(true)?;
            self.registry.register(
                &mut socket,
                Token(index),
                Interest::READABLE | Interest::WRITABLE,
            )?;
            let connection = &self.connections[index];
            Transport::new(socket, connection.addr, &connection.endpoint.login)
        });
        match dialled {
            Ok(socket) => self.connections[index].open(socket),
            Err(error) => self.fail(index, &error),
        }
    }

    pub fn redial(&mut self, now: Instant) {
        while let Some(&Reverse((due, index))) = self.to_redial.peek()
            && due <= now
        {
            self.to_redial.pop();
            self.dial(index);
        }
    }

    fn fail(&mut self, index: usize, error: &io::Error) {
        let (connection, measured) = (&mut self.connections[index], &mut self.measured);
        let is_garbage = error.kind() == ErrorKind::InvalidData;
        let notes = if is_garbage { &mut measured.wrong } else { &mut measured.broken };
        if notes.len() < NOTES_MAX {
            notes.insert(format!("{}: {error}", connection.addr));
        }
        connection.endpoint.map.iter().for_each(|map| map.doubt());
        connection.close(&mut self.inbox.answers);
        let pause = Duration::from_millis(rand::random_range(REDIAL_MS));
        self.to_redial.push(Reverse((Instant::now() + pause, index)));
    }

    /// Ends every connection. A pop that is still parked has not failed, so it gets no answer.
    ///
    /// Each is read once more first. A generator that lags has replies that this host acknowledged
    /// long ago, and the servers count their jobs as delivered.
    pub fn close(&mut self) {
        for connection in &mut self.connections {
            // After an error, whatever was not read has an unknown outcome, as it should.
            let _ = connection.receive(&mut self.buffer, true, &mut self.inbox);
            connection.close(&mut self.inbox.answers);
        }
        let Inbox { answers, moved } = &mut self.inbox;
        answers.extend(moved.drain(..).map(|(sent, _)| (sent.request, Err(REDIRECTED))));
        answers.retain(|(request, outcome)| request.kind != Kind::Parked || outcome.is_ok());
    }

    pub fn handle_event(&mut self, event: &Event) {
        let Token(index) = event.token();
        let connection = &mut self.connections[index];
        let hung_up = event.is_read_closed() || event.is_error();
        let mut outcome = Ok(());
        if event.is_readable() || hung_up {
            outcome = connection.receive(&mut self.buffer, hung_up, &mut self.inbox);
        }
        for (sent, redirect) in std::mem::take(&mut self.inbox.moved) {
            self.redirect(sent, &redirect);
        }
        match outcome {
            Ok(()) => self.to_flush.push(index),
            Err(error) => self.fail(index, &error),
        }
    }

    pub fn flush(&mut self) {
        let mut indexes = std::mem::take(&mut self.to_flush);
        for index in indexes.drain(..) {
            if let Err(error) = self.connections[index].flush() {
                self.fail(index, &error);
            }
        }
        self.to_flush = indexes;
    }

    /// Every request gets exactly one answer from [`Self::next_answer`], even if it cannot be sent.
    /// Its key is `args[1]`. Only `MOVED` makes it go out a second time.
    pub fn send(&mut self, request: Request<Op>, args: &[&[u8]]) {
        self.send_for(args[1], request, args);
    }

    /// As [`Self::send`], for a command whose key may be anywhere.
    pub fn send_for(&mut self, key: &[u8], request: Request<Op>, args: &[&[u8]]) {
        self.outstanding += usize::from(request.kind != Kind::Parked);
        let map = &self.endpoint(request.connection).map;
        let server = map.as_ref().map_or(0, |map| map.owner_of(key));
        match self.usable(request.connection, server) {
            Some(connection) => connection.send(request, args),
            None => self.inbox.answers.push_back((request, Err(Failure::Unsent))),
        }
    }

    /// Sends all of the commands or none, as a transaction needs.
    pub fn send_together(&mut self, key: &[u8], commands: Vec<(Request<Op>, Vec<&[u8]>)>) {
        self.outstanding += commands.len();
        let endpoint = commands[0].0.connection;
        let server = self.endpoint(endpoint).map.as_ref().map_or(0, |map| map.owner_of(key));
        let commands = commands.into_iter();
        match self.usable(endpoint, server) {
            Some(connection) => {
                commands.for_each(|(request, args)| connection.send(request, &args))
            }
            None => self.inbox.answers.extend(commands.map(|it| (it.0, Err(Failure::Unsent)))),
        }
    }

    fn redirect(&mut self, sent: Sent<Op>, redirect: &str) {
        let endpoint = sent.request.connection;
        let map = self.endpoint(endpoint).map.as_ref().expect("only routed requests are moved");
        let failure = match map.follow(redirect) {
            Err(error) => Failure::Unexpected(format!("MOVED {redirect}: {error:#}")),
            Ok(_) if sent.redirects >= REDIRECTS_MAX => REDIRECTED,
            Ok(server) => match self.usable(endpoint, server) {
                Some(connection) => return connection.send_again(sent),
                None => Failure::Unsent,
            },
        };
        self.inbox.answers.push_back((sent.request, Err(failure)));
    }

    /// An endpoint's connection to one of its servers, if it can take a request. It will be flushed.
    fn usable(&mut self, endpoint: usize, server: usize) -> Option<&mut Connection<Op>> {
        let index = self.firsts[endpoint] + server;
        if !self.connections[index].was_dialled {
            self.dial(index);
        }
        let connection = &mut self.connections[index];
        // A cluster client dials on demand, and its request waits for that.
        let is_dialling = connection.is_greeting() && connection.endpoint.map.is_some();
        if !((connection.is_ready() || is_dialling) && connection.has_room()) {
            connection.endpoint.map.iter().for_each(|map| map.doubt());
            return None;
        }
        if !connection.has_output() {
            self.to_flush.push(index);
        }
        Some(connection)
    }

    pub fn next_answer(&mut self) -> Option<Answer<Op>> {
        let answer = self.inbox.answers.pop_front()?;
        self.outstanding -= usize::from(answer.0.kind != Kind::Parked);
        Some(answer)
    }

    fn tally(&mut self, class: Class, request: &Request<Op>, time: Micros) -> &mut Tally {
        let region = self.endpoint(request.connection).region;
        self.measured.tallies.entry((class, region, (time / SECOND) as usize)).or_default()
    }

    pub fn count_success(&mut self, class: Class, request: &Request<Op>) {
        let now = self.now;
        self.tally(class, request, request.due)
            .latencies
            .record(now.saturating_sub(request.due), 1);
        self.tally(class, request, now).complete(now);
    }

    pub fn count_failure(&mut self, class: Class, request: &Request<Op>, failure: &Failure) {
        self.endpoint(request.connection).map.iter().for_each(|map| map.doubt());
        if let Failure::Refused(error) | Failure::Unknown(error) = failure {
            self.measured.errors.count(format!("{}: {error:.200}", class.name()), 1);
        }
        let misses = &mut self.tally(class, request, request.due).misses;
        match failure {
            Failure::Refused(_) => misses.refused += 1,
            Failure::Unknown(_) => misses.unknown += 1,
            Failure::Unsent => misses.unsent += 1,
            Failure::Unexpected(error) => {
                misses.wrong += 1;
                if self.measured.wrong.len() < NOTES_MAX {
                    self.measured.wrong.insert(format!("{}: {error:.300}", class.name()));
                }
            }
        }
    }

    /// Counts an answer, and gives back what `check` makes of it if it is a right one.
    pub fn judge<T>(
        &mut self,
        class: Class,
        (request, outcome): &Answer<Op>,
        check: impl FnOnce(&Reply) -> Option<T>,
    ) -> Option<T>
    where
        Op: Debug,
    {
        match outcome.as_ref().map(|reply| check(reply).ok_or(reply)) {
            Ok(Ok(value)) => {
                self.count_success(class, request);
                return Some(value);
            }
            Ok(Err(reply)) => {
                let wrong = Failure::Unexpected(format!("{:?} got {reply:?}", request.op));
                self.count_failure(class, request, &wrong);
            }
            Err(failure) => self.count_failure(class, request, failure),
        }
        None
    }

    pub fn judge_push(&mut self, class: Class, answer: &Answer<Op>, id: u64)
    where
        Op: Debug,
    {
        if self
            .judge(class, answer, |reply| {
                matches!(reply, Reply::Integer(1..) | Reply::Bulk(_)).then_some(())
            })
            .is_some()
        {
            self.account.pushed.0.insert(id);
        } else if !matches!(answer.1, Err(Failure::Refused(_) | Failure::Unsent)) {
            self.account.perhaps_pushed.0.insert(id);
        }
    }

    pub fn judge_pop(&mut self, class: Class, answer: &Answer<Op>, job_bytes: usize) -> Option<Job>
    where
        Op: Debug,
    {
        self.judge_take(class, answer, job_bytes).inspect(|job| self.account.take(job.id))
    }

    /// As [`Self::judge_pop`], for a job that may rightly be taken again.
    pub fn judge_take(&mut self, class: Class, answer: &Answer<Op>, job_bytes: usize) -> Option<Job>
    where
        Op: Debug,
    {
        if matches!(answer.1, Ok(Reply::Nil | Reply::NilArray)) {
            self.tally(class, &answer.0, answer.0.due).misses.nil += 1;
            return None;
        }
        self.account.perhaps_taken += u64::from(matches!(answer.1, Err(Failure::Unknown(_))));
        self.judge(class, answer, |reply| job_in(reply, job_bytes))
    }
}

/// The job in the reply to any command that takes one.
pub(super) fn job_in(reply: &Reply, job_bytes: usize) -> Option<Job> {
    match reply {
        Reply::Bulk(item) => Job::read(item, job_bytes),
        Reply::Array(pair) if pair.len() == 2 => job_in(&pair[1], job_bytes),
        _ => Job::read(token_and_item(reply)?.1, job_bytes),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use mio::{Events, Poll};

    use super::*;
    use crate::Login;

    /// The servers count such a job as delivered, so dropping it would look as if they had lost it.
    #[test]
    fn a_reply_that_has_arrived_by_the_close_is_counted() {
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let (addr, login) = (server.local_addr().unwrap(), Login::default());
        let endpoint =
            Endpoint { addr, map: None, only_key: None, login, region: 0, greeting: Vec::new() };
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let mut pool = Pool::new(vec![endpoint], None, poll.registry().try_clone().unwrap(), 0);
        pool.dial(0);
        let (mut socket, _) = server.accept().unwrap();
        for _ in 0..2 {
            pool.send(
                Request { connection: 0, due: 0, kind: Kind::Write, op: () },
                &[b"LPOP", b"q"],
            );
        }
        pool.flush();
        socket.read_exact(&mut [0; 42]).unwrap();
        socket.write_all(b"$3\r\njob\r\n").unwrap();
        while !events.iter().any(Event::is_readable) {
            poll.poll(&mut events, None).unwrap();
        }

        pool.close();
        assert!(matches!(pool.next_answer(), Some((_, Ok(Reply::Bulk(job)))) if job == "job"));
        assert!(matches!(pool.next_answer(), Some((_, Err(Failure::Unknown(_))))));
    }
}
