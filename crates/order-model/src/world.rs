//! The adversary: network, clocks, disks and crashes, all drawn from one seed.
mod scripts;
use crate::check::Ghost;
use crate::replica::*;
use crate::rules::Off;

#[derive(Clone)]
pub struct Rng(u64);
impl Rng {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        z ^ z >> 31
    }
    pub fn below(&mut self, n: u64) -> u64 {
        ((self.next() >> 32) * n) >> 32
    }
    pub fn pct(&mut self, p: u64) -> bool {
        self.below(100) < p
    }
    fn mille(&mut self, p: u64) -> bool {
        p > 0 && self.below(1000) < p
    }
    fn pick(&mut self, a: &[u64]) -> u64 {
        a[self.below(a.len() as u64) as usize]
    }
}

/// Each seed draws its own climate. Rates are per thousand.
#[derive(Clone, Default, Debug)]
struct Climate {
    ticks: u64,
    epoch: u64,
    beat: u64,
    op: u64,
    eager: u64,
    suspect: u64,
    duel: u64,
    knock: u64,
    relay: u64,
    crash: u64,
    blackout: u64,
    bad_disk: u64,
    downtime: u64,
    skew: u64,
    jump: u64,
    slack: u64,
    patience: u64,
    loss: u64,
    dup: u64,
    slow_disk: u64,
    late: u64,
    harsh: u64,
    base: u64,
    one_lane: Option<usize>,
    /// The chance that sending each kind of message crashes the sender, or changes the weather.
    crash_on: [u64; KINDS],
    shift_on: [u64; KINDS],
    /// If set, the run is a series of scenes with these weights instead of a storm.
    scenes: Option<[u64; 8]>,
}
const KINDS: usize = 10;
const WHEEL: usize = 128;
const STALLED: u64 = u64::MAX;
#[derive(Clone, Copy, PartialEq)]
enum Link {
    Fast,
    Slow,
    Late,
    Lost,
    Held,
}

