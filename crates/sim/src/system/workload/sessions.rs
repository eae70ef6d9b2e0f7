//! Sessions that expire, and listeners to their keyspace notifications. All that they see goes into `History::sessions`.

use std::time::Duration;

use super::line::{Heard, Line};
use crate::dice::Dice;
use crate::system::history::{Answer, ConnectionId};
use crate::system::troubles::Span;
use crate::system::{Feature, Verdict, World};

/// A key that is set once, with a life. Its name ends with its place in [`SessionLog::sessions`].
#[derive(Clone, Debug)]
pub struct Session {
    pub life: Duration,
    pub sent: Duration,
    pub answer: Option<(Duration, Answer)>,
}

#[derive(Clone, Debug)]
pub struct Listener {
    pub connection: ConnectionId,
    pub begun: Duration,
    /// Each notification: when it came, its session and its event.
    pub events: Vec<(Duration, usize, String)>,
}

#[derive(Clone, Default)]
pub struct SessionLog {
    /// From the `CONFIG SET` that succeeded to its reply.
    pub configured: Option<Span>,
    pub sessions: Vec<Session>,
    pub listeners: Vec<Listener>,
}

enum Sent {
    Setting(Duration),
    Session(usize),
}

pub struct Sessions {
    dice: Dice,
    tags: Vec<String>,
    writer: Option<Line<Sent>>,
    /// Each with its place in the log, once it has been confirmed.
    listeners: [Option<(Line<()>, Option<usize>)>; 2],
}

impl Sessions {
    /// Turns the notifications on before the faults begin, if the cluster is up by then.
    pub fn new(world: &mut World, dice: Dice) -> Verdict<Option<Sessions>> {
        if !world.plan().features.contains(Feature::Notifications) {
            return Ok(None);
        }
        let tags = world.plan().used_tags().collect();
        let mut sessions = Sessions { dice, tags, writer: None, listeners: [None, None] };
        let connection = sessions.write(world);
        world.run_until(Duration::from_secs(1), |it| it.unanswered(connection) == 0)?;
        Ok(Some(sessions))
    }

    pub fn poll(&mut self, world: &mut World) {
        self.watch(world);
        if self.dice.chance(0.04) {
            self.write(world);
        }
        for listener in &mut self.listeners {
            let is_open = listener.as_ref().is_some_and(|(line, _)| world.is_open(line.connection));
            if !is_open && self.dice.chance(0.05) {
                let mut line = Line::open(self.dice.below(world.plan().nodes()), world);
                line.send(
                    &[format!("PSUBSCRIBE __keyspace@{}__:s:*", world.plan().database)],
                    Some(()),
                    world,
                );
                *listener = Some((line, None));
            }
        }
    }

    /// Records all that has come.
    pub fn watch(&mut self, world: &mut World) {
        for (at, heard, answer) in self.writer.as_mut().map(|it| it.hear(world)).unwrap_or_default()
        {
            let log = &mut world.history.sessions;
            match heard {
                Heard::Reply(Sent::Setting(sent)) if answer.code().is_none() => {
                    log.configured = Some(sent..at)
                }
                Heard::Reply(Sent::Session(number)) => {
                    log.sessions[number].answer = Some((at, answer))
                }
                _ => {}
            }
        }
        for (line, place) in self.listeners.iter_mut().flatten() {
            for (at, heard, answer) in line.hear(world) {
                let all = &mut world.history.sessions.listeners;
                match (heard, answer.items()) {
                    (Heard::Push, [_, _, channel, event]) => {
                        let channel = channel.to_string();
                        let number = channel.rsplit('}').next().and_then(|it| it.parse().ok());
                        let event = (at, number.expect("it names a session"), event.to_string());
                        all[place.expect("it has been confirmed")].events.push(event);
                    }
                    (_, []) => {}
                    _ => {
                        *place = Some(all.len());
                        all.push(Listener {
                            connection: line.connection,
                            begun: at,
                            events: Vec::new(),
                        });
                    }
                }
            }
        }
    }

    fn write(&mut self, world: &mut World) -> ConnectionId {
        self.writer.take_if(|it| !world.is_open(it.connection));
        let line = self
            .writer
            .get_or_insert_with(|| Line::open(self.dice.below(world.plan().nodes()), world));
        let (now, log) = (world.now(), &mut world.history.sessions);
        if log.configured.is_some() && line.unanswered() < 20 {
            let (number, life) = (log.sessions.len(), self.dice.millis(&[300, 600, 1500]));
            log.sessions.push(Session { life, sent: now, answer: None });
            let tag = &self.tags[self.dice.below(self.tags.len())];
            let set = format!("SET s:{tag}{number} 1 PX {}", life.as_millis());
            line.send(&[set], Some(Sent::Session(number)), world);
        } else if log.configured.is_none() && line.unanswered() <= 2 {
            let set =
                format!("CONFIG SET notify-keyspace-events {}", self.dice.pick(&["Kg$x", "KEA"]));
            line.send(&[set], Some(Sent::Setting(now)), world);
        }
        line.connection
    }
}
