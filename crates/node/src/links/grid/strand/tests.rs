//! Two strands, a link that keeps its order, and a grid that does what it likes.

use arbtest::arbtest;

use super::*;

const PATIENCE: Duration = Duration::from_millis(30);
const GATEWAY: usize = 0;
const HOST: usize = 1;

#[derive(Default)]
struct Inbound {
    link: VecDeque<Bytes>,
    grid: VecDeque<Bytes>,
    delivered: u64,
}

struct Rig {
    now: Duration,
    ends: [Strand; 2],
    inbound: [Inbound; 2],
}

impl Rig {
    fn new() -> Rig {
        let address = Address { is_for_host: true, gateway: 3, host: 9, token: 77 };
        let ends = [address, address.reversed()].map(Strand::new);
        Rig { now: Duration::ZERO, ends, inbound: Default::default() }
    }

    /// Both ends have spoken, and the probe has come back.
    fn on_the_grid() -> Rig {
        let mut rig = Rig::new();
        rig.ask();
        assert_eq!(rig.ask(), [Way::Grid; 2]);
        rig
    }

    fn act<T>(&mut self, end: usize, act: impl FnOnce(&mut Strand, &mut Vec<Action>) -> T) -> T {
        let mut actions = Vec::new();
        let result = act(&mut self.ends[end], &mut actions);
        for action in actions {
            match action {
                Action::Send(Way::Link, it) => self.inbound[1 - end].link.push_back(it.frame),
                Action::Send(Way::Grid, it) => self.inbound[1 - end].grid.push_back(it.frame),
                Action::Deliver(message) => {
                    self.inbound[end].delivered += 1;
                    assert_eq!(message[..], self.inbound[end].delivered.to_le_bytes());
                }
                Action::Timed(_) | Action::GaveUp => {}
            }
        }
        result
    }

    fn send(&mut self, end: usize, wish: Wish) -> Way {
        let (now, message) = (self.now, (self.ends[end].sent + 1).to_le_bytes());
        self.act(end, |it, out| it.send(now, wish, (8, |out| out.extend(message)), out))
    }

    fn send_large(&mut self, end: usize) -> Way {
        let (now, message) = (self.now, (self.ends[end].sent + 1).to_le_bytes());
        let message = (MESSAGE_BYTES_MAX + 1, |out: &mut Vec<u8>| out.extend(message));
        self.act(end, |it, out| it.send(now, Wish::Grid, message, out))
    }

    fn arrive(&mut self, end: usize, way: Way, frame: Bytes) {
        let (now, parcel) = (self.now, Parcel::decode(frame).unwrap());
        self.act(end, |it, out| it.receive(now, (way, parcel), PATIENCE, out)).unwrap();
    }

    fn carry(&mut self, way: Way) {
        for end in [HOST, GATEWAY, HOST] {
            let Inbound { link, grid, .. } = &mut self.inbound[end];
            for frame in std::mem::take(if way == Way::Link { link } else { grid }) {
                self.arrive(end, way, frame);
            }
        }
    }

    fn pass(&mut self, time: Duration) {
        self.now += time;
        let now = self.now;
        for end in [GATEWAY, HOST] {
            self.act(end, |it, out| it.review(now, PATIENCE, out));
        }
    }

    /// A request and its response on a sound network. Returns their ways.
    fn ask(&mut self) -> [Way; 2] {
        [GATEWAY, HOST].map(|end| {
            let way = self.send(end, Wish::Grid);
            self.carry(Way::Link);
            self.carry(Way::Grid);
            way
        })
    }

    fn has_delivered_all(&self) -> bool {
        (0..2).all(|end| self.inbound[end].delivered == self.ends[1 - end].sent)
    }
}

