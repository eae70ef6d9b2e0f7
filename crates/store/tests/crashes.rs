//! Runs a writer on the simulated disk, breaks the disk in every way, and reads it back.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use waybill_store::{Disk, Error, Log, Opened, Options, PartId, Result, SimulatedDisk};

const OPTIONS: Options = Options {
    segment_bytes: 3000,
    spare_bytes: 15_000,
    zero_ahead_bytes: 2048,
    pack_bytes: 2000,
    garbage_bytes: 1500,
    surplus_bytes: 0,
    flush_bytes: 1200,
    salt: 0x5eed_5a17_0bad_cafe,
};

/// With the first, nearly every replaced segment becomes a spare. With the second, most are removed.
const SPARE_BYTES: [u64; 2] = [OPTIONS.spare_bytes, 7000];

/// The state that the log describes: each record replaces the part named by its first byte.
type State = BTreeMap<PartId, Vec<u8>>;

fn apply(state: &mut State, records: &[Bytes]) {
    state.extend(records.iter().map(|record| (PartId::from(record[0]), record.to_vec())));
}

fn recover(disk: &SimulatedDisk) -> Result<(Opened, State)> {
    recover_with(disk, OPTIONS.spare_bytes)
}

fn recover_with(disk: &SimulatedDisk, spare_bytes: u64) -> Result<(Opened, State)> {
    let opened = waybill_store::open(Arc::new(disk.clone()), Options { spare_bytes, ..OPTIONS })?;
    let mut state = State::new();
    for part in opened.checkpoints.parts() {
        opened.checkpoints.read(part, |chunk| {
            state.entry(part).or_default().extend(chunk);
            Ok::<_, Infallible>(())
        })?;
    }
    opened.checkpoints.remove_unused()?;
    apply(&mut state, &opened.records);
    Ok((opened, state))
}

/// What a reader may find: all that was reported durable, with or without the append under way.
#[derive(Clone)]
struct Writer {
    spare_bytes: u64,
    durable: State,
    in_flight: Vec<Bytes>,
}

impl Writer {
    fn new(spare_bytes: u64) -> Writer {
        Writer { spare_bytes, durable: State::new(), in_flight: Vec::new() }
    }

    fn recover(&mut self, disk: &SimulatedDisk) -> Result<Opened> {
        let (opened, found) = recover_with(disk, self.spare_bytes).inspect_err(|error| {
            assert!(matches!(error, Error::Io { .. }), "a crash passed for damage: {error}");
        })?;
        let in_flight = std::mem::take(&mut self.in_flight);
        if found != self.durable {
            apply(&mut self.durable, &in_flight);
        }
        assert!(found == self.durable, "recovery lost or invented data");
        Ok(opened)
    }

    fn run(&mut self, disk: &SimulatedDisk, seed: u64, appends: usize) -> Result<()> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let Opened { mut log, mut checkpoints, records, .. } = self.recover(disk)?;
        let mut changed: Vec<PartId> = records.iter().map(|record| record[0].into()).collect();
        for _ in 0..appends {
            self.in_flight = (0..random.random_range(1..4)).map(|_| record(&mut random)).collect();
            log.append(&self.in_flight)?;
            changed.extend(self.in_flight.iter().map(|record| PartId::from(record[0])));
            apply(&mut self.durable, &std::mem::take(&mut self.in_flight));
            if random.random_ratio(1, 6) {
                let (mut draft, wanted) = checkpoints.begin(changed.drain(..))?;
                for part in wanted {
                    self.durable[&part]
                        .chunks(300)
                        .try_for_each(|chunk| draft.write(part, chunk))?;
                }
                draft.commit(vec![Bytes::from_static(b"head")], log.end())?;
            }
        }
        Ok(())
    }
}

fn record(random: &mut ChaCha8Rng) -> Bytes {
    let longest = [40, 1200][random.random_range(0..2)];
    let mut record: Vec<u8> =
        (0..random.random_range(1..longest)).map(|_| random.random()).collect();
    record[0] %= 24;
    record.into()
}

fn with_each_spare_limit(seeds: impl Iterator<Item = u64>) -> impl Iterator<Item = (u64, u64)> {
    seeds.flat_map(|seed| SPARE_BYTES.map(|spare_bytes| (seed, spare_bytes)))
}

