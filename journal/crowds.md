# Workers that wait on the same many queues

## The problem

Sidekiq's workers wait on all their queues with one `BRPOP`, in shuffled order and with a timeout of 2 s. With 4,500 idle workers and 270 queues, that is 2,250 parks and as many timeouts
a second. Each put its waiter in a shared tree, or took it out, once for each key. The tree was half of the replica's CPU, the prices came to 1.2 s each second, and the workers got over 16,000 errors in 20 s.

## What was built

Waiters with eight needs or more are grouped by their *shape*: their needs and destinations, sorted and packed into one string. A crowd has one place in each line, and its own queue of members.
To join or leave it costs one sort and one comparison. Its price is lower from level 4, and there a worker that joins a crowd does not look at its streams' alarms again.

Timeouts always strike a crowd's first member, so moving its places then would save nothing. They stay where they are, ahead of its turn. A search looks past them, and the line that is being served moves them back.
Every answer is as if each waiter stood in every line, which a test checks against a plain list. So older levels use the same code, and checkpoints do not know of crowds.

## Figures

`BRPOP` with a timeout of 2 s, 200 jobs a second and three shards, for 20 s. Each is one run on a busy machine.

| Workers | Queues | Workers' errors, 0.2.1 | With crowds | Pickup p50 in ms, 0.2.1 | With crowds |
|---|---|---|---|---|---|
| 4,500 | 300 | 24,102 | 0 | 453 | 188 |
| 1,500 | 1,000 | 20,204 | 341 | 847 | 312 |
| 4,500 | 1,000 | not run | 17,781 | | 482 |

So a thousand queues still overload a shard. By the prices, looking up their keys alone takes 0.9 s each second for 4,500 workers. There is no profile of the new code yet.

## Rejected, by reasoning

| | Why not |
|---|---|
| Look through all of a key's crowds at each push | Five hundred processes, each with a private queue beside the common ones, would cost each push 500 steps |
| Name a crowd by a sum of its keys' hashes | It spares the sort, but a collision would leave a worker unwoken |
| Group by the request's bytes | Sidekiq shuffles its queues |
| Serve crowds in any order | The worker that has waited longest must come first |

## What is left

Each request still carries its keys through the log, and looks each one up. A gateway could name a crowd in their place, and send the keys only if the shard lacks it or has an item.
