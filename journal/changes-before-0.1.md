# Changes between `3a93944a` and release 0.1

## What the fixes cost

These are the costs that most clusters will notice, against `3a93944a`. The lists below have the rest, and the journal has the measurements and each fix's own cost.

| | Cost | To avoid it |
|---|---|---|
| Speed | Where a region has one node, a read takes an RTT to the next region, and a write up to 50 ms more. A hot queue there serves about a quarter fewer pops. With three nodes in a region, a read takes about 0.1 ms more. | Give each region three nodes, or take the risk of `reads = "local"`. |
| Speed | With one node in each region, one list no longer holds 500,000 pipelined pops a second. Up to 29% were refused at that rate, where none had been. | Stay below that rate, or spread the queue over shards. |
| Speed | A consumer that takes large batches by script or `MULTI` is about half as fast. | Use `LPOP` with a count. |
| Speed | A command on a key whose time is just up waits for about a commit. Where keys expire all the time, so does a pipeline across shards. | |
| Availability | After a failed write, a connection that pipelines is refused in that slot for 10 to 41 s. | Send `WB.WRITES OVERLAPPED`, connect anew, or set a hold. |
| Availability | Pops are refused while a shard's ledger is full, or its commits take over a second. | Settle the ledger's entries. |
| Availability | A node that reaches no other refuses commands, and so does a minority of a cluster of one region. A shard whose replicas have all restarted serves after 1.5 s at the earliest. | |
| Availability | On the cluster address, `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` fail while a node of the region is away. | Use the plain address. |
| Memory | A shard keeps up to 128 MiB of `unseen` entries beside `max_memory`, and a node as much of refused uploads. | |
| Formats | Data folders, backups and the protocol between nodes have changed, so the upgrade needs a stop. | |

## Changed

- `waybill check` and `waybill check record` let their clients go on for up to a minute if a verdict has too little evidence when the time is up.
- No key expires early by a short leap of the cluster's clock that half of its replicas have seen. Commands on a key whose time is just up then wait longer by that leap, 0.3 s at most.
  A replica that dies while slots are being copied no longer moves the dates of its shard's keys.
- No key expires early because a machine that woke from a freeze, or a replica that got its write, restarts in an outage. After a power loss, a shard whose keys have expiries can take up to a second longer to serve.
  Nor does one because two of its shard's four replicas run far ahead of their regions, or because a fast node is cut off in a cluster of one region. **There, nodes that hear under half of three or more now refuse commands, even with `reads = "local"`.**
  So with three nodes of five down, the other two serve nothing until one returns.
- Nor does a key expire early for such a freeze during a hand-over, or among very many expiries, or because its slot moves after a leap of under 0.1 s. A replica that dies during a hand-over no longer makes all of its shard's keys expire late.
- Live messages between regions travel on QUIC with parity, so that a lost packet delays no pop. **Open the peer port for UDP too**, and install the new
  `deploy/90-waybill.conf`. Without UDP a link falls back to TCP, which now asks for BBR. `status`, the metrics and the live page show each link's loss.
  See docs/operations.md.
- A replica that returns fetches what it missed from all its peers at once, and so counts towards the majority sooner where one connection or peer was the limit. A rebuild waits for no slow or empty peer.
- **A password needs at least 15 characters.** A shorter one gets no hash, and no longer logs in, so replace it before you upgrade. Every wrong guess is counted and logged.
- A refused reload is a critical finding, a metric and an alert. A node refuses a certificate that its peers would not accept, at a start and at a reload.
  A start with changed certificates first tries them on the other nodes, which can take 12 s, and fails if it would be cut off.
