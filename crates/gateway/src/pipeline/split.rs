//! The pieces of a command on keys in several slots, and how their replies make one.
//!
//! For a read such as `MGET`, each shard at first gets one op for all its keys.
//! That rests on the slot map as it was when the command came. If there
//! is any doubt of it, or an op gets an error, the read is *scattered* into one op for each key, which follows its slot.

use bytes::Bytes;
use cluster::{Database, ShardId, SlotMap, slot_of};
use keyspace::Merge;
use resp::{Args, Protocol, Reply};
use smallvec::{SmallVec, smallvec};
use wire::Op;

/// An op reads no more keys than this, so that it is seldom too costly.
const KEYS_IN_OP_MAX: usize = 256;

/// What the gateway keeps for each part of a command, beside its op.
const PART_BYTES: usize = 160;

/// An encoded op, and the slot whose shard must run it.
pub struct Piece {
    pub slot: u16,
    pub op: Bytes,
}

pub struct Split {
    pub pieces: Vec<Piece>,
    pub merge: Merge,
    /// For each key, the piece that has it. It is empty if each has a piece of its own.
    piece_of_key: Vec<u32>,
    /// The epoch of the map by which the keys are grouped.
    epoch: u32,
    /// The memory that it holds once it is scattered.
    pub bytes: usize,
    /// Present if it is a write instead, which is scattered from the start.
    pub write: Option<SplitWrite>,
    /// If the pieces are pages of a `SCAN`, the slot at which each should end.
    pub run_ends: Vec<u16>,
}

impl Split {
    pub fn scattered(pieces: Vec<Piece>, merge: Merge) -> Split {
        let bytes = pieces.iter().map(|it| it.op.len() + PART_BYTES).sum();
        Split {
            pieces,
            merge,
            piece_of_key: Vec::new(),
            epoch: 0,
            bytes,
            run_ends: Vec::new(),
            write: None,
        }
    }

    /// Keeps the replies of a write's pieces that have run, and leaves only the others to be sent again.
    pub fn keep_replies<'a>(&mut self, replies: impl Iterator<Item = Option<&'a Bytes>>) {
        let Some(write) = &mut self.write else { return };
        let sent =
            std::mem::take(&mut self.pieces).into_iter().zip(std::mem::take(&mut write.keys));
        let awaited = write.replies.iter_mut().filter(|it| it.is_none());
        for ((kept, reply), (piece, keys)) in awaited.zip(replies).zip(sent) {
            *kept = reply.cloned();
            if reply.is_none() {
                self.pieces.push(piece);
                write.keys.push(keys);
            }
        }
    }

    pub fn of_write(pieces: Vec<Piece>, write: SplitWrite) -> Split {
        Split { write: Some(write), ..Split::scattered(pieces, Merge::Ok) }
    }

    /// `args` are a name and keys of database 0.
    pub fn by_shard(args: Args, merge: Merge, map: &SlotMap, protocol: Protocol) -> Split {
        let mut keys = args.into_iter();
        let name = keys.next().expect("a command has a name");
        let (mut groups, mut bytes) = (Vec::<(u16, Args)>::new(), 0);
        let mut last_group: Vec<Option<usize>> = Vec::new();
        let place = |key: Bytes| {
            let slot = slot_of(&key);
            let ShardId(shard) = map.owner(slot);
            last_group.resize(last_group.len().max(shard + 1), None);
            let open = last_group[shard].filter(|&it| groups[it].1.len() <= KEYS_IN_OP_MAX);
            let group = *last_group[shard].insert(open.unwrap_or(groups.len()));
            if open.is_none() {
                groups.push((slot, smallvec![name.clone()]));
            }
            bytes += name.len() + key.len() + PART_BYTES;
            groups[group].1.push(key);
            group as u32
        };
        let piece_of_key = keys.map(place).collect();
        let pieces = groups.into_iter().map(|(slot, args)| piece(slot, args, protocol)).collect();
        Split {
            pieces,
            merge,
            piece_of_key,
            epoch: map.epoch(),
            bytes,
            run_ends: Vec::new(),
            write: None,
        }
    }

    /// The epoch of the map on which it rests, unless it is scattered.
    #[inline]
    pub fn grouped_in(&self) -> Option<u32> {
        (!self.piece_of_key.is_empty()).then_some(self.epoch)
    }

    pub fn scatter(&mut self) {
        if self.piece_of_key.is_empty() {
            return;
        }
        let decode = |piece: &Piece| match Op::decode(piece.op.clone()) {
            Ok((Op::Command(args), protocol)) => {
                (args[0].clone(), args.into_iter().skip(1), protocol)
            }
            _ => unreachable!("it was encoded here"),
        };
        let mut groups = Vec::from_iter(self.pieces.iter().map(decode));
        let alone = |group: u32| {
            let (name, keys, protocol) = &mut groups[group as usize];
            let key = keys.next().expect("its piece has it");
            piece(slot_of(&key), smallvec![name.clone(), key], *protocol)
        };
        self.pieces = std::mem::take(&mut self.piece_of_key).into_iter().map(alone).collect();
    }

    /// Puts the values of an `MGET`'s grouped pieces in the order of its keys. Absent if a reply is no such array.
    pub fn gather<'a>(&self, replies: impl Iterator<Item = &'a [u8]>) -> Option<Vec<u8>> {
        let array = |reply: &'a [u8]| Some(split_line(reply.strip_prefix(b"*")?)?.1);
        let mut rests: Vec<_> = replies.map(array).collect::<Option<_>>()?;
        let mut whole = format!("*{}\r\n", self.piece_of_key.len()).into_bytes();
        whole.reserve(rests.iter().map(|it| it.len()).sum());
        for &piece in &self.piece_of_key {
            let rest = &mut rests[piece as usize];
            let (header, after) = split_line(rest)?;
            let body = match header.strip_prefix(b"$").and_then(resp::parse_integer) {
                Some(length @ 0..) => length as usize + 2,
                _ => 0,
            };
            whole.extend_from_slice(rest.split_off(..rest.len() - after.len() + body)?);
        }
        Some(whole)
    }
}

