//! Snapshots of a randomly changing keyspace, through checkpoints and through transfers.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cluster::{Database, SlotSet};
use keyspace::{Context, Keyspace};
use order::Time;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use store::{Options, SimulatedDisk};
use waybill_replica::checkpoint::{self, Capture, Recovered};
use waybill_replica::transfer::{self, Error, Piece, Receiver};
use waybill_replica::{Level, Payload, Snapshot, State, Tables};

const SLOTS: Range<u16> = 0..16384;
const COLD_KEYS: u64 = 3000;

struct History {
    keyspace: Keyspace,
    tables: Tables,
    time: Time,
    random: ChaCha8Rng,
}

impl History {
    fn new(seed: u64) -> History {
        History {
            keyspace: Keyspace::new(SLOTS),
            tables: Tables::default(),
            time: Time::from_nanos(1 << 40),
            random: SeedableRng::seed_from_u64(seed),
        }
    }

    /// It has cold keys in each slot that [`History::advance`] changes.
    fn with_cold_keys(seed: u64, level: Level) -> History {
        let mut state = State::new(SLOTS, Keyspace::new(SLOTS), Tables::default());
        let rise = Payload { level: level.0, ..Payload::empty() };
        state.apply(Time::from_nanos(1), prost::Message::encode_to_vec(&rise).into());
        assert_eq!(state.tables.levels.in_force(), level);
        let mut history = History { tables: state.tables, ..History::new(seed) };
        history.write_cold_keys(0..COLD_KEYS);
        history
    }

    fn write_cold_keys(&mut self, keys: Range<u64>) {
        keys.for_each(|key| {
            self.run(&format!("SET {{{}}}cold{key} {:0500}", key % 30, self.time.nanos()))
        });
    }

    fn run(&mut self, command: &str) {
        self.run_in(Database::ZERO, command);
    }

    fn run_in(&mut self, database: Database, command: &str) {
        let args: Vec<Bytes> = command.split(' ').map(|word| word.to_owned().into()).collect();
        let command = keyspace::lookup(&args[0]).unwrap();
        self.time += std::time::Duration::from_nanos(self.random.random_range(1..1_000_000));
        self.keyspace.sweep(self.time, 2, level::Level::FIRST.limits());
        self.keyspace.execute(
            command,
            &args,
            self.time,
            &mut Context { database, ..Context::default() },
        );
    }

    fn advance(&mut self, commands: usize) -> Snapshot {
        for _ in 0..commands {
            let key = format!(
                "{{{}}}{}",
                self.random.random_range(0..30),
                self.random.random_range(0..8)
            );
            let command = match self.random.random_range(0..300) {
                0 => "FLUSHALL".into(),
                1..40 => format!("DEL {key}"),
                40..80 => format!("PEXPIRE {key} 20"),
                80..120 => format!("LPOP {key}"),
                120..180 => format!("RPUSH {key} {}", self.time),
                180..240 => format!("HSET {key} {} 1", self.time),
                _ => format!("SET {key} {}", self.time),
            };
            self.run(&command);
        }
        let cut = order::founding_at(self.time, 0, 4, 1).unwrap().0;
        Snapshot { cut, keyspace: self.keyspace.clone(), tables: self.tables.clone() }
    }
}

fn digest(keyspace: &Keyspace) -> u64 {
    transfer::digest(keyspace, SLOTS)
}

fn open(disk: &SimulatedDisk) -> Recovered {
    checkpoint::open(Arc::new(disk.clone()), Options::new(20_000, 1)).unwrap()
}

fn save(recovered: &mut Recovered, history: &mut History) -> store::Result<u64> {
    let capture = Capture {
        snapshot: history.advance(0),
        restated: Vec::new(),
        log_position: 0,
        shelving: None,
    };
    recovered.checkpointer.save(capture, |_| {}).map(|it| it.written_bytes)
}

