//! What fills a shard's window, and who goes first when it is full.

use std::time::Duration;

use waybill_gateway::ClientId;
use wire::{Outcome, Request};

use crate::rig::{FIRST, NEAR, Rig};

/// The first letters of the values that the gateway sends now.
fn sent(rig: &mut Rig) -> String {
    rig.now += Duration::from_millis(1);
    rig.advance();
    let requests = std::iter::from_fn(|| rig.gateway.poll_request());
    let letters = requests.filter_map(|(_, request)| match request {
        Request::Submit(submit) => submit.batch.ops.last().copied().map(char::from),
        _ => None,
    });
    letters.collect()
}

/// 200 KB in 18 ms open the window to about 4 MB.
fn open_window(rig: &mut Rig, client: ClientId) {
    let value = "x".repeat(200_000);
    rig.send(client, &format!("*3\r\n$3\r\nSET\r\n$3\r\n{FIRST}\r\n$200000\r\n{value}\r\n"));
    sent(rig);
    rig.now += Duration::from_millis(18);
    rig.tell(NEAR[0], 1, 1, Outcome::Replied);
}

#[test]
fn clients_take_turns_at_a_full_window_whichever_connected_first() {
    const BYTES: usize = 10 << 20;
    let mut rig = Rig::without_uploads();
    let clients = ["a", "b", "c"].map(|letter| (rig.client(), letter));
    for (client, letter) in clients {
        let value = letter.repeat(BYTES);
        let set = format!("*3\r\n$3\r\nSET\r\n$3\r\n{FIRST}\r\n${BYTES}\r\n{value}\r\n");
        rig.send(client, &set.repeat(2));
    }
    let mut order = sent(&mut rig);
    assert_eq!(order, "a", "one such write fills the window");
    for number in 1..=3 {
        rig.tell(NEAR[0], number, number, Outcome::Replied);
        order += &sent(&mut rig);
    }
    assert!(order.starts_with("ab") && order.rfind('a') > order.find('c'), "{order}");
}

#[test]
fn small_scripts_fill_batches_and_the_window_by_their_number() {
    let mut rig = Rig::without_uploads();
    let client = rig.client();
    open_window(&mut rig, client);
    rig.send(client, &format!("EVALSHA {} 1 {FIRST}\r\n", "0".repeat(40)).repeat(5000));
    rig.advance();
    let requests = std::iter::from_fn(|| rig.gateway.poll_request());
    let counts = Vec::from_iter(requests.filter_map(|(_, request)| match request {
        Request::Submit(submit) => Some(submit.scripts),
        _ => None,
    }));
    assert!(counts.iter().all(|&count| count <= 128), "{counts:?}");
    assert!((1000..=2048).contains(&counts.iter().sum::<u32>()), "{counts:?}");
}

/// Seed 11018429. Two turns that each sent 23,000 batches again made an `UNKNOWN` late.
#[test]
fn a_backlog_goes_to_another_replica_in_order_over_several_turns() {
    const BATCHES: u64 = 5000;
    let mut rig = Rig::without_uploads();
    let [client, newcomer] = [(); 2].map(|()| rig.client());
    open_window(&mut rig, client);
    for _ in 0..BATCHES {
        rig.increment(client, FIRST);
        assert_eq!(rig.requests(), [(NEAR[0], "write")]);
    }
    rig.fail_over();
    rig.increment(newcomer, FIRST);
    let mut seqs = Vec::new();
    while seqs.len() as u64 <= BATCHES {
        assert!(seqs.is_empty() || rig.gateway.next_wake() <= rig.now, "it rests too soon");
        rig.advance();
        let requests = std::iter::from_fn(|| rig.gateway.poll_request());
        let turn = Vec::from_iter(requests.filter_map(|(_, request)| match request {
            Request::Submit(submit) => Some(submit.batch.seq),
            _ => None,
        }));
        assert!((1..=1024).contains(&turn.len()), "{} in one turn", turn.len());
        seqs.extend(turn);
    }
    assert!(seqs.into_iter().eq(2..=BATCHES + 2));
    assert!(rig.gateway.next_wake() > rig.now);
}
