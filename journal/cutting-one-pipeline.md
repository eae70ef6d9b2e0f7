# A shard cuts only the pipeline in which it leaves a write out

Its rules for refusals and redirects were replaced by [fences](fences.md).

**Decision.** A batch says which of its ops follow unanswered ops of the same connection. When the shard answers `OOM`, or puts an op off as too costly, it
voids what that connection has sent behind it, and goes on with everybody else's. This stands. The refusals now last much longer than this entry says: see [bug 13](bugs/13-hole-in-a-pipeline.md).

## What the contract asks

"In one slot a fault cuts a pipeline short and leaves no hole." Redis promises less, since it runs the commands behind any error. Three cases were in doubt.

| Case | Verdict |
|---|---|
| The shard answers `OOM`, for a large `COPY` or for the records of `WB.ONCE` | It is no fault, and Redis would go on. But our `OOM` means "not applied, send it again", which then puts the write behind its successors, and a strict pipeline promises a prefix. **Fixed.** |
| A script gets `OOM` inside the reply to `EXEC` | The transaction took effect at its place, and must not be sent again. That is an answer like `WRONGTYPE`, as in Redis, and **no hole**. |
| A write arrives over a second after the error left, on a connection that never pauses | See below. It **stays**, and the promise now says where a pipeline ends. |

## Options for `OOM`

Only the last was built.

| Option | Why not |
|---|---|
| The gateway waits for each write that might get `OOM` | It did so for scripts on a full shard, with a table of its own. But on a full shard any write might. |
| The shard stalls the whole session | A flood of refused writes would cost a node's workers a commit each, just when they must drain the shard. |
| Every op names its connection | It adds two or three bytes to a pop of about ten, on every link between regions. |
| **Only ops behind an unanswered one carry a name, once for each run of them** | Chosen. An op that is sent alone costs nothing, and its own id names its *chain*. The gateway's table for scripts is gone. |

Pops and deletes still pass an `OOM`, unless the pipeline is strict. Otherwise a shared connection would drain a full shard by one script a commit.

A cut lasts until a batch shows that the gateway has seen it. A new copy of an old batch shows that too, so the gateway leaves the cut writes out of it.

## Costly commands

An envelope that had used up its work voided all that was left of it. A bystander's write could then not be sent again if its successor had taken effect in another shard
(seed 32003). Now such an envelope goes on with a meter that allows each op only the work that is free anyway. An op that needs more is void, and cuts its own chain.

Scripts and `WB.ONCE` were at first all put off, because they turned the tighter meter into an error of their own, which `WB.ONCE` even remembered. Now that error makes them void too.
They need more than the free work, so each may take 0.25 ms, from a reserve of 8 ms. The reserve is their own, so that using it up voids no plain command.

A pipeline across shards can still get a safe `TRYAGAIN` with no fault if its own commands are costly, as seed 91 with `--weather rolling --scripts` was, which popped 7 MB in
one commit. A gateway cannot know a command's cost beforehand, so the cures are to bound no envelope's work, or to wait a commit at each change of shard. A strict pipeline does the second.

## A connection that never pauses

The protocol does not mark a pipeline's end. A node sees the same bytes from one endless pipeline as from a shared connection whose callers have read the error and try again.
It has three choices, and only the last lets a safe retry ever succeed.

| Choice | What it does |
|---|---|
| Refuse the slot until the client pauses | One failed write takes a busy ioredis or Lettuce application down for good. |
| Close the connection | go-redis then sends the whole pipeline again, with the writes that were applied. That trades a hole which the replies show for duplicates which they do not. |
| **Take the pipeline to end a second after the error has left** | A client that sends for that long without heeding its replies can get a hole. |

A client that knows where its pipeline ends can say so, with `WB.WRITES STRICT`, and then has no hole whatever the timing.

## A pause that was the node's own

Default seeds 8000872 and 8007853 at `cfe8f316` had a real hole, and were the first to show it because their nodes were [finite](finite-nodes.md).
A turn reads sockets for only 100 µs. After a stall it left most of them for later turns, but still failed the writes whose time was up. The gateway
had heard nothing from such a client for 20 ms, took its pipeline to be over, and then applied the rest, which had been in the socket all along.
Any node that is 20 ms behind with its sockets could do the same.

The gateway is now told which sockets a turn has passed over, and such a client has not paused. One time for the whole node, up to which all input has been read, would
have been simpler. But on a node that is always behind, it would go on refusing clients that really had paused.

Seed 10014175 at `b6b00b0b` had a hole for a like reason. A jump of the node's clock failed the first writes of a pipeline, and looked like a pause too, while the rest was still on its way.
After a tick that is 100 ms late, the pause is now counted anew. A shorter jump can still pass for one.

## A freeze that no clock shows

In seed 11027340 at `da6deb88`, a machine was suspended for 2.4 s with its monotonic clock, after a poll and before it wrote a pipeline's errors. More of the pipeline came meanwhile.
The gateway saw a client that had been silent for 20 ms, and ended the refusals as the errors left. So a later write to a failed slot got `MOVED`. A plain client's would have been applied, as a fixed scene shows.

Now a node peeks at the socket just before it writes to a connection whose writes are being refused, and input there means that the client has not paused. Other connections pay nothing.
We did not peek after the write, or wait for the next poll. A nearby client can answer the error by then, and its retry would be refused. A freeze between the peek and the packet's leaving still goes unseen.

## A polite restart

A stopping node answered a blocking pop in a pipeline with `TRYAGAIN`. It now lets the pop time out early, as `CLIENT UNBLOCK` does. The nil has a place in the order, at which the list was empty. But it came before its time, so [that was undone](bugs/15-short-scans-and-early-nil.md).

A cluster client got `TRYAGAIN` just behind a `MOVED`, and we took that for a rare race. It was the rule. A node closes its idle connections at once, but its replicas
said that they were leaving only when the last connection had gone. Until then the neighbours sent the displaced clients back, and afterwards refused them for half a second.
The replicas now say so when the node is asked to stop. On real processes, at a load of 140 on 32 cores, a displaced client wrote to the neighbour for 1.5 s in each of six stops.
It used to get 60 `MOVED`, 96 `TRYAGAIN` and 24 answers. It now gets 48 answers and no error.

The home's return had a twin: the stand-in redirected a command, and so had to refuse a `WB.ONCE` behind it. A first redirect is only advice, so the node now
serves the pipeline up to the last such command that it has, and [often all that follows](bugs/13-hole-in-a-pipeline.md#behind-a-redirect).

What remains needs a `MOVED` that has been decided before the node can know better: the client was astray in the half second before the stop, or goes on
sending what cannot be redirected. None of these was built.

| Option | Why not |
|---|---|
| Serve the command after a pause of 20 ms, as after a failed write | The tail of a pipeline can be a retransmission later. That trades a safe error for a silent change of order. |
| Hold it until the half second is over | A client repeats nothing before it has read all its pipeline's replies, so the command would still pass. |
| Go on redirecting to a home that lingers | Each `MOVED` starts the half second again, so the chain must still end in a refusal. |
| Hold each `MOVED` until the connection has been silent for half a second | Every redirect would take that long, and a shared connection would get none. |
