//! A hot queue in four regions, over the transport, while its packets are lost or blocked.

use waybill_sim::bandwidth::Bandwidth;
use waybill_sim::jitter;
use waybill_sim::route::Conditions;
use waybill_sim::system::load::{Command, Measure, Traffic};
use waybill_sim::system::{Capacity, Feature, Plan};

use super::scene::Scene;
use super::script::millis;

/// Its pops, and the reads of a hot key beside it, from `lead` ms after `change` has struck every
/// path and for `length` ms.
fn hot_queue(lead: u64, length: u64, change: impl Fn(&mut Conditions)) -> [Measure; 2] {
    let mut scene = Scene::new(Plan { features: [Feature::Packets].into(), ..Plan::finite(1, 4) });
    scene.add_queue(0, 125.0);
    for node in 0..4 {
        scene.add(Traffic::new(node, 0, Command::Get(1), 50.0));
        scene.add(Traffic::new(node, 0, Command::Set(1), 10.0));
    }
    scene.run(1500);
    assert!(scene.messages_by_quic() > 0);
    scene.impair_packets(|_, _| true, change);
    scene.run(lead);
    let span = scene.run(length);
    scene.run(1000);
    let measures = [Command::Pop, Command::Get(1)];
    let measures = measures.map(|command| scene.load.measure(&span, |it| it.command == command));
    assert_eq!(scene.load.measure(&span, |_| true).failed(), 0);
    scene.end();
    measures
}

#[test]
fn the_tail_hardly_notices_loss_or_bursts() {
    let [clean_pops, clean_reads] = hot_queue(1, 3000, |_| {});
    for (lead, loss, burst) in [(1000, 0.01, 0), (3500, 0.0, 10)] {
        let [pops, reads] = hot_queue(lead, 3000, |it| (it.loss, it.burst) = (loss, millis(burst)));
        assert!(pops.percentile(99) < clean_pops.percentile(99) * 11 / 10, "{pops} | {clean_pops}");
        assert!(reads.percentile(99) < clean_reads.percentile(99) + millis(15), "{reads}");
    }
}

#[test]
fn blocking_udp_or_shrinking_packets_costs_a_short_wait() {
    for payload_max in [0, 1300, 150] {
        let [pops, _] = hot_queue(1, 2000, |it| it.payload_max = Some(payload_max));
        assert!(pops.percentile(100) < millis(900), "{payload_max}: {pops}");
    }
}

#[test]
fn lossy_udp_falls_back_to_a_sound_tcp() {
    let mut scene = Scene::new(Plan { features: [Feature::Packets].into(), ..Plan::finite(1, 4) });
    scene.add_queue(0, 60.0);
    scene.run(1500);
    scene.impair_packets(|_, _| true, |it| it.loss = 0.25);
    scene.run(10_000);
    let span = scene.run(5000);
    scene.run(2000);
    let calls = scene.load.measure(&span, |_| true);
    assert!(calls.failed() == 0, "{calls}");
}

/// Each command stands for itself alone, so that heartbeats have their real share of the bytes.
fn unscaled() -> Plan {
    let capacity = Some(Capacity { scale: 1, ..Capacity::VM });
    Plan { features: [Feature::Packets].into(), capacity, ..Plan::finite(1, 4) }
}

/// What becomes of 2,000 pushes and pops a second, if each link carries so many kilobytes. The jobs alone would fit.
fn hot_queue_on_links_of(kilobytes: u32) -> Measure {
    let link = Bandwidth { bytes_per_second: kilobytes * 1000, ..Bandwidth::UNLIMITED };
    let mut scene = Scene::new(Plan { bandwidths: vec![Some(link); 4], ..unscaled() });
    scene.add_queue(0, 500.0);
    let span = scene.run(4000);
    scene.finish_load();
    scene.load.measure(&span, |_| true)
}

/// Heartbeats and their parity once took the whole link, however little the gateways sent.
#[test]
fn heartbeats_leave_room_for_writes_on_narrow_links() {
    let calls = hot_queue_on_links_of(400);
    println!("{calls}");
    assert!(calls.goodput > 1000.0, "{calls}");
}

/// What was sent before a queue showed is late on every connection at once.
#[test]
fn known_bug_46_what_narrow_links_cannot_carry_is_refused_and_not_left_unknown() {
    jitter::fails_some("bug 46", || {
        for kilobytes in [500, 400, 300] {
            let calls = hot_queue_on_links_of(kilobytes);
            assert!(calls.unknown == 0, "bug 46 at {kilobytes} kB/s: {calls}");
        }
    });
}

/// Heartbeats and parity once refilled each queue as soon as it had drained.
#[test]
fn a_few_small_writes_fit_links_that_short_ticks_would_overfill() {
    jitter::passes_all(write_a_little_on_narrow_links);
}

fn write_a_little_on_narrow_links() {
    for kilobytes in [200, 150, 100] {
        let link = Bandwidth { bytes_per_second: kilobytes * 1000, ..Bandwidth::UNLIMITED };
        let mut scene = Scene::new(Plan { bandwidths: vec![Some(link); 4], ..unscaled() });
        (0..4).for_each(|node| scene.add(Traffic::new(node, 0, Command::Set(1), 33.0)));
        let span = scene.run(8000);
        scene.finish_load();
        let calls = scene.load.measure(&span, |_| true);
        println!("at {kilobytes} kB/s: {calls}");
        assert!(calls.failed() == 0, "at {kilobytes} kB/s: {calls}");
    }
}

/// Bursts once stayed on TCP, because its losses kept any from being prompt enough to earn room in a heartbeat.
#[test]
fn a_burst_does_not_wait_for_a_lossy_tcp() {
    let mut scene = Scene::new(unscaled());
    scene.lose_all_packets(0.07);
    scene.add_queue(0, 100.0);
    scene.run(3000);
    for node in 0..4 {
        let bursts = Traffic::new(node, 0, Command::Set(1), 1.0);
        scene.add(Traffic { value_bytes: Some(100_000), ..bursts });
    }
    let span = scene.run(8000);
    scene.finish_load();
    let calls = scene.load.measure(&span, |_| true);
    assert!(calls.failed() == 0 && calls.percentile(99) < millis(500), "{calls}");
    scene.end();
}
