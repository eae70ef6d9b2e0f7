//! The types of value, without their contents.

/// Checkpoints hold the numbers, as the kinds that waiters wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    List = 0,
    String = 1,
    Hash = 2,
    Set = 3,
    SortedSet = 4,
    Stream = 5,
}

impl Kind {
    /// As `TYPE` gives it.
    pub fn name(self) -> &'static str {
        match self {
            Kind::List => "list",
            Kind::String => "string",
            Kind::Hash => "hash",
            Kind::Set => "set",
            Kind::SortedSet => "zset",
            Kind::Stream => "stream",
        }
    }
}
