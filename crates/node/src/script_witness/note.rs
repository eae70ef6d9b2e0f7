//! The file in which a replica notes the script that it is running.
//!
//! Its words are mapped into memory, so a note costs a few stores and outlasts the process, however
//! that ends. They are never synced. A power cut can therefore set them back by half a minute, so
//! the note also says since when the machine has been up.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use cluster::ScriptCall;
use memmap2::MmapRaw;
use script::Sha;
use xxhash_rust::xxh3::xxh3_64;

/// The start of the file. The stops that the replica last started with follow, as [`encode`] has them.
#[repr(C)]
struct Words {
    /// Counts beginnings and ends, so it is odd while a script runs.
    turn: AtomicU64,
    /// The running call. Its number is zero for a read outside the log.
    number: AtomicU64,
    nanos: AtomicU64,
    script: [AtomicU64; 3],
    /// The highest number of a call that has ended.
    finished: AtomicU64,
    /// The highest number of a call in which a process has ended.
    interrupted: AtomicU64,
    /// Names the boot of the machine in which the note was last opened.
    boot: AtomicU64,
    /// The note has missed no call above this order time. Zero until that boot has known the time.
    complete_after: AtomicU64,
}

const WORDS_BYTES: usize = size_of::<Words>();
/// A shard that ran a million scripts a second would make fewer in a century.
const CALLS_MAX: u64 = 1 << 52;
/// The number in the pair of words that has the stops' checksum. Release 0.2 takes that for a stop which it has yet to
/// pass, and drops it.
const CHECKSUM: u64 = u64::MAX;
/// The checksums of two different lists of stops are all but certain to differ in more bits than this.
const MENDED_BITS_MAX: u32 = 8;

#[derive(Debug)]
pub struct Note {
    path: PathBuf,
    map: MmapRaw,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Running {
    pub script: Sha,
    pub call: Option<ScriptCall>,
    /// Tells two reads with one script apart.
    turn: u64,
}

impl Note {
    /// A file that had the `stops` of the cluster file, and in which a few bits have flipped, is mended. Any other that is
    /// damaged begins anew. That shows nothing, so every stop must then be vouched for.
    pub fn open(path: &Path, stops: &[ScriptCall]) -> io::Result<Note> {
        let wanted = encode(stops);
        match fs::read(path) {
            Ok(found) if needs_mending(&found, stops, &wanted) => {
                store::replace_file(path, &[&found[..WORDS_BYTES], &wanted].concat())?;
            }
            Ok(found) if is_sound(&found) => {}
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => create(path)?.write_all(&[0; WORDS_BYTES])?,
        }
        let map = MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?)?;
        Ok(Note { path: path.into(), map })
    }

    /// Takes the note over from the last process, and returns the script in which that one ended.
    pub fn take_over(&self, boot: u64) -> Option<Running> {
        let (words, running) = (self.words(), self.running());
        if words.boot.load(Relaxed) != boot {
            words.complete_after.store(0, Relaxed);
            words.boot.store(boot, Release);
        }
        let call = running.and_then(|it| it.call);
        words.interrupted.fetch_max(call.map_or(0, |call| call.number), Relaxed);
        self.forget_running();
        running
    }

    /// Only the first time in each boot of the machine counts.
    pub fn note_clock(&self, nanos: u64) {
        _ = self.words().complete_after.compare_exchange(0, nanos, Relaxed, Relaxed);
    }

    /// Why the note cannot show that this replica never finished a call above [`Note::finished`].
    ///
    /// A note that is new, or an old copy, has no sign of a call that was finished. So only having
    /// ended in the call counts as a sign, and only if no power cut can have hidden a later try.
    pub fn doubt(&self, call: ScriptCall) -> Option<&'static str> {
        let words = self.words();
        if words.interrupted.load(Relaxed) != call.number {
            Some("its folder does not show that it ever ended in that call")
        } else if !(1..call.nanos).contains(&words.complete_after.load(Relaxed)) {
            Some("its machine has restarted since that call, and may have lost the last notes")
        } else {
            None
        }
    }

    pub fn stops(&self) -> io::Result<Vec<ScriptCall>> {
        Ok(stops_in(&fs::read(&self.path)?))
    }

    /// Replaces the stops, atomically and durably.
    pub fn with_stops(self, stops: &[ScriptCall]) -> io::Result<Note> {
        let mut bytes = fs::read(&self.path)?;
        bytes.truncate(WORDS_BYTES);
        bytes.extend(encode(stops));
        store::replace_file(&self.path, &bytes)?;
        Note::open(&self.path, stops)
    }

    pub fn begin(&self, Sha(script): Sha, call: Option<ScriptCall>) {
        let words = self.words();
        words.number.store(call.map_or(0, |call| call.number), Relaxed);
        words.nanos.store(call.map_or(0, |call| call.nanos), Relaxed);
        for (word, part) in words.script.iter().zip(script.chunks(8)) {
            let mut bytes = [0; 8];
            bytes[..part.len()].copy_from_slice(part);
            word.store(u64::from_le_bytes(bytes), Relaxed);
        }
        words.turn.store(words.turn.load(Relaxed) | 1, Release);
    }

    pub fn end(&self) {
        let words = self.words();
        words.finished.store(self.finished().max(words.number.load(Relaxed)), Relaxed);
        self.forget_running();
    }

    fn forget_running(&self) {
        let turn = &self.words().turn;
        turn.store((turn.load(Relaxed) | 1).wrapping_add(1), Release);
    }

    pub fn finished(&self) -> u64 {
        self.words().finished.load(Relaxed)
    }

    /// While scripts come and go this may mix two of them, but then no two answers are equal.
    pub fn running(&self) -> Option<Running> {
        let words = self.words();
        let turn = words.turn.load(Acquire);
        let (number, nanos) = (words.number.load(Relaxed), words.nanos.load(Relaxed));
        let script = words.script.each_ref().map(|word| word.load(Relaxed).to_le_bytes());
        let script = Sha(*script.as_flattened().first_chunk().expect("three words hold it"));
        let call = (number > 0).then_some(ScriptCall { number, nanos });
        (turn % 2 == 1).then_some(Running { script, call, turn })
    }

    #[allow(unsafe_code)]
    fn words(&self) -> &Words {
        // SAFETY: the mapping begins at a page and is long enough, any bits are valid atomics, and
        // the lock on the data folder keeps other processes away.
        unsafe { &*self.map.as_ptr().cast() }
    }
}

