//! How many trips inside its region a command takes.

use std::time::Duration;

use cluster::ReadProof;
use waybill_sim::system::Plan;
use waybill_sim::system::history::Ask;

use super::script::{Script, millis, read, write};

const TRIP: Duration = Duration::from_millis(4);

/// The mean time in which node 0 answers these commands, if every request to a neighbour takes a trip. `<N>` is a key of shard N.
fn time_of(reads: ReadProof, ask: fn(String) -> Ask, commands: &[&str]) -> Duration {
    let mut script = Script::new(Plan { reads, ..Plan::new(3, 3) });
    let client = script.client(0);
    let mut commands = Vec::from_iter(commands.iter().map(|it| it.to_string()));
    for shard in 0..3 {
        let (tag, host) = (script.tag(shard), script.plan().host(shard, 0));
        commands.iter_mut().for_each(|it| *it = it.replace(&format!("<{shard}>"), &tag));
        script.delay_requests(host, if shard == 0 { Duration::ZERO } else { TRIP });
    }
    let times = (0..21).map(|_| {
        script.wait(37);
        let calls = script.send(client, commands.iter().cloned().map(ask).collect());
        let took = script.finish(calls.clone());
        assert!(script.all_succeeded(calls));
        took
    });
    times.skip(1).sum::<Duration>() / 20
}

#[test]
fn reads_take_one_trip_by_every_route() {
    let routes: [&[&str]; 5] = [
        &["GET <0>"],
        &["GET <1>"],
        &["GET <1>", "GET <2>"],
        &["GET <1>", "GET <0>", "GET <2>"],
        &["MGET <0> <1> <2>"],
    ];
    for commands in routes {
        let took = time_of(ReadProof::Witness, read, commands);
        assert!((TRIP..TRIP * 3 / 2).contains(&took), "{commands:?}: {took:?}");
    }
}

#[test]
fn a_write_to_another_node_waits_for_no_witness() {
    let [alone, witnessed] =
        [ReadProof::Local, ReadProof::Witness].map(|it| time_of(it, write, &["INCR <1>"]));
    assert!(witnessed < alone + millis(1), "{alone:?} {witnessed:?}");
}

#[test]
fn one_to_the_nodes_own_shard_asks_once() {
    let [alone, witnessed] =
        [ReadProof::Local, ReadProof::Witness].map(|it| time_of(it, write, &["INCR <0>"]));
    assert!(witnessed < alone + TRIP * 2, "{alone:?} {witnessed:?}");
}
