# 15. A cluster client's `SCAN` came short, and a stopping node answered nil too soon

**Fixed** for `SCAN`, `KEYS` and the early nil: [any list of masters finds every key](../keepers.md). `DBSIZE` and `FLUSHALL` fail with a list from an outage, at its [marker](../keepers.md#the-marker).
The tests are `shares.rs` among the gateway's, and `cluster_address.rs`.

## The first fix, whose refusals of sums are gone

**How it showed.** A client took its list of masters during an outage. Over 30 s after the node's return, its `SCAN` and `KEYS` left out that node's shard, with no error.
They also missed the slots that moved to a master that had been walked already, if the client went on over 5 s later.

A client sent `RPUSH` and `BLPOP key 30` in one pipeline. When its node was asked to stop, the pop got nil at once, which says that 30 s have passed.

**Cause.** Nodes refused those sums only for a fixed time after a change. The nil was meant to spare the client an error.

**Fix.** A node refuses `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` on its cluster address on four more grounds, none of which runs out with time.

- It names a stand-in for any home. The stand-in may see things otherwise.
- It has given the client's host a list that lacks a master. That holds until the same connection asks again. If that has closed, it holds until the host has been refused, and has then asked again.
  A connection that has been given a list is judged by its own.
- Its own slots have changed since it last told that host so, or that connection if it is older than the change.
- It may have stood in for a home since then, or has restarted and cannot know. Every list that lacks a master names stand-ins, so this covers lists that other nodes gave, and the pattern with a `{tag}` that Jedis sends to only one node.
  redis-py with a list from an outage found 199 of 300 keys once the list's giver had restarted. It now reloads the list by itself, and finds all.

An independent check found that `CLUSTERDOWN` made go-redis send a whole pipeline again. After a restart, `KEYS` and `RPUSH` in one pipeline pushed the job twice, with no error. That refusal now follows
[the rule for a first `TRYAGAIN`](../pipeline-retries.md), and so takes 20 ms. On a new cluster, redis-py, go-redis and node-redis were never refused. After a rolling restart of five nodes, redis-py recovered by itself, and the other two gave their callers one error.

A stock ioredis needs no old list. It drops a master whose connection closes, and reloads nothing on `CLUSTERDOWN`. After a polite restart, an idle one got one error and then counted 22 of 30 keys, every time.
So a stand-in now goes on refusing a connection that is older than an outage in which it lost its link to that home, until the connection's host has asked it for the list.

A blocking pop or read behind a write now gets `TRYAGAIN` from a stopping node. With no write before it, the connection closes as for a lone one. To close it behind a write would make stock clients send that write again.

**Why no rule is exact and harmless.** The client adds up the sum, and a node sees neither its list nor its other requests. Suppose that some list which a node has ever given lacks the master M.
Client A has that list. Client B, at the same address, has the whole list, and asks M last. Until B asks M, the two have sent the same bytes to the same nodes, so they get the same answers. Those answers are one of three kinds.

1. One is an error. Then B, which is healthy and has a whole list, fails too. Lists do not expire, so it does for good.
2. They leave out some key. Then A's sum is short.
3. They have every key. Then whatever M answers repeats a key for B. So M must answer nothing, and so must every master that can be missing from a list.

That leaves three exact rules, and an independent check weighed each.

- **Always refuse.** No cluster client could list, count or flush keys.
- **Every master answers for all shards.** Redis lets `SCAN` repeat a key, but we promise that it does not, and a client that walks 60 masters would get each key 60 times, on every call and with no fault.
  `KEYS` and `DBSIZE` may not repeat at all. That is a wrong answer for everybody in place of one for a few.
- **One master answers for all shards, and is in every list.** A list names only nodes that have slots, so it would keep a slot while it is dead. Jobs in that slot would stand, and so would every command that clients send to all masters.

So a fix is possible, but only by taking these commands away from cluster clients. We took none of the three. Two more rules escape the argument, because they make A and B ask different addresses.

- **Name the absent master in every list, with an empty range of slots.** We tried that through a proxy, and the attempt failed. While that master was down, node-redis 4.7 could not connect at all, and redis-py could load no script.
- **Name stand-ins at a port of their own, which refuses sums.** That is exact for outages, though not for moves. We did not build it: every firewall, NAT and chart would need a third client port, and one that lacked it would find out only when a node failed.

We also tried refusing every connection until its host had asked that very node for the list. redis-py recovered by itself, and ioredis never did. But every node that has ever restarted would refuse so,
and a new ioredis asks only one of them. Its sums would fail for good on a healthy cluster, so we kept the rule only for connections that are older than the outage.

An independent check confirmed the price: an ioredis with a whole list from other nodes was refused until its seventh refresh happened to reach the stand-in. Nothing tells it from one that has dropped a master, so the rule stays,
and `known_bug_15_a_client_that_has_reloaded_its_list_elsewhere_is_served_in_the_end` shows it. A stall of any node also starts the 30 s of `ERR` anew, for every client.

Nodes could also tell each other which hosts they have given a whole list, and refuse a host until one of them has. That would serve the ioredis above, and refuse a lone client that keeps its old list.
It is not exact either, since A and B share an address in the argument: B's request for the list clears A. It needs a new message between nodes and a record of hosts that outlasts restarts, and no time was left to build it.
The two `known_bug_15_…` tests show why one node cannot do it alone. In each, a connection that has been refused asks again, and the node has given its host no list in between. One must be served and the other refused.

The plain address is exact. A sum can still be short in these cases:

- The client goes on, or starts again, with its old list after an error. Only the node that gave the list can tell, until it restarts, or a stand-in to which it has stayed connected.
- Two clients share an address, and one of them takes the refusal that was due to the other, which has no open connection to that node.
- No node that is asked knows of the outage: each missed it, came later, or has lost its disk since.

**Cost.** Those four commands fail on the cluster address for as long as any node of the region is away, where it was for 5 s. A client that replaces its old list through another node is refused
until it asks this one, or closes the connection and then asks. So is one that stayed connected to a stand-in through an outage, until it asks that or connects anew. ioredis does neither without `slotsRefreshInterval`. After a move, a client's sum fails once at each node whose slots have changed. After an outage it fails once at each of up to four stand-ins, and once at each node that has restarted, though its list may be whole. A polite stop can give `TRYAGAIN` to a pipelined blocking command,
and to the writes to its slot behind it.

**Test.** `sums.rs` and `leaving::a_blocking_pop_behind_a_write_is_refused_and_a_lone_one_is_dropped` in the gateway's tests. `known_bug_15_a_client_that_keeps_its_old_list_is_refused_again` shows what is left.
The simulator's judge held the refused pop to its place in line (seed 15000124), which was its own mistake: `pipelines::a_pop_that_a_stopping_node_refuses_gives_up_its_place`.
The simulator no longer allows an early nil at a stopping node, and `waybill check` no longer allows a scan to miss or repeat a key during moves and faults.
