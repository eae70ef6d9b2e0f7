# Receipts stay with the giver

**Decision, which stands.** A receipt stays in its session with the giver until it is settled, and the giver passes on only the items that end in
doubt. It waits for the receipts of the moved slots alone, and for a minute at most. When the move ends, its sessions forget the ledger entries
that have left.

## The problem

A move there and back deleted another job's ledger entry. A receipt that is not confirmed within 5 s becomes an entry, and its session keeps
the entry's id, to delete it if the confirmation comes after all. The taker gives a late entry a new id, so the old one is free there. It went
to another job of the same list, the slot came back, and a paused node woke and confirmed. `confirmation_after_a_move_back` plays this.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Move the receipts with *take*, as in doubt, and remove draining | Settlements go every 250 ms, after a commit and a look at the socket. So every pop of the last half second or so would be listed, in every move, with no fault: thousands of delivered jobs on a hot queue. An operator who requeues them runs them twice. |
| The same, but pause pops until they are settled | That alone takes longer than the 500 ms that a hand-over may. |
| Move them, and have gateways send their settlements to the taker too | A receipt's id belongs to one session with one shard. Every gateway would have to follow every move, and that is draining with more parts. |
| Ledger ids that are unique in the cluster | Clients page through a list's entries by rising ids, so the taker would still have to renumber. |
| **Sessions forget the entries that have left** | A confirmation that comes after the move leaves a delivered job in doubt. That is safe, and needs a node that is silent for over 5 s. |

## A limit that was too short

A script's receipt stays open while its client writes the items elsewhere, which is two seconds and one more for each item. A move must not
wait for hours, so the giver first put such items in doubt 5 s after *give*. Two seeds of the next sweep then listed delivered items
with no fault. Waiting costs only the time until the giver's next move, since the taker already serves the slots. So the limit is now a minute.

## Two more wrong answers after a move

- **`WB.ONCE id PUBLISH` ran again.** A record follows the slot of its command's keys, and this command has none, but gateways route it by its
  channel. A script with no keys had the same flaw, with slot 0. A command under `WB.ONCE` now always has the slot by which it is routed. So
  a shard that no longer owns that slot also turns it away, where it would have run it for the first time.
- **A read passed a command that got `MOVED`.** Seeds 5117, 5155, 6167 and 7020 with `--moves` at `22c94c3` all had this one cause, and the judge was
  right. The slot moved to the shard of the node that had just sent the client away. A later read of the same pipeline then found the connection
  idle, and the node's own replica answered it. That route never enters the pipeline, which alone remembered redirects. It now asks.
  `local_read_behind_a_redirect` plays this.

## What is still weak

A script that removes more than about 58 items just before *give*, from a host that never stops writing, has them listed in doubt with no fault.
