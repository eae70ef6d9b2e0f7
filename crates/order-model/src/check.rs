//! Ghost state and the safety invariants.
use crate::replica::*;
use crate::world::World;

#[derive(Clone, Default)]
pub struct Ghost {
    /// Envelope times. A replica reads an entry only if it holds that envelope.
    times: [[Vec<u64>; TERMS]; N],
    /// The partners that each envelope names for the next, one bit each. The same holds of these.
    partners: [[Vec<u8>; TERMS]; N],
    pub owner: [[Boot; TERMS]; N],
    /// Lowest seq that some horizon has passed without holding it.
    missed: [[Option<u8>; TERMS]; N],
    saved: [[u8; TERMS]; N],
    /// How far some replica has counted a term saved on a pair's word.
    paired: [[u8; TERMS]; N],
    seal: [[Option<u8>; TERMS]; N],
    horizon: u64,
    /// The one sequence. An op is acknowledged when its author applies it, so it is in here.
    pub order: Vec<(usize, usize, u8)>,
    /// First envelope of each lane made after faults stopped, and whether its author applied one.
    pub fresh: [Option<(usize, u8)>; N],
    pub served: [bool; N],
    pub voted: [Boot; N],
    opened: [u8; N],
    /// Ballot and value of each proposal, and whether it was chosen.
    proposed: Vec<(usize, usize, Ballot, u8, bool)>,
    pub seals: u64,
    pub starts: u64,
    pub pairings: u64,
    pub encores: u64,
}
impl Ghost {
    pub fn partners(&self, j: usize, k: usize, s: u8) -> u8 {
        if s == 0 { 0 } else { self.partners[j][k][s as usize - 1] }
    }
    pub fn time(&self, j: usize, k: usize, s: u8) -> u64 {
        if s == 0 { 0 } else { self.times[j][k][s as usize - 1] }
    }
}

impl World {
    pub fn fail(&mut self, kind: &'static str, detail: String) {
        self.note(|| format!("VIOLATION {kind}: {detail}"));
        self.error.get_or_insert((kind, detail));
    }
    fn audit(&mut self, j: usize, k: usize) {
        let saved = self.g.saved[j][k].max(self.g.paired[j][k]);
        if let Some(s) = self.g.missed[j][k].filter(|&s| s <= saved) {
            self.fail(
                "horizon",
                format!("envelope {j}.{k}.{s} is saved below a horizon computed without it"),
            )
        }
        if let Some(s) = self.g.seal[j][k].filter(|&s| s < saved) {
            self.fail("lost", format!("{j}.{k} is sealed at {s}, but {saved} is saved"))
        }
    }
    fn miss(&mut self, j: usize, k: usize, s: u8) {
        self.g.missed[j][k] = Some(self.g.missed[j][k].map_or(s, |m| m.min(s)));
        self.audit(j, k);
    }
    pub fn on_create(&mut self, j: usize, k: usize, s: u8, time: u64) {
        self.note(|| format!("r{j} WRITES {j}.{k}.{s} at {time}"));
        if self.g.times[j][k].len() >= s as usize {
            return self.fail("fork", format!("two envelopes are named {j}.{k}.{s}"));
        }
        self.g.times[j][k].push(time);
        let partners = self.draw_partners();
        self.note(|| format!("r{j} names the partners {partners:05b}"));
        self.g.partners[j][k].push(partners);
        self.g.owner[j][k] = self.r[j].v.boot;
        if self.calm {
            self.g.fresh[j].get_or_insert((k, s));
        }
        if time <= self.g.horizon {
            self.miss(j, k, s)
        }
    }
    pub fn on_horizon(&mut self, r: usize) {
        let h = self.r[r].v.horizon;
        self.note(|| format!("r{r} horizon {h}"));
        self.g.horizon = self.g.horizon.max(h);
        for j in 0..self.n {
            for k in 0..TERMS {
                let hold = self.r[r].mem.t[j][k].hold;
                if self.g.times[j][k].get(hold as usize).is_some_and(|&t| t <= h) {
                    self.miss(j, k, hold + 1)
                }
            }
        }
    }
    pub fn on_saved(&mut self, r: usize, j: usize, k: usize, s: u8) {
        self.note(|| format!("r{r} counts {j}.{k}.{s} SAVED"));
        self.g.saved[j][k] = self.g.saved[j][k].max(s);
        self.audit(j, k);
    }
    pub fn on_paired(&mut self, r: usize, j: usize, k: usize, s: u8) {
        self.note(|| format!("r{r} counts {j}.{k}.{s} SAVED BY A PAIR"));
        self.g.pairings += (s > self.g.paired[j][k].max(self.g.saved[j][k])) as u64;
        self.g.paired[j][k] = self.g.paired[j][k].max(s);
        self.audit(j, k);
    }
    pub fn on_open(&mut self, r: usize, k: u8) {
        self.note(|| format!("r{r} OPENS term {k}"));
        self.g.opened[r] = self.g.opened[r].max(k);
    }
    pub fn on_propose(&mut self, r: usize, j: usize, k: usize, b: Ballot, s: u8) {
        self.note(|| format!("r{r} PROPOSES {j}.{k} ends at {s}, ballot {b:x}"));
        if self.g.proposed.iter().any(|p| (p.0, p.1, p.2) == (j, k, b) && p.3 != s) {
            self.crack("one value per ballot")
        }
        self.g.proposed.push((j, k, b, s, false));
    }
    pub fn on_sealed(&mut self, r: usize, j: usize, k: usize, b: Ballot, s: u8) {
        for p in &mut self.g.proposed {
            p.4 |= (p.0, p.1, p.2) == (j, k, b)
        }
        self.note(|| format!("r{r} SEALS {j}.{k} at {s}"));
        match self.g.seal[j][k].replace(s) {
            Some(old) if old != s => {
                self.fail("two-seals", format!("{j}.{k} is sealed at {old} and at {s}"))
            }
            None => self.g.seals += 1,
            _ => {}
        }
        self.on_saved(r, j, k, s);
    }
    pub fn on_apply(&mut self, r: usize, j: usize, k: usize, s: u8) {
        self.note(|| format!("r{r} APPLIES {j}.{k}.{s}"));
        let i = self.r[r].v.applied;
        self.r[r].v.applied += 1;
        match self.g.order.get(i) {
            None => self.g.order.push((j, k, s)),
            Some(&e) if e != (j, k, s) => {
                self.fail("diverge", format!("position {i} is {e:?} and {:?}", (j, k, s)))
            }
            _ => {}
        }
        if j == r && self.g.fresh[j].is_some_and(|f| (k, s) >= f) {
            self.g.served[j] = true
        }
    }
    pub fn on_started(&mut self, r: usize) {
        let (boot, st) = (self.r[r].v.boot, self.r[r].mem);
        self.note(|| format!("r{r} IS UP as boot {boot:x}: {st:?}"));
        self.g.starts += 1;
        self.bad[r] = false;
        if boot <= self.g.voted[r] {
            self.crack("voting boots ascend")
        }
        self.g.voted[r] = boot;
    }

