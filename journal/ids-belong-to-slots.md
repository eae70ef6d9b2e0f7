# A `WB.ONCE` id belongs to its key's slot

An id used to be bound to its command in the shard that the id hashes to, so that any reuse was an error. That took a second commit, and a second shard.
With one shard of four dead, 10 of 40 pushes to a healthy list failed.

| Option | Result |
|---|---|
| Skip the binding while its shard is out | The script passed, but an independent check still saw 7% of such writes fail. A gateway counts a shard as out only while something asks for it, so skipping made it forget |
| Drop the binding, and keep one table of ids in each shard | Not built. An id that was used in two shards has two replies, and a move that brought them together would overwrite one. Its retry would then get an error |
| **Drop the binding, and mix the slot into the id's hash** | Chosen. It takes one commit and one shard. Reuse in another slot is no longer noticed |

A record that level 1 made has the plain hash. It is still found for as long as it lasts, at the price of one more lookup for each use of an id. That was not timed.

## Scripts

A script with no keys can run in any shard, so it takes the route of `PUBLISH`. `SCRIPT LOAD` passes over shards that have been out for a second, if those are no more than half.
That alone failed 18 loads of 163 in an independent check, since a gateway forgets an outage that nothing asks about. So a load also passes over the shards that still take no writes after half a second.
It waits for a shard that is only slow, as `EVAL` does not, or a slow disk would become a later `NOSCRIPT`.

`FUNCTION LOAD` still needs every shard. Clients load a script again at `NOSCRIPT`, but none does that for a missing function.
