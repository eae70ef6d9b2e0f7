//! The protocol: everything one replica does. Ghost state is touched only through `check.rs`.
use crate::world::*;
use std::rc::Rc;

pub const N: usize = 5;
pub const TERMS: usize = 12;
pub const OPEN: u8 = 255;
/// (number << 16) | random
pub type Boot = u32;
/// ((round + 1) << 40) | (replica << 32) | boot
pub type Ballot = u64;

#[derive(Clone, Copy)]
pub struct Term {
    /// How many of the term's envelopes are held.
    pub hold: u8,
    /// The decided end, or `OPEN`.
    pub seal: u8,
    /// The accepted end.
    av: u8,
    /// What was held when the term was fenced. Only `t_merge_seen` uses it.
    frozen: u8,
    /// The highest ballot promised, or 0.
    pub fence: Ballot,
    /// The ballot in which `av` was accepted, or 0.
    pub ab: Ballot,
}

/// What goes to disk.
#[derive(Clone, Copy)]
pub struct State {
    pub t: [[Term; TERMS]; N],
    pub terms: [u8; N],
    pub boots: [Boot; N],
    pub ceiling: u64,
}
impl std::fmt::Debug for State {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        for j in 0..N {
            for (k, t) in self.t[j][..=self.terms[j] as usize].iter().enumerate() {
                write!(f, "{j}.{k}:h{}{} ", t.hold, if t.fence > 0 { "F" } else { "" })?;
                if t.ab > 0 {
                    write!(f, "acc{} ", t.av)?
                }
                if t.seal != OPEN {
                    write!(f, "seal{} ", t.seal)?
                }
            }
        }
        Ok(())
    }
}
impl State {
    pub const EMPTY: State = State {
        t: [[Term { hold: 0, seal: OPEN, av: 0, frozen: 0, fence: 0, ab: 0 }; TERMS]; N],
        terms: [0; N],
        boots: [0; N],
        ceiling: 0,
    };
    /// The term in which the gapless prefix of lane j ends.
    fn prefix(&self, j: usize) -> usize {
        let mut k = 0;
        while k < self.terms[j] as usize && self.whole(j, k) {
            k += 1
        }
        k
    }
    fn whole(&self, j: usize, k: usize) -> bool {
        let t = &self.t[j][k];
        t.seal != OPEN && t.hold >= t.seal
    }
}

#[derive(Clone, Debug)]
pub enum Body {
    /// An envelope if `env`. `at` is the promise: (term, seq) of the sender's running term.
    Beat {
        time: u64,
        env: bool,
        at: Option<(u8, u8)>,
        seen: [(u8, u8); N],
        terms: [u8; N],
    },
    /// Sent for a process that has died: its term `k` has nothing after `s`.
    LastWord {
        k: u8,
        s: u8,
    },
    Data {
        j: usize,
        k: usize,
        upto: u8,
        seal: u8,
    },
    Prepare {
        j: usize,
        k: usize,
        b: Ballot,
    },
    Fence {
        j: usize,
        k: usize,
        b: Ballot,
        hold: u8,
        ab: Ballot,
        av: u8,
    },
    Accept {
        j: usize,
        k: usize,
        b: Ballot,
        s: u8,
    },
    Accepted {
        j: usize,
        k: usize,
        b: Ballot,
    },
    Refuse {
        b: Ballot,
    },
    Hello {
        boot: Boot,
        hello: u32,
        nonce: u32,
    },
    Answer {
        boot: Boot,
        hello: u32,
        nonce: u32,
        clock: u64,
        st: Rc<State>,
    },
    Synced {
        life: u32,
    },
}
#[derive(Clone, Debug)]
pub struct Msg {
    pub from: usize,
    pub to: usize,
    pub boots: [Boot; N],
    pub body: Body,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Down,
    Starting,
    Flushing,
    Up,
}
#[derive(Clone, Copy, PartialEq)]
pub enum Lane {
    Closed,
    Knocking(u8),
    Open(u8),
}

#[derive(Clone)]
struct Proposal {
    j: usize,
    k: usize,
    b: Ballot,
    fences: [Option<(Boot, u8, Ballot, u8)>; N],
    s: Option<u8>,
    accepts: [Option<Boot>; N],
}

