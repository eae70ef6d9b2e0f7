# A test network that loses real packets

**The decision.** The delay proxy carries packets as well as connections. UDP always crosses it packet by packet. With `--packets` all traffic does, through
one TUN device for each link, so that the kernel's own TCP meets the loss. Tests, `waybill check` and `waybill measure` all use this one network.

**The problem.** [The proxy](delay-proxy.md) ended each TCP connection and opened another, so a sender's bytes were acknowledged at once, over loopback. Loss was
a stall of one round trip, with no effect on the rate. Our runs on VMs had packets of 60,000 bytes and no loss. So no result of ours had ever met congestion control.
An independent check then ran the hot queue with packets of 1,500 bytes, and the settings that we shipped. A loss of one packet in 10,000 took the pop p99 from 169 ms to 626,
and at one in 1,000 nearly half of the pops got no job.

**Options.** They fell to requirements, not to measurements.

| | For | Against |
|---|---|---|
| A better model of TCP in the relay | It needs no privilege | It would test our idea of TCP, and that idea was what had misled us |
| The kernel's netem, with a namespace for each region | It costs the least CPU | It needs a kernel module that many containers lack, and cannot forge a packet. Every tool that talks to a node would have to enter that node's namespace |
| **One namespace, and a TUN device for each link** | Every node, client and tool stays where it was, and the same faults work in both modes | Each packet crosses the proxy's process |

A packet that is sent to one end of a link comes out again from the other end's address. The two addresses have the same sum of 16-bit words, so the proxy swaps them
and leaves every checksum as it is.

The relay stays the default, because the demo must run on any machine and without a namespace.

## What a link can do

Each direction drops packets at random, drops all of them for some milliseconds about every 2 s, has a bottleneck with a queue of 50 ms, blocks UDP, drops packets above a size without
saying so, and follows each UDP packet with an old one that it may have altered. `waybill check` draws all but the bottleneck among its faults.

## It shows what the VMs showed

This is the build before QUIC, with BBR, at 10,000 pops a second and with the machine's load at 50 on 32 cores. Each row is one run.

```sh
unshare -rn waybill measure lossy --program OLDER-BUILD --rate 10000 --bench '--duration 10'
```

| | Pop p99, ms | Read p99, ms | Failed | Pop p99 on 8 VMs with BBR, by the independent check |
|---|---|---|---|---|
| No loss | 198 | 29 | 0 | |
| 0.1% | 326 | 120 | 0 | 313 |
| 1% | 1,346 | 586 | 21,570 | 691, at 12,500 pops a second |
| Bursts of 10 ms | 293 | 105 | 0 | |

## What is not faithful

- Jitter never reorders packets here. The simulator's routes do.
- A TUN device has no offloads, so with `--packets` a node pays for each packet, in TCP and UDP alike. Compare CPU times only within one mode.
- Without `--packets`, TCP still only stalls, and does not share a bottleneck with UDP. So a result about fallback or fairness needs `--packets`.
- On loopback, TCP moves 64 KiB in a call. The proxy's first version took and delivered UDP one packet at a time, which would have made QUIC look far dearer than a network card does.
  It now takes and delivers trains, and still delays and drops each packet alone (`24eb85a4`).
