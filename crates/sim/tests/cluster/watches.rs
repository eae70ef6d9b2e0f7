//! A `WATCH` aborts only for a change to its own key.

use std::time::Duration;

use waybill_sim::system::Plan;
use waybill_sim::system::history::{Ask, Reads};

use crate::lives::Scene;

/// arq takes an abort to mean that its job is already queued, and so never queues it.
#[test]
fn a_watch_of_an_absent_key_outlasts_the_deletion_of_another() {
    let mut scene = Scene::new(Plan::new(1, 4));
    scene.ask(0, "SET {jobs}finished 1");
    let client = scene.0.connect(0, Reads::Linearizable, Duration::ZERO);
    scene.0.send(client, vec![Ask::Setting("WATCH {jobs}new".into())]);
    scene.wait(500);
    assert_eq!(scene.ask(1, "DEL {jobs}finished"), "1");
    let commands = ["MULTI", "SET {jobs}new 1", "EXEC"].map(|it| Ask::Setting(it.into()));
    let exec = scene.0.send(client, commands.into()).end - 1;
    scene.wait(1000);
    let (_, answer) = scene.0.history.calls[exec].success().unwrap();
    assert!(answer.to_string().contains("OK"), "EXEC has answered {answer}");
}
