//! What a script may use, and the price of each kind of work in estimated nanoseconds. These decide
//! replies, so they are constants. The example `costliest` checks them against a clock.

/// The bytes that one call may allocate. Nothing is freed before it ends.
pub const MEMORY_MAX: usize = 64 << 20;

/// The longest script. Lua's lexer is not safe on texts of gigabytes, and compiling takes time.
pub const SOURCE_BYTES_MAX: usize = 512 << 10;

/// Restoring the pristine state, and entering and leaving the interpreter.
pub const CALL: usize = 3000;
/// One instruction of the interpreter.
pub const STEP: usize = 5;
/// Calling a library function.
pub const FUNCTION: usize = 15;
/// Reading or making one value, in a library function.
pub const VALUE: usize = 15;
/// Turning a number that is not whole into text.
pub const DIGITS: usize = 300;
/// Trying one character of a pattern against one of a text.
pub const MATCH: usize = 4;

/// Taking new memory, and filling it.
pub fn memory(bytes: usize) -> usize {
    bytes / 3
}

/// Copying, comparing or searching a string, many bytes at a time.
pub fn bulk(bytes: usize) -> usize {
    bytes / 8
}

/// Going through a string byte by byte.
pub fn scan(bytes: usize) -> usize {
    bytes.saturating_mul(2)
}

/// Compiling a source of this length.
pub fn compiling_price(bytes: usize) -> usize {
    CALL + bytes.saturating_mul(40)
}
