//! Shards are added and removed under a subscriber, whose node hears of that late or never.
//!
//! `tests/mutations.rs` plays each scene too, without the rule that it needs.

use std::ops::Range;
use std::time::Duration;

use cluster::{ShardId, SlotSet};
use resp::Reply;
use waybill_sim::require;
use waybill_sim::system::history::ConnectionId;
use waybill_sim::system::{Crash, Plan, Verdict, World};

const SECOND: Duration = Duration::from_secs(1);

/// Nodes 0 to 2 host the first shard, 3 to 5 the second, and so on.
pub fn plan(shards: usize) -> Plan {
    let mut plan = Plan { distance: 0.1, ..Plan::new(shards, 3) };
    plan.add_resizing();
    plan
}

/// What became of the subscriber. To have missed a message and stayed connected is a violation.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    GotAll,
    Disconnected,
}

struct Scene {
    world: World,
    subscriber: ConnectionId,
    /// The channels of the messages that were acknowledged.
    published: Vec<String>,
}

impl Scene {
    /// Has a subscriber to all channels on node 0.
    fn new(plan: Plan) -> Verdict<Scene> {
        let mut world = World::new(plan, 1);
        world.wait_until_whole()?;
        let subscriber = world.connect_raw(0);
        let mut scene = Scene { world, subscriber, published: Vec::new() };
        assert!(!scene.call_on(subscriber, "PSUBSCRIBE *")?.is_error());
        Ok(scene)
    }

    fn call(&mut self, node: usize, command: &str) -> Verdict<Reply> {
        let connection = self.world.connect_raw(node);
        self.call_on(connection, command)
    }

    fn call_on(&mut self, connection: ConnectionId, command: &str) -> Verdict<Reply> {
        self.world.send_raw(connection, &[command.into()]);
        self.await_reply(connection)
    }

    fn await_reply(&mut self, connection: ConnectionId) -> Verdict<Reply> {
        self.wait_until(|it| it.unanswered(connection) == 0)?;
        Ok(self.world.take_raw(connection).remove(0).1)
    }

    fn wait_until(&mut self, is_so: impl Fn(&World) -> bool) -> Verdict {
        let is_so = self.world.run_until(8 * SECOND, is_so)?;
        require(is_so, "progress", || "the scene is stuck".into())
    }

    /// A channel whose slot the shard was founded with.
    fn channel(&self, shard: usize) -> String {
        self.world.plan().tags(shard).next().unwrap()
    }

    fn publish(&mut self, node: usize, channel: &str) -> Verdict {
        assert!(!self.call(node, &format!("PUBLISH {channel} m"))?.is_error());
        self.published.push(channel.into());
        Ok(())
    }

    /// Adds the second shard, with only these of the old nodes taking up the new file.
    fn add_shard(&mut self, informed: Range<usize>) -> Verdict {
        self.world.add_shard(vec![3, 4, 5]);
        informed.for_each(|node| assert!(self.world.reload(node)));
        for node in 3..6 {
            self.world.install_file(node);
            self.world.start(node);
        }
        self.wait_until(|it| it.replicas().filter(|(_, it)| it.is_serving()).count() == 6)
    }

    fn move_slots(&mut self, giver: usize, taker: usize, slots: SlotSet) -> Verdict {
        let start = format!("WB.MOVE START {giver} {taker} {slots}");
        assert_eq!(self.call(1, &start)?, Reply::OK);
        self.wait_until(|world| {
            let mut givers = world.replicas().filter(|&(shard, _)| shard == giver);
            givers.all(|(_, it)| it.departure().is_some_and(|it| it.has_ended()))
        })
    }

    /// Moves all that the second shard has to the first, and closes it.
    fn close_shard(&mut self) -> Verdict {
        self.move_slots(1, 0, self.world.freshest(1).unwrap().owned_slots().clone())?;
        assert_eq!(self.call(1, "WB.MOVE CLOSE 1")?, Reply::OK);
        self.wait_until(|it| it.replicas().all(|(_, it)| it.can_spare(ShardId(1))))
    }

    /// Cuts the links between a node and the second shard.
    fn cut_off(&mut self, node: usize) {
        for other in 3..6 {
            self.world.cut(node, other);
            self.world.cut(other, node);
        }
    }

