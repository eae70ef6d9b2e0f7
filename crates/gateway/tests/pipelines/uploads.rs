//! An upload that ends badly leaves nothing behind in its gateway.

use wire::{OpId, Outcomes, Response};

use super::rig::{FIRST, NEAR, Rig};

#[test]
fn a_shard_that_is_restored_during_an_upload_takes_the_next_one() {
    let value = "x".repeat(3 << 20);
    let set = format!("*3\r\n$3\r\nSET\r\n$3\r\n{FIRST}\r\n${}\r\n{value}\r\n", value.len());
    let mut rig = Rig::new();
    let client = rig.client();
    rig.send(client, &set);
    assert_eq!(rig.wait(client, 1500), ["-TRYAGAIN"]);
    let window = std::mem::take(&mut rig.submits).len();

    let first = OpId { seq: window as u64 + 1, index: 0 };
    let restart = Outcomes { number: 1 << 32, first, is_restart: true, ..Outcomes::default() };
    rig.respond(NEAR[0], Response::Outcomes(restart));
    rig.send(client, &set);
    rig.wait(client, 500);
    assert_eq!(rig.submits.len(), window);
}
