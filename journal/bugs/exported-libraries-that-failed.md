# Two kinds of exported library failed in Redis or Valkey

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** A zero byte in a library's text kept Valkey 9.1 from starting. A library that registered through `_G.redis` or `server` loaded, but its `FCALL` failed.

**Cause.** Valkey reads the text up to its first zero. The wrapper stood in only for the name `redis`.

**Fix.** Such a text is exported as an escaped string, which is compiled at the first call. The wrapper stands in for all three names.

**Test.** `an_exported_library_has_no_zero_byte_and_registers_by_any_name` in `crates/keyspace/tests/dumps.rs`.
