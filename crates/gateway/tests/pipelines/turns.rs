//! What fills a shard's window, and who goes first when it is full.

use std::time::Duration;

use waybill_gateway::{ClientId, ReplicaId};
use wire::{Batch, Outcome, Request};

use super::rig::{FAR, FIRST, NEAR, Rig, SECOND};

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

fn large_append(letter: &str) -> String {
    let value = letter.repeat(1 << 20);
    format!("*3\r\n$6\r\nAPPEND\r\n$3\r\n{FIRST}\r\n${}\r\n{value}\r\n", value.len())
}

/// Eight clients each send a write that fills the window. The shard commits this many, one every 400 ms.
fn replies_after_turns(commits: u64, last_hangs_up: bool, library: &str) -> Vec<String> {
    let mut rig = Rig::without_uploads();
    let clients = [(); 8].map(|()| rig.client());
    for client in clients.into_iter().filter(|_| !library.is_empty()) {
        rig.send(client, &format!("CLIENT SETINFO lib-name {library}\r\n"));
        assert_eq!(rig.wait(client, 1), ["+OK"]);
    }
    clients.iter().for_each(|&client| rig.send(client, &large_append("x")));
    if last_hangs_up {
        rig.gateway.handle_eof(rig.now, clients[7]);
    }
    let bystander = rig.client();
    for seq in 1..=commits {
        rig.wait(bystander, 400);
        rig.count(NEAR[0], seq);
    }
    rig.wait(bystander, 1500);
    clients.iter().flat_map(|&client| rig.wait(client, 1)).collect()
}

#[test]
fn a_write_waits_for_its_turn_for_as_long_as_its_shard_commits() {
    assert_eq!(replies_after_turns(8, false, ""), [":1"; 8]);
    let replies = replies_after_turns(5, false, "");
    assert_eq!((replies.len(), replies.iter().filter(|it| *it == ":1").count()), (8, 5));
}

#[test]
fn one_slow_commit_has_no_write_of_the_line_refused() {
    let mut rig = Rig::without_uploads();
    let clients = [(); 4].map(|()| rig.client());
    clients.iter().for_each(|&client| rig.send(client, &large_append("x")));
    let bystander = rig.client();
    for seq in 1..=4 {
        rig.wait(bystander, 1200);
        rig.count(NEAR[0], seq);
    }
    assert_eq!(clients.map(|client| rig.wait(client, 1)), [[":1"]; 4]);
}

/// It may have sent the write again on another connection.
#[test]
fn but_not_once_its_client_has_given_up() {
    assert_eq!(replies_after_turns(7, true, "")[6..], [":1", "-TRYAGAIN"]);
}

/// go-redis would send it again after 3 s, and both copies could be applied.
#[test]
fn nor_until_its_library_would_time_it_out() {
    assert_eq!(replies_after_turns(8, false, "ioredis"), [":1"; 8]);
    let replies = replies_after_turns(4, false, "go-redis");
    assert_eq!(replies, [[":1"; 4], ["-TRYAGAIN"; 4]].concat());
}

/// Its library leaves it 2 s in all. It used to be sent with 700 ms of those left, and got `UNKNOWN`.
#[test]
fn a_write_whose_turn_comes_too_late_for_a_slow_commit_is_refused() {
    let mut rig = Rig::without_uploads();
    let [first, second, last] = [(); 3].map(|()| rig.client());
    rig.send(last, "CLIENT SETINFO lib-name go-redis\r\n");
    assert_eq!(rig.wait(last, 1), ["+OK"]);
    [first, second].into_iter().for_each(|it| rig.send(it, &large_append("a")));
    rig.wait(last, 500);
    rig.send(last, &large_append("b"));
    for (seq, time) in [(1, 400), (2, 900)] {
        rig.wait(last, time);
        rig.count(NEAR[0], seq);
    }
    assert_eq!(rig.wait(last, 1500), ["-TRYAGAIN"]);
}

#[test]
fn a_small_write_does_not_wait_for_a_whole_line_of_large_ones() {
    let mut rig = Rig::without_uploads();
    for _ in 0..8 {
        let client = rig.client();
        rig.send(client, &large_append("a"));
    }
    assert_eq!(sent(&mut rig), "a");
    let small = rig.client();
    rig.send(small, &format!("APPEND {FIRST} small\r\n"));
    assert_eq!(sent(&mut rig), "");
    rig.now += Duration::from_millis(400);
    rig.count(NEAR[0], 1);
    rig.wait(small, 1);
    assert!(rig.submits[0].1.batch.ops.windows(5).take(100).any(|it| it == b"small"));
}

