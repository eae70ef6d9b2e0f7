# One entry for a removal

**Decision.** Every removal has a name, which its receipt, its recall and its entry share. A ledger lists no name twice, and keeps a mark when an entry is settled.
So a report may be repeated, and may cross any other. The gateway repeats a recall until the slot's owner has answered.

## The problem

An item can be reported by four parties: its shard, when the receipt lapses or the session ends; its gateway, as a doubt; its gateway again, as [a recall](unread-replies.md); and a giver, as a late entry.
Recalls were numbered, which stopped only their own repeats. To keep them apart from the rest, the gateway dropped its copy whenever it *believed* that something else would list the item. It cannot know that.

- **It listed too much.** The shard listed a receipt on its own, and the gateway's confirmation could not take that entry back, because it had been requeued, had moved, or its session had ended.
  The recall then made a second one. Default seeds 39800443 and 39800749 both end so, after their gateway's settlements had gone unanswered for seconds.
- **It listed too little.** A recall that came to a giver after *give* was dropped, and answered as applied. The gateway looked at the slot map only when it queued one, up to 250 ms before it was sent.
- After a step of the wall clocks, the gateway took back its recent confirmations and dropped their copies. But a busy gateway seldom learns that a confirmation has been applied, so the doubt often found no receipt.

## Options

| Option | Why not |
|---|---|
| The shard says which receipts it released cleanly, and only those are recalled | A restore brings the open receipt back, and lists it. |
| The shard keeps delivered receipts until they are read | They would have to move with their slots, and be released there. |
| A recall names the removal, and the shard takes the item from its history | The history is not replicated state, so replicas would differ. |
| Compare key, item and time | Equal jobs that were popped in one commit would become one. |
| **Names and marks** | Chosen. A pop pays nothing, since a name is computed only when an item is listed or copied. |

The marks took over two older mechanisms. The table of put-backs did not move with its slot, and a repeated `WB.ONCE` pop was recognised only while its record was unchanged.

A mark's slot was at first part of its identity. Outside database 0 a `WB.ONCE` has another slot than its key, so those marks were never found, and seed 3001272 listed a job twice. Our tests had all used database 0.

Marks are bounded by count. At first a shard refused any recall that was older than the marks which it had forgotten. So 65,536 settlements hid the job of every worker that had hung before them. It now lists such a recall.
That can put a job in doubt a second time, but only one that was also listed, repeated or put back before. An entry in doubt never returns by itself.

From level 3 an entry's mark stays [until the pop's gateway has said that it has no copy](bugs/settled-job-was-listed-again.md), and only then comes under that bound.

An item that the gateway cannot copy now keeps its receipt open until the connection's next command. That errs towards doubt: the death of its node, or a move that outlasts a minute, lists a job that is still running.

## What no design can close

In each case the cluster sees the same bytes whether the worker has its job or not.

- **The node ends after the reply was acknowledged**, and the worker dies later with it unread. To list that job is to list every running job of the node.
- **HAProxy hides a reset** that follows the client's `shutdown`.
- **Jedis closes with a reset**, as the kernel does for a JVM that hung and was killed. To spare its last pop would lose that JVM's job.

A worker that says when it is done closes all three, as with `LMOVE` and `LREM`.

## A repeat of a confirmed pop

A repeated `WB.ONCE` pop used to take over the first answer's receipts. If those had been confirmed there were none, and its mark still stopped the recall. So a job whose repeat was lost too was in no ledger.
The pop's record now has its receipts, as places in the reply. That adds the key and about 8 bytes, and each repeat makes them anew.
