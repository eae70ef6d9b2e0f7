//! A series of the history either has a time's records or shows a gap there, whatever its disk does.

use std::sync::Arc;

use waybill_store::SimulatedDisk;
use waybill_store::history::{Segments, Span};

fn open(disk: &SimulatedDisk, through: u64) -> Segments {
    let mut segments = Segments::open(Arc::new(disk.clone()), "series", through).unwrap();
    segments.set_limit(16 << 10).unwrap();
    segments
}

/// The record of each time is that time.
fn append(segments: &mut Segments, time: u64) -> std::io::Result<()> {
    segments.append(Span { after: time - 1, through: time }, &time.to_le_bytes())
}

/// Checks every record, and returns the gaps. A damaged segment becomes one.
fn gaps(segments: &mut Segments, through: u64) -> Vec<(u64, u64)> {
    let mut rest = Span { after: 0, through };
    while let Some(opened) = segments.open_last_of(rest) {
        let span = opened.span;
        match opened.read() {
            Ok(part) => {
                let records = part.blocks().flat_map(|block| block.records().unwrap());
                assert!(records.eq((span.after + 1..=span.through).flat_map(u64::to_le_bytes)));
            }
            Err(_) => segments.discard(span.through).unwrap(),
        }
        rest.through = span.after;
    }
    segments.gaps(through).iter().map(|gap| (gap.after, gap.through)).collect()
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_up_to_the_checkpoint() {
    for seed in 0..400 {
        let disk = SimulatedDisk::default();
        let mut segments = open(&disk, 0);
        (1..=70).try_for_each(|time| append(&mut segments, time)).unwrap();
        segments.sync().unwrap();
        disk.fail_after(Some(seed % 50));
        let _ = (71..=110).try_for_each(|time| append(&mut segments, time));
        let _ = segments.sync();
        disk.cut_power(seed);
        let mut segments = open(&disk, 65);
        (66..=120).try_for_each(|time| append(&mut segments, time)).unwrap();
        assert_eq!(gaps(&mut segments, 120), [], "seed {seed}");
    }
}

#[test]
fn the_oldest_records_give_way() {
    let disk = SimulatedDisk::default();
    let mut segments = open(&disk, 0);
    for time in 1..=1000 {
        append(&mut segments, time).unwrap();
        assert!(disk.used_bytes() <= 16 << 10);
    }
    assert!(matches!(gaps(&mut segments, 1000)[..], [(0, 500..600)]));
    segments.set_limit(0).unwrap();
    assert_eq!(disk.used_bytes(), 0);
}

#[test]
fn a_full_disk_and_a_flipped_bit_leave_gaps_that_a_peer_fills() {
    let [disk, other] = [(); 2].map(|()| SimulatedDisk::default());
    let (mut segments, mut peer) = (open(&disk, 0), open(&other, 0));
    for time in 1..=200 {
        let is_full = (91..=130).contains(&time);
        disk.set_capacity(is_full.then(|| disk.used_bytes()));
        assert_eq!(append(&mut segments, time).is_err(), is_full);
        append(&mut peer, time).unwrap();
    }
    assert_eq!(gaps(&mut segments, 200), [(90, 130)]);
    disk.flip_bit(1).unwrap();
    assert_ne!(gaps(&mut segments, 200), [(90, 130)]);
    while let Some(&gap) = segments.gaps(200).first() {
        segments.fill(peer.open_last_of(gap).unwrap().read().unwrap()).unwrap();
    }
    segments.sync().unwrap();
    disk.cut_power(1);
    assert_eq!(gaps(&mut open(&disk, 200), 200), []);
}
