# The zone `+2` was read as `+20:00`

**Fixed.** Found by an independent check of backups.

**How it showed.** An export had a moment 18 hours before the one that was meant.

**Cause.** The offset was padded on the right. A second zone, or one in brackets, was ignored.

**Fix.** Offsets are read as hours and minutes, and any zone that would be ignored is refused.

**Cost.** None.

**Test.** Those in `crates/waybill/src/archive/dates.rs`.
