# This version on 16 machines

## The questions

One machine cannot answer these. There a packet costs microseconds, all clocks tick alike, and a sender always has a spare core.

1. Where does a read wait, when a trip inside the region takes milliseconds? Release 0.1 took five times as long as Redis, and the aim is twice.
2. What fails first at five times the fleet's load, on four cores that also carry the packets?
3. What do the other regions feel of a cut that heals, and of a rebuild of 5 GB?

Sixteen is the least that gives each of four regions a hot shard, a witness and two other nodes.
