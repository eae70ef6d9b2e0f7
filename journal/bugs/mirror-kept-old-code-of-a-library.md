# A mirror kept the old code of a library

**Fixed.** An independent check of the operator's tools found it.

**How it showed.** A function moved between two libraries. The mirror exited with 3, and `FCALL` ran the old text.

**Cause.** Each library was loaded once. One that collided with another's old text was refused, and kept its own old text.

**Fix.** A mirror deletes the old texts of the refused libraries, and loads those once more. Deleting every changed library first would have left more functions absent for a moment.

**Test.** `a_mirror_moves_functions_between_libraries_and_keeps_no_old_text` in `crates/waybill/tests/migrating/copies.rs`.
