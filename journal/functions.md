# Libraries that every shard holds alike

## The problem

A script is named by its digest, so shards can hold different sets of scripts and never disagree about one. A library is named by its author, and can be replaced.
Shards share no log. One may run a `FUNCTION LOAD` later than the others, and a new shard learns of libraries only from a move. Two deploys at once could leave `FCALL` running old code for some keys, for good.

## The options

| Design | |
|---|---|
| One shard holds the libraries, and gateways send their text along | Every `FCALL` would depend on that shard, or on a cache of it |
| Each shard applies changes in its own order | Diverges as above |
| **Each change has one version, and the highest stands** | Chosen. Late changes, moves and restores into other shards all use one merge |

The version is the gateway's `latest` bound, or the write's stamp if that is lower. So a change that follows an answered one always has a higher version. A deleted library keeps its version until the next flush.

A change that finds a higher version could be answered `OK`, as if it had been overwritten at once. But a gateway that was frozen has an old bound, and its client would be told `OK` for a load that never took effect.
So it gets `UNKNOWN`, unless the texts are equal, as they are when many instances of one program start together. Three regions that load different texts at once do meet that.

Two loads of different texts without `REPLACE` can still leave shards apart, if one shard runs them in the other order. Both clients then get an error, and any later load with `REPLACE` mends it.

## Running a function

No call may see another, so each begins from the loaded bytecode and runs the library's own code again. That costs about 0.5 µs for each function in the library: an `FCALL` took 8 µs of CPU with one function,
and 56 with 100, against 3 in Valkey. An image of the state after that code would save it, but its price must be the same whether or not a replica has the image. We did not build that.

`redis.register_function` is added to the state at each call. Putting it in the pristine state would have changed that state's size, and so the price of every script in the logs of release 0.1.

Redis 7.0's tests of functions pass 75 of 86. Three wait for `BUSY`, and most of the rest check that a library's own code lacks `math` and the like, which it has here.
