//! Nodes that are only gateways. They have no vote on the time, and keep every promise all the same.

use waybill_sim::seeds::sweep;
use waybill_sim::system::{Crash, Feature, Features, Plan, adversary};

use super::script::{Script, millis, read, write};

/// Three shards in three regions, and the first region's gateway.
fn cluster() -> (Script, usize) {
    let mut plan = Plan::new(3, 3);
    plan.add_gateway_nodes();
    let gateway = plan.founding_nodes();
    let mut script = Script::new(plan);
    script.wait(5000);
    (script, gateway)
}

#[test]
fn its_bounds_are_narrow_with_any_one_shard_down() {
    for shard in 0..3 {
        let (mut script, gateway) = cluster();
        script
            .plan()
            .hosts(shard)
            .into_iter()
            .for_each(|node| script.crash(node, Crash::PowerLoss));
        script.wait(3000);
        assert!(script.clock_error(gateway).is_some_and(|it| it < millis(10)), "shard {shard}");
        let (client, tag) = (script.client(gateway), script.tag((shard + 1) % 3));
        assert_eq!(script.ask(client, write(format!("SET {tag}k v"))), "OK");
    }
}

#[test]
fn it_reads_nothing_from_its_past_after_both_its_clocks_have_stood_still() {
    let (mut script, gateway) = cluster();
    let ([reader, writer], tag) = ([gateway, 1].map(|node| script.client(node)), script.tag(0));
    let asks = || vec![read(format!("GET {tag}k")); 3];
    assert_eq!(script.ask(writer, write(format!("SET {tag}k old"))), "OK");
    // The replica then keeps the key's old versions, and would answer as of a time in the past.
    let calls = script.send(reader, asks());
    script.finish(calls);
    script.freeze(gateway, millis(600));
    assert_eq!(script.ask(writer, write(format!("SET {tag}k new"))), "OK");
    let calls = script.send(reader, asks());
    script.finish(calls.clone());
    for call in calls {
        assert!(script.answer(call).unwrap().to_string().contains("new"));
    }
}

#[test]
fn they_break_no_promise_under_seeded_faults() {
    let features: Features = [Feature::GatewayNodes, Feature::Clocks].into();
    let run = |seed| adversary::run_with(seed, None, false, features);
    if let Err((seed, violation)) = sweep(0..6, crate::threads(), run, drop) {
        panic!("seed {seed} breaks {violation}");
    }
}