    /// Publishes once more, and waits for longer than a stalled feed lasts.
    fn end(&mut self) -> Verdict<Fate> {
        self.publish(1, &self.channel(0))?;
        self.world.run_for(12 * SECOND)?;
        let channel = |(_, message): (_, Reply)| match message {
            Reply::Array(words) => words[2].clone(),
            other => panic!("{other:?} is not a message"),
        };
        let heard = Vec::from_iter(self.world.take_raw(self.subscriber).into_iter().map(channel));
        let published = Vec::from_iter(self.published.iter().map(Reply::bulk));
        let is_open = self.world.is_open(self.subscriber);
        let is_fine = if is_open { heard == published } else { published.starts_with(&heard) };
        require(is_fine, "messages", || format!("{heard:?} came of {published:?}"))?;
        Ok(if is_open { Fate::GotAll } else { Fate::Disconnected })
    }
}

fn slot_of(channel: &str) -> SlotSet {
    SlotSet::from_iter([cluster::slot_of(channel.as_bytes())])
}

/// The subscriber's node keeps the old file, while a channel's slot moves to a new shard.
pub fn old_file(plan: Plan) -> Verdict<Fate> {
    let mut scene = Scene::new(plan)?;
    scene.add_shard(1..3)?;
    let channel = scene.channel(0);
    scene.publish(1, &channel)?;
    scene.move_slots(0, 1, slot_of(&channel))?;
    let fate = scene.end()?;
    let refusal = scene.call(0, "SUBSCRIBE c")?;
    assert!(matches!(refusal, Reply::Error(text) if text.contains("cluster file is out of date")));
    assert!(scene.world.reload(0));
    assert!(!scene.call(0, "SUBSCRIBE c")?.is_error());
    Ok(fate)
}

/// A new shard publishes before the subscriber's node can reach it.
pub fn new_shard_out_of_reach(plan: Plan) -> Verdict<Fate> {
    let mut scene = Scene::new(plan)?;
    scene.add_shard(0..3)?;
    scene.cut_off(0);
    let channel = scene.channel(0);
    scene.move_slots(0, 1, slot_of(&channel))?;
    scene.publish(1, &channel)?;
    scene.world.heal();
    scene.end()
}

#[derive(Clone, Copy, PartialEq)]
pub enum Outage {
    None,
    EndsBeforeRemoval,
    LastsUntilRemoval,
}

/// A shard publishes, is drained, closed and removed. The subscriber's node may not hear it meanwhile.
pub fn removal(plan: Plan, outage: Outage) -> Verdict<Fate> {
    let mut scene = Scene::new(plan)?;
    if outage != Outage::None {
        scene.cut_off(0);
    }
    scene.publish(1, &scene.channel(1))?;
    scene.close_shard()?;
    if outage == Outage::EndsBeforeRemoval {
        scene.world.heal();
        scene.world.run_for(4 * SECOND)?;
    }
    scene.world.remove_shard(1);
    (0..6).for_each(|node| assert!(scene.world.reload(node)));
    scene.publish(1, &scene.channel(1))?;
    let fate = scene.end()?;
    let began = scene.world.now();
    assert!(!scene.call(0, "SUBSCRIBE c")?.is_error());
    assert!(scene.world.now() < began + SECOND / 2, "it waited for the removed shard");
    Ok(fate)
}

/// A message is on its way to a shard for as long as it takes to drain and close that.
pub fn late_publisher(plan: Plan) -> Verdict<Fate> {
    let mut scene = Scene::new(plan)?;
    let (channel, publisher) = (scene.channel(1), scene.world.connect_raw(2));
    scene.call_on(publisher, "WB.HOLD 20000")?;
    scene.publish(2, &channel)?;
    scene.cut_off(2);
    scene.world.send_raw(publisher, &[format!("PUBLISH {channel} m")]);
    scene.close_shard()?;
    scene.world.heal();
    assert!(!scene.await_reply(publisher)?.is_error());
    scene.published.push(channel);
    scene.end()
}

#[derive(Clone, Copy)]
pub enum Return {
    OldDisks,
    Restored,
    Formed,
}

