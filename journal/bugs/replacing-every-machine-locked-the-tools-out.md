# Replacing every machine locked the tools out

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Each machine was replaced with `invite`, `join` and `drain`, and switched off. The cluster served, but `status` said `CRITICAL`, and `apply`, `restart`, `config` and every new token failed.

**Cause.** A machine that joins is in no file, and a search began only at the machines of the file. A new spare had the same trouble, since `join` gave it only that file.

**Fix.** The file `known-addresses`, beside a cluster file, has the machines which that does not list. `invite` adds the one that it invites, `join` and `restore` add a joined machine's peers, and every search adds what it has heard.
It says only where to ask. Each line names a table's peer address, so that a rehearsal's file in the same folder does not lead to the real cluster.

A search also asks on while it lacks a name that it was given. So a subcommand knows a spare that has only just joined.

After an `apply` that was interrupted, the next one demanded that most machines answer, and counted the replaced ones. It now counts only holders, as every edit does.

| Option | Why not |
|---|---|
| `drain` or `invite` adds a `[[spare]]` table | The operator's file would be an unapplied edit, and two invitations would be rivals. |
| Comments in the cluster file | They travel with it, but they are part of its edition, and hosts and version control own that file. |
| An option for a first address | Every command line and every alert would need it, after the lock-out has struck. |
| A checksummed file that is replaced whole | Invitations that run at once would lose each other's addresses, and one bad bit would lose all. |

**Cost.** A small file, written only when a machine is new. A mistyped name takes up to 5 s to be refused if machines are silent.

**What remains.** A copy of the cluster file that was not used while any of its machines ran, or whose folder is read-only, names nobody who could answer. It needs a copy of `known-addresses`.

**Tests.** `crates/waybill/tests/seats/renewed.rs`, which runs the subcommands and a whole restore on such a fleet.
