# Lua is patched to charge for its own work, and a spent budget jumps past its handlers

The build takes Lua 5.1.5 from the crate `lua-src` and applies `crates/script/lua/waybill.patch`. The patch charges in every loop whose
length a script can choose. When the budget runs out, the interpreter jumps straight back to Rust, and its state is thrown away.

## The problem

We had [guarded stock Lua from outside](lua.md), and thought that only steps on huge strings escaped the meter. A review showed otherwise.

| Script | What happened | Cause |
|---|---|---|
| Four lines that run out of memory among nested coroutines | Every replica exited, and again at each restart | We stopped a script by failing its allocations. Lua also allocates for a coroutine that is not running, which has no handler, and then calls `exit` |
| `LRANGE` of 50,000 similar jobs | 7 s | Lua hashes at most 32 bytes of a string |
| Loading `a or a or ...` | 16 s, on every shard | The compiler walks a whole list of jumps to add one |
| `'job:' .. 0.1` in a loop | about 1 s | `sprintf` was charged as one step |

We then read the interpreter for loops, and wrote a case for each, 117 in all (`crates/script/tests/costly.txt`). Most need no large string.

## Results

Each case loops until it is stopped at 48 ms of charged work. The figures are processor time in ms, on 32 cores with a load of 65 to 100.
"Before" is one run of `waybill serve` at `22c94c3`, which we killed after about four seconds. "After" is the best of three runs of the example
`prices`.

| In a loop | Before | After |
|---|---|---|
| `a < a`, on 1 MB | over 3,900 | 6 |
| Arithmetic on a string of 100 KB | over 3,400 | 4 |
| Long strings that differ in the middle | over 4,000 | 81 |
| A lookup among 1,000 numbers that collide | over 4,000 | 17 |
| `next` on a table that has been emptied | over 4,000 | 34 |
| Adding and removing keys beside a large array, which rehashes it | over 4,000 | 40 |
| A chain of 98 `__index` tables | over 4,000 | 28 |
| `loadstring` of 5,000 `or`s | 2,127 | 17 |
| `'job:' .. 0.1` | 586 | 43 |
| `'job:' .. i`, each one new | 494 | 143 |
| Following random indexes through 8 MB | 220 | 213 |
| **The median of all cases** | 145 | 33 |
| **Cases over 100 ms** | 67, of which 17 were killed | 2 |

The figures vary with the load. In the worst run, before sorts got their price, 12 cases were over 100 ms, and the random indexes took 251 to 396. The example
failed that time, at 5.2 times the price, and once more at 6.0, when that case took 285 to 551.

The patch costs ordinary scripts some of their budget, because they now pay for what they always did. These are the most turns of a loop that fit:

| In a loop | Before | After |
|---|---|---|
| Nothing | 9,550,000 | 9,550,000 |
| A call of a Lua function | 1,910,000 | 1,080,000 |
| `table.insert` at the end | 814,000 | 289,000 |
| `redis.call('get', 'a')` | 68,000 | 62,000 |
| `redis.call('hexists', 'job:' .. i, 'f')` | 60,000 | 49,000 |
| `cjson.decode` of 40 bytes | 72,000 | 44,000 |

A whole node spent 4.2 to 4.6 µs on `return 1` before and 4.7 to 4.8 after, and 59 to 62 µs on a script of 100 `GET`s before and 50 to 52 after
(three runs of 10,000 each, before the change below).

### A transaction of BullMQ's no longer fitted

The new prices cut the largest flow that BullMQ can add from 1,095 children to 662, which `scripts/queues features` caught. Each child calls a script of 26 KB, and
each call loaded its bytecode anew. That took 36 µs, which we now charged in full. Lowering the price would have hidden real time. So a thread keeps the state that it had
just after loading its last script, and a call of the same script starts from a copy of that, in 2.7 µs. What a thread holds differs between replicas and must not decide a
price. So the discount goes only to a call that follows one of the same script in the same envelope, which every replica knows. A flow could then have 1,198 children.
BullMQ's `drain` went from 6,500 jobs to 5,700, and `clean` from 1,630 to 1,490, with the new receipts of scripts in the same build.

## The choices

None of the alternatives was built.

**How to stop.** Giving that one coroutine a handler would have mended one path, and left us to prove that there is no other. So a spent budget
is no longer one of Lua's errors. It is a `longjmp` to the nearest Rust frame, past every `pcall`, and an error with no handler takes the same
way. Nothing has to be left consistent, so the jump may start anywhere, even in the middle of a rehash. This replaced the hook that counted steps,
the rule that re-armed it after a `pcall`, and the guards that guessed the price of `table.sort`, `table.insert` and their like.

**Collisions.** A seeded hash would make collisions hard to find, but the seed would have to be the same on every replica, and a script could
probe it through the order of `pairs`. So we charge for each link of a chain, and an attacker only spends his own budget. Long strings get
XXH3 so that honest ones do not collide. Short ones keep Lua's hash, so `cjson.encode` gives the order of keys that the tests get from Redis.

**Compiling.** Charging alone would have refused a long `elseif` chain that Redis takes. So the compiler now walks the shorter of two lists. It is
metered as well, and may use at most 200 ns for each byte of the text.

**The source.** Copying Lua into the repository would add some 13,000 lines, among which our changes would be lost. `lua-src` does not say where its
files are, so `build.rs` has it compile them once with `-MMD`, and reads the path from the compiler's list. That also works with `cargo vendor`, as
far as we can see, which a guess at Cargo's cache would not.

**Processors.** Numbers become text through our own code, `string.format` and `struct.pack` give every NaN one form, and conversions to integers
are spelt out. Reading the source showed one more: on ARM the C compiler may fuse the steps of `%` and round differently, so the build forbids that.
We had no ARM machine. The tests show only that NaNs with different bits look alike, and they pin x86's results for the rest.

**`FLUSHALL`** is refused in a script, even on one shard, where a transaction may have it. A gateway cannot know what a script will call. To allow it,
every read of every database would have to wait for every script of an admin.

## Wrong guesses

- We expected the C library to be the slow parser of numbers. It took 3 ms for a whole budget. Rust's parser, which `cjson.decode` uses, took
  1.6 s on a number of 75 digits near the smallest double.
- With the first patch, arithmetic on subnormal numbers still took 8 times its price, and `table.maxn` 8.5 times.
- The targets of an assignment did not count as nesting, so a text could recurse about 9,000 frames deep in the parser. Reading found this, and no timing would have.
- Bytecode need not be about as long as its text. Each nested function repeats the names of the variables that it passes on, so a text of 200 KB made 15 MB, which no limit counted.
  Bytecode may now be 16 times as long as its text.

## Still known

- A step that misses the processor's cache costs the same as one that does not. The case that does nothing else takes 4.3 to 6 times its price on a busy machine.
- A replica compiles a script from a checkpoint at its first call, for free, since its peers do no such work. A transaction that calls a full cache of contrived
  scripts could, by their prices, hold a restarted replica for four seconds, once. We did not try it.
