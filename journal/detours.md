# When a region's load lands on one replica

> **Replaced.** A gateway now always writes through the nearest replica that works, even if it is crowded. Its reads [get only spare time there](returning.md#reads-on-a-detour), and [cluster clients](cluster-address.md) are spread over several neighbours instead.

## The problem, and how we knew

On 64 VMs at full load, cutting a whole region off hardly showed: the slowest pop elsewhere took about 500 ms. Losing
*one node*, the hot list's in eu, was far worse. Pops in eu and us-east took one to two seconds, for as long as it was away.

A cut removes load. A lost node's clients stay, and all sixteen of its region's gateways went to the nearest replica. That
one then had twice the pops and reads, and was also the one asked for 5 GB of state. It sent 40 MB/s where a node sends 11.
Reads of other shards suffered too, since a connection's replies come in order.

## Options

| | |
|---|---|
| **Copy the state from the second nearest** | Built. The copy crosses a longer link, and so needs the larger socket buffers more |
| Spread the gateways over all three survivors | On paper. Two thirds of a region would pay 60 ms or more on every detour, also when nothing is crowded |
| A replica says that it is crowded | On paper. All gateways would leave together, and crowd the next |
| **Each gateway times its detour, and leaves at a delay of its own** | Built. They leave one by one, from 100 to 275 ms of queueing, until it is bearable |

We guessed that the copy was the main cause, and changed that first. The next drill was *worse*: its hot list happened to
share a shard with the hottest key, on a slow VM, and that replica was overrun with no copy to send. Meanwhile the one in us-west
used a third of a core.

## Numbers

That worst case again: 64 VMs, 50,000 keys a shard, the eu replica killed at second 5, and seconds 10 to 30 measured. In turn, with the
first version, which left a detour after one slow answer.

| | Always the nearest | Leaving when crowded |
|---|---|---|
| Pop p50 / p99, ms | 750 / 1,894; 560 / 1,186 | 636 / 1,198; 471 / 1,130 |
| Pops refused or in doubt | 24,074; 0 | 0; 0 |
| Reads refused, of 9.6 million | 1,355,000; 192,000 | 161,000; 34,000 |

A third pair was spoilt when a VM of that shard vanished. Until then its slowest pops had fallen from about 1,600 ms to between 700 and 1,100.
So it helps, and is no cure: with two cores, all three survivors of that shard are too busy. The full drill afterwards, with the grid and on worse hosts, was the
worst of our three, and slow in us-west too. Leaving a crowded detour may spread the overload as much as it relieves it.

## What a second reader found

- The new choice of source did nothing for an emptied node, six times of six. It chose at the first beat that it heard, which is the
  nearest's. It now waits up to a second for the others.
- One slow answer, or a pause of the gateway itself, made a detour crowded for 30 s. It now takes three in a row.
- Left as they are: a link that is first dialled while already crowded takes that for its distance, and gateways that leave go to the
  very replica that sends the state.
