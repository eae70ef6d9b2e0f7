//! Carries the question for [`LoneTakes`] from a search's thread to the gateway's loop.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cluster::SlotSet;
use gateway::Gateway;
use wire::LoneTakes;

use crate::news::Desk;
use crate::news::message::{Answer, Ask, Takes};

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const WAITING_MAX: usize = 16;

type Request = (SlotSet, mpsc::Sender<Vec<LoneTakes>>);

#[derive(Clone)]
pub struct TakesAsker(mpsc::SyncSender<Request>);

pub struct TakesAnswerer(mpsc::Receiver<Request>);

/// The desk takes the question too, since a node that is only a gateway has no transfer link.
pub(crate) fn takes_channel(desk: &Desk) -> (TakesAsker, TakesAnswerer) {
    let (sender, receiver) = mpsc::sync_channel(WAITING_MAX);
    let (asker, started) = (TakesAsker(sender.clone()), Instant::now());
    desk.add_handler(move |ask| {
        let Ask::Takes(slots) = ask else { return None };
        let running_ms = started.elapsed().as_millis() as u64;
        let answer = |takes| Answer::Takes(Takes { takes, running_ms });
        Some(asker.ask(slots).map_or_else(Answer::from, answer))
    });
    (TakesAsker(sender), TakesAnswerer(receiver))
}

impl TakesAsker {
    pub(super) fn ask(&self, slots: &SlotSet) -> Result<Vec<LoneTakes>> {
        let (sender, answer) = mpsc::channel();
        // A request that finds no room is dropped, which ends the wait below.
        drop(self.0.try_send((slots.clone(), sender)));
        answer.recv_timeout(ANSWER_WITHIN).context("its gateway does not answer")
    }
}

impl TakesAnswerer {
    pub(crate) fn tick(&self, gateway: &Gateway) {
        for (slots, answer) in self.0.try_iter() {
            _ = answer
                .send(gateway.lone_takes().filter(|it| slots.contains(it.slot as u16)).collect());
        }
    }
}
