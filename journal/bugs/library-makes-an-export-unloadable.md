# One library of functions made a whole export unloadable

**Fixed.** Independent checks of commands and of backups found it.

**How it showed.** A library began with `local format = string.format`. `export` exited with 0, and Redis would not start from the file.

**Cause.** While Redis loads a library, it hides every global but `redis`, and of that all but `register_function`, `log` and some constants. Waybill hides nothing.

**Fix.** The export tries each library with those hidden. If that fails, it wraps the code, so that Redis registers the same functions at once and runs the code at the first call.
Refusing such libraries in `FUNCTION LOAD` would have broken programs and not helped with old backups. Leaving them out would have lost them.

**Cost.** `FUNCTION LIST WITHCODE` in Redis shows the wrapper too.

**Test.** `redis_loads_an_exported_library_whose_own_code_uses_globals` in `crates/keyspace/tests/dumps.rs`.