/// What a crash loses.
#[derive(Clone, Default)]
pub struct Volatile {
    pub clock: u64,
    pub boot: Boot,
    heard: [(Boot, u64); N],
    acks: [[(Boot, u8, u8); N]; N],
    knock_answers: [(Boot, u8); N],
    promise: [(Boot, u8, u64); N],
    saved: [[u8; TERMS]; N],
    pub horizon: u64,
    next: [(u8, u8); N],
    pub applied: usize,
    props: Vec<Proposal>,
    round: u64,
    moved: [(u64, u32); N],
    retry: [u32; N],
    hello: u32,
    nonce: u32,
    asking: bool,
    /// The disk is known not to be old.
    proved: bool,
    /// Each peer's boot, my latest hello when it first answered, and the latest that it answered.
    answers: [Option<(Boot, u32, u32)>; N],
}

#[derive(Clone)]
pub struct Replica {
    pub mode: Mode,
    pub lane: Lane,
    pub mem: State,
    pub disk: State,
    pub syncing: Option<Box<State>>,
    pub dirty: bool,
    pub life: u32,
    /// Messages waiting for the fsync in progress, and for the one after it.
    pub held: [Vec<Msg>; 2],
    pub v: Volatile,
}

impl World {
    fn msg(&self, r: usize, to: usize, body: Body) -> Msg {
        let mut boots = self.r[r].mem.boots;
        boots[r] = self.r[r].v.boot;
        Msg { from: r, to, boots, body }
    }
    fn send(&mut self, r: usize, to: usize, body: Body) {
        let m = self.msg(r, to, body);
        self.post(m)
    }
    fn send_synced(&mut self, r: usize, to: usize, body: Body) {
        let m = self.msg(r, to, body);
        self.r[r].held[1].push(m);
        self.r[r].dirty = true;
    }
    fn broadcast(&mut self, r: usize, body: Body) {
        for p in 0..self.n {
            self.send(r, p, body.clone())
        }
    }
    /// Crash vectors: does a vote cast by this boot of p still count at r?
    fn current(&self, r: usize, p: usize, boot: Boot, off: bool) -> bool {
        off || self.off.cv || boot >= self.r[r].mem.boots[p]
    }

    // ---- disk ----
    pub fn flush(&mut self, r: usize) {
        let x = &mut self.r[r];
        if x.mode == Mode::Down || !x.dirty || x.syncing.is_some() {
            return;
        }
        x.dirty = false;
        x.syncing = Some(Box::new(x.mem));
        x.held.swap(0, 1);
        let life = x.life;
        self.send(r, r, Body::Synced { life });
    }
    fn synced(&mut self, r: usize) {
        self.r[r].disk = *self.r[r].syncing.take().unwrap();
        for m in std::mem::take(&mut self.r[r].held[0]) {
            if let Body::Hello { boot, .. } = m.body {
                // Marker: the merged state is on disk.
                if self.r[r].mode == Mode::Flushing && boot == self.r[r].v.boot {
                    self.started(r)
                }
            } else {
                self.post(m)
            }
        }
        if self.r[r].mode == Mode::Up && self.eager() {
            self.beat(r, false)
        }
    }