/// Each of these is too small to count as large beside one of 16 KiB.
#[test]
fn nor_for_a_line_of_writes_of_a_few_kilobytes() {
    let mut rig = Rig::without_uploads();
    let append = format!("APPEND {FIRST} {}\r\n", "a".repeat(8000));
    for _ in 0..600 {
        let client = rig.client();
        rig.send(client, &append);
    }
    sent(&mut rig);
    let small = rig.client();
    rig.send(small, &format!("APPEND {FIRST} small\r\n"));
    assert_eq!(sent(&mut rig), "");
    rig.now += Duration::from_millis(300);
    let (first, codes) = (wire::OpId { seq: 1, index: 0 }, vec![Outcome::Replied.code(0); 17]);
    let outcomes = wire::Outcomes { number: 1, first, codes, ..Default::default() };
    rig.respond(NEAR[0], wire::Response::Outcomes(outcomes));
    rig.wait(small, 1);
    assert!(rig.submits[0].1.batch.ops.windows(5).take(100).any(|it| it == b"small"));
}

#[test]
fn a_booking_passes_a_line_of_pushes() {
    let mut rig = Rig::without_uploads();
    let clients = [(); 600].map(|()| rig.client());
    let push = format!("RPUSH {FIRST} {}\r\n", "x".repeat(1000));
    clients.iter().for_each(|&client| rig.send(client, &push));
    sent(&mut rig);
    let worker = rig.client();
    rig.send(worker, &format!("WB.DONE {FIRST} 101\r\n"));
    assert_eq!(rig.requests(), [(NEAR[0], "write")]);
    let other = rig.client();
    rig.send(other, &format!("MULTI\r\nINCR {SECOND}\r\nWB.DONE {FIRST} 102\r\nEXEC\r\n"));
    assert!(!rig.requests().is_empty(), "one across shards waits");
    let (heavy, result) = (rig.client(), "x".repeat(8000));
    rig.send(
        heavy,
        &format!("MULTI\r\nSET {{{FIRST}}}r {result}\r\nWB.DONE {FIRST} 103\r\nEXEC\r\n"),
    );
    assert_eq!(rig.requests(), [], "a large one takes the pops' room");
}

#[test]
fn a_new_connection_passes_none_that_waits() {
    let mut rig = Rig::without_uploads();
    let old = rig.client();
    rig.send(old, &large_append("a").repeat(2));
    assert_eq!(sent(&mut rig), "a");
    rig.wait(old, 400);
    let new = rig.client();
    rig.send(new, &large_append("b"));
    assert_eq!(sent(&mut rig), "");
    rig.count(NEAR[0], 1);
    assert_eq!(sent(&mut rig), "a");
}