    fn crack(&mut self, lemma: &'static str) {
        if !self.cracked.contains(&lemma) {
            self.note(|| format!("LEMMA BROKEN: {lemma}"));
            self.cracked.push(lemma)
        }
    }
    /// The steps of the safety argument. They break many moves before a promise does.
    /// Whatever a quorum once established stays on q disks, counting the one being rebuilt.
    pub fn lemmas(&mut self) {
        let copies = |f: &dyn Fn(&State) -> bool| {
            (0..self.n).filter(|&r| self.bad[r] || f(&self.r[r].disk)).count()
        };
        let kept = |f: &dyn Fn(&State) -> bool| copies(f) >= self.q;
        let mut broken = vec![];
        if !kept(&|d| d.ceiling >= self.g.horizon) {
            broken.push("horizons stay under q ceilings")
        }
        for j in 0..self.n {
            if !kept(&|d| d.boots[j] >= self.g.voted[j]) {
                broken.push("voting boots stay on q disks")
            }
            if !kept(&|d| d.terms[j] >= self.g.opened[j]) {
                broken.push("opened terms stay on q disks")
            }
            for k in 0..=self.g.opened[j] as usize {
                if !kept(&|d| d.t[j][k].hold >= self.g.saved[j][k]) {
                    broken.push("saved envelopes stay on q disks")
                }
                if copies(&|d| d.t[j][k].hold >= self.g.paired[j][k]) + self.q <= self.n {
                    broken.push("what a pair saved stays on a disk of every majority")
                }
            }
        }
        for &(j, k, b, _, chosen) in &self.g.proposed {
            if !kept(&|d| d.t[j][k].fence >= b) {
                broken.push("fences stay on q disks")
            }
            if chosen && !kept(&|d| d.t[j][k].ab >= b) {
                broken.push("chosen seals stay on q disks")
            }
        }
        for lemma in broken {
            self.crack(lemma)
        }
    }
}
