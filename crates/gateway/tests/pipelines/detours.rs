//! Reads that go to another region.

use std::time::Duration;

use waybill_gateway::ReplicaId;
use wire::{Answer, Request, Response, Status, Time};

use super::rig::{FAR, FIRST, NEAR, Rig, open};

/// The ids of the reads that are now sent to this replica.
fn reads_at(rig: &mut Rig, replica: ReplicaId) -> Vec<u64> {
    rig.advance();
    let requests = std::iter::from_fn(|| rig.gateway.poll_request());
    Vec::from_iter(requests.filter_map(|(to, request)| match request {
        Request::Read(read) if to == replica => Some(read.id),
        _ => None,
    }))
}

/// A gateway that has a link to another region, and so many clients that have each sent a read.
fn reading(clients: usize) -> Rig {
    let mut rig = Rig::new();
    let (writer, trip) = (rig.client(), Duration::from_millis(60));
    rig.increment(writer, FIRST);
    rig.requests();
    rig.respond(NEAR[0], Response::Status(Status { slow: true, ..open() }));
    rig.requests();
    rig.open(FAR, trip);
    for _ in 0..clients {
        let client = rig.client();
        rig.send(client, &format!("GET {FIRST}\r\n"));
    }
    rig
}

/// Large answers queued for seconds between the regions, though the neighbour had paused for only 0.2 s.
#[test]
fn reads_come_back_from_a_detour_once_the_nearest_replica_is_well() {
    let mut rig = reading(10);
    let abroad = reads_at(&mut rig, FAR);
    rig.respond(NEAR[0], Response::Status(open()));
    rig.now += Duration::from_millis(20);
    assert_eq!((abroad.len(), reads_at(&mut rig, NEAR[0])), (10, abroad));
}

/// After a heal they all arrived at once, and their answers held up that region's commits.
#[test]
fn reads_that_the_nearest_replica_has_refused_take_a_detour_by_degrees() {
    let mut rig = reading(200);
    rig.respond(NEAR[0], Response::Status(open()));
    let detoured = |rig: &mut Rig| {
        for id in reads_at(rig, NEAR[0]) {
            rig.respond(NEAR[0], Response::Unanswerable(id));
        }
        reads_at(rig, FAR)
    };
    let first = detoured(&mut rig);
    for &id in &first {
        let (stamp, valid_until, reply) = (Time::ZERO, Time::MAX, "$-1\r\n".into());
        rig.respond(FAR, Response::Answer(Answer { id, stamp, valid_until, reply, work: 0 }));
    }
    rig.now += Duration::from_millis(100);
    assert_eq!([first.len(), detoured(&mut rig).len()], [32, 64]);
}
