# Neighbours in a pipeline commit as one request

**Decision.** Bookings that follow each other in a pipeline go as one transaction by [parts](parallel-commit.md), and so do the saves and pushes of several jobs. Such a *bundle* has one op in each shard.
A part may give a life. The code is in `gateway/src/pipeline/{bundles,parts,parallel}.rs`.

## The problem

With `COUNT 10` a queue stopped at 20,000 jobs a second, with thousands of refusals. A connection had one attempt by parts at a time, so ten bookings went by holds, and ten enqueues as a [convoy](whole-jobs.md).
Each job then cost the queue's thread two decisions with guests, and its hash's shard two holds and two releases. A take behind a booking waited for a commit, and a booking with `EXPIRE` took two.

## Options

| Option | Commits for ten bookings, and for ten enqueues | |
|---|---|---|
| An attempt for each request, overlapping | 1; 2 | Not built. A refused part would leave a hole ahead of nine that commit, so each verdict would have to name the one before it. The cost for each job stays. |
| Saves pass the pushes that wait | ; 2 | Not built. It is the cheapest, with no intent at all, but it breaks the order sent. |
| One request, with one op for each slot | 1; 2 | Not built. Each op repeats the list of all slots, so a thousand jobs would log a million. |
| **One request, with one op for each shard** | 1; 2 | Chosen. Neighbours may always take effect at one time, so their order needs no new rule. |

Pledges still belong to slots. A shard keeps a request's pledges and its intent in one entry each, and splits those only when some slots move or are settled alone.
An op with several slots is then one of the model's schedules. The model got two new rules, and two scenes for them:

- **A bundle of enqueues is only decided firmly**, so its verdict needs only the queue's pledge. A read of one hash in a thousand then asks one question.
- **A read that finds such a commit settles its own slot.** A worker near the majority gets its job up to 40 ms before a far producer's gateway has the verdict, and its booking would find the hash held.

Only lists that `WB.TAKE` serves get bundles of enqueues. The rule would do for any list, but the simulator's general judge replays each command from one log entry, and does not know parts.

## The take behind a booking

This was built, and has [since been taken out](bugs/take-outlived-its-booking.md), since it broke a promise.

The take follows the decision in the queue's shard, so it is void if that is. But another part can be refused after the take has run, and the booking can then not come again in the order sent. It gets `TRYAGAIN`.

| Option | |
|---|---|
| Send the booking again all the same | Others could see the take before the booking. |
| Keep the take's jobs in doubt too | They have left the list, which is never in doubt. |
| Every take passes | Each booking that meets another at a shared counter would fail. |
| **It passes when no rival is expected** | Chosen: one key for each job, none of them in the last bookings, no job on its second try, and no wrong guess for a minute. |

In the simulator's workload, whose clients race for each other's hashes, at least two of 210 seeds had that error with no fault.
In the one that was traced, a slow worker's stale booking held the hash. Hence the rule about second tries. Its judge now accepts it for a booking with a take behind it, if one of the pipeline's hashes had another write within a second.

## Lives

Holds count a life from the decision, which comes a round trip after the request was sent, so it cannot be short. An early decision has no such proof.
Counting from the settling is safe, but `PTTL` would then show more than was given. So the life counts from the part and is listed with that envelope, and a put-off finds it in the intent.
Parts have different times, so a transaction that gives lives to two keys still goes by holds, where equal lives end together.

## `WB.ONCE`

A producer that retries sends its `HSET` and its `RPUSH` under ids. Its push is now promised to a waiting worker like any other. Remembering the id at once and forgetting it after an abort would be simpler, but a move
may have copied the record by then, and the retry would be told of a push that never was. So the intent carries the id, and a retry waits for the verdict. Many jobs under ids still go as a convoy.

## What each change gave

In the simulator, with a commit of about 90 ms:

| | Commits before | Now |
|---|---|---|
| 2 to 100 bookings in a pipeline | 2 | 1 |
| 2 or 3 enqueues in a pipeline | 3 or 4 | 2 |
| 10 or 100 enqueues | 2 to 4 | 2 |
| An awaited enqueue under `WB.ONCE` | 2 | 1 |
| A booking and the next take | 2 | 1 |
| A booking or an awaited enqueue in `MULTI`, with `EXPIRE` | 2 | 1 |

`hot_path bundles` applies the queue's share of 100,000 jobs by tens, with a third of their hashes. These are the CPU times of five runs of a development build on an overloaded machine, and include making the requests.

| | µs for a job |
|---|---|
| Bundles | 15.3 to 19.5 |
| With the jobs of one take checked, postponed and removed as a run | 11.5 to 16.0 |
| Each of the two other shards (`bundles-elsewhere`) | 6.7 to 9.6 |

