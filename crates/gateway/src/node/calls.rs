//! How often each command has been called.

/// The counters are numbered by the catalog's rows, so that counting takes no look-up by name.
pub struct CallCounts {
    names: Box<[&'static str]>,
    counts: Box<[u64]>,
}

impl CallCounts {
    pub fn new(names: impl Iterator<Item = &'static str>) -> CallCounts {
        let names: Box<[_]> = names.collect();
        CallCounts { counts: vec![0; names.len()].into(), names }
    }

    pub fn rows(&self) -> usize {
        self.counts.len()
    }

    #[inline]
    pub fn note(&mut self, row: usize) {
        self.counts[row] += 1;
    }

    #[inline]
    pub fn name(&self, row: usize) -> &'static str {
        self.names[row]
    }

    /// The commands that have been called.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let all = self.names.iter().copied().zip(self.counts.iter().copied());
        all.filter(|&(_, count)| count > 0)
    }
}
