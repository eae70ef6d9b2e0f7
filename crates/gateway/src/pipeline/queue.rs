//! A connection's unanswered commands in the order sent, and the memory that they hold.

use std::collections::VecDeque;
use std::ops::Range;

use super::command::Command;

/// A queue that grew beyond this gives its memory back once it is empty.
const IDLE_CAPACITY: usize = 64;

/// A queue that grew beyond this shrinks once most of it has been answered. It may never empty, since
/// its last command may be a blocking pop.
const LARGE_CAPACITY: usize = 4096;

/// Commands are numbered from 0 in the order of their arrival.
#[derive(Default)]
pub struct Queue {
    commands: VecDeque<Command>,
    /// The number of the oldest command.
    head: u64,
    /// The number of the next command to send. Commands are sent in order.
    cursor: u64,
    /// One past the number of the last write.
    writes_end: u64,
    request_bytes: usize,
    /// The part of `request_bytes` that is at or behind the cursor.
    unsent_bytes: usize,
    reply_bytes: usize,
    /// All that the cursor has ever passed.
    sent_bytes: u64,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn len(&self) -> usize {
        self.commands.len()
    }

    pub fn head(&self) -> u64 {
        self.head
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    /// The number that the next command will get.
    pub fn tail(&self) -> u64 {
        self.head + self.commands.len() as u64
    }

    pub fn writes_end(&self) -> u64 {
        self.writes_end
    }

    pub fn bytes(&self) -> usize {
        self.request_bytes + self.reply_bytes
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn reply_bytes(&self) -> usize {
        self.reply_bytes
    }

    pub fn get(&self, number: u64) -> Option<&Command> {
        self.commands.get(number.checked_sub(self.head)? as usize)
    }

    /// The command with this number, which must be in the queue.
    pub fn at(&self, number: u64) -> &Command {
        &self.commands[(number - self.head) as usize]
    }

    pub fn last(&self) -> Option<&Command> {
        self.commands.back()
    }

    /// The commands with these numbers, as far as they are in the queue.
    pub fn range(&self, numbers: Range<u64>) -> impl DoubleEndedIterator<Item = &Command> {
        let position = |number: u64| (number.clamp(self.head, self.tail()) - self.head) as usize;
        self.commands.range(position(numbers.start)..position(numbers.end.max(numbers.start)))
    }

    /// Returns the command's number.
    #[inline]
    pub fn push(&mut self, command: Command) -> u64 {
        let number = self.tail();
        if command.plan().is_write() {
            self.writes_end = number + 1;
        }
        let request_bytes = command.request_bytes();
        self.request_bytes += request_bytes;
        self.unsent_bytes += request_bytes;
        self.reply_bytes += command.reply_bytes();
        self.commands.push_back(command);
        number
    }

    /// The only way to change a command, so that the totals stay true.
    #[inline]
    pub fn update<R>(&mut self, number: u64, change: impl FnOnce(&mut Command) -> R) -> R {
        let command = &mut self.commands[(number - self.head) as usize];
        self.reply_bytes -= command.reply_bytes();
        let result = change(command);
        self.reply_bytes += command.reply_bytes();
        result
    }

    /// As [`Queue::update`], for a change to the size of an unsent command.
    pub fn replan(&mut self, number: u64, change: impl FnOnce(&mut Command)) {
        assert!(number >= self.cursor);
        let before = self.at(number).request_bytes();
        self.update(number, change);
        let after = self.at(number).request_bytes();
        self.request_bytes = self.request_bytes + after - before;
        self.unsent_bytes = self.unsent_bytes + after - before;
    }

    pub fn advance_cursor(&mut self) {
        let bytes = self.at(self.cursor).request_bytes();
        self.unsent_bytes -= bytes;
        self.sent_bytes += bytes as u64;
        self.cursor += 1;
    }

    /// Starts sending again from the head. The commands below `answers_end` keep any answer that they have.
    pub fn rewind(&mut self, answers_end: u64) {
        for number in self.head..self.cursor {
            if number >= answers_end || !self.at(number).is_answered() {
                self.update(number, Command::rewind);
            }
        }
        self.cursor = self.head;
        self.unsent_bytes = self.request_bytes;
    }

    #[inline]
    pub fn pop(&mut self) -> Command {
        if self.cursor == self.head {
            self.advance_cursor();
        }
        let command = self.commands.pop_front().expect("the cursor is past the head");
        self.head += 1;
        self.request_bytes -= command.request_bytes();
        self.reply_bytes -= command.reply_bytes();
        if self.commands.capacity() > LARGE_CAPACITY.max(16 * self.len()) {
            self.commands.shrink_to(2 * self.len());
        }
        command
    }

    pub fn shrink(&mut self) {
        self.commands.shrink_to(IDLE_CAPACITY);
    }

    pub fn check_invariants(&self) {
        assert!((self.head..=self.tail()).contains(&self.cursor));
        let unsent = || self.range(self.cursor..self.tail());
        assert!(self.range(self.head..self.cursor).all(|command| !command.is_unsent()));
        assert!(unsent().all(|command| command.is_unsent() || command.is_answered()));
        assert_eq!(self.unsent_bytes, unsent().map(Command::request_bytes).sum());
        assert_eq!(self.request_bytes, self.commands.iter().map(Command::request_bytes).sum());
        assert_eq!(self.reply_bytes, self.commands.iter().map(Command::reply_bytes).sum());
        assert!(self.commands.iter().rev().skip(1).all(|command| !command.plan().is_barrier()));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::Arrival;
    use super::*;

    #[test]
    fn the_last_command_of_a_long_pipeline_does_not_keep_its_room() {
        let now = Duration::ZERO;
        let arrival = Arrival::at(now);
        let mut queue = Queue::default();
        for _ in 0..100_000 {
            queue.push(Command::replied(resp::Reply::OK, arrival, now));
        }
        while queue.len() > 1 {
            queue.pop();
        }
        assert!(queue.commands.capacity() < 10_000);
    }
}
