//! The transport on one link, in virtual time.

use std::time::Duration;

use transport::Carrier;
use waybill_sim::link::{Algorithm, Link};
use waybill_sim::route::Conditions;

const MB: f64 = 1e6;

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn losing(loss: f64) -> Conditions {
    Conditions { loss, ..Conditions::default() }
}

fn carrying_at_most(bytes: usize) -> Conditions {
    Conditions { payload_max: Some(bytes), ..Conditions::default() }
}

/// A link of 150 ms that has carried the hot queue's load under these conditions for 5 s.
fn loaded(conditions: Conditions) -> Link {
    let mut link = Link::new(ms(150), 1);
    link.run_for(seconds(3));
    link.impair(conditions);
    link.offer(2.0 * MB);
    link.run_for(seconds(5));
    link
}

#[test]
fn a_clean_link_carries_no_parity() {
    let mut link = loaded(Conditions::default());
    let before = link.stats(0).parity_bytes;
    let report = link.run_for(seconds(5));
    assert_eq!(link.stats(0).parity_bytes, before);
    assert!(report.delay(1.0) < ms(1) && report.expansion() < 1.08, "{report}");
    assert_eq!(report.tcp_bytes, 0);
}

#[test]
fn a_lost_packet_costs_no_round_trip() {
    for (loss, expansion) in [(0.001, 1.45), (0.01, 1.6)] {
        let mut link = loaded(losing(loss));
        let report = link.run_for(seconds(20));
        assert!(report.delay(1.0) < ms(16) && report.expansion() < expansion, "{report}");
        assert!(link.stats(1).repaired_packets > 20);
        assert!((link.stats(0).loss / loss - 1.0).abs() < 0.5, "{:?}", link.stats(0));
    }
}

#[test]
fn a_new_link_is_protected_before_it_has_lost_anything() {
    let mut link = Link::new(ms(150), 1);
    link.run_for(seconds(1));
    link.impair(losing(0.003));
    link.offer(2.0 * MB);
    let report = link.run_for(seconds(3));
    assert!(link.stats(1).repaired_packets > 5 && report.delay(1.0) < ms(16), "{report}");
}

#[test]
fn parity_ends_some_minutes_after_the_loss() {
    let mut link = loaded(losing(0.01));
    link.impair(Conditions::default());
    link.offer(0.0);
    link.run_for(seconds(240));
    let before = link.stats(0).parity_bytes;
    link.run_for(seconds(1));
    assert_eq!(link.stats(0).parity_bytes, before);
}

#[test]
fn a_burst_costs_no_round_trip_once_one_has_been_seen() {
    let report = loaded(Conditions { burst: ms(10), ..Conditions::default() }).run_for(seconds(20));
    assert!(report.delay(1.0) < ms(25), "{report}");
}

#[test]
fn packets_that_overtake_each_other_are_not_taken_for_lost() {
    let mut link = loaded(Conditions { scatter: ms(10), ..Conditions::default() });
    let report = link.run_for(seconds(5));
    assert!(report.delay(1.0) < ms(12) && report.expansion() < 1.08, "{report}");
}

#[test]
fn loss_and_bursts_are_masked_while_the_delay_varies() {
    for conditions in [losing(0.01), Conditions { burst: ms(10), ..Conditions::default() }] {
        let mut link = loaded(conditions);
        link.set_jitter(ms(10));
        let report = link.run_for(seconds(15));
        assert!(report.delay(0.999) < ms(30), "{report}");
    }
}

#[test]
fn random_losses_in_a_large_message_are_not_taken_for_a_burst() {
    let mut link = loaded(losing(0.01));
    link.set_message_gap(ms(30));
    link.offer(4.0 * MB);
    let report = link.run_for(seconds(10));
    assert!(!link.stats(0).is_repeating && report.delay(1.0) < ms(16), "{report}");
}

#[test]
fn a_sudden_load_on_an_idle_link_waits_for_no_window() {
    let mut link = Link::new(ms(150), 1);
    link.run_for(seconds(10));
    link.offer(40.0 * MB);
    let report = link.run_for(seconds(1));
    assert!(report.delay(1.0) < ms(15), "{report}");
}

#[test]
fn at_a_bottleneck_the_sender_slows_down_and_sends_no_parity() {
    for queue in [ms(10), ms(50), ms(300)] {
        let mut link = loaded(losing(0.001));
        link.limit(1.5 * MB, queue);
        link.run_for(seconds(5));
        let before = link.stats(0).parity_bytes;
        let report = link.run_for(seconds(15));
        assert!(report.dropped() < 0.01 && report.goodput() > 1.1 * MB, "{queue:?}: {report}");
        assert_eq!((link.stats(0).parity_bytes, report.tcp_bytes), (before, 0));
    }
}

#[test]
fn a_sudden_bottleneck_is_no_reason_to_fall_back() {
    for seed in 1..=20 {
        let mut link = Link::new(ms(150), seed);
        link.impair(losing(0.001));
        link.offer(2.0 * MB);
        link.run_for(seconds(8));
        link.limit(1.5 * MB, ms(50));
        link.run_for(seconds(8));
        assert_eq!(link.stats(0).fallbacks, 0, "seed {seed} gave up its QUIC connection");
    }
}

