# Without the HTTP ports, the subcommands trusted an old file

**Fixed.**

- **Found by** an independent test of the operator's tools.
- **How it showed.** On a host with its first cluster file, `lost` and `history` left an added shard out and exited with 0. `history --put-back` missed its own note there, and returned an item a second time after 6.5 minutes. `drain` said that a machine could be switched off, though it had since taken another seat.
- **Cause.** The present layout came only from the HTTP ports, and silence there kept the file as it was. Nothing checked that the shards which had answered were all.
- **Fix.** A subcommand that logs in asks at the client ports too, with `WB.NEWS`. Apart from that, `history`, `lost` and `unclaimed` demand that their answers own every slot, and `drain` asks the machine itself before its last line. A put-back also refuses a record whose note may have gone with a removed shard.
- **Cost.** Up to 4 s more before a subcommand gives up on a cluster that is silent. `replace` waits 2 s more for a silent machine.
- **Test.** `history::connecting::an_old_file_and_the_client_ports_are_enough_to_find_an_added_shard` and `a_drain_from_an_old_file_frees_the_seat_that_its_machine_holds_now`, and `no_verdict_is_given_while_some_slots_are_in_no_answer` in `host`.
