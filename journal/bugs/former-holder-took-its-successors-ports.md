# A former holder took its successor's ports

**Fixed**, before any release had it. CI showed it in two runs of four.

- **How it showed.** After a restart of all nodes on one machine, a spare that held a seat failed with "Address already in use".
- **Cause.** Nodes had begun to open their seat's new ports at once. A former holder that heard of its successor took those addresses for its own.
- **Fix.** A node opens only the ports of its own generation.
- **A wrong guess.** The first failure was put down to another program on the machine.
- **Test.** `three_former_holders_and_an_empty_disk_do_not_bring_the_old_shard_back`, which now also reads the former holders' logs.