    // ---- commit ----
    fn stamp(&mut self, r: usize) -> Option<u64> {
        let (wall, slack) = (self.wall(r), self.slack());
        let x = &mut self.r[r];
        let want = wall.max(x.v.clock + 1);
        if self.off.ceiling {
            x.v.clock = want;
            return Some(want);
        }
        if want + slack / 2 > x.mem.ceiling {
            x.mem.ceiling = want + slack;
            x.dirty = true
        }
        let t = want.min(x.disk.ceiling);
        if t <= x.v.clock {
            return None;
        }
        x.v.clock = t;
        Some(t)
    }
    pub fn beat(&mut self, r: usize, env: bool) {
        if env
            && !matches!(self.r[r].lane, Lane::Open(k) if self.r[r].mem.t[r][k as usize].hold < 200)
        {
            return;
        }
        let Some(time) = self.stamp(r) else { return };
        let x = &mut self.r[r];
        let mut at = match x.lane {
            Lane::Open(k) | Lane::Knocking(k) => Some((k, x.mem.t[r][k as usize].hold)),
            Lane::Closed if self.off.t_closed_beat => {
                let k = x.mem.terms[r];
                Some((k, x.mem.t[r][k as usize].hold))
            }
            Lane::Closed => None,
        };
        let mut seen = [(0, 0); N];
        for j in 0..self.n {
            let k = x.disk.prefix(j);
            let t = &x.disk.t[j][k];
            seen[j] = (
                k as u8,
                if t.fence == 0 {
                    t.hold
                } else if self.off.t_merge_seen {
                    t.frozen
                } else {
                    0
                },
            );
        }
        let terms = if self.off.knock_sync { x.mem.terms } else { x.disk.terms };
        if env {
            let (k, s) = at.unwrap();
            x.mem.t[r][k as usize].hold = s + 1;
            x.dirty = true;
            at = Some((k, s + 1));
            self.on_create(r, k as usize, s + 1, time);
        }
        self.broadcast(r, Body::Beat { time, env, at, seen, terms });
    }
    fn learn_term(&mut self, r: usize, j: usize, k: usize) {
        let x = &mut self.r[r];
        if k as u8 > x.mem.terms[j] {
            x.mem.terms[j] = k as u8;
            x.dirty = true
        }
    }
    fn learn_data(&mut self, r: usize, j: usize, k: usize, upto: u8) {
        let t = self.r[r].mem.t[j][k];
        let upto = upto.min(t.seal);
        if upto <= t.hold {
            return;
        }
        if self.off.t_ignore_data
            && self.r[r].mode == Mode::Up
            && self.g.owner[j][k] < self.r[r].mem.boots[j]
        {
            return;
        }
        self.learn_term(r, j, k);
        let time = self.g.time(j, k, upto);
        let x = &mut self.r[r];
        x.mem.t[j][k].hold = upto;
        x.v.clock = x.v.clock.max(time);
        x.dirty = true;
    }
    fn learn_seal(&mut self, r: usize, j: usize, k: usize, s: u8) {
        if s == OPEN || self.r[r].mem.t[j][k].seal != OPEN {
            return;
        }
        self.learn_term(r, j, k);
        let x = &mut self.r[r];
        let t = &mut x.mem.t[j][k];
        t.seal = s;
        t.hold = t.hold.min(s);
        x.dirty = true;
        if j == r && matches!(x.lane, Lane::Open(o) | Lane::Knocking(o) if o as usize == k) {
            x.lane = Lane::Closed
        }
    }
    fn promised(&self, r: usize, j: usize) -> u64 {
        let x = &self.r[r];
        let k = x.mem.terms[j] as usize;
        if !self.off.t_skip_terms && x.mem.prefix(j) < k {
            return 0;
        }
        if x.mem.whole(j, k) {
            return u64::MAX;
        }
        let (boot, pk, time) = x.v.promise[j];
        let beat = if pk as usize == k && self.current(r, j, boot, self.off.cv_promise) {
            time
        } else {
            0
        };
        beat.max(self.g.time(j, k, x.mem.t[j][k].hold))
    }
    fn commit(&mut self, r: usize) {
        let (n, q) = (self.n, self.q);
        let mut h = u64::MAX - 1;
        if !self.off.vouch {
            let mut t = [0; N];
            for p in 0..n {
                let (boot, time) = self.r[r].v.heard[p];
                if self.current(r, p, boot, self.off.cv_time) {
                    t[p] = time
                }
            }
            t[..n].sort_unstable();
            h = t[n - q];
        } else {
            h = h.min(self.r[r].v.clock)
        }
        for j in 0..n {
            if h <= self.r[r].v.horizon {
                break;
            }
            h = h.min(self.promised(r, j));
        }
        if h > self.r[r].v.horizon {
            self.r[r].v.horizon = h;
            self.on_horizon(r)
        }
        loop {
            let x = &mut self.r[r];
            let mut best: Option<(u64, usize, usize, u8)> = None;
            for j in 0..n {
                let (mut k, mut s) = (x.v.next[j].0 as usize, x.v.next[j].1);
                while k < x.mem.terms[j] as usize && s >= x.mem.t[j][k].seal {
                    k += 1;
                    s = 0
                }
                x.v.next[j] = (k as u8, s);
                while k < x.mem.terms[j] as usize && s >= x.mem.t[j][k].hold {
                    k += 1;
                    s = 0
                }
                if s < x.mem.t[j][k].hold {
                    let c = (self.g.time(j, k, s + 1), j, k, s + 1);
                    if best.is_none_or(|b| c < b) {
                        best = Some(c)
                    }
                }
            }
            let Some((time, j, k, s)) = best else { return };
            if time > x.v.horizon || (x.mem.t[j][k].seal == OPEN && x.v.saved[j][k] < s) {
                return;
            }
            x.v.next[j] = (k as u8, s);
            self.on_apply(r, j, k, s);
        }
    }
    #[allow(clippy::too_many_arguments)]
    fn on_beat(
        &mut self,
        r: usize,
        p: usize,
        boot: Boot,
        time: u64,
        env: bool,
        at: Option<(u8, u8)>,
        seen: [(u8, u8); N],
        terms: [u8; N],
    ) {
        let (n, q) = (self.n, self.q);
        self.r[r].v.clock = self.r[r].v.clock.max(time);
        // Terms first: only then may this beat's time vouch.
        for j in 0..n {
            self.learn_term(r, j, if self.off.t_no_terms { seen[j].0 } else { terms[j] } as usize)
        }
        if let Some((k, s)) = at {
            self.learn_term(r, p, k as usize);
            if env && self.r[r].mem.t[p][k as usize].hold + 1 == s {
                self.learn_data(r, p, k as usize, s)
            }
            let x = &mut self.r[r];
            if x.mem.t[p][k as usize].hold >= s {
                x.v.promise[p] = x.v.promise[p].max((boot, k, time))
            }
        }
        let v = &mut self.r[r].v;
        v.heard[p] = v.heard[p].max((boot, time));
        v.knock_answers[p] = v.knock_answers[p].max((boot, terms[r]));
        for j in 0..n {
            let (k, s) = seen[j];
            let v = &mut self.r[r].v;
            v.acks[j][p] = v.acks[j][p].max((boot, k, s));
            if s <= v.saved[j][k as usize] {
                continue;
            }
            let mut a = [0; N];
            for o in 0..n {
                let (b, ok, os) = self.r[r].v.acks[j][o];
                if ok == k && self.current(r, o, b, self.off.cv_seen) {
                    a[o] = os
                }
            }
            let by_replica = a;
            a[..n].sort_unstable();
            if a[n - q] > self.r[r].v.saved[j][k as usize] {
                self.r[r].v.saved[j][k as usize] = a[n - q];
                self.on_saved(r, j, k as usize, a[n - q]);
            }
            if self.counts_pairs() {
                self.count_pairs(r, j, k as usize, by_replica)
            }
        }
        if let Lane::Knocking(k) = self.r[r].lane {
            let got = (0..n).filter(|&o| {
                let (b, ok) = self.r[r].v.knock_answers[o];
                ok >= k && self.current(r, o, b, self.off.cv_knock)
            });
            if got.count() >= q - self.off.knock_quorum as usize {
                self.r[r].lane = Lane::Open(k);
                self.on_open(r, k);
                if self.eager() {
                    self.beat(r, true)
                }
            }
        }
    }

