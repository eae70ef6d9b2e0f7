//! What a machine does beside serving: it spreads news, and either answers calls or runs as a spare.

use std::mem::take;
use std::time::Duration;

use cluster::{Holder, Holders, News, NodeId, ShardId};
use host::news::{Peer, Spreader};
use host::seats::{Call, Cause, SeatEvent, Spare, SpareOutput};
use host::storage::Fetch;

use super::{Body, Letter, Run, Stop, TICK};
use crate::system::network::Event;
use crate::system::node::Node;
use crate::system::troubles::Trouble;
use crate::system::{Crash, Verdict, World, cluster_file, storage};

impl World {
    pub(in crate::system) fn tick_fleet(&mut self) -> Verdict {
        for station in 0..self.fleet.stations.len() {
            let machine = self.machine_at(station);
            if self.notice_of(station).is_none() && machine.is_none_or(|it| !self.is_up(it)) {
                self.fleet.stations[station].run = None;
            }
            if self.is_awake(station) {
                self.read_letters(station);
                machine.into_iter().for_each(|machine| self.serve_as_holder(station, machine));
                self.spread_news(station);
                self.serve_as_spare(station)?;
            }
        }
        self.judge_seats()?;
        if !self.fleet.record.is_closed {
            self.net.schedule(self.net.now + TICK, Event::FleetTick);
        }
        Ok(())
    }

    pub(super) fn is_awake(&self, station: usize) -> bool {
        let run = self.fleet.stations[station].run.as_ref();
        let runs = |node: &Node| node.process.as_ref().is_some_and(|it| it.is_running(self.now()));
        run.is_some_and(|it| it.paused_until <= self.now())
            && self.machine_at(station).is_none_or(|machine| runs(&self.nodes[machine]))
    }

    /// The station's process, and how long it has run.
    fn run_of(&mut self, station: usize) -> (&mut Run, Duration) {
        let run = self.fleet.stations[station].run.as_mut().expect("it runs");
        let mono = self.net.now - run.launched;
        (run, mono)
    }

    fn read_letters(&mut self, station: usize) {
        for Letter { from, began, body, .. } in take(&mut self.run_of(station).0.inbox) {
            let (run, mono) = self.run_of(station);
            let answer = match (body, &mut run.spare) {
                (Body::News(note), _) => {
                    run.spreader.handle_note(mono, *note).map(|it| Body::News(it.into()))
                }
                (Body::Call(call), None) => Some(Body::Reply(self.call(station, *call).into())),
                (Body::Reply(reply), Some(spare)) => {
                    spare.handle_reply(mono, *reply);
                    None
                }
                (Body::Copied(shard, fetch, is_whole), Some(spare)) => {
                    spare.handle_copied(mono, shard, *fetch, is_whole);
                    None
                }
                _ => None,
            };
            if let Some(body) = answer {
                self.post(Letter { from: station, to: from, began, body });
            }
        }
    }

    fn call(&mut self, holder: usize, call: Call) -> host::seats::Reply {
        let machine = self.machine_at(holder).expect("it is no spare");
        let process = self.nodes[machine].process.as_mut().expect("it runs");
        let mono = process.clocks(&self.net).mono;
        process.wake_at(self.net.now, &mut self.net);
        process.replica_side.answer_call(mono, call)
    }

    /// The operator reaches every holder that is not isolated.
    fn serve_as_holder(&mut self, station: usize, machine: usize) {
        let mut stop = self.take_seat_events(station, machine);
        if !self.fleet.stations[station].is_isolated {
            for (seat, (generation, accepts_risk)) in self.fleet.orders.clone() {
                self.call(station, Call::vacate(NodeId(seat), generation, accepts_risk));
            }
            if self.fleet.restarts.contains(&machine) && self.call(station, Call::turn()).has_turn {
                self.fleet.restarts.remove(&machine);
                stop = stop.or(Some(Stop::Restart));
            }
        }
        if stop.is_some() && machine < self.plan().nodes() && self.is_serving(machine) {
            self.run_of(station).0.stop = stop;
            self.fleet.record.stops.push(machine);
            self.leave(machine);
        }
    }

