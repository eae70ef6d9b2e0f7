//! Values of up to several megabytes, which split batches, fill windows and go as uploads.
//!
//! The history and the model know such a value by a short name, such as `i17*300000*`, which gives
//! its size. It is inflated on its way to the node. A value that comes back gets its name again only
//! if every byte is right.

use std::borrow::Cow;
use std::sync::LazyLock;
use std::time::Duration;

use crate::dice::Dice;
use crate::system::history::{Answer, Ask};

/// They stand on both sides of a heartbeat, a fragment, a parcel and the longest write that goes whole.
const SIZES: [usize; 8] =
    [20_000, 70_000, 140_000, 300_000, 1_100_000, 2_090_000, 2_200_000, LARGEST];
const LARGEST: usize = 4_500_000;

/// For a whole run. One reply can hold all of it.
const BUDGET: usize = 12_000_000;

/// Each value is a different stretch of this, so a fragment in the wrong place or value shows.
static FILLER: LazyLock<String> = LazyLock::new(|| {
    let mut dice = Dice::new(0);
    let bytes = (0..(LARGEST + STARTS) / 8).flat_map(|_| dice.bits().to_le_bytes());
    bytes.map(|byte| char::from(b'a' + byte % 26)).collect()
});
const STARTS: usize = 100_000;

/// Decides which values of a run are large.
pub struct LargeValues {
    dice: Dice,
    bytes_left: usize,
    next_at: Duration,
    /// How many of the next values are large.
    due: usize,
}

impl LargeValues {
    pub fn new(dice: Dice) -> LargeValues {
        LargeValues { dice, bytes_left: BUDGET, next_at: Duration::ZERO, due: 0 }
    }

    pub fn advance(&mut self, now: Duration) {
        if now >= self.next_at {
            self.due = self.dice.pick(&[1, 1, 1, 3]);
            self.next_at = now + self.dice.up_to(Duration::from_secs(2));
        }
    }

    /// Makes `name` that of a large value, if one is due.
    pub fn enlarge(&mut self, name: String) -> String {
        let size = self.dice.pick(&SIZES);
        if self.due == 0 || size > self.bytes_left {
            return name;
        }
        (self.due, self.bytes_left) = (self.due - 1, self.bytes_left - size);
        format!("{name}*{size}*")
    }
}

/// The name at the start of `text`, and what must follow it.
fn parse(text: &str) -> Option<(&str, &'static str)> {
    let mut stars = text.bytes().take(32).enumerate().filter(|&(_, byte)| byte == b'*');
    let (first, second) = (stars.next()?.0, stars.next()?.0);
    let (name, size) = (&text[..=second], text[first + 1..second].parse::<usize>().ok()?);
    let start = wire::fingerprint(name.as_bytes()) as usize % STARTS;
    Some((name, FILLER.get(start..start.checked_add(size)?)?))
}

/// The size of all the large values in a call.
pub fn bytes_in(ask: &Ask) -> usize {
    let words = ask.writes().iter().flat_map(|command| command.split(' '));
    words.filter_map(parse).map(|(_, filler)| filler.len()).sum()
}

pub fn bytes_in_answer(answer: &Answer) -> usize {
    match answer {
        Answer::Text(text) => parse(text).map_or(0, |(_, filler)| filler.len()),
        _ => answer.items().iter().map(bytes_in_answer).sum(),
    }
}

pub fn inflate(word: &str) -> Cow<'_, str> {
    parse(word).map_or(word.into(), |(name, filler)| [name, filler].concat().into())
}

pub fn deflate(value: &str) -> String {
    let whole = parse(value).filter(|(name, filler)| value[name.len()..] == **filler);
    whole.map_or(value, |(name, _)| name).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_value_gets_its_name_back() {
        let value = inflate("i7*20000*");
        assert_eq!((value.len(), deflate(&value)), (20_009, "i7*20000*".into()));
        let swapped = [&value[..100], &value[200..300], &value[100..200], &value[300..]].concat();
        for damaged in [&value[..20_000], &swapped] {
            assert_eq!(deflate(damaged), damaged);
        }
    }
}