    // ---- pairs ----
    /// Two disks meet every majority only where there are at most four.
    fn counts_pairs(&self) -> bool {
        self.pairs && (self.n <= 4 || self.off.p_five)
    }
    /// `a` has each replica's acknowledgement of the term.
    fn count_pairs(&mut self, r: usize, j: usize, k: usize, a: [u8; N]) {
        let o = self.off;
        for s in self.r[r].v.saved[j][k] + 1..=self.r[r].mem.t[j][k].hold {
            let named = match s {
                1 if o.p_first => u8::MAX,
                1 => 0,
                _ if o.p_named => u8::MAX,
                _ => self.g.partners(j, k, s - !o.p_names_itself as u8),
            };
            let partners = (0..self.n).filter(|&p| p != j && named >> p & 1 == 1 && a[p] >= s);
            let partners = partners.count();
            if (a[j] >= s && partners >= 1) || (o.p_owner && partners >= 2) {
                self.r[r].v.saved[j][k] = s;
                self.on_paired(r, j, k, s)
            } else if !o.p_in_turn {
                return;
            }
        }
    }
    /// Whether r and p may be the only holders of a saved envelope that r now lacks.
    pub fn is_tied(&self, r: usize, p: usize) -> bool {
        let (x, o) = (&self.r[r], self.off);
        let names = |j: usize, whom: usize| {
            (0..=x.mem.terms[j] as usize).any(|k| {
                let t = x.mem.t[j][k];
                let has_end = t.seal != OPEN || t.ab > 0 || (o.p_start_fenced && t.fence > 0);
                !has_end && self.g.partners(j, k, t.hold) >> whom & 1 == 1
            })
        };
        self.counts_pairs()
            && !(x.v.proved || o.p_start || p == r)
            && ((names(r, p) && !o.p_start_own) || (names(p, r) && !o.p_start_theirs))
    }
    pub fn last_word(&mut self, r: usize) {
        if let (Mode::Up, Lane::Open(k)) = (self.r[r].mode, self.r[r].lane) {
            let s = self.r[r].mem.t[r][k as usize].hold.saturating_sub(self.off.p_stale_word as u8);
            self.broadcast(r, Body::LastWord { k, s })
        }
    }

