# A simulator that can fail

## The problem

The ordering protocol is our own, and its worst bugs need several faults in a few milliseconds. Real
processes would meet such a schedule once, and never again.

## The design

The simulator drives the shipping `Order` through its public interface, on its real timers. The judge
trusts nothing inside it: it sees what replicas return, and searches the simulated disks for the bytes of
each committed write. A seed costs 2 to 5 ms.

To show that it can fail, a cargo feature lets it remove one safety rule. The feature does not compile in a
release build, and the simulator is a program of its own. With four replicas, at commit e42dfbc:

| Rule removed | First seed that fails | How |
|---|---|---|
| Clock ceiling | 13 | a commit below a horizon |
| Highest reported end | 18 | two orders |
| Hold before accept | 18 | a commit on two disks |
| Fence durability | 66 | a seal before an applied envelope |
| Vouching | 370 | a horizon past a commit |
| Crash vectors | 465 | a commit on two disks |
| Start-up merge | 1,216 | a commit on two disks |
| Knock quorum | 17,918 | two envelopes with one name |

Fence durability was at first not caught in 20,000 seeds. Losing a fence does harm only if two replicas
lose theirs together, a third has already acted on them, and that one is not heard again for a while. Our
first try, silencing whoever had just spoken, caught nothing in 40,000. What worked is the *ambush*: hang
some disks as an exchange begins, wait for someone to act on it, then cut the power and isolate that one.
That catches it about once in 2,000 seeds; 66 was luck.

## What it found

| Bug | Fix |
|---|---|
| A lone replica's barrier missed the horizons of its earlier boots. | It covers this boot's first beat too. |
| A founder that had never started, and its replacement, outbid each other's boots for ever. | A founder retires like any member. |
| A replica that lacked only some *empty* terms needed a checkpoint, and then refused it as no newer than its own state. | A cut names only real envelopes, so cuts are totally ordered. A lane writes a filler after three empty terms, so that old seals can still be dropped. |
| A starter took over a peer's accepted seal before fetching its envelopes. If that peer's disk was then lost, every later ballot had to propose an end that no one could hold. | An accept is taken over only together with its envelopes. |
| A lost fetch was never repeated, because answers to other fetches kept renewing its deadline. It took 100,000 seeds. | Only that fetch's own answers, or earlier ones', renew it. |

All but the first stopped a shard for good and lost nothing. The demand that every survivor commit again
found more than all the safety checks together.

One failure was outside what a shard tolerates. A replaced machine restarted, and answered for its lane while
another replica was rebuilding an empty disk: two bad disks at once. The adversary no longer loses a disk once
a machine has been replaced. Retirement is now also written to disk, which closes most of that window.

After these fixes, 300,000 seeds ran clean at commit 59137a6: 6.1 million commits, 2.0 million starts,
430,000 lost disks and 146,000 checkpoints installed.

It has blind spots. Its cuts let messages in flight arrive, which hid a slow failover
([failover.md](failover.md)). And it only asks that a wrong clock not move order time *ahead*; that a backlog
of old messages could set a replica's wall clock *back* was found by `waybill check`.

## Found by the last seeds
A run of a million at `c92020e` stopped at seed 50810282, with a shard that never committed again. A
replacement machine had restarted before hearing from anyone, and took its own boot 0 for one to leap
over. It landed among the old machine's boot numbers, the old machine's next restart outbid it, and the
wrong one retired. It now stays at 0 until it has heard of the boot that it replaces.

That fix was not complete. An independent review showed that a peer that is itself empty can echo the
replacement's earlier boot 0, which still caused the blind leap, and proposed staying at 0 with a higher nonce.

Writing the test showed a third way, which that would not have closed: a peer that has been away tells the
third machine of a lane about the *first*, and it leaps to exactly where the second did. The fault was never
the blind leap, but that all leaps were equally long. Now the length is drawn, from 2^20 to 2^24, and the
first fix is gone. A blind leap lands far above the old machine, or below it and is repeated. The chance
of landing within reach is one in 15 million for each restart of the old machine. It cannot be much longer,
because a recovery numbers its boots in microseconds and must outbid every leap before it.

`crates/sim/tests/replacing.rs` tells the three stories. In two, the wrong machine retired before the fix.
The adversary had missed them because it replaced at most one machine, and never took that one's disk. Now it
does both, and found the third story by itself, at seed 29,899.

After the fix, 400,000 seeds from 30,000,000 were clean, and 100,000 under each faster commit rule.

## Leaps were the wrong idea
A million fresh seeds were clean at `f3fe161`. A further run stopped at seed 92121950, on progress. A lane's second
machine had leapt to boot 10441152, said so, and lost power before that was on its disk. It then drew a shorter
leap and started as 6920516, and the third machine as 8050298. Then the first message arrived. The third machine
took it for a successor and retired, and the second had already retired for the third.

All four bugs had one cause: a machine picked a large number *before* enough peers had told it what was taken. Drawn
lengths only made collisions rare, and made this one possible. Options:

| Option | Why not, or why |
|---|---|
| Sync a boot before announcing it | The disk can be lost after that, and the boot turn up from a peer that was away. |
| Order boots by the cluster file's `generation` | Exact, but only if the operator raises it, and a recovery knows none. Links already check it. |
| Stay at boot 0 until a quorum has answered | Peers answer only the highest boot, so this needs a new kind of message. |
| **Claim first, with a boot that can never start** | Chosen: no new message or field, and no chance involved. |

Boot numbers now come in eras of 2^20 (`order/src/safety/succession.rs`). A newcomer takes the next odd era, and only when a start's
quorum has answered that claim does it enter the even era above. That quorum meets the one with which its predecessor
started, so whatever the predecessor ever announced is in a lower era. A replacement's start takes two more round trips.

`replacing.rs` has the story, with a wiped disk and a peer that was away; it fails with drawn leaps. What remains is two machines
that claim one lane at once, as when a replacement is replaced before it has started. Either may then win,
unless `generation` tells them apart.

With eras, 1,200,000 seeds from 110,000,000 were clean. So were 550,000 in which a half or nine tenths of all scenes
end with a replacement (`--replacement`). That proves less than it seems: 300,000 such seeds did not find the old bug either.
