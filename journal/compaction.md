# Giving memory back

A backlog of 150,000 job hashes of 1.1 kB was worked off, and one in ten stayed. The node kept 280 MB, of which 40 were in use. jemalloc gives a page
back only once all that was in it is free, and every page still had a job.

## Options

- **Ask the allocator which allocations to move**, as Valkey does. That needs code for every pointer of every type, and runs on the thread that serves.
- **Restart, or load the last checkpoint anew.** The node would stop serving, or hold all its data twice.
- **Copy each key as a checkpoint would save and load it**, on another thread, a few hundred at a time. This was chosen. It needs no code for any type,
  and a restart already proves that such a copy means the same.

The copy replaces a key only if that is still the same allocation. The copying thread holds a reference meanwhile, so any write has had to make a new one.
The thread has no allocator cache, since each copy would otherwise go straight into the hole that the last one left.

A pass begins when the holes have grown by a fifth of what is in use, and by 24 MiB, since the last. It pauses while a snapshot is alive, which would keep the old copies.

At first the holes that a pass left were all taken for ones that it could not close. In four regions the deletes took long enough to overlap the pass,
and the node then stayed at 205 MB. What is freed during a pass is now left out of that count.

## Limits

- A collection that is written during its copy stays where it is, and so does one that is larger than all the holes together.
- The trees of slots, the ledger and the sessions are not moved.
- The simulator does not run it. A unit test writes between the steps of a pass, and compares the digests with a twin's.
