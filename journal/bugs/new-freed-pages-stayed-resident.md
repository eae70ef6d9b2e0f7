# Unfinished commands took three times their limit in resident memory

**Fixed.**

**How it showed.** In an independent check, 200 connections each sent a command of 15 MB that lacked its last byte. The node allocated 284 MiB, for a limit of 256, but its resident memory grew by 798 MiB.
A host that was sized by the limits could have run out.

**Cause.** The buffers grow by doubling, and each leaves pages behind that no larger one fits. The allocator keeps freed pages for 20 s.

**Fix.** When a node closes a connection for what it holds, a thread of its own gives all freed pages back. Resident memory in that case is now about 300 MiB.

**Cost.** One more thread, which otherwise sleeps. After such a close, the next checkpoint has to ask the system for its pages again.

**Test.** `unfinished_commands_leave_no_freed_pages_resident`, in `crates/waybill/tests/serve.rs`.