#[test]
fn a_chain_of_incremental_checkpoints_and_crashes_loads_the_last_one_or_the_one_under_way() {
    for seed in 0..4 {
        let (mut history, disk) = (History::new(seed), SimulatedDisk::default());
        let mut saved = digest(&history.keyspace);
        for round in 0..25 {
            let mut recovered = open(&disk);
            disk.fail_after(Some(history.random.random_range(0..60)));
            let under_way = loop {
                let snapshot = history.advance(20);
                let capture =
                    Capture { snapshot, restated: Vec::new(), log_position: 0, shelving: None };
                match recovered.checkpointer.save(capture, |_| {}) {
                    Ok(_) => saved = digest(&history.keyspace),
                    Err(_) => break digest(&history.keyspace),
                }
            };
            disk.cut_power(round);
            let found = digest(&open(&disk).checkpointer.load().unwrap().0);
            assert!(found == saved || found == under_way);
            saved = found;
        }
    }
}

#[test]
fn a_checkpoint_is_incremental_across_a_restart_and_whole_for_a_state_from_elsewhere() {
    let (mut ours, mut theirs, disk) = (History::new(0), History::new(0), SimulatedDisk::default());
    ours.run(&format!("SET key {}", "o".repeat(5000)));
    theirs.run(&format!("SET key {}", "t".repeat(5000)));
    assert!(save(&mut open(&disk), &mut ours).unwrap() > 5000);

    let mut recovered = open(&disk);
    ours.keyspace = recovered.checkpointer.load().unwrap().0;
    ours.run("SET other 1");
    assert!(save(&mut recovered, &mut ours).unwrap() < 5000);

    theirs.run("SET other 1");
    save(&mut recovered, &mut theirs).unwrap();
    assert_eq!(digest(&open(&disk).checkpointer.load().unwrap().0), digest(&theirs.keyspace));
}

/// A replica whose save is refused goes on with its own state, and later saves only what has changed.
#[test]
fn a_full_disk_at_any_step_of_saving_a_peers_state_never_mixes_it_with_our_own() {
    let mut has_saved = false;
    for step in 0..30 {
        let (mut ours, mut theirs) = (History::new(0), History::new(0));
        ours.run("RPUSH jobs first");
        theirs.run("RPUSH jobs first");
        theirs.run("LPOP jobs");
        let disk = SimulatedDisk::default();
        let mut recovered = open(&disk);
        save(&mut recovered, &mut ours).unwrap();

        disk.fill_up_after(step);
        let saved = save(&mut recovered, &mut theirs);
        disk.fail_after(None);
        has_saved = saved.is_ok();
        let history = match saved {
            Ok(_) => &mut theirs,
            Err(error) if error.is_disk_full() => &mut ours,
            // The node stops.
            Err(_) => continue,
        };
        history.run("SET other 1");
        save(&mut recovered, history).unwrap();
        let found = open(&disk).checkpointer.load().unwrap().0;
        assert_eq!(digest(&found), digest(&history.keyspace), "full after {step} steps");
    }
    assert!(has_saved, "a save has more steps");
}

#[test]
fn a_checkpoint_of_another_database_is_incremental_too() {
    let (database, mut history) = (Database::new(7).unwrap(), History::new(0));
    history.keyspace = Keyspace::new(SlotSet::all());
    let mut recovered = open(&SimulatedDisk::default());
    let mut save = |history: &mut History| save(&mut recovered, history).unwrap();
    (0..5000).for_each(|key| history.run_in(database, &format!("SET {key} {key:0500}")));
    let whole = save(&mut history);
    history.run_in(database, "SET 1 changed");
    let change = save(&mut history);
    assert!(whole > 2_500_000 && change < whole / 10, "{change} of {whole}");
}

fn open_large(disk: &SimulatedDisk) -> Recovered {
    checkpoint::open(Arc::new(disk.clone()), Options::new(1_200_000, 1)).unwrap()
}

