//! The clients' side of each [`Plot`]. A story has keys of its own, and is recorded as one entry.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::session::{Session, Style};
use crate::history::Outcome;
use crate::record::{Answer, Ask, Entry, Plot, Story};

/// So many clients send so many commands each to a small key.
const SMALL_KEY_CLIENTS: usize = 4;
const SMALL_KEY_COMMANDS: usize = 7;
/// The same for keys in different shards.
const ACROSS_CLIENTS: usize = 3;
const ACROSS_REQUESTS: usize = 6;
const MESSAGES: usize = 8;
const SCANNED_KEYS: usize = 100;
/// On a busy machine one scan can outlast a short run. So a scan that has begun may go on for this long after the run.
const SCAN_OVERTIME: Duration = Duration::from_secs(30);

impl Session<'_> {
    /// `play` returns what the story was about.
    pub fn tell(&mut self, play: fn(&mut Self) -> Plot) {
        self.story = Some(Vec::new());
        let plot = play(self);
        let batches = self.story.take().unwrap_or_default();
        self.stage.load.recorder.add(&Entry::Story(Story { plot, batches }));
    }

    /// The key is in the slot of one of the groups, and moves with it.
    fn story_key(&mut self) -> String {
        let group = self.stage.groups.choose(&mut self.random).expect("there are groups");
        format!("{group}story.{}", self.unique())
    }

    fn call(&mut self, command: String) -> Answer {
        self.send(vec![command]).remove(0)
    }

    /// Reads the story's end, and then deletes its keys.
    fn conclude(&mut self, reads: &[String], keys: &[&String]) {
        for read in reads {
            (0..20).find(|_| self.call(read.clone()).is_success());
        }
        self.send(keys.iter().map(|key| format!("DEL {key}")).collect());
    }

    fn join(&mut self, mut helper: Session) {
        self.story.get_or_insert_default().extend(helper.story.take().unwrap_or_default());
    }

    pub fn share_small_key(&mut self) -> Plot {
        let (key, is_list) = (&self.story_key(), self.one_in(2));
        let commands: &[&str] = match is_list {
            true => &[
                "LRANGE # 0 -1",
                "LLEN #",
                "RPUSH # $",
                "LPUSH # $",
                "LPOP #",
                "RPOP #",
                "BLPOP # 0.2",
            ],
            false => &["GET #", "GET #", "SET # $", "GETSET # $", "SETNX # $", "GETDEL #"],
        };
        let play = |helper: &mut Session| {
            for _ in 0..SMALL_KEY_COMMANDS {
                let pick = helper.random.random_range(0..commands.len());
                let text = commands[pick].replace('#', key).replace('$', &helper.unique());
                let ask = if pick < 2 { Ask::Read(text) } else { Ask::Write(text) };
                // Each write in doubt doubles the orders that the judge must try.
                if !helper.send(vec![ask]).iter().all(|got| got.is_success() || got.is_refusal()) {
                    break;
                }
            }
        };
        let mut helpers = Vec::from_iter((0..SMALL_KEY_CLIENTS).map(|index| {
            self.helper(Style::Hopping, index % 2 == 1 && !self.stage.maps.is_empty())
        }));
        thread::scope(|scope| helpers.iter_mut().for_each(|it| drop(scope.spawn(|| play(it)))));
        helpers.into_iter().for_each(|helper| self.join(helper));
        self.conclude(&[commands[0].replace('#', key)], &[key]);
        Plot::SmallKey
    }

    /// Each request names at least two of three keys. Those are in as many shards as there are.
    pub fn write_across_shards(&mut self) -> Plot {
        let groups = &self.stage.groups;
        let first = self.random.random_range(0..groups.len());
        let keys = [0, 2, 4].map(|it| &groups[(first + it) % groups.len()]);
        let keys = keys.map(|group| format!("{group}story.{}", self.unique()));
        let play = |helper: &mut Session| {
            // Each write in doubt doubles the orders that the judge must try.
            (0..ACROSS_REQUESTS).any(|_| helper.ask_across(keys.clone()) == Some(Outcome::Unknown))
        };
        let mut helpers = [(); ACROSS_CLIENTS].map(|()| self.helper(Style::Hopping, false));
        thread::scope(|scope| helpers.iter_mut().for_each(|it| drop(scope.spawn(|| play(it)))));
        helpers.into_iter().for_each(|helper| self.join(helper));
        self.conclude(&[format!("MGET {}", keys.join(" "))], &keys.each_ref());
        Plot::Across
    }

    fn ask_across(&mut self, mut keys: [String; 3]) -> Option<Outcome> {
        keys.shuffle(&mut self.random);
        let ([a, b, c], value) = (keys, self.unique());
        let set = format!("MSET {b} {value} {c} {value}");
        let got = match self.random.random_range(0..8) {
            0 | 1 => self.call(format!("MGET {a} {b} {c}")),
            2 => self.call(set),
            3 => self.call(format!("{set} {a} {value}")),
            4 => self.call(format!("DEL {a} {b}")),
            5 | 6 => self.call(format!("RENAME {a} {b}")),
            _ => {
                let look = format!("MGET {a} {b}");
                let looked =
                    self.send(vec![format!("WATCH {a}"), format!("WATCH {b}"), look.clone()]);
                if !looked.iter().all(Answer::is_success) {
                    self.disconnect();
                    return Some(Outcome::Refused);
                }
                self.send_on_same(vec![Ask::Transaction { guard: None, commands: vec![look, set] }])
                    .remove(0)
            }
        };
        got.outcome()
    }

    /// A long life outlasts the pause with which the cluster's clock leaps, and so notices a leap.
    pub fn watch_expiry(&mut self) -> Plot {
        let lives = if self.one_in(3) { 8000..16_000 } else { 500..3500 };
        let (key, life) = (self.story_key(), self.random.random_range(lives));
        if self.call(format!("SET {key} held PX {life}")).is_success() {
            let (end, mut is_there) = (Instant::now() + Duration::from_millis(life + 500), true);
            // It is watched for as long as it lasts, so that the record shows how late it went.
            while (Instant::now() < end || is_there) && !self.stage.is_over() {
                is_there &= self.call(format!("GET {key}")) != Answer::Nil;
                self.rest(60);
            }
        }
        Plot::Expiry
    }

    /// Carries one cursor from node to node, or asks each master as a cluster client does.
    pub fn scan(&mut self) -> Plot {
        let prefix = format!("scanned.{}.", self.unique());
        let keys = Vec::from_iter((0..SCANNED_KEYS).map(|index| format!("{prefix}{index}")));
        self.send(keys.iter().map(|key| format!("SET {key} 1")).collect());
        let map = self.stage.maps.choose(&mut self.random).filter(|_| self.one_in(2));
        let masters: BTreeSet<Option<usize>> = (keys.iter())
            .map(|key| map.map(|map| map.node_for(&Ask::Read(format!("GET {key}")))))
            .collect();
        let mut scanner = self.helper(Style::Hopping, map.is_some());
        let (stage, mut run_ended) = (self.stage, None);
        // Someone else's cluster may hold too many keys for a scan to end.
        let overtime = if stage.load.knows_faults { SCAN_OVERTIME } else { Duration::ZERO };
        for &master in &masters {
            let mut cursor = "0".to_owned();
            while !stage.is_over()
                || run_ended.get_or_insert_with(Instant::now).elapsed() < overtime
            {
                let page = vec![format!("SCAN {cursor} MATCH {prefix}* COUNT 30")];
                let replies = match master {
                    Some(node) => scanner.send_to(node, page),
                    None => scanner.send(page),
                };
                match replies[0].items() {
                    [Answer::Text(next), _] if next != "0" => cursor.clone_from(next),
                    [] if master.is_none() => {}
                    _ => break,
                }
                scanner.rest(20);
            }
        }
        self.join(scanner);
        self.conclude(&[], &Vec::from_iter(&keys));
        self.rest(500);
        Plot::Scan { walks: masters.len() }
    }

    /// Parks on a list until the timeout, which in an outage leaves the pop in doubt. It then writes
    /// elsewhere, looks at the list, and has it pushed to. The push is held, to land as the outage ends.
    pub fn give_up_waiting(&mut self) -> Plot {
        let (key, elsewhere) = (self.story_key(), self.story_key());
        let (moved, timeout) =
            (format!("{key}.moved"), [0.2, 0.7, 1.5][self.random.random_range(0..3)]);
        let (pop, look) = match self.one_in(2) {
            true => (format!("BLPOP {key} {timeout}"), format!("LLEN {key}")),
            false => {
                (format!("BLMOVE {key} {moved} LEFT RIGHT {timeout}"), format!("LLEN {moved}"))
            }
        };
        let (write, push) = (format!("SET {elsewhere} 1"), format!("RPUSH {key} item"));
        // Some pushes race with the pop, and the others wait for the write.
        let patience = if self.one_in(2) { self.random.random_range(0..5000) } else { 3_600_000 };
        let (mut pusher, (has_written, wait)) =
            (self.helper(Style::Held, false), mpsc::channel::<()>());
        thread::scope(|scope| {
            let pusher = &mut pusher;
            scope.spawn(move || {
                let _ = wait.recv_timeout(Duration::from_millis(patience));
                pusher.call(push)
            });
            let pipeline = if self.one_in(2) { vec![pop] } else { vec![pop, write.clone()] };
            let mut written = self.send(pipeline).into_iter().nth(1);
            while matches!(written, None | Some(Answer::Error(_))) && !self.stage.is_over() {
                written = self.send_on_same(vec![write.clone()]).pop();
            }
            drop(has_written);
            self.send_on_same(vec![look]);
        });
        self.join(pusher);
        self.rest(300);
        self.conclude(&[format!("LRANGE {key} 0 -1")], &[&key, &moved, &elsewhere]);
        Plot::LatePop
    }

    /// Hangs up on a pop, requeues or drops its item from the ledger, and repeats a `WB.ONCE`.
    pub fn settle_lost_pop(&mut self) -> Plot {
        let (key, is_once) = (self.story_key(), !self.one_in(3));
        let once = if is_once { format!("WB.ONCE {} ", self.unique()) } else { String::new() };
        let (pop, list) = (format!("{once}LPOP {key}"), format!("WB.UNCLAIMED {key}"));
        if self.call(format!("RPUSH {key} item")).is_success() {
            self.send_and_hang_up(vec![pop.clone()]);
            for _ in (0..12).take_while(|_| !self.stage.is_over()) {
                thread::sleep(Duration::from_millis(500));
                let entries = self.call(list.clone());
                let Some([id, ..]) = entries.items().first().map(Answer::items) else { continue };
                let verb = if self.one_in(4) { "WB.DROP" } else { "WB.REQUEUE" };
                self.call(format!("{verb} {key} {id}"));
                if is_once {
                    self.call(pop);
                }
                break;
            }
        }
        self.conclude(&[format!("LRANGE {key} 0 -1"), list], &[&key]);
        Plot::LostPop
    }

    /// The messages wait in the subscriber's socket until it has unsubscribed.
    pub fn hear_messages(&mut self) -> Plot {
        let (channel, mut subscriber) = (self.story_key(), self.helper(Style::Steady, false));
        if subscriber.subscribe(&channel) {
            for number in (0..MESSAGES).take_while(|_| !self.stage.is_over()) {
                self.call(format!("PUBLISH {channel} m{number}"));
            }
            subscriber.unsubscribe(&channel);
        }
        self.join(subscriber);
        Plot::Messages
    }

    /// Empties the cluster in the middle of a pipeline, and reads what that left.
    pub fn flush(&mut self) -> Plot {
        let keys = Vec::from_iter((0..self.random.random_range(1..12)).map(|_| self.story_key()));
        let mut pipeline = Vec::from_iter(keys.iter().map(|key| format!("SET {key} 1")));
        pipeline.insert(self.random.random_range(0..=keys.len()), "FLUSHALL".into());
        self.send(pipeline);
        self.call(format!("MGET {}", keys.join(" ")));
        self.rest(1000);
        Plot::Flush
    }

    /// Keeps the logs moving, so that checkpoints are frequent.
    pub fn add_ballast(&mut self) -> Plot {
        let sets = self.stage.groups.iter().map(|group| format!("SET {group}ballast ballast*2000"));
        self.send(sets.collect());
        Plot::Ballast
    }
}