#[test]
fn each_message_arrives_once_and_in_order_whatever_the_grid_does() {
    arbtest(|random| {
        let mut rig = if random.arbitrary()? { Rig::new() } else { Rig::on_the_grid() };
        while !random.is_empty() {
            let end = random.choose_index(2)?;
            let Inbound { link, grid, .. } = &mut rig.inbound[end];
            match random.int_in_range(0..=10)? {
                0..=2 => _ = rig.send(end, Wish::Grid),
                3 if end == GATEWAY && random.ratio(1, 8)? => _ = rig.send(end, Wish::Link),
                3 => _ = rig.send_large(end),
                10 => _ = rig.send(end, Wish::Urgent),
                4 => link.pop_front().into_iter().for_each(|it| rig.arrive(end, Way::Link, it)),
                5 => rig.pass(Duration::from_millis(random.int_in_range(0..=40)?)),
                _ if grid.is_empty() => {}
                6 => _ = grid.remove(random.choose_index(grid.len())?),
                7 => grid.push_back(grid[random.choose_index(grid.len())?].clone()),
                _ => {
                    let frame = grid.remove(random.choose_index(grid.len())?).unwrap();
                    rig.arrive(end, Way::Grid, frame);
                }
            }
        }
        rig.pass(HOST_PATIENCE);
        rig.carry(Way::Link);
        assert!(rig.has_delivered_all());
        assert!(rig.ends.iter().all(|it| it.early.is_empty() && it.unconfirmed.is_empty()));
        Ok(())
    })
    .size_min(2000);
}

#[test]
fn a_sound_grid_leaves_the_link_silent() {
    let mut rig = Rig::on_the_grid();
    for end in [GATEWAY, HOST, HOST, GATEWAY, GATEWAY] {
        assert_eq!(rig.send(end, Wish::Grid), Way::Grid);
        for _ in 0..50 {
            rig.carry(Way::Grid);
            rig.pass(Duration::from_millis(5));
        }
    }
    assert!(rig.has_delivered_all() && rig.inbound.iter().all(|it| it.link.is_empty()));
}

/// On a slow network much is unconfirmed at all times, and sending it again would double the load.
#[test]
fn a_large_or_urgent_message_repeats_no_responses() {
    let mut rig = Rig::on_the_grid();
    rig.send(HOST, Wish::Grid);
    assert_eq!(rig.send_large(HOST), Way::Link);
    rig.send(GATEWAY, Wish::Grid);
    rig.send(GATEWAY, Wish::Urgent);
    while let Some(frame) = rig.inbound[HOST].link.pop_front() {
        rig.arrive(HOST, Way::Link, frame);
    }
    assert_eq!(rig.inbound[HOST].delivered, rig.ends[GATEWAY].sent);
    assert_eq!(rig.inbound[GATEWAY].link.len(), 1);
    assert_eq!(rig.send(HOST, Wish::Grid), Way::Grid);
}

#[test]
fn a_stopped_go_between_costs_one_wait_and_a_slow_one_is_not_taken_back() {
    let mut rig = Rig::on_the_grid();
    rig.send(HOST, Wish::Grid);
    rig.send(GATEWAY, Wish::Grid);
    rig.pass(PATIENCE);
    rig.carry(Way::Link);
    assert!(rig.has_delivered_all());

    for _ in 0..5 {
        rig.pass(PROBE_EVERY);
        assert_eq!([GATEWAY, HOST].map(|end| rig.send(end, Wish::Grid)), [Way::Link; 2]);
        rig.carry(Way::Link);
        rig.pass(PATIENCE);
        rig.carry(Way::Grid);
    }

    rig.pass(PROBE_EVERY);
    assert_eq!([rig.ask(), rig.ask()], [[Way::Link; 2], [Way::Grid; 2]]);
}

#[test]
fn what_waits_for_the_grid_is_bounded() {
    let mut rig = Rig::on_the_grid();
    // The link is stuck, so all of these are early.
    rig.send_large(GATEWAY);
    for _ in 0..10 * WINDOW {
        rig.send(GATEWAY, Wish::Grid);
        rig.carry(Way::Grid);
        assert!(rig.ends[GATEWAY].unconfirmed.len() <= WINDOW as usize);
        assert!(rig.ends[HOST].early.len() <= WINDOW as usize);
    }
    rig.pass(PATIENCE);
    rig.carry(Way::Link);
    assert!(rig.has_delivered_all());

    // The grid is stuck, so these wait behind the first.
    let mut rig = Rig::on_the_grid();
    rig.send(HOST, Wish::Grid);
    for _ in 0..2 * WINDOW {
        rig.send_large(HOST);
        rig.carry(Way::Link);
    }
    assert!(rig.has_delivered_all());
}
