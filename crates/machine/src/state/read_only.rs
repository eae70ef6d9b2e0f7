//! A transaction that only reads the keys that it names. It needs no log, since one state answers all its commands.

use bytes::Bytes;
use cluster::Database;
use keyspace::{Meter, Reading};
use resp::{Args, Reply};
use timestamp::Time;

use super::State;
use super::execute::NOT_EVERYWHERE;

pub fn keys_of_all(commands: &[Args]) -> impl Iterator<Item = &Bytes> {
    commands.iter().flat_map(|args| keyspace::lookup(&args[0]).map(|it| it.keys(args))).flatten()
}

impl State {
    pub(super) fn read_together(
        &self,
        (database, time): (Database, Time),
        commands: &[Args],
        salt: u64,
        meter: &Meter,
    ) -> Reading {
        let (time, mut replies) = (time.max(self.tables.stamp), Vec::with_capacity(commands.len()));
        let (mut stamp, mut expires, mut is_repeatable) = (Time::ZERO, Time::MAX, true);
        let mut counts_time = false;
        for args in commands.iter().take_while(|_| meter.check().is_ok()) {
            let Some(command) = keyspace::lookup_at(self.level(), &args[0]) else {
                replies.push(meter.refuse(NOT_EVERYWHERE));
                continue;
            };
            let reading = self.keyspace.read_metered(database, command, args, time, salt, meter);
            (stamp, expires) = (stamp.max(reading.stamp), expires.min(reading.expires));
            is_repeatable &= reading.is_repeatable;
            counts_time |= reading.counts_time;
            replies.push(reading.reply);
        }
        let reply = meter.check().map_or_else(|it| meter.reply_for(it), |()| Reply::Array(replies));
        Reading {
            reply,
            stamp,
            expires,
            is_repeatable,
            counts_time,
            told_time: None,
            work: meter.work(),
        }
    }
}