- `init` and `serve` write a cluster file that only its owner can read. `RESET` gives a stranger no more time to log in, and strangers share 64 MiB of input.
- Every connection to the peer and HTTP ports keeps to segments of 1,220 bytes, so that a small MTU strands no replica. Transfers send about a fifth more packets.
- A step back of a wall clock holds its node's commands for a round trip, as a step ahead does, since it can hide a suspension.
- A read between two writes gets `TRYAGAIN`, and no longer the `UNKNOWN` of a write, if its shard gives its batch up.
- `EXPIRETIME` no longer gives a later date to a read that has waited through a stall.
- A quick restart of all nodes no longer makes lives up to 2 s longer if one region's wall clocks are ahead. Writes can wait up to a second more after such a start.
- A held `WB.ONCE` could run twice if its node was paused for over five minutes at a certain moment.
- Unfinished commands no longer take three times their limit in resident memory.
- Clients that leave their replies unread no longer stall their node, and take half the memory.
- A script is refused, and changes nothing, if it asks `collectgarbage` for a count or a setting, or reads a library's metatable.
- A silent clock link between replicas is dialled again after 1 s, and a bulk link after 2, so a firewall that forgets TCP connections no longer stops every region.
- A link whose UDP loses too much falls back to TCP, and tries QUIC again after 8 to 64 s. Links that are narrower than the load no longer stop a shard, since no envelopes are relayed into a queue.
- Where links lose 2% or more and are not full, bursts of up to 128 KiB travel on QUIC, and do not wait for TCP.
- A large write that gets `TRYAGAIN` goes on from where it was when it is sent again. Writes of up to 16 MB succeed on lossy links, and may delay others by 200 ms.
  Each bulk link between regions sends up to 3 MiB of padding each way when it opens.
- On narrow links, a burst of writes no longer gets lanes sealed, and a pop behind slow commits is refused before it takes a job. A lane's first write or burst of over 12 KiB travels on TCP, where a lost packet costs it a round trip.
- A rebuild slows down when it would make its shard's writes late. Where they would fail, each sender goes as low as 0.5 MiB a second, so the rebuild can take longer. A shard that has no majority gets full speed after 3 s.
- A gateway that changes replica keeps an upload's pace in a polite restart, and sends a backlog again over several turns.
- Reads that take a detour through another region get only the time that its replica has to spare.
- **A second node vouches for the time of each read**, change of subscription and reply, so that a frozen VM answers nothing from its past. That costs an RTT inside the region. Where a region has one node,
  a read takes an RTT to the next region, and a write or a published message up to 50 ms more. A node that reaches no other refuses commands. `reads = "local"` under `[tuning]` keeps the old speed and risk, and `"quorum"` now asks another region too.
- Every read is linearizable, across keys, shards and regions, and needs no other region if its own has two nodes or more. Connections and users can
  allow stale reads, which go on in a region that is cut off. See docs/consistency.md.
- A connection that streams reads of keys that are being written no longer falls behind. Reads delay pops little, and one client's costly reads
  do not hold up another's.
- An overloaded shard keeps its pace, and a pop that it cannot serve in time is refused before it takes a job. Bulk loaders take turns, also on narrow links.
- `waybill check` fails a run in which a node that could run took over 1.5 s to answer a write, or a late pop's item is not in the ledger. It has three new faults, `suspend`, `freeze` and `clock-nudge`,
  so a seed draws another schedule than before. Its JSON report has the verdict `answer-time` in place of `late_answers` and `latest_answer`.
- `waybill status` says when one slot is filling its nodes, and `waybill rebalance --isolate` gives it a shard to itself.
- After a failed write, a connection that has ever pipelined is refused in that slot for 10 to 21 s, and at worst 41 s, where it was 20 ms to 1 s. `WB.WRITES OVERLAPPED` or a new connection ends that at once,
  and a hold avoids it. See docs/edge-cases.md.
  Behind a `MOVED` with no fault, the refusals last until the connection is silent for half a second, and each waits up to 0.75 s for that. One that is never so silent is refused for 21 s, and at worst 41 s. For ioredis, node-redis and Lettuce they last half a second and then until any pause.
- On the cluster address, `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` get an error for as long as a node of the region is away. They get `CLUSTERDOWN` if the client may have an old list of masters,
  and once after a move, after a node's restart, and at each node that may have stood in for another. On a connection that is older than the outage, a stand-in refuses until it is asked for the slots. See docs/cluster-clients.md.
- A refused pipeline of writes begins with `UNKNOWN` in place of `TRYAGAIN`, so that go-redis does not repeat a tail that came late. On the cluster address that holds only for go-redis.
  For go-redis the same goes for a pipeline of reads. A sum that has a write behind it gets `UNKNOWN` in place of `CLUSTERDOWN`.