/// A pair of words for each, and one for their checksum if there are any.
fn encode(stops: &[ScriptCall]) -> Vec<u8> {
    let words = stops.iter().flat_map(|it| [it.number, it.nanos]);
    let mut bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
    if !bytes.is_empty() {
        bytes.extend([CHECKSUM, xxh3_64(&bytes)].into_iter().flat_map(u64::to_le_bytes));
    }
    bytes
}

/// Whether the file has these stops, but not as `wanted`: with a few wrong bits, or with no checksum.
fn needs_mending(file: &[u8], stops: &[ScriptCall], wanted: &[u8]) -> bool {
    let Some(found) = file.get(WORDS_BYTES..).filter(|&it| it != wanted) else { return false };
    let wrong_bits = found.iter().zip(wanted).map(|(a, b)| (a ^ b).count_ones()).sum::<u32>();
    found.len() == wanted.len() && wrong_bits <= MENDED_BITS_MAX || stops_in(file) == stops
}

fn stops_in(file: &[u8]) -> Vec<ScriptCall> {
    pairs_in(file).take_while(|it| it.number != CHECKSUM).collect()
}

fn pairs_in(file: &[u8]) -> impl Iterator<Item = ScriptCall> {
    let pairs = file[WORDS_BYTES..].as_chunks::<8>().0.as_chunks::<2>().0;
    // A file system's repair may pad the file with zeros.
    let calls = pairs.iter().map(|pair| pair.map(u64::from_le_bytes)).filter(|it| *it != [0; 2]);
    calls.map(|[number, nanos]| ScriptCall { number, nanos })
}

/// The words change with every script, so they have no checksum, and nor have the stops that release 0.2 wrote. But a
/// stop counts calls or names an envelope, and noise does neither.
fn is_sound(file: &[u8]) -> bool {
    let is_stop = |it: &ScriptCall| it.is_envelope() || it.number < CALLS_MAX;
    let Some(found) = file.get(WORDS_BYTES..) else { return false };
    let stops = stops_in(file);
    stops.iter().all(is_stop)
        && (pairs_in(file).count() == stops.len() || found.starts_with(&encode(&stops)))
}

fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STOPS: [ScriptCall; 2] =
        [ScriptCall { number: 3, nanos: 40 }, ScriptCall { number: 9, nanos: 70 }];

    #[test]
    fn no_flipped_bit_changes_the_stops_and_no_other_stop_passes_for_one() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("scripts");
        let note = Note::open(&path, &STOPS).unwrap().with_stops(&STOPS).unwrap();
        note.begin(Sha::of(b"return 1"), Some(ScriptCall { number: 20, nanos: 90 }));
        note.end();
        let sound = fs::read(&path).unwrap();
        for bit in WORDS_BYTES * 8..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, bytes).unwrap();
            let note = Note::open(&path, &STOPS).unwrap();
            assert_eq!((note.stops().unwrap(), note.finished()), (STOPS.into(), 20), "{bit}");
        }
        let other = [STOPS[0], ScriptCall { number: 8, ..STOPS[1] }];
        assert_eq!(Note::open(&path, &other).unwrap().stops().unwrap(), STOPS);

        // As release 0.2 leaves it.
        fs::write(&path, &sound[..sound.len() - 16]).unwrap();
        assert_eq!(Note::open(&path, &other).unwrap().stops().unwrap(), STOPS);
        Note::open(&path, &STOPS).unwrap();
        assert_eq!(fs::read(&path).unwrap(), sound);
    }
}