    fn take_seat_events(&mut self, station: usize, machine: usize) -> Option<Stop> {
        let mut stop = None;
        while let Some(event) = self.nodes[machine].process.as_mut()?.replica_side.poll_seat_event()
        {
            match event {
                SeatEvent::Publish(holder) => self.publish(station, &holder),
                SeatEvent::StepAside => stop = Some(Stop::StepAside),
            }
        }
        stop
    }

    fn publish(&mut self, station: usize, holder: &Holder) {
        self.fleet.record.published.push(holder.clone());
        let (run, mono) = self.run_of(station);
        run.spreader.publish(mono, &Holders::from(holder).into());
        self.save_news(station);
    }

    fn spread_news(&mut self, station: usize) {
        self.save_news(station);
        let (run, mono) = self.run_of(station);
        run.spreader.advance(mono);
        while let Some((name, note)) = self.run_of(station).0.spreader.poll_call() {
            let (to, body) = (self.station_named(&name), Body::News(note.into()));
            self.post(Letter { from: station, to, began: self.now(), body });
        }
    }

    fn save_news(&mut self, station: usize) {
        let news = self.run_of(station).0.spreader.news().clone();
        if !self.fleet.stations[station].saved.merge(&news.holders) {
            return;
        }
        let config = self.config_of(station);
        self.run_of(station).0.spare.iter_mut().for_each(|spare| spare.set_config(config.clone()));
        if let Some(machine) = self.machine_at(station) {
            self.nodes[machine].take_up_holders(news.holders.clone(), &mut self.net);
        }
    }

    pub(super) fn station_named(&self, name: &str) -> usize {
        self.fleet.stations.iter().position(|it| it.name == name).expect("the file has no other")
    }

    fn serve_as_spare(&mut self, station: usize) -> Verdict {
        let (run, mono) = self.run_of(station);
        let Some(spare) = &mut run.spare else { return Ok(()) };
        let before = spare.notice().clone();
        spare.advance(mono);
        let (after, outputs) =
            (spare.notice().clone(), Vec::from_iter(std::iter::from_fn(|| spare.poll_output())));
        if before != after {
            let host::seats::Notice { node, taking, held, .. } = after;
            self.net.trace(|| format!("SEATS {} takes {taking:?}; held: {held:?}", node.name));
        }
        for output in outputs {
            match output {
                SpareOutput::Call { to, call } => {
                    let (to, body) = (self.station_named(&to.name), Body::Call(call));
                    self.post(Letter { from: station, to, began: self.now(), body });
                }
                SpareOutput::Copy { shard, fetch } => self.copy_to_spare(station, shard, fetch),
                SpareOutput::TryDisk => {
                    let free_bytes = self.fleet.stations[station].free_bytes;
                    let spare = self.run_of(station).0.spare.as_mut();
                    spare
                        .filter(|_| free_bytes.is_some())
                        .into_iter()
                        .for_each(|it| it.handle_tried(free_bytes));
                }
                SpareOutput::Publish(holder) => self.publish(station, &holder),
                SpareOutput::Erase => {
                    let (seat, node) =
                        self.fleet.stations[station].kept.take().expect("it has data");
                    self.judge_erasure(seat, node.generation)?;
                }
                SpareOutput::Start { seat, copies, takes_over } => {
                    self.run_of(station).0.spare = None;
                    self.start_as_holder(station, seat.0, takes_over);
                    let process =
                        self.machine_at(station).and_then(|it| self.nodes[it].process.as_mut());
                    let hosted = process.map_or(&mut [][..], |it| it.replica_side.hosted_mut());
                    for (ShardId(shard), copy) in copies {
                        if let Some(hosted) = hosted.iter_mut().find(|it| it.shard == shard) {
                            hosted.resume(copy);
                        }
                    }
                }
                SpareOutput::Stop => self.fleet.stations[station].run = None,
            }
        }
        Ok(())
    }