#[derive(Clone)]
pub struct World {
    pub n: usize,
    pub q: usize,
    pub off: Off,
    /// Envelopes name partners, some disks are known not to be old, and some crashes leave a last word.
    pub pairs: bool,
    pub trace: bool,
    pub r: Vec<Replica>,
    pub g: Ghost,
    pub rng: Rng,
    pub now: u32,
    pub calm: bool,
    /// Which replicas have an old or empty disk, and have not finished start-up since.
    pub bad: [bool; N],
    pub error: Option<(&'static str, String)>,
    pub cracked: Vec<&'static str>,
    pub disks_lost: u64,
    c: Climate,
    wheel: Vec<Vec<Msg>>,
    parked: Vec<Msg>,
    link: [[Link; N]; N],
    /// The kinds of message that each link holds back on top of that.
    filter: [[u16; N]; N],
    disk_delay: [u64; N],
    skew: [u64; N],
    wake: [u32; N],
    images: [Vec<State>; N],
    doomed: Option<usize>,
    /// The minority that stays down once faults have stopped.
    dead: [bool; N],
    shift: bool,
    nonces: u32,
}

impl Climate {
    fn staged(&self, g: &mut Rng) -> Climate {
        let mut weights = [0; 8];
        for w in &mut weights {
            *w = g.pick(&[1, 2, 6])
        }
        Climate {
            ticks: self.ticks,
            slack: self.slack,
            one_lane: self.one_lane,
            skew: 100_000,
            downtime: 1,
            jump: g.pick(&[0, 250]),
            bad_disk: g.pick(&[300, 1000, 1000]),
            dup: g.pick(&[0, 0, 100]),
            scenes: Some(weights),
            ..Default::default()
        }
    }
}

fn kind(b: &Body) -> usize {
    match b {
        Body::Beat { env: false, .. } | Body::LastWord { .. } => 0,
        Body::Beat { .. } => 1,
        Body::Data { .. } => 2,
        Body::Prepare { .. } | Body::Refuse { .. } => 3,
        Body::Fence { .. } => 4,
        Body::Accept { .. } => 5,
        Body::Accepted { .. } => 6,
        Body::Hello { .. } => 7,
        Body::Answer { .. } => 8,
        Body::Synced { .. } => 9,
    }
}

impl World {
    pub fn new(n: usize, seed: u64, off: Off, trace: bool) -> World {
        let mut g = Rng(seed.wrapping_mul(0x2545f4914f6cdd1d) ^ n as u64);
        let mut c = Climate {
            ticks: g.pick(&[20, 40, 60, 120]),
            epoch: g.pick(&[2, 4, 8, 16, 40]),
            beat: g.pick(&[100, 300, 800]),
            op: g.pick(&[30, 100, 400]),
            eager: g.pick(&[0, 100, 400]),
            suspect: g.pick(&[0, 10, 50, 200]),
            duel: g.pick(&[0, 10, 50, 200]),
            knock: g.pick(&[30, 300, 1000]),
            relay: g.pick(&[0, 50, 400]),
            crash: g.pick(&[0, 20, 100, 300]),
            blackout: g.pick(&[0, 0, 100, 500]),
            bad_disk: g.pick(&[0, 300, 900, 1000]),
            downtime: g.pick(&[1, 1, 3, 20]),
            skew: g.pick(&[1, 100, 100_000]),
            jump: g.pick(&[0, 20, 200]),
            slack: g.pick(&[200, 200, 5_000, 300_000]),
            patience: g.pick(&[3, 10, 1000, 1000]),
            loss: g.pick(&[0, 0, 50, 250]),
            dup: g.pick(&[0, 20, 100]),
            slow_disk: g.pick(&[0, 100, 400]),
            late: g.pick(&[0, 20, 150]),
            harsh: g.pick(&[15, 30, 50]),
            base: g.pick(&[0, 10, 50]),
            one_lane: g.pct(60).then(|| g.below(n as u64) as usize),
            ..Default::default()
        };
        for k in 0..KINDS - 1 {
            let scale = if k == 0 { 10 } else { 1 };
            if g.pct(20) {
                c.crash_on[k] = g.pick(&[20, 100, 300]) / scale
            }
            if g.pct(20) {
                c.shift_on[k] = g.pick(&[20, 100, 300]) / scale
            }
        }
        if !seed.is_multiple_of(3) {
            c = c.staged(&mut g);
            c.ticks = g.pick(&[10, 20, 40])
        }
        // A newly formed cluster: boot 1, term 0 of every lane open.
        let mut st = State::EMPTY;
        st.boots[..n].fill(1 << 16);
        st.ceiling = if off.ceiling { 0 } else { c.slack };
        let r = (0..n)
            .map(|_| {
                let mut v = Volatile::default();
                v.boot = 1 << 16;
                Replica {
                    mode: Mode::Up,
                    lane: Lane::Open(0),
                    mem: st,
                    disk: st,
                    syncing: None,
                    dirty: false,
                    life: 0,
                    held: Default::default(),
                    v,
                }
            })
            .collect();
        let mut ghost = Ghost::default();
        ghost.voted = st.boots;
        World {
            n,
            q: n / 2 + 1,
            off,
            pairs: false,
            trace,
            r,
            g: ghost,
            now: 1,
            calm: false,
            bad: [false; N],
            error: None,
            cracked: vec![],
            disks_lost: 0,
            wheel: vec![vec![]; WHEEL],
            parked: vec![],
            link: [[Link::Fast; N]; N],
            filter: [[0; N]; N],
            disk_delay: [0; N],
            skew: std::array::from_fn(|_| g.below(c.skew)),
            wake: [0; N],
            images: std::array::from_fn(|_| vec![st]),
            doomed: None,
            dead: [false; N],
            shift: false,
            nonces: g.below(1 << 15) as u32,
            c,
            rng: g,
        }
    }
    pub fn note(&self, f: impl FnOnce() -> String) {
        if self.trace {
            println!("{:4} {}", self.now, f())
        }
    }
    pub fn wall(&self, r: usize) -> u64 {
        self.now as u64 * 16 + self.skew[r]
    }
    pub fn slack(&self) -> u64 {
        self.c.slack
    }
    pub fn eager(&mut self) -> bool {
        !self.calm && self.rng.mille(self.c.eager)
    }
    /// Any choice is safe. Once faults have stopped, an owner names the living.
    pub fn draw_partners(&mut self) -> u8 {
        if !self.pairs {
            0
        } else if self.calm {
            (0..self.n).map(|p| (!self.dead[p] as u8) << p).sum()
        } else {
            let any = self.rng.below(32);
            self.rng.pick(&[31, 31, any, any, 0]) as u8
        }
    }
    /// Unique, and unordered.
    pub fn nonce(&mut self) -> u32 {
        self.nonces += 1;
        self.nonces.wrapping_mul(40503) & 0xffff
    }
    fn any(&mut self) -> usize {
        self.rng.below(self.n as u64) as usize
    }