#[test]
fn a_full_node_refuses_no_small_write_while_its_shard_commits() {
    let mut rig = Rig::with_queue_of(8 << 10);
    let first = rig.client();
    open_window(&mut rig, first);
    for _ in 0..100 {
        let client = rig.client();
        rig.send(client, "INCR bar\r\nINCR bar\r\n");
    }
    rig.wait(first, 300);
    assert_eq!(rig.gateway.stats().refused, 0);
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

const BATCHES: u64 = 5000;

/// A client has one write in each batch from seq 2 on, and after so many ms the gateway has lost their replica.
fn backlog(waited: u64) -> (Rig, ClientId) {
    let mut rig = Rig::without_uploads();
    let client = rig.client();
    open_window(&mut rig, client);
    for _ in 0..BATCHES {
        rig.increment(client, FIRST);
        assert_eq!(rig.requests(), [(NEAR[0], "write")]);
    }
    rig.wait(client, waited);
    rig.fail_over();
    (rig, client)
}

/// The batches of one turn, which must all go to this replica.
fn turn(rig: &mut Rig, to: ReplicaId) -> Vec<Batch> {
    rig.advance();
    let requests = std::iter::from_fn(|| rig.gateway.poll_request());
    let batches = Vec::from_iter(requests.filter_map(|(replica, request)| match request {
        Request::Submit(submit) => Some((replica, submit.batch)),
        _ => None,
    }));
    assert!((1..=1024).contains(&batches.len()), "{} in one turn", batches.len());
    assert!(batches.iter().all(|(replica, _)| *replica == to));
    batches.into_iter().map(|(_, batch)| batch).collect()
}

/// The batches of all turns until the gateway rests.
fn turns(rig: &mut Rig, to: ReplicaId) -> Vec<Batch> {
    let mut batches = turn(rig, to);
    while rig.gateway.next_wake() <= rig.now {
        batches.extend(turn(rig, to));
    }
    batches
}

fn has_increment(batch: &Batch) -> bool {
    batch.ops.ends_with(FIRST.as_bytes())
}

/// Seed 11018429. Two turns that each sent 23,000 batches again made an `UNKNOWN` late.
#[test]
fn a_backlog_goes_to_another_replica_in_order_over_several_turns() {
    let (mut rig, _) = backlog(0);
    let newcomer = rig.client();
    rig.increment(newcomer, FIRST);
    assert!(turns(&mut rig, FAR).iter().map(|it| it.seq).eq(2..=BATCHES + 2));
}

#[test]
fn a_second_failover_between_two_turns_sends_the_whole_backlog_again() {
    let (mut rig, client) = backlog(0);
    let attempt = turn(&mut rig, FAR)[0].attempt;
    // It may not overtake writes that are yet to get their times.
    rig.increment(client, SECOND);
    rig.gateway.handle_link_down(rig.now, FAR);
    assert_eq!(rig.requests(), []);
    assert!(rig.gateway.next_wake() > rig.now, "it spins without a link");
    rig.open(NEAR[0], Duration::ZERO);
    let copies = turns(&mut rig, NEAR[0]);
    assert!(copies.iter().map(|it| it.seq).eq(2..=BATCHES + 1));
    assert!(copies.iter().all(|it| it.attempt > attempt && has_increment(it)));
}

#[test]
fn batches_that_are_answered_between_two_turns_are_not_sent_again() {
    let (mut rig, _) = backlog(0);
    turn(&mut rig, FAR);
    (2..3000).for_each(|seq| rig.count(FAR, seq));
    let copies = turns(&mut rig, FAR);
    assert!(copies.iter().map(|it| it.seq).eq(3000..=BATCHES + 1));
    assert!(copies.iter().all(|it| it.base == 3000 && has_increment(it)));
}

/// The replies to its first writes give the others new time, but they would follow a hole.
#[test]
fn a_blank_in_one_turn_keeps_its_connections_writes_out_of_later_turns() {
    let (mut rig, client) = backlog(630);
    assert!(turn(&mut rig, FAR).iter().all(has_increment));
    rig.now += Duration::from_millis(20);
    assert!(!turn(&mut rig, FAR).iter().any(has_increment));
    rig.count(FAR, 2);
    rig.submits.clear();
    assert!(rig.listen(client, 10).ends_with(":1\r\n"));
    assert_eq!(rig.submits.last().unwrap().1.batch.seq, BATCHES + 1);
    assert!(!rig.submits.iter().any(|(_, it)| has_increment(&it.batch)));
}

#[test]
fn writes_that_were_held_through_an_outage_find_the_window_narrow_again() {
    let mut rig = Rig::new();
    let client = rig.client();
    open_window(&mut rig, client);
    rig.gateway.handle_link_down(rig.now, NEAR[0]);
    rig.send(client, "WB.HOLD 60000\r\n");
    rig.send(client, &format!("SET bar {}\r\n", "x".repeat(1000)).repeat(2000));
    rig.wait(client, 5000);
    rig.submits.clear();
    rig.open(NEAR[0], Duration::ZERO);
    rig.wait(client, 100);
    let sent: usize = rig.submits.iter().map(|(_, it)| it.batch.whole_ops().len()).sum();
    assert!((1..256 << 10).contains(&sent), "{sent}");
}

#[test]
fn so_do_those_that_were_waiting_for_something_else_than_their_shard() {
    let mut rig = Rig::new();
    let client = rig.client();
    open_window(&mut rig, client);
    NEAR.into_iter().for_each(|replica| rig.gateway.handle_link_down(rig.now, replica));
    rig.send(client, "WB.HOLD 60000\r\nWB.WRITES STRICT\r\nINCR foo\r\n");
    rig.send(client, &format!("SET bar {}\r\n", "x".repeat(1000)).repeat(2000));
    rig.wait(client, 8000);
    rig.submits.clear();
    NEAR.into_iter().for_each(|replica| rig.open(replica, Duration::ZERO));
    rig.wait(client, 10);
    rig.count(NEAR[1], 1);
    rig.wait(client, 100);
    let sent: usize = rig.submits.iter().map(|(_, it)| it.batch.whole_ops().len()).sum();
    assert!((1000..256 << 10).contains(&sent), "{sent}");
}

#[test]
fn a_wide_window_is_not_filled_on_a_link_that_has_yet_to_be_found_dead() {
    let mut rig = Rig::new();
    let client = rig.client();
    open_window(&mut rig, client);
    rig.fail_over();
    rig.send(client, "WB.HOLD 60000\r\n");
    rig.send(client, &format!("SET bar {}\r\n", "x".repeat(1000)).repeat(2000));
    rig.wait(client, 100);
    let sent: usize = rig.submits.iter().map(|(_, it)| it.batch.whole_ops().len()).sum();
    assert!((1..256 << 10).contains(&sent), "{sent}");
}

#[test]
fn held_writes_wait_unread_before_they_outgrow_their_node() {
    let mut rig = Rig::new();
    let client = rig.client();
    rig.gateway.handle_link_down(rig.now, NEAR[0]);
    rig.send(client, "WB.HOLD 60000\r\n");
    let write =
        format!("*3\r\n$3\r\nSET\r\n$3\r\nbar\r\n$1000000\r\n{}\r\n", "x".repeat(1_000_000));
    let mut taken = 0;
    for _ in 0..320 {
        if rig.gateway.wants_input(client) {
            rig.send(client, &write);
            taken += write.len();
        }
        rig.wait(client, 1);
    }
    assert!((250_000_000..300_000_000).contains(&taken), "{taken}");
    assert!(rig.gateway.stats().usage.held_bytes < 300_000_000);
}