    fn copy_to_spare(&mut self, station: usize, shard: ShardId, mut fetch: Box<Fetch>) {
        let source = self.plan().host(shard.0, fetch.lane().0);
        // The level may have risen since the spare asked. It then refuses the state.
        let level = self.fleet.stations[station].level;
        let is_readable = self.freshest(shard.0).is_some_and(|it| it.level() <= level);
        let is_whole = is_readable
            && self.reaches(station, source)
            && self.lend_to_spare(source, shard.0, &mut fetch);
        let trip = self.plan().delay_between(self.fleet.stations[station].region, fetch.lane().0);
        let end = self.now() + 2 * trip + self.fleet.dice.millis(&self.fleet.copy_times);
        let body = Body::Copied(shard, fetch, is_whole);
        let letter = Letter { from: station, to: station, began: self.now(), body };
        self.net.schedule(end, Event::Letter(letter));
    }

    /// Whether the seat's last holder would answer the station now.
    pub(super) fn reaches(&self, station: usize, seat: usize) -> bool {
        self.nodes[seat].station.is_some_and(|holder| {
            self.is_awake(holder)
                && !self.is_parted(station, holder)
                && !self.is_parted(holder, station)
        })
    }

    /// Whether the seat's last holder, which is down, starts as that. It may start as something else instead.
    pub(in crate::system) fn starts_as_holder(&mut self, seat: usize) -> bool {
        let Some(station) = self.nodes[seat].station else { return self.plan().spares == 0 };
        if self.fleet.stations[station].is_dead {
            return false;
        }
        let (node, own) = (&self.nodes[seat], &mut self.fleet.stations[station]);
        let is_wiped = std::mem::replace(&mut own.saved, node.holders.clone()) != node.holders;
        let believed = node.holders.get(NodeId(seat)).map_or(0, |it| it.generation);
        if believed == node.generation {
            self.launch_station(station, None);
            return true;
        }
        self.vacate_machine(seat, seat);
        self.fleet.stations[station].kept.take_if(|_| is_wiped);
        self.boot(station);
        false
    }

    /// Starts a station that is no seat's last holder. It goes by what it has saved.
    pub(super) fn boot(&mut self, station: usize) {
        let own = &self.fleet.stations[station];
        let has_data_of = own.kept.as_ref().map(|it| NodeId(it.0));
        match self.config_of(station).seat_of(&own.name, has_data_of) {
            Some(seat) if has_data_of.is_none_or(|it| it == seat) => {
                self.start_as_holder(station, seat.0, false);
            }
            _ => self.launch_station(station, Some(Cause::Start)),
        }
    }

    /// With a cause, the process is a spare.
    fn launch_station(&mut self, station: usize, cause: Option<Cause>) {
        let (config, seed) = (self.config_of(station), self.fleet.dice.bits());
        let own = &self.fleet.stations[station];
        self.net.trace(|| format!("SEATS {} runs; as a spare: {cause:?}", own.name));
        let mut spreader = Spreader::new(own.name.clone(), News::from(own.saved.clone()), seed);
        let peers = self.fleet.stations.iter();
        let peers =
            peers.map(|it| Peer { name: it.name.clone(), is_near: it.region == own.region });
        spreader.set_peers(peers.collect());
        let has_data_of = own.kept.as_ref().map(|it| NodeId(it.0));
        let spare = |cause| Spare::new(config, &own.name, has_data_of, cause, Duration::ZERO);
        self.fleet.stations[station].run = Some(Run {
            launched: self.net.now,
            spreader,
            spare: cause.map(|cause| spare(cause).in_build(own.level).into()),
            paused_until: Duration::ZERO,
            stop: None,
            inbox: Vec::new(),
        });
    }