/// Each slot gains a hash, loses one and has a key expire between any two checkpoints, as under the whole job.
#[test]
fn checkpoints_of_scattered_writes_follow_what_has_changed_from_level_4() {
    for (level, written_each) in [(Level::THIRD, 0.9..1.1), (Level::FOURTH, 0.0..0.15)] {
        let (mut history, disk) = (History::with_cold_keys(0, level), SimulatedDisk::default());
        let mut recovered = open_large(&disk);
        let (whole, mut written) = (save(&mut recovered, &mut history).unwrap(), 0);
        for round in 1..=40 {
            for slot in 0..30 {
                history.run(&format!("HSET {{{slot}}}job{round} state new"));
                history.run(&format!("DEL {{{slot}}}job{}", round - 1));
                history.run(&format!("SET {{{slot}}}lock{round} 1 PX 1"));
            }
            history.write_cold_keys(round * 5..round * 5 + 5);
            written += save(&mut recovered, &mut history).unwrap();
            if round == 20 {
                recovered = open_large(&disk);
                history.keyspace = recovered.checkpointer.load().unwrap().0;
            }
        }
        assert!(
            written_each.contains(&(written as f64 / 40.0 / whole as f64)),
            "{written} {whole}"
        );
        assert_eq!(digest(&open(&disk).checkpointer.load().unwrap().0), digest(&history.keyspace));
    }
}

#[test]
fn overlays_survive_any_changes_crashes_and_full_disks_within_their_allowance() {
    let mut overlaid = 0;
    for seed in 0..3 {
        let mut history = History::with_cold_keys(seed, Level::FOURTH);
        let disk = SimulatedDisk::default();
        let mut recovered = open_large(&disk);
        for round in 0..60 {
            let [first, count] = [COLD_KEYS, 600].map(|it| history.random.random_range(0..it));
            match history.random.random_range(0..4) {
                _ if history.keyspace.key_count() < 1000 => history.write_cold_keys(0..COLD_KEYS),
                0 => history.write_cold_keys(first..first + count),
                1 => (first..first + count)
                    .for_each(|key| history.run(&format!("DEL {{{}}}cold{key}", key % 30))),
                _ => {}
            }
            let snapshot = history.advance(20);
            let capture = Capture { snapshot, restated: vec![], log_position: 0, shelving: None };
            if round % 7 == 6 {
                disk.fill_up_after(history.random.random_range(0..2));
                assert!(recovered.checkpointer.save(capture, drop).unwrap_err().is_disk_full());
                disk.fail_after(None);
                continue;
            }
            let saved = recovered.checkpointer.save(capture, drop).unwrap();
            overlaid += u32::from(saved.surplus_bytes > 0);
            let dead = recovered.checkpointer.bytes() as f64 - history.keyspace.used_bytes() as f64;
            let headers = 80.0 * recovered.checkpointer.saved_slots().count() as f64;
            assert!(dead < 1_200_000.0 * (1.0 / 8.0 + 1.0 / 16.0) + headers, "{dead}");
            let loaded = recovered.checkpointer.load().unwrap().0;
            assert_eq!(digest(&loaded), digest(&history.keyspace));
            assert_eq!(loaded.used_bytes(), history.keyspace.used_bytes());
            assert_eq!(loaded.next_end(), history.keyspace.next_end());
            if round % 10 == 9 {
                disk.cut_power(round);
                recovered = open_large(&disk);
                history.keyspace = recovered.checkpointer.load().unwrap().0;
            }
        }
    }
    assert!(overlaid > 20, "{overlaid}");
}

fn receive(
    receiver: &mut Receiver,
    from: &Snapshot,
    pieces: usize,
) -> Result<Option<Snapshot>, Error> {
    let mut stream = transfer::pieces(from, receiver.since()).take(pieces);
    stream.try_fold(None, |_, piece| receiver.add(piece))
}

#[test]
fn streams_that_break_anywhere_are_finished_by_a_sender_ahead_or_behind() {
    for seed in 0..40 {
        let mut history = History::new(seed);
        let mut receiver = Receiver::on_top_of(history.advance(200));
        let senders = [(); 3].map(|()| history.advance(60));
        let mut pick = || &senders[history.random.random_range(0..3)];
        let [first, second, last] = [pick(), pick(), pick()];
        for sender in [first, second] {
            receive(&mut receiver, sender, history.random.random_range(0..300)).unwrap();
        }
        let built = receive(&mut receiver, last, usize::MAX).unwrap().unwrap();
        assert_eq!(built.cut.time(), last.cut.time());
        assert_eq!(digest(&built.keyspace), digest(&last.keyspace));
    }
}