Before the runs, postponing and removing jobs took 20% of that time, checking their tokens 4%, and taking them 10%. The roofline for 100,000 jobs a second is 10 µs on the queue's one thread, with all its other work.

Release builds on a quiet 32-core machine, with three shards, before the cure of the collapse below. Each range is of two or three runs of 6 or 8 s, and times are the worst region's p99 in ms.

| | Target | Before parts | With bundles |
|---|---|---|---|
| Booked, at 5,000 a second | 345 | 630 to 642 | 346 to 394 |
| The same, enqueued in `MULTI` | 345 | 644 to 773 | 372 to 447 |
| The same, with `commit = "nearest"` | 245 | | 250 to 260 |
| Jobs a second, one at a time | 16,000 | 12,988 to 13,116 | 15,706 to 16,177 |
| With the next take behind the booking | 25,000 | | 21,378 to 21,834, with 9 to 178 refusals |
| With `COUNT 10` | 100,000 | 19,776 to 20,249 | **12,004 to 12,509**, with up to 41,658 `UNKNOWN` pushes |

The busiest replica thread was 71% busy at 16,000 a second and 96% at 21,500, so a single job costs it about 45 µs.

## The collapse

With `COUNT 10` the first bundles were slower than holds. A bundle began only if all its shards' windows had room, and otherwise its commands went by holds at once. Under load some window is always full,
so the dearest route was taken just when the shard had least time. A decision also waited for its turn while its pledges lapsed, and its commands then went by holds too.

Now a bundle waits for room, its decision has that room earmarked, and a late one goes as a bundle again. This was found by reading. `bundles_wait_for_room_and_do_not_go_by_holds` shows it in the simulator.

One run of 6 s then gave **61,436 jobs a second with no error**, in a development build on a shared machine. The busiest replica thread was 91% busy, which is 15 µs for a job, and all nodes took 15 cores.
Its profile is flat. The largest item is looking keys up, at about 7% of the replicas' time. So 100,000 needs a third less work on the queue's thread, which also has a third of the hashes.

Release builds of that commit, on the quiet machine:

| | Target | Runs |
|---|---|---|
| Jobs a second with `COUNT 10` | 100,000 | 61,239; 60,291; and **22,297 with 431 refusals** |
| With the next take behind the booking | 25,000 | 22,053; 21,745; 22,059, with no error. The queue's replica thread was full. |
| Booked p99 at 5,000 a second, in ms | 345 | 339 to 457 in eight runs, with a median of 358 |

## What is left

- **The slow run with `COUNT 10`** has [since been traced](bugs/one-waiting-booking-sent-all-by-holds.md). In it 61% of reads waited, for 363 ms on average, so some way to a collapse remains. A refused bundle still goes by holds for half a second or more.
- Both rates are bound by the queue's one thread, at about 45 µs for a single job and 15 for one of ten. Ideas that have not been tried: postponing a job only once its verdict is overdue, and keeping a prepared value unpacked.
- The p99 of single jobs has not been profiled on a quiet machine.
- `BLMOVE` and group workers, and many jobs under `WB.ONCE`, still go by holds.

Three more changes are for the slowest hundredth of single jobs. Each was found by reading, and none has been timed alone.

- A settling named its whole slots, so every read in those waited for it to be applied. It now names its keys.
- A read that met an intent shared the whole keyspace, so each later write copied a row of 128 slots. A read of a string or a hash now shares only its own slots.
- A push that went ahead of its save still waited if the save's first word had notice, and ended that notice for everyone.

## Checks

- Real processes, three shards, `bench whole-job --closed --count 10 --take-behind --workers 48`, with a node killed and a region cut off. Of 53,680 jobs by either enqueue, none was lost, doubled or wrong.
- The simulator's `whole-jobs` workload now sends bundles, and its judge checks the order of a connection's jobs. In 270 seeds that judge found no wrong answer.
- With moves, one `FLUSHALL` got `UNKNOWN`. A promised job gives no notice, so the flush took no bars, was put off in one shard, and slots moved meanwhile. That is open.

## Wrong guesses

- A take was let past any decision, since a refused one voids it. But a late gateway sends the decision firmly, and a stale token is then an error, which voids nothing. An independent check found that on real processes, where the cure took it from 6 of 60 tries to none. No pause in the simulator has shown it.
- A take passed whenever no rival was expected. An independent check showed that a part is also refused for what it does, such as to give a life of one second. A take now passes only bookings like the last, which have committed.
- A key that does not exist yet was spared its notice, and with that enqueues stopped giving notice of `job:*`. But a booking needed that if its hash had just been settled. A booking that expects no rival now needs no notice.
- Bundles were to replace convoys and the rule of words. They cannot: a bundle has one deciding shard, and only strings and hashes elsewhere.
  A mixed pipeline would need all its saves prepared first, and then one time for all else, at which the saves commit if *any* shard has logged its share. That rule is not in the model.