- go-redis no longer retries a `TRYAGAIN` or `CLUSTERDOWN` by itself, since a tab follows the code in place of the space. Match the code without the space: `redis.IsTryAgainError` does not.
  A client that gives no library name and writes commands in lower case may be go-redis, and gets the tab too. On the cluster address its `TRYAGAIN` has no text at all.
- On the cluster address, a connection that pipelines or is go-redis's, and has sent a `WB.ONCE`, a `PUBLISH` or a watched transaction, gets no first `MOVED`, so its client must refresh its slots to return to the direct route.
  If it had a `MOVED` before, a `WB.ONCE` or `PUBLISH` behind one gets `MOVED` in place of `TRYAGAIN`.
- A jump of a node's monotonic clock no longer ends a hold, even for a `WB.ONCE`, or a blocked pop's wait. Time for which the node was paused does not count towards one either.
- A write that cannot commit is answered within 1.5 s. While replies flow, a pipeline is slowed and not refused.
- Order time only counts, and dates are an offset from it that follows the wall clocks both ways. See docs/clocks.md.
- A cold start counts wall clocks by node as well as by region, so a node that is alone in its region no longer lets a few wrong ones end lives early.
- What a script or transaction removes and returns goes to the ledger unless the same connection pushes the same bytes. With no sign of a failure it has the new label `unseen`, raises no alarm, and gives way
  in rooms of its own, of up to 128 MiB in all beside `max_memory`. **A tool that requeues a key's entries must skip those.** Consumers of large batches are about half as fast.
- A scheduler whose address is connected to several nodes has all its jobs listed while a node is away, as `unseen` if they were pushed. So are those that it pushed in the 2 s before a fault. A consumer on such an address, or on one that also writes, raises the alarm while a node is away, as does a job that is changed before its push.
- A pop's delivery is confirmed only after a round trip to a witness, so that a short freeze of a VM hides no late reply. A node that stops while it hears no witness lists its last pops as `in-doubt`.
- The ledger has a bound. A shard whose ledger is full refuses pops with `OOM`, and `status` says `ledger-full`. See docs/limits.md.
- A client that never reads its pops no longer stops its shard. Beyond 4,096 unread replies, a late confirmation no longer removes their entries.
- A node whose gateway's thread stalls for a second counts as away, so a scheduler's jobs are listed if their push is stuck there.
- A stopping node lets clients finish pipelines and move jobs, for up to 60 s. Allow it 75 s to stop. Its neighbours stand in for it from the start.
- A shard whose replicas have all restarted serves only after most other shards have answered. See docs/owners.md.
- A script can no longer catch `OOM`, `CROSSSLOT`, `NOPERM`, one of our limits or a Redis command that we lack. Those, and `NOSCRIPT`, abort a `MULTI`. See docs/scripting.md.
  So do going through `_G` or a library, and an option or a number that has a zero byte after it.
- Lua is patched to charge for its own work, so fewer library calls fit in a script. `FLUSHALL` is refused in scripts.
- A write of more than 2 MiB is uploaded in fragments, so that other clients do not wait behind it.
- Nodes steer a clock of their own, and show its error in `status`, the metrics and the live page.
- One meter limits the work, the memory and the reply of every request. See docs/limits.md.
- A node that stutters, or has a slow disk or a slow link, is routed around until it keeps pace again. It no longer slows its shard, or closes its peers' lanes.
- A busy shard keeps its lanes open, and a closed lane reopens within 4 s of its replica's recovery.
- Suspensions and large jumps of a monotonic clock no longer make a peer seem near, which closed a healthy lane again and again for 16 s.
- `/metrics` is in Prometheus's text format, not OpenMetrics, and `--rtt` has one syntax in every command.

## Added

- The Redis Cluster protocol, on a second address of each node.
- Sets, sorted sets, streams without consumer groups, bit operations, `SORT`, databases 1 to 15, Lua scripts, and publish and subscribe.
- Permissions by key pattern, channel and database, and holding writes through an outage as a setting of a user.
- Moving slots under load, and adding or removing shards and regions. See docs/resizing.md.
- `waybill undo-restore`, `waybill adopt` and `waybill export --set-aside`. `status` checks that every slot has one owner.
- Receipts for what a script or transaction removes and returns, which last through the writes that follow.
- Rolling upgrades, in which a new command is refused until every node of its shard has it.
- `waybill serve`, `waybill unclaimed` and shell completions.
- A Debian package, a Dockerfile, a Compose file, a Helm chart and a Grafana dashboard. See docs/install.md.
- Client login by certificate, a password for the HTTP port, and metrics for each command, failed logins and certificate expiry.

