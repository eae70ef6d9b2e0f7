# An undo left the plan's cluster file in force

**Problem.** A tester restored one node from a plan with `--archive none`, undid that, and started the cluster. Every node took up the plan's file, and nothing was archived.

**Cause.** `restore` saves the plan's file in the node's news, and `undo-restore` put back only the shard's folder.

**Fix.** The folder that is set aside keeps a copy of the news. If the restored node has never started, the undo puts that back.
Otherwise spares may have the file too, and would bring it back. So the node publishes the next revision with its earlier `[backup]`, once it serves, and uploads nothing until then.

| Option | Why not |
|---|---|
| Always put the old news back | A spare's later revision outranks them. Passwords that were changed since would also return. |
| Let the undo itself write a later revision | Run on one node by mistake, it would give a running rehearsal the real archive. The node now first asks whether half of its shard has gone back. |
