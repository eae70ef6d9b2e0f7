# Two lists of a take could share a stream

**Found by** an independent test of the new forms of `WB.TAKE`.

**How it showed.** `WB.TAKE urgent taken 200 OR ready taken` gave a due job of `ready` as one of `urgent`, and with that list's priority.

**Cause.** Only its stream says which list a due job came from.

**Fix.** A take refuses a stream that it names twice.

**Cost.** None, since `OR` is new in level 4.

**Test.** `a_take_refuses_two_lists_with_one_stream`.
