# A replica notes each script before it runs, and a stop needs the consent of every replica

The note is a few words in a file that is mapped into memory. After any kind of death the log names the call, and the operator copies that name into
the cluster file. A node refuses to start unless its note shows that it never finished the call, and no replica skips the call until all have started.

## The problem

The first way past a hostile script was [a span of order times](lua.md) that the operator worked out from `script_slow` lines. A script that made Lua call
`exit` logged no such line. A reviewer had to guess the span, and the guess covered an earlier script whose push had been acknowledged. The replay skipped that
script, and the push was gone. Nothing checked the span, and compiling was not watched at all.

That script is [mended](patching-lua.md), and we know no other. We kept a way out, because the interpreter is C and a bug in it would stop a shard for good.

## Naming the call

Only the last of these was built.

| | Why not |
|---|---|
| A handler for panics and signals | It misses SIGKILL, which is how the kernel ends a process that is out of memory |
| A log line or a `write` before each call | A system call for each script, when a short script takes 4 µs in all |
| **A mapped file** | It is not synced, and after each writeback the next store takes a page fault. `return 1` took 4.7 to 4.8 µs with this and the patch to Lua, and 4.2 to 4.6 before |

The note also replaced the stopwatch that the interpreter asked every 200 steps. A thread now looks at the note twice a second, so it sees a script that is stuck
in C too. With the stopwatch went the cutting short of a slow read-only script, which the meter now stops like any other.

## Making a wrong stop harmless

Skipping a call is safe exactly if no replica has finished it, because one replica is enough to answer. Each of these checks leaves a hole that the next closes.

| Check | What it misses |
|---|---|
| The call's name has a checksum, so it comes from a log | A node that was killed by chance, or for a reason of its own, in a call that others finished |
| A node refuses to start if its stops differ from before at a call that it has finished | The other three may lag, form a majority, and skip the call |
| A replica waits at a new stop until it has had a link to every peer. Links already compared the stops | The replica that finished the call may have lost its note, to a power cut or with its folder |
| A node also refuses unless its note shows that it ended in that call, and that its machine has been up since before it | See below |

The price is that a shard with a hostile script and a dead machine waits until that node has been started somewhere else. A node that cannot show its note needs
`vouched = true` in the table. At first an empty folder said that by itself, but a node also empties a damaged folder, and then nobody has vouched.

The last check turns the evidence round. A missing sign of having finished proves nothing, while a sign of having died in the call is on no new folder and no
earlier copy. The boot's id covers a node that died in the call, finished it at the next try, and then lost power. We weighed three other ways, and built none:

| | Why not |
|---|---|
| Sync the note before a script is answered | An fsync for each script, and it does nothing for a lost folder |
| Answer only once a second replica has noted the call | Another trip between regions for each script |
| Let such a node start, and only withhold its consent | A node that is emptied years later would need no word in the file. But peers would have to tell each other whether they had skipped the call or run it, which is a protocol for a case of which we know no instance |

A stop covers ten seconds after its call, and not only the call. An attacker can send many scripts at once, and the operator should not need a restart for each.
No replica has finished a later call, so this adds no risk.

We also weighed skipping by itself a call in which a replica has died twice. The replicas would have to agree on that through the order, beyond an envelope that
none of them can apply. That is a second protocol, for a case of which we know no instance.

## How it was tested

No script ends a node now, so the tests limit a node's address space, and it dies in its first script. By hand, we also preloaded a `strtod` that hangs or sends SIGKILL
on one number. All four nodes named the same call, for a hang in `EVAL` and for a death in `SCRIPT LOAD`. With the table, the shard answered 0.4 s after its last node
started, and had the acknowledged push. The cluster simulator draws no stops, so a test of one replica shows that the wait is needed.

## Still known

- Without `vouched`, a wrong stop needs all of this: every replica died in the call, one then finished it and answered, and that one's folder was put back to a
  copy from between the two tries, with no restart of its machine. The disks are then the same, bit for bit, as if the second try had never been made. Only a later
  answer to every script could tell the two apart. The stop is the operator's own act, and docs/scripting.md tells them not to make it after putting a folder back.
