# Waiting workers whose node is gone

## The problem

A parked pop is served for as long as its gateway's last renewal lasts, which is 1.3 s. So after a crash or a cut, the shard went on handing jobs to workers that could not get them.
With 1,000 idle workers and 500 pushes a second, one kill of release 0.2.1 stranded 177 jobs, of which 152 were pushed after the node had died. A cut stranded 159.

## What was built

**Passing over.** A session remembers the lane of its last batch. Its waiters are void, and get their places back when their gateway sends them again, in three cases:

| Sign | Who says so | Covers |
|---|---|---|
| That lane is fenced or sealed, or has a last word | Every envelope has its author's view of the lanes | A cut-off region, or the death of a node of this shard |
| The gateway's link has closed | That lane's replica, once | A crash of another node |
| The link has been silent for 200 ms | The same | A power cut or a pause of another node |

The last needs a heartbeat from each gateway that has waiters and has sent nothing for 70 ms. A wrong guess costs each waiter that a push meets one more commit.

**Handing back.** Outcomes name the tokens of each `WB.TAKE`. Two things prove that such a reply reached nobody, and each leads to a plain `WB.DEFER … 0`:

- The gateway has no client to give it to.
- Its time is later than the cluster's clock was when a peer heard the process's last word. The word is signed with the gateway's session, and the peers tell every shard.

The second proof rests on the clock's bounds. If they are wrong, a lease ends early, and its token still fences the booking. Popped jobs have no token, so they stay in the ledger.

## Figures

The same load on real processes, three shards and one run each, on a shared machine:

| Fault | Stranded | Pushed after the fault | The last of those |
|---|---|---|---|
| Kill, `BLPOP` | 23 | 3 | 0.01 s after it |
| Cut, `BLPOP` | 24 | 15 | 0.12 s |
| Kill, `WB.TAKE` | 8 | 0 | |

The first two rows have only the passing over, so handing back accounts for the step from 23 to 8. The cost of the heartbeats and of the names in outcomes has not been timed.

## Rejected, by reasoning

- **A notice for each session of a sealed lane.** A replica knows the sessions only from its applied state, which stands still until the seal. A fence is known about 150 ms sooner.
- **A shorter lease for waiters.** Each renewal is a write, and a lease must outlast a slow commit.
- **Ending leases when a link closes.** The gateway may attach elsewhere and deliver them.

## Wrong guesses

The heartbeats were once held back, because four simulated scenes failed with them. Three of those failed without them too. One was a judge that still went by hosts
after follow-ups had become node-wide, and two fail under about half of all jitters on the parent commit.

The simulator's controls at first stranded nothing more without the rules. `Script::new` sets all rules anew, so they had been on.

## What is left

- A lease that went to a node in a power cut or a cut-off region, before the others noticed, runs out by itself.
- A take in a transaction, a script or under `WB.ONCE` is not handed back.
- No judge of the default seeds checks these rules. Only the scenes in `absent_workers.rs` do.