    // ---- knocks and seals ----
    pub fn knock(&mut self, r: usize, limit: usize) {
        let x = &self.r[r];
        let k = x.mem.terms[r] as usize;
        if x.lane != Lane::Closed || k + 1 > limit || x.mem.prefix(r) < k || !x.mem.whole(r, k) {
            return;
        }
        self.learn_term(r, r, k + 1);
        self.r[r].lane = Lane::Knocking(k as u8 + 1);
        self.note(|| format!("r{r} KNOCKS for term {}", k + 1));
        self.beat(r, false);
    }
    fn ballot(&self, round: u64, p: usize, boot: Boot) -> Ballot {
        (round + 1) << 40 | (p as u64) << 32 | if self.off.t_ballot { 0 } else { boot as u64 }
    }
    pub fn unsealed(&self, r: usize, j: usize) -> Option<usize> {
        let m = &self.r[r].mem;
        let top = m.terms[j] as usize;
        (if self.off.t_seal_top { top } else { 0 }..=top).find(|&k| m.t[j][k].seal == OPEN)
    }
    fn fence(&mut self, r: usize, j: usize, k: usize, b: Ballot) {
        self.learn_term(r, j, k);
        let x = &mut self.r[r];
        let t = &mut x.mem.t[j][k];
        if t.fence == 0 {
            t.frozen = t.hold
        }
        t.fence = b;
        x.dirty = true;
        let (to, body) =
            ((b >> 32 & 0xff) as usize, Body::Fence { j, k, b, hold: t.hold, ab: t.ab, av: t.av });
        if self.off.fence_sync { self.send(r, to, body) } else { self.send_synced(r, to, body) }
    }
    /// Sends the unasked fence for the first ballot.
    pub fn suspect(&mut self, r: usize, j: usize) {
        let Some(k) = self.unsealed(r, j) else { return };
        let heir = (j + 1) % self.n;
        let b = self.ballot(0, heir, self.r[r].mem.boots[heir]);
        if self.r[r].mem.t[j][k].fence <= b {
            self.fence(r, j, k, b)
        }
    }
    pub fn take_over(&mut self, r: usize, j: usize) {
        let Some(k) = self.unsealed(r, j) else { return };
        let x = &mut self.r[r];
        x.v.round = x.v.round.max(x.mem.t[j][k].fence >> 40) + 1;
        let b = self.ballot(self.r[r].v.round, r, self.r[r].v.boot);
        self.propose(r, j, k, b);
        self.broadcast(r, Body::Prepare { j, k, b });
    }
    fn propose(&mut self, r: usize, j: usize, k: usize, b: Ballot) {
        let props = &mut self.r[r].v.props;
        if !props.iter().any(|p| (p.j, p.k, p.b) == (j, k, b)) {
            props.push(Proposal { j, k, b, fences: [None; N], s: None, accepts: [None; N] })
        }
    }
    /// The honest failure detector: all that runs once faults have stopped.
    pub fn watch(&mut self, r: usize, patience: u32) {
        let now = self.now;
        for j in 0..self.n {
            let p = self.promised(r, j);
            if p != self.r[r].v.moved[j].0 || self.r[r].v.moved[j].1 == 0 {
                self.r[r].v.moved[j] = (p, now)
            }
            let Some(k) = self.unsealed(r, j) else {
                self.r[r].v.retry[j] = 0;
                continue;
            };
            let quiet = now - self.r[r].v.moved[j].1 > patience;
            let fenced = self.r[r].mem.t[j][k].fence > 0 && !self.off.t_fenced_idle;
            if !quiet && !fenced {
                self.r[r].v.retry[j] = 0;
                continue;
            }
            let due = self.r[r].v.retry[j];
            if due > now {
                continue;
            }
            if due > 0 {
                self.take_over(r, j)
            } else if quiet {
                self.suspect(r, j)
            }
            self.r[r].v.retry[j] =
                now + patience / 2 + 1 + self.rng.below(3 * patience as u64) as u32;
        }
    }
    /// Relays part of a lane, with its seal if known.
    pub fn relay(&mut self, r: usize, to: usize, j: usize, partial: bool) {
        for k in 0..=self.r[r].mem.terms[j] as usize {
            let (t, theirs) = (self.r[r].mem.t[j][k], self.r[to].mem.t[j][k]);
            // Peeking only saves messages that would change nothing now.
            if t.hold.min(theirs.seal) <= theirs.hold && (t.seal == OPEN || theirs.seal != OPEN) {
                continue;
            }
            let upto = if partial { self.rng.below(t.hold as u64 + 1) as u8 } else { t.hold };
            let seal = if partial && self.rng.pct(50) { OPEN } else { t.seal };
            self.send(r, to, Body::Data { j, k, upto, seal });
        }
    }
    fn on_seal_msg(&mut self, r: usize, p: usize, boot: Boot, body: Body) {
        let (n, q) = (self.n, self.q);
        match body {
            Body::Prepare { j, k, b } | Body::Accept { j, k, b, .. } => {
                let t = self.r[r].mem.t[j][k];
                if t.seal != OPEN {
                    return self.send(r, p, Body::Data { j, k, upto: 0, seal: t.seal });
                }
                if b < t.fence {
                    return self.send(r, p, Body::Refuse { b: t.fence });
                }
                let Body::Accept { s, .. } = body else { return self.fence(r, j, k, b) };
                if t.hold < s && !self.off.hold {
                    // Fetch, and look at the request again later.
                    for o in 0..n {
                        if o != r && self.r[o].mode == Mode::Up {
                            self.relay(o, r, j, false)
                        }
                    }
                    if self.rng.pct(70) {
                        let mut boots = [0; N];
                        boots[p] = boot;
                        self.post(Msg { from: p, to: r, boots, body })
                    }
                    return;
                }
                self.learn_term(r, j, k);
                let t = &mut self.r[r].mem.t[j][k];
                if t.fence == 0 {
                    t.frozen = t.hold
                }
                (t.fence, t.ab, t.av) = (b, b, s);
                self.send_synced(r, p, Body::Accepted { j, k, b });
            }
            Body::Refuse { b } => self.r[r].v.round = self.r[r].v.round.max(b >> 40),
            Body::Fence { j, k, b, hold, ab, av } => {
                if b == self.ballot(0, r, self.r[r].v.boot) && self.r[r].mem.t[j][k].ab < b {
                    self.propose(r, j, k, b)
                }
                let Some(i) = self.r[r]
                    .v
                    .props
                    .iter()
                    .position(|x| (x.j, x.k, x.b) == (j, k, b) && x.s.is_none())
                else {
                    return;
                };
                let f = &mut self.r[r].v.props[i].fences;
                f[p] = f[p].max(Some((boot, hold, ab, av)));
                let f = *f;
                let live = || {
                    (0..n)
                        .filter_map(|o| f[o].filter(|f| self.current(r, o, f.0, self.off.cv_seal)))
                };
                if live().count() < q {
                    return;
                }
                let s = match live().map(|f| (f.2, f.3)).max().unwrap() {
                    (0, _) if self.off.highest_s => live().map(|f| f.1).min().unwrap(),
                    (0, _) => live().map(|f| f.1).max().unwrap(),
                    (_, av) => av,
                };
                self.r[r].v.props[i].s = Some(s);
                self.on_propose(r, j, k, b, s);
                self.broadcast(r, Body::Accept { j, k, b, s });
            }
            Body::Accepted { j, k, b } => {
                let Some(x) = self.r[r].v.props.iter_mut().find(|x| (x.j, x.k, x.b) == (j, k, b))
                else {
                    return;
                };
                let Some(s) = x.s else { return };
                x.accepts[p] = x.accepts[p].max(Some(boot));
                let a = x.accepts;
                if (0..n)
                    .filter(|&o| a[o].is_some_and(|b| self.current(r, o, b, self.off.cv_seal)))
                    .count()
                    < q
                {
                    return;
                }
                self.on_sealed(r, j, k, b, s);
                if self.r[r].mem.t[j][k].seal == OPEN {
                    self.learn_seal(r, j, k, s);
                    self.broadcast(r, Body::Data { j, k, upto: 0, seal: s });
                }
            }
            _ => unreachable!(),
        }
    }

