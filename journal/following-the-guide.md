# Following the guide

> **Partly replaced.** Keeping a pool on one node gave way to [linearizable reads](visible-time.md), so the example balancer has no affinity any more.

**The problem.** The operations guide had been followed only on one machine, by its author, with no
systemd and no balancer. So someone who had not seen the code followed it to the letter on eight
two-core VMs. The guide has the results; this is what
went wrong. The protocol gave no trouble. The steps that an operator takes once in years did.

## Two ways to lock everyone out

- **Renewing a certificate dropped the balancer's name.** `init --client-name` put it in the
  certificates and nowhere else, and the guide's `certify` line did not repeat it. Every client
  would have refused the node, five years after anyone could remember why. Copying names from the old
  certificate was considered, but it cannot tell a balancer's address from a replaced host's. The
  names are now in the cluster file, and `certify` has no flag to forget.
- **Changing the authority made certificates that no one accepts.** Midway, `ca.pem` holds two
  authorities. `certify` took its issuer's name from the first, signed with the second's key, and
  reported success. It now picks the one that the key belongs to, or refuses. With that, the whole
  change ran under load with no error.

## Keeping a pool on one node

A pool shares its causal past only if the balancer sends all of it to one node.

| HAProxy | |
|---|---|
| `balance source` | Not run. When a node returns, the hash sends new connections back to it while the old ones stay on its stand-in. |
| `leastconn` and a stick table | The first guess. In one region of four, 257 pops were cut short by a rolling restart where the others had about 500, two for each of 250 workers. That fits 7 connections having started on the other node: a pool opens many at once, before the table has an entry. |
| **A consistent hash and a stick table** | HAProxy's counts, read every second through a rolling restart, never showed a pool on two nodes, and pools stayed where they had moved. |

## What a rolling restart costs

The slowest pops were 376, 393 and 341 ms, against 310 to 330 on one machine: two of three missed
the aim of 350. They include workers whose own node was stopping, who reconnect with TLS and then
take a detour, and the generator shared two cores with the balancer. The causes were not separated.

"No write fails" was true only of other nodes. A leaving node stops reading, so the next command of
each of its connections dies unanswered, though none of them ran. Answering those with `TRYAGAIN`
would narrow the window and not close it, since a command can always cross the close. The guide now
says what clients see.

## Smaller things, now in the guide

- The unit's `ProtectSystem=strict` makes any other `--data` read-only.
- `restore`, run as root as the guide implied, leaves files that the node cannot open.
- `systemctl reload` succeeds on a file that the node refused.
- A node at `max_clients` is still `/ready`.
- The VMs had no NTP and drifted over 40 ms apart in a quarter of an hour. `status` warned at the
  first look and was critical by the end, and the example alert fired.

The first run of the disk faults had no load, because of a mistyped flag, and was repeated. In it,
damage near the start of a log went unreported, most likely because a checkpoint had already
replaced that part. Damage in the newest segment was found.
