# A parked pop's lease

> **The rule stands, with shorter times.** To answer a write within 1.5 s, a lease now lasts 1.3 s and a copy 0.7 s.

A write that got `UNKNOWN` must never take effect after a later write of its connection. For most writes
each copy's deadline sees to that. Seed 93007534 of the cluster simulator (at `763b8af`) showed that a
blocking pop escaped: it had parked unheard, its cancel was stuck on a stalled link, and a push served it
half a second after its client's next write.

It was the second patch in this place. The first (seed 31013473) made such a pop stop its pipeline in every
slot, and left the judge an excuse for wrong clocks. Both treated a symptom. The cause was that the shard
alone decided how long a waiter lived, two seconds from *any* batch of its session, so the gateway could name
no time by which it was over.

## Options

These were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Hold the connection's next write until the lease has run out | The gateway cannot tell when that is. Its other clients' batches renew the lease, and may arrive when the cancel does not. And a wait orders nothing if the clocks are wrong. |
| A deadline for each waiter, until its gateway has heard that it is parked | Cures the seed, but not a pop that was known to be parked and whose cancel is lost. |
| Every batch repeats all outstanding cancels | Sound with the deadline above, but quadratic: 1,000 idle workers with timeouts of a second keep about 120 cancels in flight, and each causes a batch. |
| **The gateway grants the lease** | Chosen. |

## The rule

A waiter takes effect only up to a time that its gateway has named. At first that is the deadline of the copy
that parked it. Later it is that of a **renewal**, which covers only the pops that the gateway has heard of,
and repeats all its cancels. So no renewal covers a pop that has been given up. `UNKNOWN` comes 2.35 s after
the cancel of a parked pop, and a lease lasts 2 s, so by then every grant has run out. Their times become the floor
of the connection's writes. With right clocks that floor is in the past and costs nothing.

A push that finds a waiter without a lease withdraws it, and its gateway sends it again, to its old place.

Working this out showed two more ways to the same fault.

- **A timeout's nil is an effect too**, and its cancel's deadline was in no floor. It now needs the lease.
- **A gateway that gives up batches after a leap of the clocks** answered `UNKNOWN` with no floor at all.

The three scripts in `sim/tests/cluster/in_doubt.rs` fail on the old code. The judge has lost its excuse, and the
first patch is gone.

## The price

A gateway with waiters in a shard renews them twice a second even if it is sending other batches. A pop that has just
parked is renewed after 225 ms, since it has only 900. While commits take over 675 ms, a push can therefore pass it over.
The log's format and the protocol between nodes are now 3. Older logs replay as they ran, without leases.

One mistake on the way: the replica's trail listed a lapse after the push that found it, so the judge's model
woke the waiter. Two of the tests that run seeds caught it.

## A pop that was forgotten

After 45 minutes without a word to a shard, a gateway answers its parked pops `UNKNOWN` and forgets them. It used to forget
their cancels too, and rely on the shard to dismiss them with its first envelope. Reading showed that this fails if most of
the shard's clocks were set back meanwhile, so that its order time has not moved by 2 s: the renewal for the next pop to
park would cover the old one, which could then take a job.

Keeping them as ordinary cancels would not do. If the shard has forgotten the session, their outcomes never come, and the
gateway would renew for ever. So they cause no batch, but ride on every one until a later batch has had an outcome. The test, in
`gateway/tests/pipelines/long_gaps.rs`, is of the gateway alone; no simulated run is that long.