## Fixed

- `status` called a shard writable while its only replica was cut off from its region and refused everything. `--can-stop` now refuses a stop that would leave one so.
- A blocked `BLMOVE` behind a pop of several lists could put its job on a list whose time was just up, and the job went with that list. So could one that its gateway had sent again more than once.
- A small job that a script had removed, and that was copied before its push was refused, was only `unseen`. It is now `in-doubt`, and so are the last jobs that a scheduler on several nodes has pushed before a failed write.
- `EXEC` missed a change that was erased after its `WATCH`, by forming the shard again or putting most of its disks back. It can now answer `EXECABORT` if two of the shard's replicas, or its only one, have restarted at once since, even on the same disks.
- A `WATCH` of an absent key aborted when another key of its slot was deleted, which made arq drop jobs. A nil from `EXEC` now means that a watched key has changed.
  After a failed `WATCH` or a restore, or if the shard cannot tell, `EXEC` answers `EXECABORT`. For this a shard keeps up to 131,072 tombstones, of 16 bytes each, beside `max_memory`.
- A replica that got writes but could not apply them filled its disk and memory. It now copies a peer's state whenever its log is full, and so does one that restarts with a log over its limit.
- While a majority's disks hung or were slow, pops moved the whole queue into the ledger. Pops, scripts and transactions now get `TRYAGAIN` until commits take under 0.7 s again, or steadily under 1 s,
  and all writes do once nothing has committed for 3 s. After an outage, a node's first pops may wait for one more commit.
- A move made its keys expire up to 0.35 s late if a node had died just after any write of its own had come late.
- A move let later blocked pops go first. A job that is pushed during a hand-over now waits for the first in line, for up to 0.8 s. A pop whose timeout passes meanwhile keeps its place.
- A shard of two replicas that lost both disks before its first commit could end in two foundings, and never commit. A late message could also make a founder of a disk that was formed again, which put writes at risk.
  A founding now takes one or two more round trips. A shard of three or four now starts though a disk was formed again amid its founding.
- `undo-restore` needs `--shard` or `--id` for a shard that has heard of a later restore of another, or that cannot rule one out, as when the whole cluster is stopped. `restore` tells the shards that run.
  `--shard` may list shards that the node does not host.
- An added shard that is started after the others have gone back no longer gives up a slot in which a key has only expired.
- A cluster client's `SCAN` or `KEYS` could leave out a shard with no error, after an outage or a move.
- A stopping node answered a pipelined blocking pop or read with nil before its time. It now gets `TRYAGAIN`.
- Blocked commands with large keys could make their node refuse every write. The oldest now gets `TRYAGAIN` when they hold too much.
- A read of over 2 MiB between two writes of a pipeline could stall its shard. It now waits for the writes ahead of it.
- `EVAL` could be refused while a shard that it did not use was out, and so could a pop behind a blocking pop, with no fault. During such an outage, an `EVAL` can take half a second longer.
- On narrow links, pipelined pops were answered late and their jobs listed. A node's first burst to a shard now starts from 128 KiB, and so can take two commits more.
- One frozen or fast node could make keys expire early, and `WB.ONCE` run twice. A life now ends only once its shard's replicas have measured it. See docs/lives.md.
  **In a cluster, a key ends about a commit after its time is up**, and a command or script that comes upon it meanwhile waits. In a pipeline across shards, any command but a plain `SET` waits until its shard's replica has ended all such keys.
  In a short one, an `LMOVE` or one of its kin also takes a commit for each change of shard, so that its item goes with no key whose time is up.
  A move, or a transaction with one, is now refused if one of its keys is due at every attempt.
  That takes an RTT inside the region, longer while the replica is behind, and about 0.2 s where keys expire all the time. In the first second of a shard's stall, the writes behind such a command can be refused with it.
  A write that arrives while its connection has one in flight at another shard may wait for that one's reply. An idle shard with expiring keys
  or `WB.ONCE` ids writes five envelopes a second in each lane, and takes its first write after an outage one commit later. `waybill serve` keeps exact lives.
