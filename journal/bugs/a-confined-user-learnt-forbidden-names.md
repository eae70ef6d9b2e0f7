# A confined user learnt forbidden names

**Found by** independent tests of the clients and of the operator's tools.

**How it showed.** A user with only `billing:*` spelt out another's session key in 142 calls of `SCAN`. `PUBSUB CHANNELS` named keys through their `__keyspace@` channels. The HTTP port named the keys of `[[lost]]` tables, and `MONITOR` showed the cluster file with its hashes during `apply`.

**Cause.** A shard matched the pattern against every key, and ended its page early if that was costly. Only the gateway hid names, afterwards.

**Fix.** From level 4 a listing carries its user's permissions as its last arguments, from a gateway or a script, and the shard passes over forbidden names first. A review of every other reply and page led to these:

| Where | What it told | Now |
|---|---|---|
| A cursor of `SCAN` | The slot and 32 bits of the fixed hash of the next key, against which guesses can be tried | A page ends at a key that the user may see, or between two cells of about 100 keys |
| `KEYS`, `PUBSUB CHANNELS` and `WB.HISTORY` | By their cost, whether a name fits a guess | They hide before they match |
| `WB.HISTORY` | By its time, whether any block has a text | A confined user's search skips no block |
| `PUBSUB NUMSUB` and `PUBLISH` | Whether a forbidden key's channel has subscribers | `NOPERM` |
| `INFO errorstats` | Any word with which another's script began an error | Left out for confined users |
| `MONITOR` | `WB.ASK`, and `ACL` or `CONFIG` under `WB.ONCE` | Left out, or redacted |
| `/report`, `/metrics`, `/cluster` | The keys of `[[lost]]` tables | The table's number, unless reports may name keys |

`INFO commandstats` has only the names of the table of commands. Hot keys, costly keys and queues were already behind `show_hot_keys_over_http`, and teams' pages name only users and databases. Errors of the cluster file quote no line.

**Cost.** A confined user's page reads up to 130 more keys, and its search of the history is slower. Counts still show, down to slots and cells. Below level 4 listings are only filtered, as before. A node that has heard from no shard yet assumes level 4, so below it such a listing can get an error in the node's first moments.

**Test.** `a_confined_users_listings_do_not_depend_on_forbidden_names`, `a_confined_scan_gives_each_own_key_once_and_never_stops_at_a_forbidden_one`, `a_monitor_sees_neither_the_cluster_file_nor_a_hidden_command_under_once` and `a_line_in_the_cluster_file_raises_the_alarm_until_the_job_is_put_back`. No test times the history's search.

**Other options.** The gateway could do the matching itself, at any level. But `KEYS` would then fetch every key, and the cursor would still be a forbidden key's place.
