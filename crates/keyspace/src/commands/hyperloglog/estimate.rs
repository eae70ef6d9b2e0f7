//! From items to registers, and from registers to a count. Both must give what Redis's do.

use super::sketch::{INDEX_BITS, Mark, REGISTERS};

/// The bits of a hash that are left once it has chosen a register.
const RANK_BITS: usize = 64 - INDEX_BITS as usize;

pub fn mark_of(item: &[u8]) -> Mark {
    let hash = murmur_64a(item, 0xADC8_3B19);
    let rank = (hash >> INDEX_BITS | 1 << RANK_BITS).trailing_zeros() + 1;
    ((hash % REGISTERS as u64) as u16, rank as u8)
}

/// Austin Appleby's MurmurHash64A.
fn murmur_64a(bytes: &[u8], seed: u64) -> u64 {
    let scramble = |bits: u64| bits.wrapping_mul(0xC6A4_A793_5BD1_E995);
    let fold = |bits: u64| bits ^ bits >> 47;
    let (words, tail) = bytes.as_chunks();
    let mut hash = words.iter().fold(seed ^ scramble(bytes.len() as u64), |hash, word| {
        scramble(hash ^ scramble(fold(scramble(u64::from_le_bytes(*word)))))
    });
    if !tail.is_empty() {
        hash = scramble(hash ^ tail.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
    }
    fold(scramble(fold(hash)))
}

/// The count for so many registers of each value, by Otmar Ertl's improved estimator (arXiv 1702.01284).
/// It uses only exactly rounded arithmetic. The zeros need not have been counted.
pub fn count(histogram: &[u32; 64]) -> i64 {
    let all = REGISTERS as f64;
    let zeros = all - f64::from(histogram[1..].iter().sum::<u32>());
    let full = all * tau((all - f64::from(histogram[RANK_BITS + 1])) / all);
    let sum = histogram[1..=RANK_BITS].iter().rfold(full, |sum, &it| (sum + f64::from(it)) * 0.5);
    let bias = 0.5 / std::f64::consts::LN_2;
    libm::round(bias * all * all / (sum + all * sigma(zeros / all))) as i64
}

/// Corrects for the share of registers that are zero.
fn sigma(mut share: f64) -> f64 {
    let (mut sum, mut weight) = (if share == 1.0 { f64::INFINITY } else { share }, 1.0);
    loop {
        share *= share;
        let next = sum + share * weight;
        if next == sum {
            return sum;
        }
        (sum, weight) = (next, weight * 2.0);
    }
}

/// Corrects for those that are full, given the share of the others.
fn tau(mut share: f64) -> f64 {
    if share == 0.0 {
        return 0.0;
    }
    let (mut sum, mut weight) = (1.0 - share, 0.5);
    loop {
        share = libm::sqrt(share);
        let next = sum - (1.0 - share) * (1.0 - share) * weight;
        if next == sum {
            return sum / 3.0;
        }
        (sum, weight) = (next, weight * 0.5);
    }
}
