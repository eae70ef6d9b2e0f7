# A refused `FUNCTION LOAD` took effect, and a confirmed `FUNCTION FLUSH` did not

**Fixed**, the flush from level 3. Found by an independent record of clients' requests.

**How it showed.** A load was told that its library already exists, and seconds later every shard ran its text. A flush that had been held through a cut answered `OK`, and left a library that had been loaded meanwhile.

**Cause.** Each shard checks a change for itself, and the first error was the reply, though a shard that had taken the change then spread it. A flush spares whatever has a later version, and only named libraries were checked for that.

**Fix.** Both get `UNKNOWN`.

**Cost.** Two programs that load one library at the same moment can get `UNKNOWN` in place of `ERR`. Its text still ends with Redis's words.

**Tests.** `a_load_that_only_some_shards_refuse_is_not_called_refused` and `a_held_flush_is_not_confirmed_if_it_spares_a_library`.