fn filled(seed: u64) -> (SimulatedDisk, Writer) {
    let (disk, mut writer) = (SimulatedDisk::default(), Writer::new(OPTIONS.spare_bytes));
    writer.run(&disk, seed, 30).unwrap();
    (disk, writer)
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_durable() {
    for (seed, spare_bytes) in with_each_spare_limit(0..12) {
        for step in 0.. {
            let (disk, mut writer) = (SimulatedDisk::default(), Writer::new(spare_bytes));
            disk.fail_after(Some(step));
            if writer.run(&disk, seed, 30).is_ok() {
                assert!(step > 100);
                break;
            }
            for cut in 0..6 {
                let (disk, mut writer) = (disk.copy(), writer.clone());
                disk.cut_power(step * 6 + cut);
                writer.run(&disk, cut, 3).unwrap();
                writer.recover(&disk).unwrap();
            }
        }
    }
}

/// A killed process leaves its unsynced writes visible, and the power may go only later.
#[test]
fn kills_failed_syncs_and_power_cuts_in_any_mix_lose_nothing() {
    for (seed, spare_bytes) in with_each_spare_limit(0..400) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut writer) = (SimulatedDisk::default(), Writer::new(spare_bytes));
        for _ in 0..40 {
            let most_steps = [8, 60][random.random_range(0..2)];
            disk.fail_after(Some(random.random_range(0..most_steps)));
            writer.run(&disk, random.random(), 1000).unwrap_err();
            if random.random() {
                disk.cut_power(random.random());
            }
        }
        disk.cut_power(seed);
        writer.recover(&disk).unwrap();
    }
}

#[test]
fn a_full_disk_loses_nothing_and_works_again_with_room() {
    for (capacity, spare_bytes) in with_each_spare_limit((0..16_000).step_by(53)) {
        let (disk, mut writer) = (SimulatedDisk::default(), Writer::new(spare_bytes));
        disk.set_capacity(Some(capacity));
        assert!(writer.run(&disk, capacity, 1000).unwrap_err().is_disk_full());
        assert!(writer.run(&disk, capacity, 1000).unwrap_err().is_disk_full());
        disk.set_capacity(None);
        writer.run(&disk, capacity, 10).unwrap();
        disk.cut_power(capacity);
        writer.recover(&disk).unwrap();
    }
}

/// Appends until the log has no room, with an attempt to mend the reserve after each.
fn append_until_full(log: &mut Log, writer: &mut Writer, random: &mut ChaCha8Rng) -> Result<usize> {
    let mut bytes = 0;
    loop {
        if writer.in_flight.is_empty() {
            writer.in_flight = vec![record(random)];
        }
        match log.append(&writer.in_flight) {
            Err(full) if full.is_disk_full() => return Ok(bytes),
            outcome => outcome?,
        }
        bytes += writer.in_flight[0].len();
        apply(&mut writer.durable, &std::mem::take(&mut writer.in_flight));
        log.keep_reserve(RESERVE_BYTES);
    }
}

const RESERVE_BYTES: u64 = 20_000;

/// A log with its reserve, on a disk of which someone else has taken all but `left`.
fn crowded_out(seed: u64, left: u64) -> (SimulatedDisk, Writer, Log) {
    let (disk, mut writer) = (SimulatedDisk::default(), Writer::new(7000));
    writer.run(&disk, seed, seed as usize % 20).unwrap();
    let mut log = writer.recover(&disk).unwrap().log;
    log.keep_reserve(RESERVE_BYTES);
    disk.set_capacity(Some(disk.used_bytes() + left));
    (disk, writer, log)
}

#[test]
fn a_log_on_a_full_disk_uses_up_its_reserve_and_then_waits_for_room() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut writer, mut log) = crowded_out(seed, seed * 13);
        let bytes = append_until_full(&mut log, &mut writer, &mut random).unwrap();
        assert!(bytes > 15_000 && log.is_short_of_room(), "{bytes} at seed {seed}");
        disk.set_capacity(Some(disk.used_bytes() + 3 * RESERVE_BYTES));
        log.keep_reserve(RESERVE_BYTES);
        assert!(!log.is_short_of_room());
        assert!(append_until_full(&mut log, &mut writer, &mut random).unwrap() > 30_000);
        disk.set_capacity(None);
        disk.cut_power(seed);
        writer.recover(&disk).unwrap();
    }
}

#[test]
fn a_power_cut_or_a_refusal_at_any_step_on_a_full_disk_loses_nothing() {
    for (seed, step) in (0..40).flat_map(|seed| (0..60).map(move |step| (seed, step))) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (disk, mut writer, mut log) = crowded_out(seed, seed * 67);
        disk.fill_up_after(step);
        if append_until_full(&mut log, &mut writer, &mut random).is_ok() {
            disk.fail_after(Some(seed % 9));
            let _ = append_until_full(&mut log, &mut writer, &mut random);
        }
        disk.set_capacity(None);
        for cut in 0..4 {
            let (disk, mut writer) = (disk.copy(), writer.clone());
            disk.cut_power(step * 4 + cut);
            writer.run(&disk, cut, 3).unwrap();
            writer.recover(&disk).unwrap();
        }
    }
}

