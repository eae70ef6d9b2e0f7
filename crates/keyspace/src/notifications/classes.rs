//! The letters of `notify-keyspace-events`.

use std::fmt;

use crate::value::Kind;

/// Which events are published, and on which channels. The bits are logged, so none may change its meaning.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct EventClasses(pub u32);

/// The letter of each bit, in the order in which Redis shows them. `d` and `a` are for types that we lack.
const LETTERS: &[u8] = b"g$lshzxetdanocKE";

impl EventClasses {
    pub(crate) const GENERIC: Self = Self::of(b"g");
    pub const LIST: Self = Self::of(b"l");
    pub(crate) const EXPIRED: Self = Self::of(b"x");
    pub(crate) const EVICTED: Self = Self::of(b"e");
    pub(crate) const NEW: Self = Self::of(b"n");
    pub(crate) const OVERWRITTEN: Self = Self::of(b"o");
    pub(crate) const TYPE_CHANGED: Self = Self::of(b"c");
    pub(crate) const BY_KEY: Self = Self::of(b"K");
    pub(crate) const BY_EVENT: Self = Self::of(b"E");
    /// What `A` stands for.
    const USUAL: Self = Self::of(b"g$lshzxetda");

    const fn of(letters: &[u8]) -> Self {
        let (mut bits, mut pair) = (0, 0);
        while pair < letters.len() * LETTERS.len() {
            let bit = pair % LETTERS.len();
            bits |= ((LETTERS[bit] == letters[pair / LETTERS.len()]) as u32) << bit;
            pair += 1;
        }
        EventClasses(bits)
    }

    pub(crate) fn of_kind(kind: Kind) -> Self {
        match kind {
            Kind::String => const { Self::of(b"$") },
            Kind::List => Self::LIST,
            Kind::Set => const { Self::of(b"s") },
            Kind::Hash => const { Self::of(b"h") },
            Kind::SortedSet => const { Self::of(b"z") },
            Kind::Stream => const { Self::of(b"t") },
        }
    }

    pub fn parse(letters: &[u8]) -> Result<Self, &'static str> {
        letters.iter().try_fold(Self::default(), |all, &letter| match letter {
            b'A' => Ok(EventClasses(all.0 | Self::USUAL.0)),
            b'm' => Err("The class 'm' is not supported, since a read publishes nothing."),
            b'S' | b'T' | b'I' | b'V' => {
                Err("The channels for hash fields, 'STIV', are not supported.")
            }
            _ if LETTERS.contains(&letter) => Ok(EventClasses(all.0 | Self::of(&[letter]).0)),
            _ => Err("Invalid event class character. Use 'Ag$lshzxeKEtmdnocaSTIV'."),
        })
    }

    /// Whether any event has a channel.
    #[inline]
    pub fn are_on(self) -> bool {
        self.0 & (Self::BY_KEY.0 | Self::BY_EVENT.0) != 0
    }

    /// Whether events of this class are published.
    #[inline]
    pub fn publish(self, class: Self) -> bool {
        self.are_on() && self.has(class)
    }

    #[inline]
    pub(crate) fn has(self, class: Self) -> bool {
        self.0 & class.0 == class.0
    }
}

impl fmt::Display for EventClasses {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (all, bits) =
            if self.has(Self::USUAL) { ("A", self.0 & !Self::USUAL.0) } else { ("", self.0) };
        f.write_str(all)?;
        let mut shown = LETTERS.iter().enumerate().filter(|(bit, _)| bits >> bit & 1 == 1);
        shown.try_for_each(|(_, &letter)| write!(f, "{}", char::from(letter)))
    }
}
