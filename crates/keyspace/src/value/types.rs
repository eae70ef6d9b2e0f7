//! The types of value. Each has a line in [`Value`]'s table here, and implements [`Type`] in its own file.

use bytes::Bytes;
use resp::Reply;

use super::packed::Packed;
use super::{Blob, Entry, Hash, Label, Name, Set, SortedSet, Stream, Table};
use crate::chunks::{ChunkError, Pieces};
use crate::collections::List;
use crate::errors::WRONG_TYPE;
use crate::listing::Contents;
use crate::taken::Origin;

/// All that is done to a value other than by its own commands. It is implemented for a borrowed view of the value.
pub trait Type<'a>: Copy {
    /// Its memory, unless it is packed into its entry. This follows from the contents alone, so that every replica
    /// gets the same number.
    fn weight(self) -> usize;

    /// Roughly how many calls to the allocator it takes to free it.
    fn allocations(self) -> usize;

    /// Whether it is a collection with nothing left in it, which must not be kept.
    fn is_hollow(self) -> bool;

    /// Equal for equal contents, whatever their history.
    fn digest(self) -> u64;

    /// For another system's format.
    fn export(self) -> Contents<'a>;

    /// How many items it has that the history follows.
    fn item_count(self) -> usize {
        0
    }

    /// Those items, from the one of this rank on.
    fn items_from(self, _rank: usize) -> Items<'a> {
        Box::new(std::iter::empty())
    }

    /// The first byte of its key's piece in a chunk. Zero and 8 are taken, and no tag may be used again.
    fn tag(self) -> u8;

    /// Writes the rest of its key's piece, and returns the elements that must follow.
    fn encode(self, out: &mut Vec<u8>) -> Pieces<'a>;

    /// Reads what [`Type::encode`] wrote at once, up to the count of the elements. `None` for another type's tag.
    fn decode(tag: u8, label: Label, input: &mut &[u8]) -> Result<Option<Decoded>, ChunkError>;

    /// Whether it is large enough to be sent as edits.
    fn has_parts(self) -> bool {
        true
    }

    /// As [`Type::encode`], for its differences from an earlier state. Both have parts.
    fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a>;

    /// As [`Type::decode`], for edits of this value.
    fn decode_edits(self, input: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError>;
}

pub type Items<'a> = Box<dyn Iterator<Item = (Origin, Name<'a>)> + 'a>;

pub enum Decoded {
    Whole(Entry),
    /// A count follows, and so many elements.
    Begun(Box<dyn Builder>),
}

impl Decoded {
    pub fn begun(builder: impl Builder + 'static) -> Option<Decoded> {
        Some(Decoded::Begun(Box::new(builder)))
    }
}

/// A value whose elements or edits are still arriving.
pub trait Builder: Send + Sync {
    /// Has it add these milliseconds to the expiries of its elements.
    fn shift_expiries(&mut self, _millis: i64) {}

    /// Reads one element.
    fn add(&mut self, input: &mut &[u8]) -> Result<(), ChunkError>;

    fn finish(self: Box<Self>, label: Label) -> Result<Entry, ChunkError>;
}