    fn start_as_holder(&mut self, station: usize, seat: usize, takes_over: bool) {
        let empty = self.empty_machine(seat);
        let own = &mut self.fleet.stations[station];
        let generation = own.saved.get(NodeId(seat)).map_or(0, |it| it.generation);
        self.net.trace(|| format!("SEATS {} starts as n{seat}, generation {generation}", own.name));
        let mut node =
            Node { station: Some(station), generation, holders: own.saved.clone(), ..empty };
        if let Some((_, kept)) = own.kept.take() {
            node.disks.extend(kept.disks);
        }
        if !node.file.has_node(seat) {
            node.file = self.file.clone();
        }
        if takes_over {
            let config = node.config(seat, &self.net.plan);
            for &shard in node.disks.keys() {
                storage::take_over(shard, cluster_file::settings(&config, seat), &mut self.net);
            }
        }
        let level = own.level;
        if generation < self.nodes[seat].generation {
            return self.start_as_former_holder(station, seat, node);
        }
        if generation > self.nodes[seat].generation {
            self.net.releases.install(seat, level);
        }
        self.vacate_machine(seat, seat);
        (self.nodes[seat], self.has_lost_disks) = (node, true);
        self.follow_isolation();
        self.start(seat);
    }

    /// No gateway dials it, and the seat's last holder goes on as if it were not there.
    fn start_as_former_holder(&mut self, station: usize, seat: usize, mut node: Node) {
        self.fleet.record.ghosts += 1;
        let boot = std::mem::replace(&mut self.net.boots[seat], 1000 * self.fleet.record.ghosts);
        let releases = self.net.releases.clone();
        node.launch(seat, &mut self.net);
        (self.net.boots[seat], self.net.releases) = (boot, releases);
        self.nodes.push(node);
        self.launch_station(station, None);
        self.follow_isolation();
    }

    /// No machine at all, in the place of the seat's last holder.
    fn empty_machine(&self, seat: usize) -> Node {
        let Node { generation, ref file, commit, skew, .. } = self.nodes[seat];
        Node {
            station: None,
            generation,
            commit,
            skew,
            disks: file.shards_on(seat).map(|shard| (shard, Default::default())).collect(),
            disks_since: self.now(),
            rebuilding: file.shards_on(seat).collect(),
            ..Node::new(seat, file.clone(), self.plan())
        }
    }

    /// Takes a machine out of its place. It runs on as a former holder, or else its station keeps its disks.
    fn vacate_machine(&mut self, machine: usize, seat: usize) {
        let empty = self.empty_machine(seat);
        let old = match machine == seat {
            true => std::mem::replace(&mut self.nodes[seat], empty),
            false => self.nodes.remove(machine),
        };
        match old.station {
            Some(_) if old.process.is_some() => self.nodes.push(old),
            Some(station) => {
                let own = &mut self.fleet.stations[station];
                (own.kept, own.run) = (Some((seat, old)), None);
            }
            None => {}
        }
    }

    /// Ends a station's process that has asked for that, and runs its program anew if the real node would.
    pub(in crate::system) fn end_holder(&mut self, station: usize, machine: usize) {
        self.take_seat_events(station, machine);
        let process = self.nodes[machine].process.as_ref().expect("it has just had a turn");
        let (seat, side) = (process.id.node, &process.replica_side);
        let has_retired = side.exit() == Some(host::Exit::Retired);
        let own = &mut self.fleet.stations[station];
        own.level = side.hosted().first().map_or(own.level, |it| it.replica.level_of_build());
        let stop = own.run.take().and_then(|it| it.stop);
        self.net.trace(|| format!("SEATS {} has left n{seat}; retired: {has_retired}", own.name));
        self.nodes[machine].crash(Crash::Kill, &mut self.net);
        if has_retired {
            self.history.troubles.note(Trouble::Away(seat), self.net.now..self.net.now);
            self.retirements += 1;
        }
        let stepped_aside = (stop == Some(Stop::StepAside)).then_some(Cause::SteppedAside);
        let cause = has_retired.then_some(Cause::Retired).or(stepped_aside);
        if cause.is_some() || machine != seat {
            self.vacate_machine(machine, seat);
        }
        if cause.is_some() {
            self.launch_station(station, cause);
        } else if stop == Some(Stop::Restart) {
            self.revive(station);
        }
    }
}