    fn after(&mut self, delay: u64, m: Msg) {
        self.wheel[(self.now as usize + delay as usize) % WHEEL].push(m)
    }
    pub fn post(&mut self, m: Msg) {
        let k = kind(&m.body);
        if self.calm {
            let d = if m.from == m.to { 0 } else { self.rng.below(2) };
            return self.after(d, m);
        }
        if k == 9 && self.disk_delay[m.to] == STALLED {
            return self.parked.push(m);
        }
        if k == 9 {
            let d = self.rng.below(self.disk_delay[m.to] + 1);
            return self.after(d, m);
        }
        if self.rng.mille(self.c.crash_on[k] / 2) {
            self.doomed = Some(m.from)
        }
        if self.rng.mille(self.c.shift_on[k] / 2) {
            self.shift = true
        }
        if m.from == m.to {
            return self.after(0, m);
        }
        if self.rng.mille(self.c.dup) {
            let d = self.rng.below(40);
            self.after(d, m.clone())
        }
        if self.rng.mille(self.c.loss) {
            return;
        }
        let link = if self.filter[m.from][m.to] >> k & 1 == 1 {
            Link::Held
        } else {
            self.link[m.from][m.to]
        };
        let delay = match link {
            Link::Fast if self.rng.mille(self.c.late) => self.rng.below(30),
            Link::Fast => self.rng.pct(self.c.base) as u64,
            Link::Slow => 1 + self.rng.below(5),
            Link::Late => 3 + self.rng.below(50),
            Link::Lost => return,
            Link::Held => return self.parked.push(m),
        };
        self.after(delay, m)
    }
    /// New weather: partitions (also one-way, also for some kinds of message only) and disk speeds.
    fn weather(&mut self) {
        let (n, shape, a, b) = (self.n, self.rng.below(8), self.any(), self.any());
        let side = self.rng.below(1 << n);
        let modes = [Link::Slow, Link::Late, Link::Lost, Link::Lost, Link::Held, Link::Held];
        let common = modes[self.rng.below(6) as usize];
        let (mixed, filtered) = (self.rng.pct(50), self.rng.pct(35));
        let kinds = self.rng.next() as u16;
        for x in 0..n {
            self.disk_delay[x] =
                if self.rng.mille(self.c.slow_disk) { self.rng.pick(&[1, 4, 20]) } else { 0 };
            for y in 0..n {
                let cut = match shape {
                    0 => false,
                    1 | 2 => x == a || y == a,
                    3 => x == a && y != b,
                    4 => (side >> x ^ side >> y) & 1 == 1,
                    5 => y == a || x == b,
                    _ => self.rng.pct(self.c.harsh),
                };
                self.link[x][y] = if !cut {
                    Link::Fast
                } else if mixed {
                    modes[self.rng.below(6) as usize]
                } else {
                    common
                };
                self.filter[x][y] = if filtered && self.rng.pct(50) {
                    if mixed { self.rng.next() as u16 } else { kinds }
                } else {
                    0
                };
            }
        }
        let keep = self.rng.pick(&[0, 50, 90]);
        for m in std::mem::take(&mut self.parked) {
            let shut = self.link[m.from][m.to] == Link::Held
                || self.filter[m.from][m.to] >> kind(&m.body) & 1 == 1;
            if shut || self.rng.pct(keep) {
                if !self.rng.pct(10) {
                    self.parked.push(m)
                }
            } else {
                let d = self.rng.below(3);
                self.after(d, m)
            }
        }
    }
    fn power_off(&mut self, r: usize) {
        if self.r[r].mode == Mode::Down {
            return;
        }
        self.note(|| format!("r{r} CRASHES"));
        if self.pairs && self.rng.pct(30) {
            self.last_word(r)
        }
        let lands = self.rng.pct(25);
        let x = &mut self.r[r];
        if let Some(s) = x.syncing.take().filter(|_| lands) {
            x.disk = *s
        }
        (x.mode, x.held) = (Mode::Down, Default::default());
        x.life += 1;
        self.wake[r] = self.now + self.rng.below(self.c.downtime) as u32;
    }
    fn crash(&mut self, r: usize) {
        self.power_off(r);
        if self.rng.mille(self.c.blackout) {
            let share = self.rng.pick(&[50, 100]);
            for o in 0..self.n {
                if self.rng.pct(share) {
                    self.power_off(o)
                }
            }
        }
        let others = (0..self.n).filter(|&o| o != r && self.bad[o]).count();
        if others <= self.off.x_two_disks as usize && self.rng.mille(self.c.bad_disk) {
            self.images[r].push(self.r[r].disk);
            let (i, empty) =
                (self.rng.below(self.images[r].len() as u64) as usize, self.rng.pct(50));
            self.r[r].disk = if empty { State::EMPTY } else { self.images[r][i] };
            self.bad[r] = true;
            self.disks_lost += 1;
            self.note(|| format!("r{r} gets an {} DISK", if empty { "EMPTY" } else { "OLD" }));
        }
        if self.rng.mille(self.c.jump * 4) {
            self.skew[r] = self.rng.below(self.c.skew)
        }
        if self.c.scenes.is_none() && self.rng.pct(30) {
            self.shift = true
        }
    }
    fn drain(&mut self) {
        let slot = self.now as usize % WHEEL;
        for _ in 0..3000 {
            for r in 0..self.n {
                self.flush(r)
            }
            if let Some(r) = self.doomed.take() {
                self.crash(r)
            }
            if std::mem::take(&mut self.shift) && !self.calm {
                self.weather()
            }
            let len = self.wheel[slot].len();
            if len == 0 || self.error.is_some() {
                return;
            }
            let m = self.wheel[slot].swap_remove(self.rng.below(len as u64) as usize);
            // A beat or envelope may be relayed, unchanged, around any partition.
            if !self.calm && kind(&m.body) < 2 && self.rng.mille(self.c.relay / 8) {
                let (to, d) = (self.any(), self.rng.below(4));
                self.after(d, Msg { to, ..m.clone() });
            }
            self.deliver(m);
        }
        for m in std::mem::take(&mut self.wheel[slot]) {
            self.after(1, m)
        }
    }
    fn storm_tick(&mut self) {
        if self.now == 1 || self.rng.below(self.c.epoch) == 0 {
            self.weather()
        }
        if self.rng.mille(self.c.crash) {
            let r = self.any();
            self.crash(r)
        }
        if self.rng.pct(10) {
            let r = self.any();
            self.images[r].push(self.r[r].disk)
        }
        if self.rng.mille(self.c.jump) {
            let r = self.any();
            self.skew[r] = self.rng.below(self.c.skew)
        }
        for r in 0..self.n {
            match self.r[r].mode {
                Mode::Down if self.now >= self.wake[r] => self.power_on(r),
                Mode::Starting if self.rng.pct(50) => self.hello(r),
                Mode::Up => {
                    let j = match self.c.one_lane {
                        Some(j) if self.rng.pct(90) => j,
                        _ => self.any(),
                    };
                    if self.rng.mille(self.c.op) {
                        self.beat(r, true)
                    } else if self.rng.mille(self.c.beat) {
                        self.beat(r, false)
                    }
                    if self.rng.mille(self.c.suspect) {
                        self.suspect(r, j)
                    }
                    if self.rng.mille(self.c.duel) {
                        self.take_over(r, j)
                    }
                    if self.rng.mille(self.c.knock) {
                        self.knock(r, TERMS - 5)
                    }
                    if self.rng.mille(self.c.relay) {
                        let (to, partial) = (self.any(), self.rng.pct(30));
                        for j in 0..self.n {
                            if self.rng.pct(60) {
                                self.relay(r, to, j, partial)
                            }
                        }
                    }
                    if self.c.patience < 1000 {
                        self.watch(r, self.c.patience as u32)
                    }
                }
                _ => {}
            }
        }
        self.drain();
    }
    fn release(&mut self, f: impl Fn(&Msg) -> bool) {
        for m in std::mem::take(&mut self.parked) {
            if f(&m) { self.after(0, m) } else { self.parked.push(m) }
        }
        self.drain();
    }
    fn beats(&mut self, cast: &[usize], rounds: u64) {
        for _ in 0..rounds {
            self.drain();
            for &r in cast {
                if self.r[r].mode == Mode::Up {
                    self.beat(r, false)
                }
            }
        }
        self.drain();
    }
    /// A few replicas run one activity to its end. All other messages are held, to be let in scenes later.
    fn scene(&mut self, weights: [u64; 8]) {
        let (n, q) = (self.n, self.q as u64);
        let (mut roll, mut act) = (self.rng.below(weights.iter().sum()), 0);
        while roll >= weights[act] {
            roll -= weights[act];
            act += 1
        }
        let j = match self.c.one_lane {
            Some(j) if self.rng.pct(80) => j,
            _ => self.any(),
        };
        let a = if act == 0 || act == 2 || self.rng.pct(15) { j } else { self.any() };
        let restart = n as u64 - q + 2;
        let size = if act == 3 && self.rng.pct(70) {
            restart
        } else {
            self.rng.pick(&[1, q - 1, q - 1, q, q, q, q, n as u64])
        };
        let mut cast = vec![a];
        while (cast.len() as u64) < size {
            let r = self.any();
            if !cast.contains(&r) {
                cast.push(r)
            }
        }
        let (deaf, kinds) = (
            self.rng.pct(30).then(|| self.any()),
            if self.rng.pct(25) { 1 << self.rng.below(9) } else { 0 },
        );
        let (star, spared, stall) = (self.rng.pct(30), self.any(), self.rng.pct(15));
        for x in 0..n {
            self.disk_delay[x] = if stall && self.rng.pct(50) { STALLED } else { 0 };
            for y in 0..n {
                let open = cast.contains(&x)
                    && cast.contains(&y)
                    && deaf != Some(y)
                    && (!star || x == a || y == a);
                self.link[x][y] = if open { Link::Fast } else { Link::Held };
                self.filter[x][y] = if y == spared { 0 } else { kinds };
            }
        }
        self.note(|| format!("SCENE {act} by r{a} among {cast:?}"));
        let speeds = self.disk_delay;
        if self.rng.pct(70) {
            self.release(|m| kind(&m.body) == 9 && speeds[m.to] == 0)
        }
        if self.rng.pct(10) {
            let r = self.any();
            self.images[r].push(self.r[r].disk)
        }
        let (up, rounds) = (self.r[a].mode == Mode::Up, self.rng.below(4));
        match act {
            0 if up => {
                self.beat(a, true);
                while self.pairs && self.rng.pct(40) {
                    self.beat(a, true)
                }
                self.beats(&cast, rounds)
            }
            1 if up && self.rng.pct(60) => self.take_over(a, j),
            1 => {
                for &r in &cast {
                    if self.r[r].mode == Mode::Up {
                        self.suspect(r, j)
                    }
                }
            }
            2 if up => {
                if self.rng.pct(50) {
                    self.take_over(a, a);
                    self.drain()
                }
                self.knock(a, TERMS - 5);
                self.beats(&cast, rounds);
                if self.r[a].mode == Mode::Up && self.rng.pct(60) {
                    self.beat(a, true)
                }
            }
            3 => {
                self.crash(a);
                self.power_on(a)
            }
            4 => {
                let (from, to, kinds) = (
                    self.rng.next() | 1 << self.any(),
                    self.rng.next() & self.rng.next() | 1 << a,
                    self.rng.next() | self.rng.next(),
                );
                self.release(|m| from >> m.from & to >> m.to & kinds >> kind(&m.body) & 1 == 1);
                self.beats(&cast, rounds / 2)
            }
            5 => {
                for &r in &cast {
                    for &to in &cast {
                        for j in 0..n {
                            if self.r[r].mode == Mode::Up {
                                self.relay(r, to, j, false)
                            }
                        }
                    }
                }
                self.beats(&cast, rounds)
            }
            6 => {
                self.skew[a] = self.r[a].v.clock + self.rng.below(self.c.skew);
                self.beats(&cast, 1 + rounds);
                self.skew[a] = 0
            }
            7 => {
                for &r in &cast {
                    if r != a {
                        self.power_off(r)
                    }
                }
                self.crash(a);
                for &r in &cast {
                    self.power_on(r)
                }
            }
            _ => {}
        }
        self.drain();
        for &r in &cast {
            if self.r[r].mode == Mode::Starting && self.rng.pct(70) {
                self.hello(r);
                self.drain()
            }
        }
    }
    /// Runs faults to the end, or until one more lemma breaks (then true).
    fn faults(&mut self) -> bool {
        let known = self.cracked.len();
        while self.error.is_none() && self.now as u64 <= self.c.ticks && self.cracked.len() == known
        {
            if self.off.p_early_word && self.rng.pct(10) {
                let r = self.any();
                self.last_word(r)
            }
            match self.c.scenes {
                Some(w) => self.scene(w),
                None => self.storm_tick(),
            }
            self.lemmas();
            self.now += 1;
        }
        self.error.is_none() && self.cracked.len() > known
    }
    fn branch(&mut self, salt: u64) -> bool {
        self.rng = Rng(salt);
        self.c = self.c.staged(&mut self.rng);
        self.c.ticks = self.now as u64 + self.rng.pick(&[3, 6, 12]);
        for r in 0..self.n {
            if self.r[r].mode == Mode::Down {
                self.power_on(r)
            }
        }
        self.faults() || {
            self.settle();
            false
        }
    }
    /// Tries continuations, going deeper at each further broken lemma. Returns the path to a broken promise.
    fn dig(&self, tries: u32, budget: &mut u32) -> Option<Vec<u64>> {
        let mut rng = self.rng.clone();
        for _ in 0..tries {
            *budget = budget.checked_sub(1)?;
            let (salt, mut w) = (rng.next(), self.clone());
            w.trace = false;
            let rest = if w.branch(salt) { w.dig(tries, budget) } else { w.error.map(|_| vec![]) };
            if let Some(rest) = rest {
                return Some([vec![salt], rest].concat());
            }
        }
        None
    }
    /// With `dig` = 0 a broken lemma is a failure. Otherwise it is a lead, worth that many continuations.
    pub fn run(&mut self, dig: u32) {
        self.note(|| format!("{:?}", self.c));
        if self.pairs && self.rng.pct(70) {
            self.prologue()
        }
        if !self.faults() {
            self.settle();
            if self.pairs && self.n == 4 {
                self.encore()
            }
            self.lemmas();
        } else if dig > 0 {
            for salt in self.dig(dig, &mut (dig * 20)).unwrap_or_default() {
                self.branch(salt);
            }
        }
        if let Some(&lemma) = self.cracked.first().filter(|_| dig == 0) {
            self.fail("lemma", lemma.into())
        }
    }
    /// No pair counts until a majority has saved a term's first envelope, so most runs begin with that.
    fn prologue(&mut self) {
        let all = Vec::from_iter(0..self.n);
        self.beats(&all, 2);
        for r in 0..self.n {
            if self.r[r].mode == Mode::Up {
                self.beat(r, true)
            }
        }
        self.beats(&all, 2)
    }
    /// One replica has been dead for a while. Any of the others now restart, one perhaps with an old or
    /// empty disk, and they must commit again without the dead one.
    fn encore(&mut self) {
        if !self.dead.contains(&true) || !self.recover(false) {
            return;
        }
        self.note(|| "ENCORE".into());
        self.g.encores += 1;
        (self.c.blackout, self.c.bad_disk) = (500, 700);
        let living = Vec::from_iter((0..self.n as u64).filter(|&r| !self.dead[r as usize]));
        let r = self.rng.pick(&living) as usize;
        self.crash(r);
        self.recover(false);
    }
    fn settle(&mut self) {
        if self.error.is_some() {
            return;
        }
        // Faults stop. Usually a minority stays dead for good. Messages in flight still arrive.
        self.note(|| "FAULTS STOP".into());
        self.calm = true;
        let mut late = std::mem::take(&mut self.parked);
        for s in &mut self.wheel {
            late.append(s)
        }
        for m in late {
            if kind(&m.body) == 9 || self.rng.pct(50) {
                let d = self.rng.below(4);
                self.after(d, m)
            }
        }
        let (n, mut dead) = (self.n, [false; N]);
        for _ in 0..n - self.q {
            if self.rng.pct(75) {
                dead[self.any()] = true
            }
        }
        self.dead = dead;
        self.recover(true);
    }
    /// Runs until every living replica has committed a new op. With `may_lend`, the dead come back for
    /// as long as a start is tied to them.
    fn recover(&mut self, may_lend: bool) -> bool {
        if self.error.is_some() {
            return false;
        }
        let (n, dead, before) = (self.n, self.dead, self.g.order.len());
        (self.g.fresh, self.g.served) = Default::default();
        let mut was_tied = false;
        for _ in 0..600 {
            // For odd n, a start needs one more replica than a majority.
            let starting = (0..n).any(|r| !dead[r] && self.r[r].mode != Mode::Up);
            let is_tied = |r: usize| (0..n).any(|p| dead[p] && self.is_tied(r, p));
            was_tied |= (0..n).any(|r| !dead[r] && self.r[r].mode == Mode::Starting && is_tied(r));
            let lend =
                starting && ((n % 2 == 1 && !self.off.x_bare_majority) || (may_lend && was_tied));
            for r in 0..n {
                if dead[r] && !lend {
                    self.power_off(r);
                    continue;
                }
                match self.r[r].mode {
                    Mode::Down => self.power_on(r),
                    Mode::Starting => {
                        if self.now.is_multiple_of(3) {
                            self.hello(r)
                        }
                    }
                    Mode::Flushing => {}
                    Mode::Up => {
                        self.knock(r, TERMS - 1);
                        if !self.g.served[r] && self.now.is_multiple_of(4) {
                            self.beat(r, true)
                        }
                        self.beat(r, false);
                        self.watch(r, 8);
                        if self.now.is_multiple_of(2) {
                            for to in 0..n {
                                for j in 0..n {
                                    if self.r[to].mode == Mode::Up {
                                        self.relay(r, to, j, false)
                                    }
                                }
                            }
                        }
                    }
                }
            }
            self.drain();
            self.now += 1;
            let is_rid_of = |r, p| self.unsealed(r, p).is_none() && !self.is_tied(r, p);
            let done = |r: usize| {
                self.r[r].mode == Mode::Up
                    && self.g.served[r]
                    && self.r[r].v.applied >= before
                    && (may_lend || (0..n).all(|p| !dead[p] || is_rid_of(r, p)))
            };
            if self.error.is_some() || (0..n).all(|r| dead[r] || done(r)) {
                return self.error.is_none();
            }
        }
        for r in 0..n {
            self.note(|| {
                format!(
                    "r{r} dead={} served={} {:x?} {:?}",
                    dead[r], self.g.served[r], self.r[r].mem.boots, self.r[r].mem
                )
            })
        }
        self.fail(
            "stuck",
            "a live replica never commits a new op, or never applies an acknowledged one".into(),
        );
        false
    }
}