fn assert_intact_or_damaged(disk: &SimulatedDisk, writer: &Writer) -> bool {
    match recover(disk) {
        Ok((_, found)) => assert!(found == writer.durable, "damage went unnoticed"),
        Err(Error::Damaged { .. }) => return true,
        Err(error) => panic!("{error}"),
    }
    false
}

/// The last append included: the watermark shows that it was not torn.
#[test]
fn a_flipped_bit_is_reported_unless_nothing_uses_it() {
    let mut reported = 0;
    for seed in 0..20 {
        let (disk, writer) = filled(seed);
        for flip in 0..500 {
            let disk = disk.copy();
            disk.flip_bit(flip).unwrap();
            reported += usize::from(assert_intact_or_damaged(&disk, &writer));
        }
    }
    assert!(reported > 5000, "only {reported} flips hit live data");
}

#[test]
fn a_missing_file_is_reported() {
    for seed in 0..50 {
        let (disk, writer) = filled(seed);
        for name in disk.list().unwrap() {
            let disk = disk.copy();
            disk.remove(&name).unwrap();
            assert_intact_or_damaged(&disk, &writer);
        }
    }
}

#[test]
fn a_file_cut_short_is_reported_unless_nothing_uses_its_end() {
    for seed in 0..10 {
        let (disk, writer) = filled(seed);
        for name in disk.list().unwrap() {
            for size in (0..disk.open(&name).unwrap().size().unwrap()).step_by(14) {
                let disk = disk.copy();
                disk.open(&name).unwrap().truncate(size).unwrap();
                assert_intact_or_damaged(&disk, &writer);
            }
        }
    }
}

#[test]
fn a_log_that_is_gone_altogether_is_not_taken_for_a_new_one() {
    let disk = SimulatedDisk::default();
    recover(&disk).unwrap().0.log.append(&[vec![1; 900].into()]).unwrap();
    disk.remove("log-0000000000000000").unwrap();
    assert!(matches!(recover(&disk), Err(Error::Damaged { .. })));
}

#[test]
fn a_disk_that_lacks_a_file_is_left_as_it_is() {
    let contents = |disk: &SimulatedDisk| {
        let names = disk.list().unwrap().into_iter();
        Vec::from_iter(names.map(|name| (disk.read(&name).unwrap(), name)))
    };
    let (unused, restored) = (SimulatedDisk::default(), SimulatedDisk::default());
    recover(&unused).unwrap();
    let mut checkpoints = recover(&restored).unwrap().0.checkpoints;
    let mut draft = checkpoints.begin([1]).unwrap().0;
    draft.write(1, b"state").unwrap();
    draft.commit(vec![Bytes::from_static(b"head")], 0).unwrap();
    for disk in (0..20).map(|seed| filled(seed).0).chain([unused, restored]) {
        for name in disk.list().unwrap() {
            let disk = disk.copy();
            disk.remove(&name).unwrap();
            let before = contents(&disk);
            match recover(&disk) {
                Ok(_) => assert!(name != "manifest" && !name.starts_with("pack"), "{name}"),
                Err(_) => assert!(contents(&disk) == before, "{name}"),
            }
        }
    }
}

#[test]
fn mangled_files_never_panic_the_readers() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for seed in 0..20 {
        let (disk, _) = filled(seed);
        let names = disk.list().unwrap();
        for _ in 0..500 {
            let disk = disk.copy();
            let mut pick = || &names[random.random_range(0..names.len())];
            let (name, donor) = (pick(), disk.read(pick()).unwrap());
            let mut file = disk.open(name).unwrap();
            let at = random.random_range(0..=file.size().unwrap());
            let length = random.random_range(0..=donor.len());
            match random.random_range(0..4) {
                0 => file.truncate(at),
                1 => file.write_at(at, &vec![[0, 0xff][length % 2]; length]),
                2 => file.write_at(at, &donor[length..]),
                _ => file.write_at(0, &donor),
            }
            .unwrap();
            assert!(matches!(recover(&disk), Ok(_) | Err(Error::Damaged { .. })));
        }
    }
}

#[test]
fn a_torn_tail_is_dropped_and_mentioned() {
    let disk = SimulatedDisk::default();
    let (mut opened, _) = recover(&disk).unwrap();
    opened.log.append(&[vec![1; 900].into()]).unwrap();
    assert!(!recover(&disk.copy()).unwrap().0.torn_tail);
    // An append that is torn never gets as far as raising the watermark.
    let watermark = disk.read("watermark").unwrap();
    opened.log.append(&[vec![2; 900].into()]).unwrap();
    disk.open("watermark").unwrap().write_at(0, &watermark).unwrap();
    let mut file = disk.open(&disk.list().unwrap()[0]).unwrap();
    file.truncate(file.size().unwrap() - 100).unwrap();
    let (opened, _) = recover(&disk).unwrap();
    assert!(opened.torn_tail);
    assert_eq!(opened.records, [vec![1; 900]]);
}
