# How a host knows that a folder is the share

**Problem.** A `file://` store is a path, and a share that is not mounted looks like an empty folder. Each shard's writer guessed whether it might create the cluster's folder, from marks on its disk and from how it had got its state.
Three fixes had refined that guess, and [a fourth case](bugs/one-unmounted-host-spoiled-the-archive.md) still lost every backup while `status` said `HEALTHY`. No fact on one host can tell a new share from a bare mount point.

| Option | Result |
|---|---|
| No node creates the folder; the operator does | Tried first. `apply` then names the bad host, but every documented way of beginning an archive fails, and `mkdir` on every host brings the bug back. |
| The operator's command writes an identity object | Not built. `apply` runs on a machine that need not have the share, and `form` and a reload run on every host, so each would write its own. |
| One chosen node writes it | Not built. That node may be down, or be the one without the share. |
| **Hosts sign the folder, and it gets an identity once most have** | Chosen. Only one host can sign its own disk, so it no longer matters who has created a folder. |

The quorum is a majority of one shard's replicas, and at least two hosts. A shard that takes writes always has that many. A majority of the whole fleet would have kept a running shard from its archive while others were down.

Two groups of hosts could each reach the quorum on different shares. So every holder reports the identity that it reads, and `status` compares them. `apply` does that beforehand: one node creates the folder, and all must find it.
Stores differ too much in conditional writes, so the id is in the object's name, and hosts that race each add one. Two hosts agree if they have any name in common, which leaves no moment with a false alarm.

A folder that has shards' objects and no identity is an archive of 0.2, and gets one from the first upgraded host. Waiting for signatures would have raised a finding for half of each upgrade.
A stray folder that 0.2 has filled thus gets an identity too, and `status` names its host. A cluster of two shards was rolled from 0.2.1, back and forward again, in 24 restarts: one unbroken range, all 24 writes, and no finding.

An S3 address means the same on every host, so it has no identity, and nobody polls it.

**Deleted.** The marks in each shard's folder, their copying by `restore`, `may_be_first`, `may_create_folder` and `expects_archive`.

**Cost.** Each holder lists one small folder of the share every 2 s.
