# One command changes every node

**Decision.** `waybill apply` has every machine check an edit, claims its revision in a shard's log, and then hands it to all. What changes about a fleet is one
mergeable value, the *news*, of which each machine compares a digest with one other every second. `waybill restart` and `waybill join` use the same links.

## The problem

A new password took a copy and a reload on each of 240 hosts, and a new limit a rolling restart by hand. Spares made that worse, since the holders of seats are in no file.
And [gossip had just been removed](idle-cost.md) for its cost.

## Carrying the news

| Option | Why, or why not |
|---|---|
| On the clock's messages, as gossip was | A spare has no clock links, and a node with a stale file or generation is refused its links. Those need the news most. Not built. |
| Read it from the lowest shard | One shard's outage would stop every replacement. Not built. |
| Lasting links to a few peers | No handshakes, but they need keep-alives and repair, and can leave a machine whose few peers are gone. Not built. |
| **A short call to the next machine in a private order** | Built. It keeps no state about peers, and needs only a name and a certificate. |

Gossip fed on itself because it said who was late. News says nothing of the kind, so a slow fleet makes no more of it.

`cargo test -p waybill-host news` runs 1,000 machines in virtual time, with 600 ms for a call between regions. A change reaches all within 2 s, for under 12 calls each. When idle, each makes one call a second,
with notes of at most 32 bytes. A machine that nobody calls, and nine tenths of whose peers are gone, catches up within 2 s.

On real processes, from `waybill local up --tls` with the default delays, in a debug build on a shared machine. The CPU is that of the threads for news over 15 idle seconds, in one run.

| Nodes | News, ms of CPU a second for each node | The whole idle node | `waybill apply`, three in a row |
|---|---|---|---|
| 4 | 2.6 | 77 | 1.07, 0.64 and 0.59 s |
| 48 | 1.8 | 54 | 1.09, 0.66 and 0.69 s |

A machine that is silent, and does not refuse the dial, adds 2 s to an `apply`. One node sends the whole file to every machine twice, which has not been tried beyond 48.

## Two edits of one revision

**A number is not enough.** `add-shards` and careful operators raise `revision` themselves. Once one such file is applied, another with the same number looks like an edit of it. So `apply` also writes
`edition`, a checksum, into the operator's file. A file must have the present revision and edition, or the next revision. The same rule tells a node whether its own file is an edit of the applied one, which keeps SIGHUP working.

**The log holds a claim, and not the file.** The first design logged the text, so that anyone could finish an `apply` that had died. We dropped that before building it. Every backup would have held the hashes of passwords. A restore into a
new cluster would have brought back the old one's addresses. And an edit that had failed could have taken effect days later, through someone else's command.

So a claim can be left with no file. The next `apply` waits 4 s, and claims the revision after it. Safety does not rest on that wait:

- Whoever passes over a claim asks the machines again *after* logging its own, needs most of them to answer, and stops if any has the other file.
- Whoever publishes reads the log again *afterwards*, and fails if a later claim was not based on its own.

One of the two must see the other, so both never succeed. An edit that ends its own login cannot read the log again.

Two that use different shards, by `--via-shard`, share no log. Started together on ten real nodes, both exited 0 in 24 of 25 tries, and one edit was lost. So a machine now takes only the first file of a revision
from an operator, and whoever is refused anywhere exits 1. In 25 more tries, 22 had one winner, whose edit held. In 3 both exited 1 and said to look at `waybill config`. The later order time wins everywhere, as before.
Two operators who reached no machine in common could still both succeed, until [success took a quorum](bugs/applies-that-never-met.md).

## What went wrong

- **News could have founded a shard twice.** A node founds a shard that it sees appear. With an empty disk and its old file, it would have seen an old shard appear, by itself. We found this by reading. Now it founds only
  those that an operator's edit has shown to be new.
- **A ban left its node in the cluster, twice.** Hellos from it were refused, but its peers still dialled it. With that mended, a spare still heard it over a link that it had kept.
- **An `apply` that turned passwords on reported a failure.** It had closed its own connection, and its retry was too long for a client with no login.
- **A low `limits.max_value` would have shut out every later file.** Requests now go in arguments of 64 bytes.
- **`waybill local` and `waybill serve` write their files anew**, and an applied file would have outranked those. The first now keeps the applied settings, and the second refuses `apply`.

## Restarts

A node runs its program anew in the same process, so no supervisor takes part. It first reads its files and runs `--version`, since after a failed start nothing would be left to answer.
The command only orders the groups. The turn in each shard's log keeps two replicas from being away, so two operators may run it at once.

No later release exists to test against. So a debug build passes for one under `WAYBILL_PLAYS_LATER_RELEASE`, and a test rolls a cluster to it and back. That shows the procedure, and not that two real programs agree.
