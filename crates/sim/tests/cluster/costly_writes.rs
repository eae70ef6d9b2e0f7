//! Costly writes are kept to what the replicas can really apply.

use waybill_sim::system::load::{Command, Traffic};
use waybill_sim::system::{Capacity, Plan};

use super::scene::Scene;
use super::script::millis;

/// It is priced at about 2 ms.
fn search() -> Command {
    Command::Other("LREM {}backlog 1 absent".into())
}

/// A shard with a backlog to search, and a queue beside it. Its replicas have this share of a core.
fn with_backlog(replica_cores: f64) -> Scene {
    let capacity = Some(Capacity { scale: 1, replica_cores, ..Capacity::VM });
    let mut scene = Scene::new(Plan { capacity, ..Plan::finite(1, 4) });
    let command = Command::Other(format!("RPUSH {{}}backlog{}", " j".repeat(10_000)));
    scene.add(Traffic { command, ..Traffic::bulk_loader(0, 0, 30) });
    scene.run(1);
    scene.finish_load();
    scene.add_queue(0, 10.0);
    scene
}

/// By their prices, these searches took all of the time of such replicas, or several times that.
#[test]
fn a_crowd_that_searches_a_backlog_stops_no_shard_however_slow_the_replicas_are() {
    for (cores, workers) in [(0.5, 100), (0.125, 50)] {
        let mut scene = with_backlog(cores);
        for node in 0..4 {
            let worker = Traffic::bulk_loader(node, 0, 1);
            scene.add(Traffic { command: search(), connections: workers, ..worker });
        }
        let span = scene.run(6000);
        scene.finish_load();
        let searches = scene.load.measure(&span, |it| it.command == search());
        let pops = scene.load.measure(&span, |it| it.command == Command::Pop);
        println!("{cores}: {searches}\n{pops}");
        assert_eq!((searches.unknown, pops.failed()), (0, 0), "{cores}: {searches}; {pops}");
        assert!(pops.percentile(50) < millis(300), "{cores}: {pops}");
        assert!(searches.goodput > 150.0 * cores, "{cores}: {searches}");
        scene.end();
    }
}
