//! A new command or option must wait for its level. Otherwise the upgraded replicas of a shard would run
//! what the others refuse, and a job could be popped twice.

use std::collections::BTreeSet;

use bytes::Bytes;
use keyspace::{Command, Context, Keyspace, Level, Meter, commands, lookup};
use timestamp::Time;
use waybill_keyspace as keyspace;

use crate::generate::Generator;

/// For each released level, its commands with their options. These files never change.
const RELEASED: [(Level, &str); 4] = [
    (Level::FIRST, include_str!("syntax/level-1.txt")),
    (Level::SECOND, include_str!("syntax/level-2.txt")),
    // It brought no command or option.
    (Level::THIRD, include_str!("syntax/level-2.txt")),
    (Level::FOURTH, include_str!("syntax/level-4.txt")),
];

fn options_at(command: &Command, level: Level) -> BTreeSet<&str> {
    let is_later = |word: &str| command.later_options.iter().any(|it| it.0 == word && it.1 > level);
    let words = command.syntax.split([' ', '[', ']', '<', '>']);
    words.filter(|word| word.starts_with(char::is_uppercase) && !is_later(word)).collect()
}

/// A call with the option that the handler accepts at this level, if random ones find any.
fn call_accepted_at(level: Level, command: &Command, option: &str) -> Option<Vec<Bytes>> {
    let (mut generator, mut keyspace) = (Generator::new(1, "", false), Keyspace::new(0..16384));
    let mut run = |command, args: &[Bytes]| {
        let context = &mut Context { meter: Meter::at(level), ..Context::default() };
        keyspace.execute(command, args, Time::from_nanos(1), context)
    };
    (0..3000).find_map(|_| {
        let (other, args) = generator.command();
        // A shard of this level never runs a later command, so no key can hold what only that makes.
        if other.level <= level {
            run(other, &args);
        }
        let call = generator.call_of(command);
        // Where a word stands for a value it is no option, and any other word would do as well.
        let other_word = |arg: &Bytes| if arg == option { "?".into() } else { arg.clone() };
        let needs_it = run(command, &Vec::from_iter(call.iter().map(other_word))).is_error();
        (needs_it && !run(command, &call).is_error()).then_some(call)
    })
}

#[test]
fn whatever_a_release_lacked_has_a_later_level_in_the_table() {
    for (level, released) in RELEASED {
        for command in commands().iter().filter(|it| it.level <= level) {
            let words = [command.name].into_iter().chain(options_at(command, level));
            let line = Vec::from_iter(words).join(" ");
            assert!(
                released.lines().any(|it| it == line),
                "level {level} had no `{line}`: give the row a `level`, or the option a place in `later_options`"
            );
        }
    }
}

#[test]
fn an_option_is_refused_below_its_level() {
    for command in commands() {
        for &(option, Level(level)) in command.later_options {
            let accepted = call_accepted_at(Level(level - 1), command, option);
            assert_eq!(
                accepted, None,
                "the handler must ask `meter().level().reaches(Level({level}))`"
            );
        }
    }
    let unguarded = call_accepted_at(Level::FIRST, lookup(b"lpos").unwrap(), "MAXLEN");
    assert!(unguarded.is_some(), "the search would miss a forgotten guard");
}

/// A script can store a page, so every replica must end it alike. The frozen logs have only a set of packed integers.
#[test]
fn a_scan_of_up_to_128_members_has_one_page_at_every_level() {
    for level in [Level::FIRST, Level::SECOND, Level::THIRD] {
        for (add, scan) in [("sadd key", "sscan"), ("zadd key 1", "zscan")] {
            let mut keyspace = Keyspace::new(0..16384);
            let mut run = |line: String| {
                let args = Vec::from_iter(line.split(' ').map(|it| Bytes::from(it.to_owned())));
                let context = &mut Context { meter: Meter::at(level), ..Context::default() };
                keyspace.execute(lookup(&args[0]).unwrap(), &args, Time::from_nanos(1), context)
            };
            for count in 1..=129 {
                run(format!("{add} {count:x>100}"));
                let resp::Reply::Array(page) = run(format!("{scan} key 0 count 1")) else {
                    panic!("it is a page");
                };
                assert_eq!(page[0] == resp::Reply::bulk("0"), count <= 128, "{scan} of {count}");
            }
        }
    }
}