#[test]
fn unchanged_values_are_not_sent() {
    let mut history = History::new(0);
    history.run(&format!("SET {{a}}large {}", "x".repeat(100_000)));
    history.run("SET {a}small 1");
    let receiver = Receiver::on_top_of(history.advance(0));
    history.run("SET {a}small 2");
    let later = history.advance(0);
    let bytes: usize = transfer::pieces(&later, receiver.since()).map(|it| it.encoded_len()).sum();
    assert!(bytes < 10_000, "{bytes}");
}

#[test]
fn a_base_that_differs_in_a_slot_which_is_not_sent_is_caught() {
    let [mut ours, mut theirs] = [History::new(0), History::new(0)];
    ours.run("SET key ours");
    theirs.run("SET key theirs");
    theirs.run("SET other 1");
    let outcome =
        receive(&mut Receiver::on_top_of(ours.advance(0)), &theirs.advance(0), usize::MAX);
    assert!(matches!(outcome, Err(Error::Mismatch(_))));
}

#[test]
fn a_mangled_stream_never_yields_another_state() {
    let mut history = History::new(0);
    let snapshot = history.advance(200);
    let sound: Vec<Piece> = transfer::pieces(&snapshot, &[]).collect();
    for _ in 0..500 {
        let mut pieces = sound.clone();
        let [at, other] = [(); 2].map(|()| history.random.random_range(0..pieces.len()));
        match &mut pieces[at] {
            Piece::Chunk(chunk) => {
                let mut bytes = chunk.to_vec();
                bytes[other % chunk.len()] = history.random.random();
                *chunk = bytes.into();
            }
            _ if other % 2 == 0 => pieces.swap(at, other),
            _ => drop(pieces.remove(at)),
        }
        let mut receiver = Receiver::empty();
        if let Ok(Some(built)) = pieces.into_iter().try_fold(None, |_, piece| receiver.add(piece)) {
            assert_eq!(digest(&built.keyspace), digest(&snapshot.keyspace));
        }
    }
}

#[test]
fn a_state_of_a_later_level_is_refused_before_any_of_its_keys() {
    let later = Level(Level::OF_THIS_BUILD.0 + 1);
    let mut state = State::new(SLOTS, Keyspace::new(SLOTS), Tables::default()).in_build(later);
    let rise = Payload { level: later.0, ..Payload::empty() };
    state.apply(Time::from_nanos(1), prost::Message::encode_to_vec(&rise).into());
    let snapshot = Snapshot { tables: state.tables, ..History::new(0).advance(20) };
    let mut receiver = Receiver::empty();
    let mut heading = transfer::pieces(&snapshot, &[]).take(2);
    let refusal = heading.find_map(|piece| receiver.add(piece).err());
    assert!(matches!(refusal, Some(Error::LaterLevel(_))), "{refusal:?}");
}

#[test]
fn a_slot_that_has_lost_no_key_is_its_written_keys_on_top_of_its_earlier_state() {
    let (mut history, mut patches) = (History::new(1), 0);
    let mut earlier = history.advance(100);
    for round in 0..300 {
        let (later, since) = (history.advance(1 + round % 40), earlier.cut.time());
        let floor = earlier.keyspace.removals_floor(since);
        for slot in SLOTS.filter(|&it| later.keyspace.slot_changed(it) > since) {
            if let Some(written) = later.keyspace.clone_slot(slot).written_since(since, floor) {
                earlier
                    .keyspace
                    .set_slot(slot, written.on_top_of(earlier.keyspace.clone_slot(slot)));
                assert_eq!(earlier.keyspace.slot_digest(slot), later.keyspace.slot_digest(slot));
                patches += 1;
            }
        }
        earlier = later;
    }
    assert!(patches > 500, "{patches}");
}
