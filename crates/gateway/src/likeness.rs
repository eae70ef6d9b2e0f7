//! Recognises the items that a client has removed when it writes something like them.
//!
//! A client may change an item before it pushes it. An item is *matched* by a stored value that has all its
//! words, in any order, and is not much longer. That proves nothing, since two jobs can have the same words, so it
//! clears no receipt. It only sorts the follow-ups: those with an unmatched item are the likeliest to have lost one.
//! No sighting spares them, and the others do not use up their share of the entries in doubt.

use std::cmp::Reverse;
use std::collections::VecDeque;

use resp::Reply;
use wire::Op;

/// The items of a longer reply are never matched, and nor is any in a longer value.
const REPLY_MAX: usize = 1 << 20;
const VALUE_MAX: usize = 16 << 10;

/// Clients push their items in order, or nearly, so a value is compared only with the next few.
const LOOK_AHEAD: usize = 4;

/// What a client may add to an item, beyond doubling it.
const ADDED_MAX: usize = 8;

/// The runs of letters and digits in an item or a value.
pub struct Words {
    /// Their hashes, sorted.
    hashes: Vec<u32>,
    bytes: usize,
}

impl Words {
    fn of(text: &[u8]) -> Words {
        let words = text.split(|byte| !byte.is_ascii_alphanumeric()).filter(|it| !it.is_empty());
        let mut hashes = Vec::from_iter(words.map(wire::fingerprint));
        hashes.sort_unstable();
        Words { hashes, bytes: text.len() }
    }

    /// Those of each value that the op stores.
    pub fn stored_by(op: &Op) -> impl Iterator<Item = Words> {
        let commands = op.commands().iter();
        let known = commands.filter_map(|args| Some((keyspace::lookup(&args[0])?, args)));
        let values = known.flat_map(|(command, args)| command.stored_values(args));
        values.filter(|it| it.len() <= VALUE_MAX).map(|it| Words::of(it))
    }

    fn are_in(&self, value: &Words) -> bool {
        let mut rest = value.hashes.iter();
        !self.hashes.is_empty()
            && value.bytes <= 2 * self.bytes + ADDED_MAX
            && self.hashes.iter().all(|hash| rest.find(|it| *it >= hash) == Some(hash))
    }
}

/// The items of one removal that have not been matched.
#[derive(Default)]
pub enum Unmatched {
    Items(VecDeque<Words>),
    /// They cannot be recognised.
    #[default]
    Unknown,
}

impl Unmatched {
    /// A reply may also have keys and scores. Its items are taken to be the longest strings that the
    /// request did not have, and numbers only if there are too few others.
    pub fn of(request: &Op, reply: &[u8], items: usize) -> Unmatched {
        let decoded = (reply.len() <= REPLY_MAX).then(|| Reply::decode(reply));
        let Some(Ok(Some((reply, _)))) = decoded else { return Unmatched::Unknown };
        let mut strings = Vec::new();
        gather(&reply, &mut strings);
        let mut asked = Vec::from_iter(request.commands().iter().flatten().map(|it| &it[..]));
        asked.sort_unstable();
        strings.retain(|it| asked.binary_search(it).is_err());
        let mut places = Vec::from_iter(0..strings.len());
        places.sort_by_key(|&place| (is_number(strings[place]), Reverse(strings[place].len())));
        let Some(longest) = places.get_mut(..items) else { return Unmatched::Unknown };
        longest.sort_unstable();
        Unmatched::Items(longest.iter().map(|&place| Words::of(strings[place])).collect())
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Unmatched::Items(items) if items.is_empty())
    }

    pub fn can_be_matched(&self) -> bool {
        matches!(self, Unmatched::Items(items) if !items.is_empty())
    }

    /// Crosses off one item, if the value has one.
    pub fn match_in(&mut self, value: &Words) -> bool {
        let Unmatched::Items(items) = self else { return false };
        let place = items.iter().take(LOOK_AHEAD).position(|it| it.are_in(value));
        place.and_then(|place| items.remove(place)).is_some()
    }
}

fn is_number(string: &[u8]) -> bool {
    const LONGEST_SCORE: usize = 32;
    string.len() <= LONGEST_SCORE
        && str::from_utf8(string).is_ok_and(|text| text.parse::<f64>().is_ok())
}

fn gather<'a>(reply: &'a Reply, strings: &mut Vec<&'a [u8]>) {
    match reply {
        Reply::Bulk(string) => strings.push(string),
        Reply::Array(replies) | Reply::Set(replies) => {
            replies.iter().for_each(|it| gather(it, strings));
        }
        Reply::Map(pairs) | Reply::Pairs(pairs) | Reply::Keyed(pairs) => {
            pairs.iter().flat_map(|(a, b)| [a, b]).for_each(|it| gather(it, strings));
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_matched_with_a_field_added_but_not_in_another_job() {
        let job = Words::of(br#"{"class":"Mail","args":[7],"jid":"9f2c"}"#);
        let is_in = |value: &str| job.are_in(&Words::of(value.as_bytes()));
        assert!(is_in(r#"{"args":[7],"class":"Mail","jid":"9f2c","enqueued_at":17.5}"#));
        assert!(!is_in(r#"{"args":[7],"class":"Mail","jid":"01ab","enqueued_at":17.5}"#));
        assert!(!Words::of(b"7").are_in(&job));
        assert!(!Words::of(b"7:7").are_in(&Words::of(b"7:8")));
        assert!(!Words::of(b"--").are_in(&Words::of(b"++")));
    }

    /// Default seeds 10001189 and 10002041.
    #[test]
    fn a_score_is_not_taken_for_an_item_that_is_shorter() {
        let request = Op::Command(["zpopmin", "due"].map(Into::into).into_iter().collect());
        let reply = b"*2\r\n$12\r\n1800000000.5\r\n$2\r\nm4\r\n";
        let mut unmatched = Unmatched::of(&request, reply, 1);
        assert!(unmatched.match_in(&Words::of(b"m4")) && unmatched.is_empty());
    }
}
