# Two shards announced the end of one life

**Found by** independent checks of clients and of the core.

**How it showed.** `expired` or `hexpired` came twice, or after the `set` of a value that lived on.

**Cause.** The holder swept a held key and announced that, while the decider published the events of the request.

**Fix.** At level 3 the holder keeps such an event back. A decision that changes the key frees what has ended before the request runs, and announces it first. Otherwise the last release does.

The first fix left the announcement to the command that overwrote the key. `DEL` makes none, and `SET; DEL` made one that the holder repeated.

**Cost.** The end of a held key is announced up to two commits late.

**Test.** `a_life_has_its_event_only_if_it_ended_before_the_decision` and `an_end_is_told_once_and_before_the_next_value`.
