# Backups at one point of the order, and recovery from a lone survivor

## One point across shards, with no coordinator
Shards never talk to each other, and a backup must not show a write without those that it depended
on. Pausing all shards would do it, at the price of a stall that grows with the cluster. We did not
build that. Order time already spans shards, and a write is stamped above all that its client has
seen, so every shard's state at one time `T` is a state of the whole.

`waybill backup` asks one replica of each shard for its clock, picks `T` three seconds past the
highest, and each replica takes a copy-on-write snapshot between the two envelopes that straddle
`T`. The same hook lets replicas compare digests at a common position. The test sets counters in
three shards in turn during a backup, and checks that the restored values are ones that coexisted.

## Recovery is a restore
The first idea was one command that makes the survivor a majority by itself. That cannot work here:
a starting replica needs two peers with data, so the new machines would wait for ever, and weakening
that rule would put a dangerous branch into the protocol. Instead `recover` only exports what the
survivor holds, and `restore` founds the shard anew. The protocol gained one function, which makes a
cut and a few log records. The survivor's own files are not changed until the operator has read what
may be lost.

`recover` applies every envelope that the survivor holds, committed or not. Any of them may have
been acknowledged elsewhere, and one that was not is a write whose outcome its client never learned.

## A lost disk that turns up again
At first a new founding only leapt the terms, so that an old disk would count as far behind and copy
a checkpoint. In the test it did, but the log showed the recovered replicas starting over when they
met it: the old disk knew higher boots of them. With new machines at new addresses, that would have
made *them* retire. Now boots leap too, and it is the old disk that retires.

The test was wrong once as well. It cut the survivor off, wrote a key elsewhere, destroyed the other
disks, healed, and expected the key to be lost. It was not: the heal delivered the bytes that were
still waiting on the link. The test now kills the survivor before the heal.

## Damage, or merely not understood?
At first any file that failed to decode was set aside as damaged, and the replica started empty. But
a file whose checksums hold and whose contents are not understood points to a downgrade or a bug,
and then *every* replica would set its data aside at once. That case now refuses to start.
