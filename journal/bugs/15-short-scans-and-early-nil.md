# 15. A cluster client's `SCAN` came short, and a stopping node answered nil too soon

**Fixed in part.** The early nil is fixed. A short sum now needs an old list of masters of which no node that is asked knows.

**How it showed.** A client took its list of masters during an outage. Over 30 s after the node's return, its `SCAN` and `KEYS` left out that node's shard, with no error.
They also missed the slots that moved to a master that had been walked already, if the client went on over 5 s later.

A client sent `RPUSH` and `BLPOP key 30` in one pipeline. When its node was asked to stop, the pop got nil at once, which says that 30 s have passed.

**Cause.** Nodes refused those sums only for a fixed time after a change. The nil was meant to spare the client an error.

**Fix.** A node refuses `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` on its cluster address on three more grounds, none of which runs out with time.

- It names a stand-in for any home. The stand-in may see things otherwise.
- It has given the client's host a list that lacks a master. That holds until the same connection asks again. If that has closed, it holds until the host has been refused, and has then asked again.
  A connection that has been given a list is judged by its own.
- Its own slots have changed since it last told that host so, or that connection if it is older than the change.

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

We took none of them. The plain address is exact. A sum can still be short in these cases:

- The node that gave the old list has restarted since, or has no slots, or is not asked. A node that is stopping or catching up is not in its own list. Jedis sends a pattern with a `{tag}` to only one node,
  and a former stand-in finds no key for it.
- Two clients share an address, and one of them takes the refusal that was due to the other, which has no open connection to that node.
- The client goes on adding up after an error.

**Cost.** Those four commands fail on the cluster address for as long as any node of the region is away, where it was for 5 s. A client that replaces its old list through another node is refused
until it asks this one, or closes the connection and then asks. After a move, a client's sum fails once at each node whose slots have changed. A polite stop can give `TRYAGAIN` to a pipelined blocking command,
and to the writes to its slot behind it.

**Test.** `sums.rs` and `leaving::a_blocking_pop_behind_a_write_is_refused_and_a_lone_one_is_dropped` in the gateway's tests. The two tests named `known_bug_15_…` show the restart and the tag. The simulator no longer allows an early nil at a stopping node,
and `waybill check` no longer allows a scan to miss or repeat a key during moves and faults.
