//! What a holder does about seats, off the threads that serve, and what it does once it has lost its own.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::{io, thread};

use cluster::{Config, NodeId};
use host::seats::{Cause, SeatEvent};
use tracing::info;

use super::news_of;
use crate::Wake;
use crate::clock::Clock;
use crate::news::Desk;
use crate::news::message::{Answer, Ask};
use crate::sequel::{Leaver, Then};
use crate::serve::SharedReplicas;
use crate::storage;

/// `None` ends the thread of [`follow_events`].
pub type Events = mpsc::Sender<Option<SeatEvent>>;

/// From now on the replicas answer the calls of spares and operators. `wake` is theirs.
pub fn answer_calls(desk: &Desk, replicas: Arc<SharedReplicas>, clock: Clock, wake: Wake) {
    desk.add_handler(move |ask| {
        let Ask::Seat(call) = ask else { return None };
        let reply = replicas.lock().answer_call(clock.mono(), (**call).clone());
        wake();
        Some(Answer::Seat(reply))
    });
}

pub fn follow_events(
    desk: Arc<Desk>,
    events: mpsc::Receiver<Option<SeatEvent>>,
    leaver: Leaver,
) -> io::Result<thread::JoinHandle<()>> {
    thread::Builder::new().name("seat".into()).spawn(move || {
        while let Ok(Some(event)) = events.recv() {
            match event {
                SeatEvent::Publish(holder) => {
                    let seats = desk.config().nodes;
                    let seat = seats.get(holder.seat().0).map(|it| &it.name[..]);
                    let (node, generation) = (&holder.node.name, holder.generation);
                    let event = if holder.is_settled { "settled" } else { "appointed" };
                    info!(seat, node, generation, event, "a seat has a new holder");
                    // The desk logs a failure, and passes the news on regardless.
                    _ = desk.publish(&news_of(&holder));
                }
                SeatEvent::StepAside => {
                    info!(event = "stepping_aside", "a spare is ready to take this node's seat");
                    leaver.leave(Then::StepAside);
                }
            }
        }
    })
}

/// The seat that the node of this name holds, and its generation there.
pub fn tenure(config: &Config, name: &str) -> Option<(NodeId, u32)> {
    let seat = config.seat_of(name, storage::has_data_of(config, name))?;
    Some((seat, config.nodes[seat].generation))
}

/// Exchanges news with the holders of the seat's other replicas, all at once. Each sends a word as it ends.
pub fn tell_peers(desk: &Arc<Desk>, seat: NodeId) -> mpsc::Receiver<()> {
    let (config, (done, ends)) = (desk.config(), mpsc::channel());
    let peers = config.nodes[seat].shards.iter().flat_map(|&shard| config.hosts(shard));
    let mut names = BTreeSet::from_iter(peers.map(|&peer| config.holder_name(peer).to_owned()));
    names.remove(desk.name());
    for name in names {
        let (desk, done) = (desk.clone(), done.clone());
        // Without this, the news takes a few seconds longer.
        _ = thread::Builder::new().name("news-call".into()).spawn(move || {
            _ = desk.tell(&name);
            _ = done.send(());
        });
    }
    ends
}

/// Asks the peers of a node that has retired from a tenure who has its seat now.
pub fn look_into_retirement(desk: &Arc<Desk>, ended: (NodeId, u32)) -> Cause {
    let is_explained = |()| tenure(&desk.config(), desk.name()) != Some(ended);
    match is_explained(()) || tell_peers(desk, ended.0).iter().any(is_explained) {
        true => Cause::Start,
        false => Cause::Retired,
    }
}
