//! A script's text, its name, and what its first line declares.

use std::fmt;
use std::sync::OnceLock;

use bytes::Bytes;
use level::fixed::compiling::{SOURCE_BYTES_MAX, compiling_price};
use resp::Reply;
use sha1::{Digest, Sha1};

use crate::refusals;
use crate::vm::{self, Bytecode};

/// The SHA-1 of a script's text, by which clients name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sha(pub [u8; 20]);

impl Sha {
    pub fn of(text: &[u8]) -> Sha {
        Sha(Sha1::digest(text).into())
    }

    /// Reads 40 hexadecimal digits, in either case.
    pub fn parse(digits: &[u8]) -> Option<Sha> {
        let (pairs, []) = digits.as_chunks::<2>() else { return None };
        let pairs: &[[u8; 2]; 20] = pairs.try_into().ok()?;
        let mut sha = [0; 20];
        for (byte, pair) in sha.iter_mut().zip(pairs) {
            let [high, low] = pair.map(|digit| char::from(digit).to_digit(16));
            *byte = (high? << 4 | low?) as u8;
        }
        Some(Sha(sha))
    }
}

impl fmt::Display for Sha {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// What a first line such as `#!lua flags=no-writes` declares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flags {
    pub is_read_only: bool,
    /// It may add data to a shard that is full.
    pub allows_oom: bool,
}

/// Why a text is no script.
#[derive(Debug, PartialEq)]
pub enum CompileError {
    /// Redis gives this reply too, or the caller's `charge` has.
    Invalid(Reply),
    /// Redis may have taken the text.
    Refused(&'static str),
}

impl From<Reply> for CompileError {
    fn from(reply: Reply) -> CompileError {
        CompileError::Invalid(reply)
    }
}

pub struct Script {
    sha: Sha,
    source: Bytes,
    flags: Option<Flags>,
    is_library: bool,
    /// The bytecode is made at the first call, so that loading a checkpoint compiles nothing.
    bytecode: OnceLock<Bytecode>,
}

impl Script {
    /// Copies and compiles a client's text. `charge` is told the
    /// work, a part before it is done and the rest afterwards, and may end this with an error of its own.
    pub fn compile(
        source: &[u8],
        charge: impl FnMut(usize) -> Result<(), Reply>,
    ) -> Result<Script, CompileError> {
        Script::compiled_before(source)?.compiled(charge)
    }

    /// Compiles it now, and not at its first call, to find out whether it is valid.
    pub fn compiled(
        self,
        mut charge: impl FnMut(usize) -> Result<(), Reply>,
    ) -> Result<Script, CompileError> {
        charge(compiling_price(self.source.len()))?;
        let (bytecode, work) = vm::compile(self.code(), self.is_library);
        charge(work)?;
        Ok(Script { bytecode: bytecode?.into(), ..self })
    }

    /// Copies a text that has passed [`crate::library_name`].
    pub fn of_library(source: &[u8]) -> Script {
        let (sha, source) = (Sha::of(source), Bytes::copy_from_slice(source));
        Script {
            sha,
            source,
            flags: Some(Flags::default()),
            is_library: true,
            bytecode: OnceLock::new(),
        }
    }

    /// As [`Script::compile`], for a text that has passed it on some replica.
    pub fn compiled_before(source: &[u8]) -> Result<Script, CompileError> {
        Script::check_length(source)?;
        let flags = source.starts_with(b"#!").then(|| parse_shebang(source)).transpose()?;
        let source = Bytes::copy_from_slice(source);
        Ok(Script {
            sha: Sha::of(&source),
            source,
            flags,
            is_library: false,
            bytecode: OnceLock::new(),
        })
    }

    pub fn check_length(source: &[u8]) -> Result<(), CompileError> {
        const _: () = assert!(SOURCE_BYTES_MAX == 512 << 10);
        let refusal = CompileError::Refused("ERR a script may have at most 512 KiB");
        if source.len() > SOURCE_BYTES_MAX { Err(refusal) } else { Ok(()) }
    }

    pub fn sha(&self) -> Sha {
        self.sha
    }

    pub fn source(&self) -> &Bytes {
        &self.source
    }

    /// Absent if it has no `#!` line.
    pub fn flags(&self) -> Option<Flags> {
        self.flags
    }

    pub(crate) fn bytecode(&self) -> &Bytecode {
        // A peer's state is not trusted so far that its mistake could stop this replica.
        let failing =
            || vm::compile(b"error('this script is damaged')", false).0.expect("it is valid");
        self.bytecode.get_or_init(|| {
            vm::compile(self.code(), self.is_library).0.unwrap_or_else(|_| failing())
        })
    }

    /// The text without its `#!` line. The line break stays, so that line numbers are right.
    fn code(&self) -> &[u8] {
        let start = self.flags.and_then(|_| memchr::memchr(b'\n', &self.source));
        &self.source[start.unwrap_or(0)..]
    }
}

fn parse_shebang(source: &[u8]) -> Result<Flags, CompileError> {
    let end = memchr::memchr(b'\n', source).ok_or(Reply::error("ERR Invalid script shebang"))?;
    let line = String::from_utf8_lossy(&source[..end]);
    if line.contains(['"', '\'']) {
        return Err(CompileError::Refused(refusals::SHEBANG));
    }
    let refuse = |what: &str, word: &str| Err(Reply::error(format!("ERR {what}: {word}")).into());
    let mut words = line.split_ascii_whitespace();
    if let Some(engine) = words.next().filter(|&engine| engine != "#!lua") {
        return refuse("Unexpected engine in script shebang", engine);
    }
    let mut flags = Flags::default();
    for option in words {
        let Some(names) = option.strip_prefix("flags=") else {
            return refuse("Unknown lua shebang option", option);
        };
        for name in names.split(',').filter(|_| !names.is_empty()) {
            match name {
                "no-writes" => flags.is_read_only = true,
                "allow-oom" => flags.allows_oom = true,
                // These concern Redis's own replicas and cluster, and change nothing here.
                "allow-stale" | "no-cluster" | "allow-cross-slot-keys" => {}
                _ => return refuse("Unexpected flag in script shebang", name),
            }
        }
    }
    Ok(flags)
}