/// Makes [`Kind`], [`Body`] and [`Value`], and an [`Entry`]'s ways to each type. Strings and hashes are written out,
/// since small ones are packed into their entries.
macro_rules! types {
    ($($variant:ident($stored:ty) = $number:literal, $name:literal, $of:ident, $get:ident, $get_mut:ident;)*) => {
        /// A type of value, without any contents. Checkpoints hold the numbers.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Kind {
            String = 1,
            Hash = 2,
            $($variant = $number,)*
        }

        impl Entry {
            /// A key of this kind that has nothing in it.
            pub fn empty(label: Label, kind: Kind) -> Entry {
                match kind {
                    Kind::String => Entry::of_string(label, b""),
                    Kind::Hash => Entry::of_table(label, Table::default()),
                    $(Kind::$variant => Entry::boxed(label, Body::$variant(Default::default())),)*
                }
            }
        }

        impl Kind {
            pub fn numbered(number: u32) -> Option<Kind> {
                [Kind::String, Kind::Hash, $(Kind::$variant),*].into_iter().find(|&it| it as u32 == number)
            }

            /// As `TYPE` gives it.
            pub fn name(self) -> &'static str {
                match self {
                    Kind::String => "string",
                    Kind::Hash => "hash",
                    $(Kind::$variant => $name,)*
                }
            }
        }

        /// A value that has an allocation of its own.
        #[derive(Clone)]
        pub(super) enum Body {
            String(Bytes),
            Hash(Table),
            $($variant($stored),)*
        }

        impl Body {
            #[inline(always)]
            pub fn value(&self) -> Value<'_> {
                match self {
                    Body::String(bytes) => Value::String(Blob::Shared(bytes)),
                    Body::Hash(table) => Value::Hash(Hash::Table(table, 0)),
                    $(Body::$variant(it) => Value::$variant(it),)*
                }
            }
        }

        /// An entry's value, however it is stored.
        #[derive(Clone, Copy)]
        pub enum Value<'a> {
            String(Blob<'a>),
            Hash(Hash<'a>),
            /// A small list, set or sorted set.
            Packed(Packed<'a>),
            $($variant(&'a $variant),)*
        }

        impl<'a> Value<'a> {
            #[inline(always)]
            pub fn kind(self) -> Kind {
                match self {
                    Value::String(_) => Kind::String,
                    Value::Hash(_) => Kind::Hash,
                    Value::Packed(packed) => packed.kind(),
                    $(Value::$variant(_) => Kind::$variant,)*
                }
            }
        }

        impl<'a> Type<'a> for Value<'a> {
            forward! { [String Hash Packed $($variant)*] weight() -> usize }
            forward! { [String Hash Packed $($variant)*] allocations() -> usize }
            forward! { [String Hash Packed $($variant)*] is_hollow() -> bool }
            forward! { [String Hash Packed $($variant)*] digest() -> u64 }
            forward! { [String Hash Packed $($variant)*] export() -> Contents<'a> }
            forward! { [String Hash Packed $($variant)*] item_count() -> usize }
            forward! { [String Hash Packed $($variant)*] items_from(rank: usize) -> Items<'a> }
            forward! { [String Hash Packed $($variant)*] tag() -> u8 }
            forward! { [String Hash Packed $($variant)*] encode(out: &mut Vec<u8>) -> Pieces<'a> }
            forward! { [String Hash Packed $($variant)*] has_parts() -> bool }
            forward! { [String Hash Packed $($variant)*] decode_edits(input: &mut &[u8]) -> Result<Box<dyn Builder>, ChunkError> }

            fn decode(tag: u8, label: Label, input: &mut &[u8]) -> Result<Option<Decoded>, ChunkError> {
                for decode in [Blob::decode, Hash::decode, Packed::decode, $(<&$variant>::decode,)*] {
                    if let Some(decoded) = decode(tag, label, input)? {
                        return Ok(Some(decoded));
                    }
                }
                Ok(None)
            }

            fn encode_edits(self, earlier: Self, out: &mut Vec<u8>) -> Pieces<'a> {
                match (self, earlier) {
                    (Value::String(new), Value::String(old)) => new.encode_edits(old, out),
                    (Value::Hash(new), Value::Hash(old)) => new.encode_edits(old, out),
                    $((Value::$variant(new), Value::$variant(old)) => new.encode_edits(old, out),)*
                    _ => unreachable!("the caller has compared their kinds"),
                }
            }
        }

        impl Entry {$(
            pub fn $of(label: Label, value: $variant) -> Entry {
                Entry::boxed(label, Body::$variant(value.into()))
            }

            #[inline]
            pub fn $get(&self) -> Result<&$variant, Reply> {
                if let Some(Body::$variant(it)) = self.body() { Ok(it) } else { Err(WRONG_TYPE) }
            }

            #[inline]
            pub fn $get_mut(&mut self) -> Result<&mut $variant, Reply> {
                if let Some(Body::$variant(it)) = self.body_mut() { Ok(it) } else { Err(WRONG_TYPE) }
            }
        )*}
    };
}

/// One method of [`Type`] for [`Value`], which calls that of its variant.
macro_rules! forward {
    ([$($variant:ident)*] $method:ident() -> $result:ty) => {
        #[inline(always)]
        fn $method(self) -> $result {
            match self { $(Value::$variant(it) => Type::$method(it),)* }
        }
    };
    ([$($variant:ident)*] $method:ident($argument:ident: $type:ty) -> $result:ty) => {
        fn $method(self, $argument: $type) -> $result {
            match self { $(Value::$variant(it) => Type::$method(it, $argument),)* }
        }
    };
}

// A large type is boxed, or it would make every list and large string take more memory.
types! {
    List(List) = 0, "list", of_list, large_list, large_list_mut;
    Set(Set) = 3, "set", of_set, large_set, large_set_mut;
    SortedSet(Box<SortedSet>) = 4, "zset", of_sorted_set, large_sorted_set, large_sorted_set_mut;
    Stream(Box<Stream>) = 5, "stream", of_stream, stream, stream_mut;
}
