//! The letters between a node's first gateway and its [reading gateways](crate::node::readers). None may be lost or reordered.

use std::time::Duration;

use wire::GatewayId;

use crate::config::Config;
use crate::event::ClientId;
use crate::front::client::Client;
use crate::node::readers::commons::Share;
use crate::node::readers::tally::Tally;
use crate::node::readers::{Charter, Dispatch, Duty, Order, REVIEW_EVERY, Report, ThreadTime};
use crate::{Gateway, Reach};

pub struct Letter(Body);

enum Body {
    Start(Box<Charter>),
    Connection(Box<Client>),
    Order(Order),
    Report(Report),
}

impl Letter {
    /// What the caller gives the first gateway in place of a reading gateway that could not be started.
    pub fn of_failed_start() -> Letter {
        Letter(Body::Report(Report { is_last: true, ..Report::default() }))
    }

    /// The connection that it carries, whose socket must go along.
    pub fn client(&self) -> Option<ClientId> {
        if let Body::Connection(client) = &self.0 { Some(client.profile.id) } else { None }
    }

    /// Whether it has the settings of the present cluster file.
    pub fn has_settings(&self) -> bool {
        matches!(self.0, Body::Start(_) | Body::Order(Order::Revise(_)))
    }

    /// Succeeds if it is for a reading gateway that does not run yet.
    pub fn into_charter(self) -> Result<Box<Charter>, Letter> {
        match self.0 {
            Body::Start(charter) => Ok(charter),
            body => Err(Letter(body)),
        }
    }
}

impl Gateway {
    pub fn reader(Charter { config, commons, seed, .. }: Charter) -> Gateway {
        let mut gateway = Gateway::new(config, seed);
        (gateway.node.duty, gateway.node.share) = (Some(Duty::default()), Share::of(commons));
        gateway
    }

    pub fn id(&self) -> GatewayId {
        self.node.server.config.gateway
    }

    pub fn readers(&self) -> usize {
        self.node.readers.count()
    }

    /// How many of the node's connections are with reading gateways.
    pub fn lent(&self) -> usize {
        self.node.readers.lent()
    }

    /// Whether it is a reading gateway that has sent its last letter.
    pub fn has_retired(&self) -> bool {
        self.node.duty.as_ref().is_some_and(|duty| duty.has_retired)
    }

    /// Says how its thread has spent the time since the last call.
    pub fn note_thread_time(&mut self, time: ThreadTime) {
        let reads = self.node.server.stats.plain_reads;
        self.busy = time.busy(reads - std::mem::replace(&mut self.reads_counted, reads));
        self.next_review = Duration::ZERO;
    }

    /// The next letter, and whom it is for. Take all events first, since they may concern its connection.
    pub fn poll_letter(&mut self) -> Option<(GatewayId, Letter)> {
        while let Some(dispatch) = self.node.readers.dispatches.pop_front() {
            let (to, body) = match dispatch {
                _ if self.has_retired() => continue,
                Dispatch::Connection(id, to) => match self.front.take_out(id, to, &mut self.node) {
                    Some(client) => (to, Body::Connection(client)),
                    None => continue,
                },
                Dispatch::Start(to) => {
                    let number = self.node.readers.next_start();
                    let seed =
                        self.node.shards.session() ^ number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
                    let (config, commons) = (self.config_for(to), self.node.share.commons());
                    (to, Body::Start(Box::new(Charter { config, commons, seed, number })))
                }
                Dispatch::Revision(to) => {
                    (to, Body::Order(Order::Revise(self.config_for(to).into())))
                }
                Dispatch::Order(to, order) => (to, Body::Order(order)),
                Dispatch::Report { has_tally } => {
                    (GatewayId::FIRST, Body::Report(self.report(has_tally, false)))
                }
                Dispatch::Answer { number, is_last } => {
                    let report = Report { answers: Some(number), ..self.report(true, is_last) };
                    (GatewayId::FIRST, Body::Report(report))
                }
            };
            self.node.publish_share();
            return Some((to, Letter(body)));
        }
        None
    }

    /// [`Gateway::advance`] must follow.
    pub fn handle_letter(&mut self, now: Duration, from: GatewayId, Letter(body): Letter) {
        match body {
            Body::Start(_) => {
                unreachable!("a reading gateway is started only once its last report has come")
            }
            Body::Connection(client) => self.front.take_in(now, client, from, &mut self.node),
            Body::Order(order) => self.obey(now, order),
            Body::Report(mut report) => {
                self.node.server.stats.clients -= report.ended;
                report
                    .tally
                    .take()
                    .into_iter()
                    .for_each(|it| it.add_to(&mut self.node.server, from));
                let Reach { readable, .. } = self.reach();
                for caller in self.node.readers.take_report(now, (from, &report), readable) {
                    self.front.scheduler.wake(caller);
                }
            }
        }
    }

    /// Call it at the end of each turn.
    pub(crate) fn review_readers(&mut self, now: Duration) {
        let node = &mut self.node;
        node.readers.end_turn();
        let is_due = now >= self.next_review;
        if is_due {
            self.next_review = now + REVIEW_EVERY;
        }
        if let Some(duty) = &node.duty {
            // The first gateway waits for a new reading gateway to be fit, and must count an ended connection at once.
            let has_ended = duty.ended > 0;
            let readable =
                if is_due || self.readable == 0 { self.reach().readable } else { self.readable };
            let has_news = std::mem::replace(&mut self.readable, readable) != readable;
            if has_news {
                // Its other links are about to open too.
                self.next_review = now + REVIEW_EVERY / 20;
            }
            if is_due || has_news || has_ended {
                let report = Dispatch::Report { has_tally: is_due };
                self.node.readers.dispatches.push_back(report);
            }
        } else if is_due && (node.server.config.read_sharing.most > 0 || !node.readers.is_empty()) {
            let load = (self.busy, node.server.stats.plain_reads);
            let may_start = || node.shards.admit_readers();
            if let Some((share, to)) =
                node.readers.review(now, node.server.config.read_sharing, load, may_start)
            {
                self.front.shed(share, to, node);
            }
        }
    }

    /// A shard ends a silent session once another of the same name is heard, so each gateway has its own.
    fn config_for(&self, gateway: GatewayId) -> Config {
        let config = &self.node.server.config;
        Config { gateway, name: format!("{}/{}", config.name, gateway.0), ..config.clone() }
    }

    fn obey(&mut self, now: Duration, order: Order) {
        let (number, recalls, is_last) = match order {
            Order::Revise(config) => {
                self.node.server.config = *config;
                self.node.shards.revise(now, &self.node.server.config);
                return self.node.shards.set_homes(self.node.server.config.directory.as_ref());
            }
            Order::Shed { share, to } => return self.front.shed(share, to, &mut self.node),
            Order::RollCall { number, recalls } => (number, recalls, false),
            Order::Retire => (u64::MAX, true, true),
        };
        if recalls {
            self.front.send_all_back(&mut self.node);
        }
        self.node.readers.dispatches.push_back(Dispatch::Answer { number, is_last });
    }

    fn report(&mut self, has_tally: bool, is_last: bool) -> Report {
        let duty = self.node.duty.as_mut().expect("only a reading gateway reports");
        duty.has_retired = is_last;
        Report {
            answers: None,
            ended: std::mem::take(&mut duty.ended),
            tally: has_tally.then(|| Box::new(Tally::take_from(&mut self.node.server))),
            busy: self.busy,
            readable: self.readable,
            is_last,
        }
    }
}