#[test]
fn a_bottleneck_is_shared_with_tcp() {
    for (algorithm, queue) in [
        (Algorithm::Cubic, 50),
        (Algorithm::Cubic, 10),
        (Algorithm::Bbr, 50),
        (Algorithm::LinuxBbr, 50),
    ] {
        let mut link = loaded(Conditions::default());
        link.limit(2.0 * MB, ms(queue));
        link.add_rival(algorithm);
        link.run_for(seconds(10));
        let report = link.run_for(seconds(30));
        assert!(report.rival_goodput() > 2.0 * MB / 3.0, "{algorithm:?}: {report}");
        assert!(report.goodput() > 2.0 * MB / 4.0, "{algorithm:?}: {report}");
    }
}

#[test]
fn a_modest_load_keeps_its_rate_beside_tcp() {
    for algorithm in [Algorithm::Cubic, Algorithm::Bbr, Algorithm::LinuxBbr] {
        let mut link = loaded(Conditions::default());
        link.limit(8.0 * MB, ms(50));
        link.add_rival(algorithm);
        link.run_for(seconds(10));
        let report = link.run_for(seconds(15));
        assert!(report.goodput() > 1.9 * MB, "{algorithm:?}: {report}");
        // The delay beside Linux's BBR is a known bug.
        let is_prompt = algorithm == Algorithm::LinuxBbr || report.delay(0.5) < ms(80);
        assert!(is_prompt, "{algorithm:?}: {report}");
        assert!(report.rival_goodput() > 4.0 * MB, "{algorithm:?}: {report}");
    }
}

#[test]
fn the_rate_comes_back_when_a_bottleneck_goes() {
    let mut link = loaded(Conditions::default());
    link.offer(10.0 * MB);
    link.run_for(seconds(2));
    link.limit(8.0 * MB, ms(50));
    link.run_for(seconds(5));
    assert!(link.stats(0).is_congested);
    link.limit(1000.0 * MB, ms(50));
    link.run_for(seconds(11));
    let report = link.run_for(seconds(1));
    assert!(report.goodput() > 10.0 * MB, "{report}");
}

#[test]
fn a_longer_route_is_not_taken_for_a_queue() {
    let mut link = loaded(losing(0.01));
    link.reroute(ms(210));
    let report = link.run_for(seconds(15));
    assert!(report.delay(0.99) < ms(10), "{report}");
}

#[test]
fn blocked_udp_and_small_packets_cost_a_short_wait_and_no_message() {
    for (ends, payload_max, wait) in
        [(0..2, 0, 250), (0..1, 0, 400), (1..2, 0, 400), (0..2, 1300, 700), (0..2, 500, 700)]
    {
        let mut link = loaded(Conditions::default());
        ends.for_each(|end| link.impair_from(end, carrying_at_most(payload_max)));
        let report = link.run_for(seconds(6));
        assert!(report.delay(1.0) < ms(wait), "{payload_max}: {report}");
        assert!(link.longest_wait() < ms(80), "{payload_max}");
        let carrier = if payload_max < 1200 { Carrier::Tcp } else { Carrier::Quic };
        assert_eq!(link.stats(0).carrier, carrier, "{payload_max}");

        link.impair(Conditions::default());
        link.run_for(seconds(5));
        assert_eq!([0, 1].map(|end| link.stats(end).carrier), [Carrier::Quic; 2]);
        assert!(link.longest_wait() < ms(80), "{payload_max}");
    }
}

#[test]
fn lossy_udp_is_left_for_tcp_until_the_loss_ends() {
    for (loss, jitter) in [(0.1, 0), (0.2, 0), (0.3, 0), (0.2, 30)] {
        let mut link = loaded(Conditions::default());
        link.set_jitter(ms(jitter));
        link.impair(losing(loss));
        link.run_for(seconds(10));
        let report = link.run_for(seconds(40));
        assert!(report.delay(1.0) < ms(10), "{loss}, {jitter}: {report}");
        // There are two probations of up to 3 s, with parity. Both carriers throughout would be over 2.
        assert!(report.expansion() < 1.5, "{loss}, {jitter}: {report}");

        link.impair(Conditions::default());
        link.run_for(seconds(75));
        assert_eq!([0, 1].map(|end| link.stats(end).carrier), [Carrier::Quic; 2]);
    }
}

#[test]
fn every_message_arrives_intact_whatever_happens_to_the_packets() {
    for seed in 0..12 {
        let mut dice = waybill_sim::dice::Dice::new(seed);
        let mut link = Link::new(dice.millis(&[2, 60, 150]), seed);
        link.offer(dice.pick(&[0.0, 0.5, 2.0]) * MB);
        for _ in 0..10 {
            let [loss, reordered, doubled, corrupted] =
                [(); 4].map(|()| dice.pick(&[0.0, 0.0, 0.01, 0.05, 0.3]));
            let burst = dice.millis(&[0, 10, 100]);
            let scatter = ms(seed % 3 * 5);
            let payload_max = dice.pick(&[None, None, None, Some(0), Some(500), Some(1300)]);
            let conditions =
                Conditions { loss, burst, scatter, reordered, doubled, corrupted, payload_max };
            link.impair_from(dice.below(2), conditions);
            link.run_for(dice.up_to(seconds(2)));
        }
        link.impair(Conditions::default());
        link.run_for(seconds(12));
        assert!(link.longest_wait() < ms(100), "seed {seed}: {:?}", link.longest_wait());
    }
}

#[test]
fn a_run_is_the_same_every_time() {
    let conditions = Conditions { reordered: 0.01, corrupted: 0.01, ..losing(0.01) };
    assert_eq!(loaded(conditions).stats(0), loaded(conditions).stats(0));
}
