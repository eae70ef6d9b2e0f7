table! {
    /// The price of each kind of work in a script, in estimated nanoseconds. The test `prices` of the
    /// `script` crate checks them. Its C code has each as a macro, such as `WB_STEP`.
    LuaPrices, lua_prices:

    /// Entering and leaving the interpreter. Restoring its state is charged by size.
    call: usize = 1000;
    /// One instruction of the interpreter.
    step: usize = 5;
    /// Calling a library function.
    function: usize = 15;
    /// Reading or making one value, in a library function.
    value: usize = 15;
    /// Turning a number that is not whole into text.
    digits: usize = 300;
    /// What turning a number into text, or back, costs for each power of two between it and one.
    exponent: usize = 3;
    /// Trying one character of a pattern against one of a text.
    matching: usize = 4;
    /// How many bytes of a string are copied, compared or searched in a nanosecond.
    bulk_bytes: usize = 8;
    /// Copying or passing one value in an array.
    slot: usize = 1;
    /// Following one link of a short list.
    hop: usize = 3;
    /// Following one link in a hash table, which often misses the processor's nearest cache.
    node: usize = 6;
    /// Entering a function, or leaving it.
    frame: usize = 8;
    /// Resuming a coroutine, until it has yielded.
    resume: usize = 80;
    throw: usize = 100;
    /// The fixed part of finding a string by its contents.
    string: usize = 10;
    /// Making a string when there are more than `warm_strings`, so that their table outgrows the processor's cache.
    cold_string: usize = 0, from 2 = 300;
    warm_strings: usize = 1 << 16;
    /// The fixed part of resizing a table.
    rehash: usize = 50;
    /// Raising to a power, or any arithmetic with a subnormal number.
    power: usize = 60;
    /// The fixed part of `strtod`.
    parse: usize = 40;
    /// The fixed part of `sprintf`.
    printf: usize = 80;
}

impl LuaPrices {
    /// Taking new memory, and filling it.
    #[inline]
    pub fn memory(self, bytes: usize) -> usize {
        bytes / 3
    }

    /// Copying, comparing or searching a string, many bytes at a time.
    #[inline]
    pub fn bulk(self, bytes: usize) -> usize {
        bytes / self.bulk_bytes()
    }

    /// Going through a string byte by byte.
    #[inline]
    pub fn scan(self, bytes: usize) -> usize {
        bytes.saturating_mul(2)
    }
}
