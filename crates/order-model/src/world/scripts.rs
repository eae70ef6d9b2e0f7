//! Two start-up schedules for n=4 that are too long for the random adversary to finish.
use super::*;
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;

impl World {
    /// Delivers matching messages until none is left, and returns copies.
    fn pump(&mut self, f: impl Fn(&Msg) -> bool) -> Vec<Msg> {
        let mut copies = vec![];
        self.drain();
        while self.parked.iter().any(&f) {
            copies.extend(self.parked.iter().filter(|m| f(m)).cloned());
            self.release(&f);
        }
        copies
    }
    fn among(&mut self, cast: &[usize]) -> Vec<Msg> {
        self.pump(|m| cast.contains(&m.from) && cast.contains(&m.to))
    }
    fn reboot(&mut self, r: usize, wipe: bool) {
        self.power_off(r);
        self.parked.retain(|m| m.from != r);
        if wipe {
            assert!(!self.bad.contains(&true) || self.bad[r], "one bad disk at a time");
            (self.r[r].disk, self.bad[r]) = (State::EMPTY, true);
        }
        self.power_on(r);
    }
    fn speak(&mut self, r: usize, env: bool, to: &[usize]) {
        // The first beat may only raise the ceiling.
        if self.r[r].mode == Mode::Up {
            self.beat(r, false);
            self.drain();
            self.beat(r, env)
        }
        self.pump(|m| m.from == r && to.contains(&m.to) && kind(&m.body) < 2);
        self.parked.clear();
    }
    pub fn script(&mut self, stale: bool) {
        self.c = Climate { slack: 1_000_000, downtime: 1, ..Default::default() };
        self.link = [[Link::Held; N]; N];
        for r in [A, B, C, D] {
            self.speak(r, false, &[])
        }
        let ask =
            |m: &Msg| matches!(m.body, Body::Hello { boot: 0, .. } | Body::Answer { boot: 0, .. });
        self.reboot(D, false);
        if stale {
            // D starts. B's envelope is saved on B, C and D. D is wiped and hears its old answers again.
            let old = self.among(&[A, B, D]);
            self.speak(B, true, &[C, D]);
            for r in [B, C, D] {
                self.speak(r, false, &[B])
            }
            self.reboot(D, true);
            for m in old.into_iter().filter(|m| m.to == D) {
                self.deliver(m);
                self.drain()
            }
        } else {
            // A, itself starting, records D's boot. A is wiped and starts without it. B records it.
            self.pump(|m| ask(m) && (m.from == D || m.to == D));
            self.reboot(A, false);
            self.pump(|m| ask(m) && m.from != D && m.to != D);
            self.pump(|m| {
                (m.from, m.to) == (D, A) && kind(&m.body) == 7
                    || (m.from, m.to) == (A, D) && kind(&m.body) == 8
            });
            self.reboot(A, true);
            self.among(&[A, B, C]);
            self.among(&[B, D]);
            // D acknowledges B's envelope, is wiped, and gets a boot that is no higher. B counts the lost vote.
            self.speak(B, true, &[D]);
            self.speak(D, false, &[B]);
            self.reboot(D, true);
            self.among(&[A, C, D]);
            self.deliver(Msg {
                from: B,
                to: C,
                boots: [0; N],
                body: Body::Data { j: B, k: 0, upto: 1, seal: OPEN },
            });
            self.drain();
            for r in [B, C] {
                self.speak(r, false, &[B])
            }
        }
        // C is wiped in its turn, and A, C and D seal B's term.
        self.parked.clear();
        if !self.bad[D] {
            self.reboot(C, true)
        }
        self.among(&[A, C, D]);
        self.take_over(A, B);
        self.among(&[A, C, D]);
        self.settle();
    }
}
