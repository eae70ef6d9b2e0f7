//! A raw connection, whose owner says what each reply will mean.

use std::collections::VecDeque;
use std::time::Duration;

use super::broadcast::is_message;
use crate::system::World;
use crate::system::history::{Answer, ConnectionId};

pub struct Line<T> {
    pub connection: ConnectionId,
    awaited: VecDeque<Option<T>>,
}

pub enum Heard<T> {
    Reply(T),
    Push,
}

impl<T> Line<T> {
    /// It speaks RESP3, and is in the plain clients' database.
    pub fn open(node: usize, world: &mut World) -> Line<T> {
        let mut line = Line { connection: world.connect_raw(node), awaited: VecDeque::new() };
        line.send(&["HELLO 3".into(), format!("SELECT {}", world.plan().database)], None, world);
        line
    }

    pub fn is_idle(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn unanswered(&self) -> usize {
        self.awaited.len()
    }

    /// Only the last command's reply has a meaning.
    pub fn send(&mut self, commands: &[String], meaning: Option<T>, world: &mut World) {
        self.awaited.extend(commands[1..].iter().map(|_| None).chain([meaning]));
        world.send_raw(self.connection, commands);
    }

    pub fn hear(&mut self, world: &mut World) -> Vec<(Duration, Heard<T>, Answer)> {
        let heard = world.take_raw(self.connection).into_iter().filter_map(|(at, reply)| {
            let heard = match is_message(&reply) {
                true => Heard::Push,
                false => Heard::Reply(self.awaited.pop_front().expect("no reply comes unasked")?),
            };
            Some((at, heard, Answer::new(reply, str::to_owned)))
        });
        heard.collect()
    }
}
