# Held connections read ahead beyond their bound

7,500 clients held three million writes through a cut. Under a `ulimit -d` of 1,800 MiB the node died at 1,025 MiB resident. It needs nearly all of that limit, so on a quiet machine it died in only one run of three.

The bound of 256 MiB counted only parsed commands. Each stalled connection also read on until it had 64 KiB unparsed, and its last read could add as much again.
Those buffers grow by doubling, and `ulimit -d` counts their untouched halves too.

Input that waits behind held commands now counts towards the bound, and once that is reached a stalled connection is not read at all.
A lower bound would not have helped, since the excess grew with the connections.

We first took that for the whole cure, because the script passed. But `ulimit -d` counts `VmData`, and that was still close to the limit:
every connection got one read of up to 64 KiB. Once the bound is reached, that read is now 4 KiB.

| Program | Peak resident, MiB | Peak `VmData`, MiB |
|---|---|---|
| 0.2.1, in the run in which it died | 1,174 | 1,799 |
| Input is counted, and not read ahead; one run | 1,007 | 1,641 |
| Small reads too; the worst of three runs | 508 | 943 |
