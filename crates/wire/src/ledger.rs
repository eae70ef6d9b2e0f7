//! The commands on a list's unclaimed ledger. The gateway parses them to route them, and the
//! replica to run them.

use bytes::Bytes;
use level::Level;
use resp::{Reply, parse_integer};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LedgerCommand<'a> {
    /// `WB.UNCLAIMED`: one shard's keys that have entries. A gateway joins all shards' replies.
    Keys,
    /// `WB.UNCLAIMED key [count [after-id [WITHORDER]]]`
    List { key: &'a Bytes, count: usize, after: u64, with_order: bool },
    /// `WB.REQUEUE key id [LEFT|RIGHT|BACK]`. `left` is absent for the end from which the item was popped.
    Requeue { key: &'a Bytes, id: u64, left: Option<bool> },
    /// `WB.DROP key id`
    Drop { key: &'a Bytes, id: u64 },
}

impl<'a> LedgerCommand<'a> {
    pub const NAMES: [&'static str; 3] = ["wb.unclaimed", "wb.requeue", "wb.drop"];

    /// `None` if the name is not one of ours.
    pub fn parse(args: &'a [Bytes]) -> Option<Result<Self, Reply>> {
        Self::parse_at(Level::OF_THIS_BUILD, args)
    }

    /// The same, as a shard of this level does it.
    pub fn parse_at(level: Level, args: &'a [Bytes]) -> Option<Result<Self, Reply>> {
        let name =
            Self::NAMES.into_iter().find(|name| args[0].eq_ignore_ascii_case(name.as_bytes()))?;
        Some(Self::parse_arguments(level, name, &args[1..]))
    }

    fn parse_arguments(level: Level, name: &str, args: &'a [Bytes]) -> Result<Self, Reply> {
        Ok(match (name, args) {
            ("wb.unclaimed", []) => Self::Keys,
            ("wb.unclaimed", [key, rest @ ..]) if rest.len() <= 2 => Self::List {
                key,
                count: rest.first().map_or(Ok(u64::MAX), |it| number(it))? as usize,
                after: rest.get(1).map_or(Ok(0), |it| number(it))?,
                with_order: false,
            },
            ("wb.unclaimed", [key, count, after, option])
                if option.eq_ignore_ascii_case(b"withorder") && level >= Level::THIRD =>
            {
                Self::List {
                    key,
                    count: number(count)? as usize,
                    after: number(after)?,
                    with_order: true,
                }
            }
            ("wb.requeue", [key, id]) => Self::Requeue { key, id: number(id)?, left: Some(true) },
            ("wb.requeue", [key, id, end]) => {
                let left = match &end.to_ascii_lowercase()[..] {
                    b"left" => Some(true),
                    b"right" => Some(false),
                    b"back" => None,
                    _ => return Err(Reply::error("ERR syntax error")),
                };
                Self::Requeue { key, id: number(id)?, left }
            }
            ("wb.drop", [key, id]) => Self::Drop { key, id: number(id)? },
            _ => {
                let text = format!("ERR wrong number of arguments for '{name}' command");
                return Err(Reply::error(text));
            }
        })
    }

    /// `None` for the command that concerns every shard.
    pub fn key(&self) -> Option<&'a Bytes> {
        match self {
            Self::Keys => None,
            Self::List { key, .. } | Self::Requeue { key, .. } | Self::Drop { key, .. } => {
                Some(key)
            }
        }
    }

    pub fn is_write(&self) -> bool {
        !matches!(self, Self::Keys | Self::List { .. })
    }
}

fn number(text: &[u8]) -> Result<u64, Reply> {
    let number = parse_integer(text).and_then(|number| u64::try_from(number).ok());
    number.ok_or(Reply::error("ERR value is not an integer or out of range"))
}
