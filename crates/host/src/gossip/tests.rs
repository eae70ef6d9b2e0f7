use super::*;

const STEP: Duration = Duration::from_millis(250);

/// Nodes in a line, each of which pings its neighbours at every step.
struct Line {
    nodes: Vec<Gossip>,
    now: Duration,
    /// The link between this node and the next is down.
    cut: Option<usize>,
    editions_sent: usize,
}

impl Line {
    fn new(length: usize) -> Line {
        let nodes = (0..length).map(|node| Gossip::new(NodeId(node), node as u64)).collect();
        let mut line = Line { nodes, now: Duration::ZERO, cut: None, editions_sent: 0 };
        line.run(10);
        line
    }

    fn send(&mut self, from: usize, to: usize) {
        let bytes = Bytes::from(self.nodes[from].wrap(self.now, NodeId(to), Vec::new()));
        self.editions_sent += Packet::decode(bytes.clone()).unwrap().editions.len();
        self.nodes[to].unwrap(self.now, NodeId(from), bytes).unwrap();
    }

    fn run(&mut self, seconds: u64) {
        let (end, cut) = (self.now + Duration::from_secs(seconds), self.cut);
        while self.now < end {
            self.now += STEP;
            for node in (0..self.nodes.len() - 1).filter(|&it| cut != Some(it)) {
                self.send(node, node + 1);
                self.send(node + 1, node);
            }
            self.nodes.iter_mut().for_each(|it| it.advance(self.now, |_| Some(STEP)));
        }
    }

    fn away(&self, node: usize) -> &[NodeId] {
        &self.nodes[node].away
    }

    fn lives_known_to(&self, node: usize) -> Vec<u64> {
        self.nodes[node].known.iter().map(|it| it.edition.life).collect()
    }
}

#[test]
fn a_quiet_cluster_sends_no_edition_and_forgets_none() {
    let mut line = Line::new(8);
    line.editions_sent = 0;
    line.run(600);
    assert_eq!(line.editions_sent, 0);
    assert!((0..8).all(|node| line.lives_known_to(node).len() == 8 && line.away(node).is_empty()));
}

#[test]
fn nobody_is_away_once_a_cut_has_healed() {
    for seconds in [3, 100] {
        let mut line = Line::new(6);
        line.cut = Some(2);
        line.run(seconds);
        line.cut = None;
        line.run(7);
        assert!(
            (0..6).all(|node| line.lives_known_to(node).len() == 6 && line.away(node).is_empty())
        );
    }
}

#[test]
fn a_lost_node_is_away_for_a_minute_and_then_forgotten() {
    let mut line = Line::new(4);
    line.cut = Some(2);
    line.run(59);
    assert_eq!(line.away(0), [NodeId(3)]);
    line.run(4);
    assert_eq!(line.away(0), []);
    assert_eq!(line.lives_known_to(0), [0, 1, 2]);
}

#[test]
fn a_loss_that_no_peer_saw_is_announced_by_the_next_life() {
    let mut line = Line::new(4);
    for node in [2, 3] {
        line.nodes[node] = Gossip::new(NodeId(node), 10 + node as u64);
    }
    line.run(70);
    assert_eq!(line.lives_known_to(0), [0, 1, 12, 13]);
}