- One frozen node could stop a majority for as long as it had been frozen, and two clocks could fail to meet for ever. After 10 s of any such stall the latest time now wins. `TIME` can then be behind for a while.
- After most of a shard was frozen for under 3 s, writes failed for eight times as long. The replica that was not frozen now stands back for up to half a minute, and its region is served by another.
- When a whole region woke from a suspension, a minority of wall clocks that were ahead could step the calendar. The calendar now follows a real step of the wall clocks a round trip later, or some seconds later in two regions of which one has just jumped. A step forward takes up to 0.25 s and another round trip more, or 2 s if a replica has just fallen silent.
- A start over slow links or on starved machines made every key live longer by the delay, and moved `EXPIRETIME`. A node now logs `calendar_stepped` or `written_off` when dates move.
- A restore or an export ended lives early if order time was behind when the backup was taken.
- In a cluster of one region, lives are longer by the length of a stall between clocks, about 10 s. That also holds while half of the region is out of reach, when one fast node used to end them early.
- Over TLS, a job that its client had received could be listed as `undelivered`, and so be run twice. Up to 64 KiB of replies that never left are now `in-doubt`.
- A late reply was in no ledger if its node's freeze looked like a step of the wall clocks, or if the other regions restarted meanwhile. A real step ahead now lists the pops that are under way.
  So it was if the freeze followed a pause, a jump of the clock or a start. Pops that reach a node just after a pause of 2 s or more can now be listed.
- Reads were stale and writes out of order after a node's suspension, or a jump of both its clocks. A step of a wall clock ahead now holds that node's commands for a round trip,
  and a stall of over 50 ms delays its commits by up to as much.
- After a suspension a lane could be closed again for no reason. A longer route now counts after 8 s, and so does a queue that stands for as long.
- A restored shard could take slots from a healthy one. `restore --shard` now leaves each slot to its last owner, and refuses a cluster file that lacks a shard, or a named shard that still runs and that the node does not host.
  A slot that a running shard has forgotten comes back only by a restore of that shard.
- `undo-restore` could put back the backup, or undo an earlier restore than the one meant. It now undoes a repeated restore whole, and asks for the `--id` that `restore` printed where it has cause for doubt.
  Without that id, a replica whose restored shard had run waits at its next start until every other has gone back to the same data.
- An added shard that was started late on its old disks took its slots back from a cluster that had been restored without it. It now sets its own keys aside in the slots that have been changed since, and keeps the others.
- A node that was never reloaded kept a removed user unnoticed. `status` now warns of `other-users`, and there is an alert.
- A reload could drop an authority that peers still used, or use one that they lacked. A reload that changes certificates now tries them on every node, and drops an authority only while all answer. Adding an authority and using it take two reloads.
- The Helm chart let a drain stop a shard. It now allows no eviction, so a drain waits until you delete each pod. It can grow and restore a cluster, through the value `held`.
- The example alerts raised nothing critical for a dead shard, a slot with no owner or two, shards that wait for another, or a cluster that is all down. Copy `deploy/alerts.yml` again.
- `trust-disk --without-shard` did not help if the absent shards had most of the nodes, and refused if one was added on the same node. Such a start takes 5 s, and goes by the wall clocks of the nodes that are left.
- One shard could not be restored where nodes host several. A `backup` or `export` that was killed kept the next from running.
- `adopt` could bring back popped jobs. It now refuses until the older keys that are set aside have been discarded.
- `status --can-stop` and `/can-stop` could say yes from an outdated cluster file. A node that has not reloaded a later file now says no.
- A slot could have two owners although they could reach each other. An excuse by `trust-disk --without-shard` now counts only after 3 s of silence, and shards that have gone back
  with their cluster file serve nothing while they hear an added shard. So a shard whose replicas have all restarted serves after 1.5 s at the earliest, even on a single node.
  A shard that has started on an excuse gives no slot away until it has heard every active shard.