/// A shard publishes, and goes back in time before the subscriber's node has fetched the message.
pub fn shard_goes_back(plan: Plan, how: Return) -> Verdict<Fate> {
    let mut scene = Scene::new(plan)?;
    let disks = match how {
        Return::OldDisks => scene.world.copy_shard(1),
        Return::Formed => scene.world.formed(1),
        Return::Restored => {
            let backup = scene.world.save(&[0, 1])?.expect("all replicas are up");
            scene.world.restored(1, &backup, Some((&[1], &backup)))
        }
    };
    scene.world.run_for(2 * SECOND)?;
    scene.cut_off(0);
    scene.publish(1, &scene.channel(1))?;
    scene.world.stop_shard(1);
    scene.world.put_in(disks);
    scene.world.start_shard(1);
    scene.world.heal();
    let fate = scene.end()?;
    assert!(!scene.call(0, "SUBSCRIBE c")?.is_error());
    Ok(fate)
}

#[test]
fn a_subscriber_is_disconnected_if_a_shard_may_have_lost_messages_by_going_back() {
    for how in [Return::OldDisks, Return::Restored, Return::Formed] {
        assert_eq!(shard_goes_back(plan(2), how), Ok(Fate::Disconnected));
    }
}

#[test]
fn a_subscriber_outlasts_a_restart_of_each_replica_in_turn() -> Verdict {
    let mut scene = Scene::new(plan(2))?;
    for node in 3..6 {
        scene.world.crash(node, Crash::Kill);
        scene.world.start(node);
        scene.wait_until(|it| it.replicas().filter(|(_, it)| it.is_serving()).count() == 6)?;
        scene.publish(1, &scene.channel(1))?;
    }
    assert_eq!(scene.end()?, Fate::GotAll);
    Ok(())
}

#[test]
fn a_node_whose_file_lacks_a_shard_has_no_subscribers_until_it_reloads() {
    assert_eq!(old_file(plan(1)), Ok(Fate::Disconnected));
}

#[test]
fn a_subscriber_gets_the_first_messages_of_a_new_shard() {
    assert_eq!(new_shard_out_of_reach(plan(1)), Ok(Fate::GotAll));
}

#[test]
fn a_subscriber_outlasts_a_shard_unless_its_node_has_missed_the_last_messages() {
    assert_eq!(removal(plan(2), Outage::None), Ok(Fate::GotAll));
    assert_eq!(removal(plan(2), Outage::EndsBeforeRemoval), Ok(Fate::GotAll));
    assert_eq!(removal(plan(2), Outage::LastsUntilRemoval), Ok(Fate::Disconnected));
}

#[test]
fn a_message_for_a_closed_shard_is_published_in_another() {
    assert_eq!(late_publisher(plan(2)), Ok(Fate::GotAll));
}

#[test]
fn a_shard_that_is_in_the_file_and_not_started_holds_up_no_subscriber() -> Verdict {
    let mut scene = Scene::new(plan(1))?;
    scene.world.add_shard(vec![3, 4, 5]);
    assert!((0..3).all(|node| scene.world.reload(node)));
    let began = scene.world.now();
    assert!(!scene.call(1, "SUBSCRIBE c")?.is_error());
    assert!(scene.world.now() < began + SECOND / 2);
    assert_eq!(scene.end()?, Fate::GotAll);
    Ok(())
}

/// Seed 21916: the read waited for a replica of the removed shard, and got `TRYAGAIN`.
#[test]
fn a_read_of_all_keys_outlasts_a_shard_that_is_removed_under_it() -> Verdict {
    let mut scene = Scene::new(plan(2))?;
    assert_eq!(scene.call(0, &format!("SET {}key 1", scene.channel(1)))?, Reply::OK);
    scene.move_slots(1, 0, scene.world.freshest(1).unwrap().owned_slots().clone())?;
    scene.cut_off(0);
    let reader = scene.world.connect_raw(0);
    scene.world.send_raw(reader, &["DBSIZE".into()]);
    assert_eq!(scene.call(1, "WB.MOVE CLOSE 1")?, Reply::OK);
    scene.wait_until(|it| it.replicas().all(|(_, it)| it.can_spare(ShardId(1))))?;
    assert_eq!(scene.world.unanswered(reader), 1);
    scene.world.remove_shard(1);
    assert!(scene.world.reload(0));
    assert_eq!(scene.await_reply(reader)?, Reply::Integer(1));
    Ok(())
}