    // ---- starting ----
    fn as_drafted(&self) -> bool {
        self.off.t_start || self.off.t_start_stale
    }
    pub fn power_on(&mut self, r: usize) {
        let x = &mut self.r[r];
        x.mem = x.disk;
        x.v.clock = x.disk.ceiling;
        for j in 0..self.n {
            for k in 0..TERMS {
                x.v.clock = x.v.clock.max(self.g.time(j, k, x.mem.t[j][k].hold))
            }
        }
        self.start(r);
        let may_prove = self.pairs && (!self.bad[r] || self.off.p_false_proof);
        self.r[r].v.proved = may_prove && !self.calm && self.rng.pct(25);
    }
    fn start(&mut self, r: usize) {
        let (nonce, asking) = (self.nonce(), self.as_drafted());
        let x = &mut self.r[r];
        if !asking {
            x.mem.boots[r] = ((x.mem.boots[r] >> 16) + 1) << 16 | nonce
        }
        x.v = Volatile {
            clock: x.v.clock,
            boot: x.mem.boots[r],
            nonce,
            asking,
            ..Default::default()
        };
        (x.mode, x.lane, x.dirty) = (Mode::Starting, Lane::Closed, true);
        let boot = x.v.boot;
        self.note(|| format!("r{r} STARTS as boot {boot:x}"));
        self.hello(r);
    }
    pub fn hello(&mut self, r: usize) {
        let v = &mut self.r[r].v;
        v.hello += 1;
        let body =
            Body::Hello { boot: if v.asking { 0 } else { v.boot }, hello: v.hello, nonce: v.nonce };
        for p in 0..self.n {
            if p != r {
                self.send(r, p, body.clone())
            }
        }
    }
    fn merge(&mut self, r: usize, clock: u64, st: &State) {
        let o = self.off;
        if o.merge {
            return;
        }
        if !o.merge_clock {
            self.r[r].v.clock = self.r[r].v.clock.max(clock)
        }
        for j in 0..self.n {
            if !o.merge_terms {
                self.learn_term(r, j, st.terms[j] as usize)
            }
            for k in 0..=st.terms[j] as usize {
                let s = st.t[j][k];
                self.learn_seal(r, j, k, s.seal);
                if !o.merge_lanes {
                    self.learn_data(r, j, k, s.hold)
                }
                if s.fence > 0 {
                    self.learn_term(r, j, k)
                }
                let t = &mut self.r[r].mem.t[j][k];
                if !o.merge_fences {
                    t.fence = t.fence.max(s.fence)
                }
                if !o.merge_accepts && s.ab > t.ab {
                    (t.ab, t.av) = (s.ab, s.av)
                }
                t.frozen = t.hold;
            }
        }
    }
    fn on_answer(&mut self, r: usize, p: usize, their_boot: Boot, hello: u32) {
        let need = self.n - self.q + 1 - self.off.start_quorum as usize;
        let once = self.as_drafted() || self.off.confirm;
        let v = &mut self.r[r].v;
        v.answers[p] = match v.answers[p] {
            Some((b, first, last)) if b == their_boot => Some((b, first, last.max(hello))),
            _ => Some((their_boot, v.hello, hello)),
        };
        let (a, asking, hello) = (v.answers, v.asking, v.hello);
        let live = || {
            (0..self.n).filter_map(|o| a[o].filter(|a| asking || self.current(r, o, a.0, false)))
        };
        if live().count() < need {
            return;
        }
        if asking {
            let x = &mut self.r[r];
            x.mem.boots[r] = ((x.mem.boots[r] >> 16) + 1) << 16;
            (x.v.boot, x.v.asking, x.v.answers) = (x.mem.boots[r], false, [None; N]);
            return self.hello(r);
        }
        // The same boots must have answered before, and again after, one hello was sent.
        if !once && !live().any(|c| live().filter(|a| a.1 < c.2 && c.2 <= a.2).count() >= need) {
            if live().any(|a| a.1 == hello) && live().filter(|a| a.1 < hello).count() < need {
                self.hello(r)
            }
            return;
        }
        // Those boots must include every peer that this replica is tied to.
        let covers = |hello: u32| {
            let is_witness = |o: usize| {
                a[o].is_some_and(|a| self.current(r, o, a.0, false) && a.1 < hello && hello <= a.2)
            };
            (0..self.n).filter(|&o| is_witness(o)).count() >= need
                && (0..self.n).all(|o| is_witness(o) || !self.is_tied(r, o))
        };
        if self.pairs && !once && !live().any(|c| covers(c.2)) {
            if live().any(|a| a.1 == hello) {
                self.hello(r)
            }
            return;
        }
        let x = &mut self.r[r];
        if !self.off.ceiling {
            x.mem.ceiling = x.mem.ceiling.max(x.v.clock)
        }
        x.mode = Mode::Flushing;
        let boot = x.v.boot;
        self.send_synced(r, r, Body::Hello { boot, hello: 0, nonce: 0 });
        if self.off.merge_sync {
            self.started(r)
        }
    }
    fn started(&mut self, r: usize) {
        (self.r[r].mode, self.r[r].v.proved) = (Mode::Up, false);
        self.on_started(r);
    }

