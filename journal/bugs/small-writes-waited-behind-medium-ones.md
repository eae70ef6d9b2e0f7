# Small writes waited behind those of a few kilobytes

**Found by** an independent test of the jobs.

**How it showed.** Beside 600 workers that booked 8 kB each over full links, a small `SET` took 5 s.

**Cause.** Only writes of over 16 KiB stood in a line of their own.

**Fix.** A line has five sizes of write, and each that waits gets as many bytes as any other.

The case that showed it was run again, once, on real processes. The slowest small `SET` took 0.5 s, and nothing was refused.

**Test.** `nor_for_a_line_of_writes_of_a_few_kilobytes`.

**Cost.** Beside a crowd of every other size, the largest writes get a fifth of the bytes and not half.
