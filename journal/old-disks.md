# A start waits for the node that is missing

**Decision.** A start counts only peers that have started, or else hears every lane. An operator can end the wait with `waybill excuse --region`.

## The problem

We had held that old disks look like a power cut, after which a shard must start. That is true only when nobody is missing. Otherwise the shard can wait, and
[not waiting popped a job twice](bugs/two-old-disks-undo-writes.md). The same work made [empty disks bid](bugs/twin-with-an-empty-disk.md), let
[owners outbid abandoned claims](bugs/abandoned-move-takes-a-slot.md), and [limited excuses](bugs/excuse-beside-a-shard-that-missed-a-move.md).
The promises no longer count a former holder's disk as a bad disk, nor assume that a shard in reach was up for every move.

A founding now hears every lane, and disks that have done nothing take the founding of their present marks. In 500 drawn scenes each with two to five replicas,
stuck foundings fell from 10, 57, 11 and 41 to 0, 0, 0 and 1.

## What we rejected

| Option | Why not |
|---|---|
| Recognise an old disk by boot id, inode or ctime | A power cut changes the first, and a machine's snapshot keeps the rest |
| Other nodes outvote former holders | A spare that joined by token is in no file, and two old disks involve no seat |
| A serving owner never yields | It fails if the owner restarts too, and a wrongly excused giver must yield |
| Every shard logs every move | It stops `rebalance` while any shard is down |
| Only detect the loss, and halt | By then the job was popped twice. We do it as well, for when an operator's word is false |

## Halting

Our first plan was to halt when a seal ends below an applied position. But a peer forgets old seals at a checkpoint, and old disks can open a term again. So a lane
remembers its last 64 seals, a hello says how far the disk was applied, and the peer checks that against its own order. The mark is logged with the ceiling, so it can lack
the last 400 ms. A loss also goes unseen if a reopened term has outgrown the lost one, and the peers have dropped its envelopes.

## What cannot be fixed

- Every disk that the starters know of goes back to one past. Everyone has answered, so waiting teaches nothing.
- An operator's word is false.
- A running machine is cloned with its disk and address, and another replica gets an old disk. Each side sees a restart during one region's outage, which must work.