    pub fn deliver(&mut self, m: Msg) {
        let (r, p) = (m.to, m.from);
        if self.r[r].mode == Mode::Down {
            return;
        }
        if let Body::Synced { life } = m.body {
            if life == self.r[r].life {
                self.synced(r)
            }
            return;
        }
        self.note(|| format!("  r{p} -> r{r} {:x?} {:?}", m.boots, m.body));
        let text = self.as_drafted();
        let x = &mut self.r[r];
        for o in 0..self.n {
            if m.boots[o] > x.mem.boots[o] {
                x.mem.boots[o] = m.boots[o];
                x.dirty = true
            }
        }
        if x.mem.boots[r] > x.v.boot && !x.v.asking && !(self.off.t_ghost && x.mode == Mode::Up) {
            self.start(r)
        }
        let (boot, mode) = (m.boots[p], self.r[r].mode);
        match m.body {
            Body::Hello { boot, hello, nonce } => {
                let (clock, st) = (self.r[r].v.clock, Rc::new(self.r[r].mem));
                self.send_synced(r, p, Body::Answer { boot, hello, nonce, clock, st });
            }
            Body::Answer { boot: mine, hello, nonce, clock, st } => {
                let v = &self.r[r].v;
                let fresh = nonce == v.nonce || (text && self.off.t_start_stale);
                if mode != Mode::Starting || !fresh || mine != if v.asking { 0 } else { v.boot } {
                    return;
                }
                if !v.asking {
                    self.merge(r, clock, &st)
                }
                self.on_answer(r, p, boot, hello);
            }
            _ if mode != Mode::Up => return,
            Body::Beat { time, env, at, seen, terms } => {
                self.on_beat(r, p, boot, time, env, at, seen, terms)
            }
            Body::LastWord { k, s } => {
                let x = &mut self.r[r];
                if x.mem.t[p][k as usize].hold >= s {
                    x.v.promise[p] = x.v.promise[p].max((boot, k, u64::MAX - 1))
                }
            }
            Body::Data { j, k, upto, seal } => {
                self.learn_seal(r, j, k, seal);
                self.learn_data(r, j, k, upto)
            }
            body => self.on_seal_msg(r, p, boot, body),
        }
        if self.r[r].mode == Mode::Up {
            self.commit(r)
        }
    }
}
