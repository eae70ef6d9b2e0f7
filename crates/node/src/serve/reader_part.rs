//! The gateways that help the first with its reads, and their threads.
//!
//! Each thread is parked, and has no socket, until its reading gateway is started.

use std::ops::ControlFlow;
use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use host::turns::{self, Circumstances, Pace, Wish};
use host::{GatewaySide, Post};
use tracing::{debug, warn};
use wire::GatewayId;

use super::front::{Front, Letter, Mailboxes};
use super::replica_part::Mail;
use super::{Handler, Part, STACK_BYTES, Shift};
use crate::clock::Clock;
use crate::mailbox::{Sender, mailbox};
use crate::poller::{Poller, Source};

pub struct Readers {
    clock: Clock,
    pace: Pace,
    /// In the order of their gateways' ids. They last as long as the process.
    threads: Vec<mpsc::Sender<Part>>,
    to_first: Sender<Letter>,
}

impl Readers {
    /// Makes so many threads now, so that a node under load need not. A reload may ask for more.
    pub fn spawn(
        count: usize,
        clock: Clock,
        pace: Pace,
        to_first: Sender<Letter>,
    ) -> io::Result<Readers> {
        let mut readers = Readers { clock, pace, threads: Vec::new(), to_first };
        readers.spawn_up_to(count)?;
        Ok(readers)
    }

    fn spawn_up_to(&mut self, count: usize) -> io::Result<()> {
        let Readers { clock, pace, .. } = *self;
        for index in self.threads.len()..count {
            let (sender, parts) = mpsc::channel::<Part>();
            let serve = move || {
                for part in parts {
                    let outcome = Shift::new(clock, pace, [&part]).run_until(|_| false);
                    outcome.expect("a reading gateway has no disk");
                }
            };
            // The first gateway is the first front.
            let thread = thread::Builder::new().name(format!("front-{}", index + 2));
            thread.stack_size(STACK_BYTES).spawn(serve)?;
            self.threads.push(sender);
        }
        Ok(())
    }

    pub fn start(&mut self, side: GatewaySide, first: &mut Front) {
        let id = side.gateway().id();
        debug!(id = id.0, "a gateway starts to help with reads");
        if let Err(error) = self.try_start(side, first) {
            warn!(%error, "cannot start another gateway");
            first.mail.to_gateways.remove(&id);
            self.to_first.push((Post::of_failed_start(id), None));
            self.to_first.flush();
        }
    }

    fn try_start(&mut self, side: GatewaySide, first: &mut Front) -> io::Result<()> {
        let id = side.gateway().id();
        self.spawn_up_to(id.0 as usize)?;
        let (poller, client_poller) = (Poller::with_bell()?, Poller::new()?);
        let clients = client_poller.registry().try_clone()?;
        let (to_reader, from_gateways) = mailbox(poller.1.rope());
        let (responses, from_replicas) = mailbox(poller.1.rope());
        let to_gateways = [(GatewayId::FIRST, self.to_first.another())].into();
        let to_replicas = first.mail.to_replicas.another();
        let front = Front::new(
            (first.clock, first.identity.clone()),
            side,
            (&poller, client_poller),
            (first.replicas.clone(), first.links.served.clone()),
            Mailboxes { from_replicas, to_replicas, from_gateways, to_gateways },
        )?;
        let part =
            Part::new("reader", first.clock, poller, ReaderPart(front))?.with_clients(clients);
        first.mail.to_gateways.insert(id, to_reader);
        // The replicas must know the way back before they hear from it.
        first.mail.to_replicas.push(Mail::Reader(id, responses));
        first.mail.to_replicas.flush();
        self.threads[id.0 as usize - 1]
            .send(part)
            .map_err(|_| io::Error::other("its thread has ended"))
    }
}

struct ReaderPart(Front);

impl ReaderPart {
    fn carry_out(&mut self, now: Duration) {
        assert!(self.0.carry_out(now).is_none(), "a reading gateway runs only plain reads");
    }
}

impl Handler for ReaderPart {
    fn handle_ready(&mut self, source: Source, event: &mio::event::Event) {
        if let Source::Link(id) = source {
            self.0.links.handle_ready(id, event);
        }
    }
}

impl turns::Part for ReaderPart {
    type Error = anyhow::Error;

    fn set_circumstances(&mut self, circumstances: Circumstances) {
        self.0.set_circumstances(circumstances);
    }

    fn read(&mut self, polled: Duration) {
        self.0.read_links(polled);
        // A connection's next commands should not run here once it has been recalled.
        self.carry_out(polled);
        self.0.read_letters();
        self.carry_out(polled);
        if self.0.clients.wants_poll(polled) {
            self.0.poll_clients();
            self.0.clients.note_poll(polled, true);
        }
        self.0.read_clients();
    }

    /// Returns `Break` once it has retired.
    fn advance(&mut self, now: Duration) -> Result<ControlFlow<()>> {
        if self.0.side.gateway().has_retired() {
            return Ok(ControlFlow::Break(()));
        }
        self.0.advance();
        self.carry_out(now);
        Ok(ControlFlow::Continue(()))
    }

    fn tick(&mut self, polled: Duration, _: Duration) {
        self.0.tick(polled);
    }

    fn send(&mut self, now: Duration) {
        self.0.links.write(now);
    }

    fn reply(&mut self, now: Duration) {
        self.0.reply(now);
        self.carry_out(self.0.clock.mono());
    }

    fn wish(&self) -> Wish {
        self.0.wish()
    }
}
