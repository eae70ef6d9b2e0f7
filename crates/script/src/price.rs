//! What a script may use, and the price of each kind of work in estimated nanoseconds. These decide
//! replies, so they are constants. The example `prices` checks them against a clock.

/// The bytes that one call may allocate. Nothing is freed before it ends.
pub const MEMORY_MAX: usize = 64 << 20;

/// The longest script. Lua's lexer is not safe on texts of gigabytes, and compiling takes time.
pub const SOURCE_BYTES_MAX: usize = 512 << 10;

/// Entering and leaving the interpreter. Restoring its state is charged by size.
pub const CALL: usize = 1000;
/// One instruction of the interpreter.
pub const STEP: usize = 5;
/// Calling a library function.
pub const FUNCTION: usize = 15;
/// Reading or making one value, in a library function.
pub const VALUE: usize = 15;
/// Turning a number that is not whole into text.
pub const DIGITS: usize = 300;
/// What turning a number into text, or back, costs for each power of two between it and one.
pub const EXPONENT: usize = 3;
/// Trying one character of a pattern against one of a text.
pub const MATCH: usize = 4;

const BULK_BYTES: usize = 8;

/// The prices that `lua/waybill.patch` charges, under their names in C.
#[allow(dead_code, reason = "build.rs reads it")]
pub const IN_LUA: [(&str, usize); 15] = [
    ("WB_STEP", STEP),
    ("WB_DIGITS", DIGITS),
    ("WB_EXPONENT", EXPONENT),
    ("WB_BULK_BYTES", BULK_BYTES),
    // Copying or passing one value in an array.
    ("WB_SLOT", 1),
    // Following one link of a short list.
    ("WB_HOP", 3),
    // Following one link in a hash table, which often misses the processor's nearest cache.
    ("WB_NODE", 6),
    // Entering a function, or leaving it.
    ("WB_FRAME", 8),
    // Resuming a coroutine, until it has yielded.
    ("WB_RESUME", 80),
    ("WB_THROW", 100),
    // The fixed parts of finding a string by its contents, and of resizing a table.
    ("WB_STRING", 10),
    ("WB_REHASH", 50),
    // Raising to a power, or any arithmetic with a subnormal number.
    ("WB_POWER", 60),
    // The fixed parts of `strtod` and `sprintf`.
    ("WB_PARSE", 40),
    ("WB_PRINTF", 80),
];

/// Taking new memory, and filling it.
pub fn memory(bytes: usize) -> usize {
    bytes / 3
}

/// Copying, comparing or searching a string, many bytes at a time.
pub fn bulk(bytes: usize) -> usize {
    bytes / BULK_BYTES
}

/// Going through a string byte by byte.
pub fn scan(bytes: usize) -> usize {
    bytes.saturating_mul(2)
}

/// Compiling a source of this length, apart from the work that the compiler meters.
pub fn compiling_price(bytes: usize) -> usize {
    3 * CALL + bytes.saturating_mul(40)
}

/// The most that the compiler may meter for a source of this length. It is linear because a replica
/// compiles the scripts of a checkpoint again, and nothing but their length bounds that.
pub fn compiling_limit(bytes: usize) -> usize {
    (100_000 + bytes.saturating_mul(200)).min(24_000_000)
}

/// The most bytecode for a source of this length. Each nested function repeats the names of the
/// variables that it passes on, so a text could stand for hundreds of times its size.
pub fn bytecode_limit(bytes: usize) -> usize {
    256 + bytes.saturating_mul(16)
}
