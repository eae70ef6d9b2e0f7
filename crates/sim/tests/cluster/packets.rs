//! A hot queue in four regions, over the transport, while its packets are lost or blocked.

use waybill_sim::route::Conditions;
use waybill_sim::system::load::{Command, Measure, Traffic};
use waybill_sim::system::{Feature, Plan};

use crate::scene::Scene;
use crate::script::millis;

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