/// How a deletion has been split. Each of its commands has become one *step* for each of its keys.
pub struct SplitWrite {
    /// A lone command has a piece for each step. A transaction has one for each slot, which is a transaction too.
    pub(super) is_transaction: bool,
    /// For each command, the number of its steps.
    pub(super) commands: Vec<usize>,
    pub(super) piece_of_step: Vec<u32>,
    /// For each piece that has yet to run, the fingerprints of the keys that it writes.
    pub(super) keys: Vec<SmallVec<[u32; 2]>>,
    /// For each piece, its reply if it ran while another was void.
    pub(super) replies: Vec<Option<Bytes>>,
}

impl SplitWrite {
    pub fn keys_of(&self, piece: usize) -> &[u32] {
        &self.keys[piece]
    }

    pub fn has_run_in_part(&self) -> bool {
        self.keys.len() < self.replies.len()
    }

    /// Whether some pieces have run and others have failed, given the replies to those that were last sent.
    pub fn is_torn<'a>(&self, replies: impl Iterator<Item = &'a [u8]>) -> bool {
        let (errors, others): (Vec<_>, Vec<_>) = replies.partition(|it| it.starts_with(b"-"));
        !errors.is_empty() && (!others.is_empty() || self.has_run_in_part())
    }

    /// Makes one reply of those of all pieces, unless the write is torn. Absent if any is malformed.
    pub fn gather<'a>(
        &self,
        mut replies: impl Iterator<Item = &'a [u8]>,
        protocol: Protocol,
    ) -> Option<Vec<u8>> {
        let all = self.replies.iter().map(|kept| kept.as_deref().or_else(|| replies.next()));
        let mut rests: Vec<_> = all.collect::<Option<_>>()?;
        let mut whole = Vec::new();
        if rests.first()?.starts_with(b"-") {
            return Some(rests[0].to_vec());
        } else if self.is_transaction {
            whole = format!("*{}\r\n", self.commands.len()).into_bytes();
            for rest in &mut rests {
                *rest = split_line(rest)?.1;
            }
        }
        let mut pieces = self.piece_of_step.iter();
        let mut next_step = || {
            let rest = rests.get_mut(*pieces.next()? as usize)?;
            let (reply, length) = Reply::decode(rest).ok()??;
            rest.split_off(..length).map(|_| reply)
        };
        for &steps in &self.commands {
            let parts = (0..steps).map(|_| next_step()).collect::<Option<_>>()?;
            Merge::Sum.merge(parts, 0).encode(protocol, &mut whole);
        }
        Some(whole)
    }
}

fn piece(slot: u16, args: Args, protocol: Protocol) -> Piece {
    Piece { slot, op: Op::Command(args).encode_in(Database::ZERO, protocol) }
}

fn split_line(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let end = bytes.iter().position(|&it| it == b'\r')?;
    Some((&bytes[..end], bytes.get(end + 2..)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys_of(piece: &Piece) -> Vec<Bytes> {
        let Ok((Op::Command(args), _)) = Op::decode(piece.op.clone()) else { panic!() };
        args[1..].to_vec()
    }

    #[test]
    fn values_come_in_the_order_of_the_keys_and_scattering_keeps_that() {
        let map = SlotMap::even(3);
        let keys = Vec::from_iter((0..2000).map(|it| Bytes::from(format!("k{}", it % 1500))));
        let args = [Bytes::from("MGET")].into_iter().chain(keys.clone()).collect();
        let mut split = Split::by_shard(args, Merge::Concat, &map, Protocol::Resp2);
        assert_eq!(split.pieces.len(), 9);
        let reply_to = |keys: &[Bytes]| {
            let value = |key: &Bytes| match key[key.len() - 1] {
                b'0' => "$-1\r\n".into(),
                b'1' => "_\r\n".into(),
                b'2' => "$0\r\n\r\n".into(),
                _ => format!("${}\r\n\r\n{}\r\n", key.len() + 2, str::from_utf8(key).unwrap()),
            };
            format!("*{}\r\n{}", keys.len(), keys.iter().map(value).collect::<String>())
        };
        for piece in &split.pieces {
            assert!(
                keys_of(piece).iter().all(|it| map.owner(slot_of(it)) == map.owner(piece.slot))
            );
        }
        let replies = Vec::from_iter(split.pieces.iter().map(|it| reply_to(&keys_of(it))));
        let whole = split.gather(replies.iter().map(|it| it.as_bytes()));
        assert_eq!(whole.unwrap(), reply_to(&keys).into_bytes());
        assert_eq!(split.gather(replies.iter().map(|it| &it.as_bytes()[..20])), None);

        split.scatter();
        let alone = split.pieces.iter().map(|it| (it.slot, keys_of(it)));
        assert!(alone.eq(keys.into_iter().map(|it| (slot_of(&it), vec![it]))));
    }
}
