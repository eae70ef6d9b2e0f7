//! What checkpoints cost: bytes written, syncs, and space.

use std::sync::Arc;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use waybill_store::{Opened, Options, PartId, SimulatedDisk};

const PART_BYTES: u64 = 1000;

fn open(disk: &SimulatedDisk, log_bytes: u64) -> Opened {
    waybill_store::open(Arc::new(disk.clone()), Options::new(log_bytes, 7)).unwrap()
}

fn checkpoint(opened: &mut Opened, changed: impl IntoIterator<Item = PartId>) -> usize {
    let (mut draft, wanted) = opened.checkpoints.begin(changed).unwrap();
    for &part in &wanted {
        draft.write(part, &[0; PART_BYTES as usize - 8]).unwrap();
    }
    draft.commit(Vec::new(), opened.log.end()).unwrap();
    wanted.len()
}

#[test]
fn sixteen_thousand_parts_take_a_few_syncs_and_only_changed_ones_are_written_again() {
    let disk = SimulatedDisk::default();
    let mut opened = open(&disk, 1 << 30);
    let syncs = disk.syncs();
    checkpoint(&mut opened, 0..16384);
    assert!(disk.syncs() - syncs <= 8);
    assert_eq!(checkpoint(&mut opened, [5, 9000]), 2);
}

#[test]
fn any_churn_fits_in_twice_the_data_and_the_log_size() {
    let (parts, log_bytes) = (1000, 200_000);
    let disk = SimulatedDisk::default();
    disk.set_capacity(Some(2 * u64::from(parts) * PART_BYTES + log_bytes));
    let mut opened = open(&disk, log_bytes);
    let mut random = ChaCha8Rng::seed_from_u64(0);
    checkpoint(&mut opened, 0..parts);
    for _ in 0..200 {
        for _ in 0..log_bytes / 2 / 1000 {
            opened.log.append(&[vec![1; 972].into()]).unwrap();
        }
        let share = random.random::<f64>().powi(3);
        checkpoint(&mut opened, (0..parts).filter(|_| random.random_bool(share)));
    }
}

/// Fills the log of a 2 MiB disk with frames of each size in turn, with a checkpoint between.
fn assert_full_logs_keep_to_their_size(frames: [u64; 2]) {
    const LOG_BYTES: u64 = 2 << 20;
    let (disk, options) = (SimulatedDisk::default(), Options::new(LOG_BYTES, 1));
    let mut opened = waybill_store::open(Arc::new(disk.clone()), options).unwrap();
    let limit = waybill_store::log_limit(LOG_BYTES);
    for record_bytes in frames {
        checkpoint(&mut opened, []);
        let (start, record) = (opened.log.end(), Bytes::from(vec![1; record_bytes as usize]));
        while opened.log.end() + record_bytes < start + limit {
            opened.log.append(std::slice::from_ref(&record)).unwrap();
        }
    }
    let used = disk.used_bytes();
    assert!(used <= LOG_BYTES - options.garbage_bytes, "{used} bytes after frames of {frames:?}");
}

const SEGMENT_BYTES: u64 = 128 << 10;

#[test]
fn a_full_log_of_small_writes_keeps_to_its_size_in_segments_that_large_ones_have_stretched() {
    assert_full_logs_keep_to_their_size([SEGMENT_BYTES * 19 / 20, 1000]);
}

/// Such a log needs only a few of the spares, so the rest would lie beside it.
#[test]
fn a_full_log_of_large_writes_keeps_to_its_size_beside_the_spares_of_small_ones() {
    for twentieths in 1..=40 {
        assert_full_logs_keep_to_their_size([1000, SEGMENT_BYTES * twentieths / 20]);
    }
}