- A failed pipeline could have a hole if its node's machine was suspended just before it wrote the error.
- A cluster client's pipeline could have a hole if a refusal behind a `MOVED` waited for over a second behind a slow command.
- A failed pipeline could have a hole if its tail came late or slowly, or if its node's clock jumped or its machine was suspended as it wrote the error.
- A jump of the clocks of a node that was alone in its region could end lives early. A replica that was cut off while the others restarted could run ahead of their reads.
- A late reply was missed after a whole cluster had slept, or if a wall clock was set back during a suspension.
- An idle node of a large cluster spent twice the CPU of one in a small cluster. `waybill local up --regions 1` took a minute.
- Jobs could vanish after `restore`, behind a gateway that had kept running, or when a reply left late.
- One disk from an earlier `form` or `restore` could overrule or retire three healthy replicas.
- `WB.REQUEUE` followed by a repeated `WB.ONCE` gave one job to two workers.
- A `TRYAGAIN` or a `CLUSTERDOWN` could make go-redis repeat writes that had been applied.
- A backup could hold a write from after its time.
- Scripts, `LMOVE` and `RENAME` could grow a shard past its hard limit without end. They now get `OOM` once they have added 32 MiB there, and so does a pop that would block.
- Drained lists, streams, sets and hashes kept up to 30 times the memory that was counted. A large `PUBLISH` was copied for each node with a subscriber.
- Long members with equal scores, lists that were fragmented or uneven, and receipts for large strings could stop a shard for seconds. Fewer seeks in a long list now fit in one request.
- A script or `MULTI` that met a refusal which Redis would not make was left half applied, and could lose a job. It now changes nothing.
- One large write on a slow link, or one costly transaction, could stop a shard. `max_memory` could be passed by gigabytes.
- Idle HTTP connections could fail `/ready`, a password guesser could lock others out, unfinished commands could fill a
  node's memory, and connections outlived a changed password.
- One machine's clock, a new shard, a stray disk or `recover` could expire every key with a TTL and repeat `WB.ONCE`. A date after 2043
  stopped all reads, a step of the wall clocks stalled writes, and lasting one-way delay gave stale reads.
- A slot could have two owners or none after a restore, old disks or a second `form`. An added shard that had not started broke
  pub/sub, `DBSIZE` and backups.
- Sidekiq and Huey lost scheduled jobs without trace, even in clean restarts. A job that a script had moved was listed as `undelivered`.
- A move could lose a ledger entry, repeat a `WB.ONCE PUBLISH`, hold its slots for seconds, stall the taker, or leave an orphaned copy.
- A script could end every replica of a shard, or hold it for seconds. A node now names the script in which it died, and refuses a
  guessed `stop_scripts`.
- Very many new subscriptions could get other clients' writes refused on their node. The shards can now take longer to count so many.
- A subscriber could exhaust its node's memory, fail publishers or fill the shards, and could miss messages without being disconnected.
- An interrupted upload could block large writes until a restart, and small uploads could starve a large one.
- A node started in silence when the end of its log was missing.
- A restored lone replica whose manifest was missing deleted its checkpoint, and served no keys. A missing manifest is now always damage.
- A backup that began as its node's machine woke could lack acknowledged writes. `backup`, `export` and `restore` now need to reach a majority of each running shard's replicas.
- One write could be applied twice if its node's machine was suspended for two hours.
- `import --mirror` could keep finished jobs and still succeed. It now deletes its copy of a key that it leaves out, and exits with 1 if Waybill has keys in a database that is empty in Redis. So mirror into a shared cluster with `--db`.
  Any import exits with 1 if a key that it leaves out has another value in Waybill. Streams whose entries have many fields are no longer left out.
- An import refuses a Redis that is still loading, and a replica that has lost its master. It could copy nothing from those and succeed. A mirror can now replace a large collection with a string.
- A disk that filled just as a peer's state had been saved could make the next checkpoint a mixture of two states.
- Under large writes, a replica's disk could pass its bound by a few log segments. Writers that outrun checkpoints are now slowed by up to a quarter more.
- The uncollected replies of a node that kept crashing piled up in every replica's memory and checkpoint.
- `restore` into fewer shards panicked if two ledgers had entries with the same number and `WB.ONCE` id.
- A node panicked at a reload, if the one before had failed to open a new shard.
- The data folder of an older build was replayed with a new meaning, which could hand out a job again.

The journal lists the bugs that are still known.
