//! Estimates how often each key has lately been asked for, whether or not it exists.
//!
//! A key has four counters of four bits, all in one cache line, and its count is the least of them. Threads update
//! them with no lock. A race can lose a count, which costs at most a hit.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

const COUNT_MAX: u64 = 15;
/// That leaves sixteen counters for each key that the shard holds. Most go to the keys that it does not.
const KEYS_IN_LINE: usize = 4;
const LINES_MIN: usize = 64;

#[repr(align(32))]
struct Line([AtomicU64; 4]);

pub struct Sketch {
    /// Their number is a power of two.
    lines: Box<[Line]>,
}

impl Default for Sketch {
    fn default() -> Sketch {
        Sketch { lines: (0..LINES_MIN).map(|_| Line(Default::default())).collect() }
    }
}

impl Sketch {
    /// How many keys it is meant for.
    pub fn capacity(&self) -> usize {
        self.lines.len() * KEYS_IN_LINE
    }

    /// A copy with room for at least so many keys, in which every key has the count that it has here.
    pub fn grown_for(&self, keys: usize) -> Sketch {
        let copies = keys.div_ceil(self.capacity()).next_power_of_two();
        let line = |index: usize| {
            Line(self.lines[index / copies].0.each_ref().map(|word| word.load(Relaxed).into()))
        };
        Sketch { lines: (0..self.lines.len() * copies).map(line).collect() }
    }

    #[inline]
    pub fn count(&self, hash: u32) -> u64 {
        let counts = self.counters(hash).map(|(word, shift)| word.load(Relaxed) >> shift);
        counts.into_iter().fold(COUNT_MAX, |least, count| least.min(count & COUNT_MAX))
    }

    /// Counts one use of a key. Returns whether its count rose.
    #[inline]
    pub fn note(&self, hash: u32) -> bool {
        let count = self.count(hash);
        if count == COUNT_MAX {
            return false;
        }
        for (word, shift) in self.counters(hash) {
            let bits = word.load(Relaxed);
            word.store(bits + (u64::from(bits >> shift & COUNT_MAX == count) << shift), Relaxed);
        }
        true
    }

    pub fn halve(&self) {
        for word in self.lines.iter().flat_map(|line| &line.0) {
            word.store(word.load(Relaxed) >> 1 & 0x7777_7777_7777_7777, Relaxed);
        }
    }

    /// The line follows from the hash's high bits, so a larger sketch has it among the copies of the same line.
    #[inline]
    fn counters(&self, hash: u32) -> [(&AtomicU64, u64); 4] {
        let line = &self.lines[(hash as usize * self.lines.len()) >> u32::BITS];
        let mixed = u64::from(hash).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 48;
        std::array::from_fn(|index| (&line.0[index], (mixed >> (4 * index) & 15) * 4))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_are_nearly_exact_and_outlast_growth() {
        let hash = |key: u64| (crate::position_of(&key.to_le_bytes()) >> 32) as u32;
        let sketch = Sketch::default().grown_for(1000);
        (0..1000).for_each(|key| (0..key % 20).for_each(|_| _ = sketch.note(hash(key))));
        let counts = |sketch: &Sketch| Vec::from_iter((0..1000).map(|key| sketch.count(hash(key))));
        let truth = (0..1000).map(|key| COUNT_MAX.min(key % 20));
        assert!(truth.clone().zip(counts(&sketch)).all(|(truth, count)| truth <= count));
        assert!(truth.zip(counts(&sketch)).filter(|(truth, count)| truth < count).count() < 20);

        let grown = sketch.grown_for(5000);
        assert_eq!((grown.capacity(), counts(&grown)), (8192, counts(&sketch)));
        grown.halve();
        assert!(counts(&sketch).into_iter().map(|count| count / 2).eq(counts(&grown)));
    }
}
