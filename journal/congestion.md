# A congestion controller for writes that cannot slow down

**Decision.** [The transport](transport.md) has a controller of its own: CUBIC, deaf to random loss, with a floor that covers the load while the link keeps up, and half of the path when it does not.
We wanted a well-kept one, and neither of quinn's will do.

## What it must do

It must ignore random loss and a longer route, carry a sudden load with no slow start, and leave a TCP flow a third of a bottleneck, or all that we do not need.

## What was compared

These are from `waybill-sim link --warmup 10 --duration 20`: 2 MB/s offered over 150 ms, with a queue of 50 ms at any bottleneck, and one seed. Rates are in MB/s, ours first and then the TCP flow's.
The first four columns are at commit `4d555758`, with `TRIAL=cubic`, `bbr`, `no-floor` or nothing. The last is at `9785a035`.

| | quinn's CUBIC | quinn's BBR | Ours, with no floor | Ours | Ours, later |
|---|---|---|---|---|---|
| 0.01% loss | 1.69 | 2.00 | 2.01 | 2.01 | 1.99 |
| 1% loss | falls back to TCP | 2.01 | 1.99 | 1.99 | 2.00 |
| 1% loss, and the route grows by 60 ms | falls back to TCP | 1.98 | 1.99 | 1.99 | 2.01 |
| 40 MB/s on an idle link: added p99 in the first second | 731 ms | 538 ms | 0 | 0 | 0 |
| Bottleneck of 1.5: packets dropped | 0.07% | **87%** | 0.04% | 0.03% | 0.03% |
| Bottleneck of 2, beside CUBIC | 1.25, 0.69 | TCP gets **0.01** | 1.55, **0.37** | 0.99, 0.95 | 0.93, 1.02 |
| Bottleneck of 8, beside CUBIC | 2.06, 5.83 | 1.97, 5.89 | 1.99, 5.89 | 1.99, 5.89 | 1.97, 5.87 |
| Bottleneck of 2, beside BBR | **0.16**, 1.72 | TCP gets **0.00** | **0.19**, 1.69 | 0.55, 1.38 | 0.48, 1.44 |
| Bottleneck of 8, beside BBR | **0.60**, 6.93 | 1.97, 5.67 | **0.84**, 6.69 | 1.96, 5.68 | 1.96, 5.67 |

quinn's BBR is fine until there is a real bottleneck. It also draws unseeded random numbers, so seeds would not replay.

The simulator's TCP flows are models, so the last column was checked against Linux's own. Two endpoints on real sockets sent through a tunnel with the same delay and queue. Each is one run of 30 s, on a machine with
a load of over 70, and the sender held back while 4 MiB were unconfirmed.

| Bottleneck | Beside CUBIC | Our added p99 | Beside BBR | Our added p99, and loss |
|---|---|---|---|---|
| 2 | 0.93, 0.98 | overloaded | 0.82, 1.14 | overloaded, 36% |
| 3 | | | 2.02, 0.89 | 2,149 ms, 25% |
| 4 | 2.00, 1.81 | 286 ms | 2.04, 1.80 | 2,033 ms, 23% |
| 8 | 2.00, 5.48 | 204 ms | 2.01, 5.44 | 891 ms, 7% |

## Wrong guesses

- **That delay should shrink the window.** That needs a way to tell a queue from a longer route, and it loses to any flow that fills the queue. Delay now only says whether a loss counts, so neither problem arises.
- **That being as fair as CUBIC is enough.** It is the column with no floor. A BBR flow took a link four times our need and left us 0.84 MB/s, and our own rebuilds use BBR. Beside CUBIC it converged too slowly:
  a flow that came later needed 40 s to reach a third. The floor cures the first, and dropping at once to half cures the second.
- **That the floor could follow what we deliver.** It then sinks together with us. It is fixed when we begin to yield, and measured again if losses keep us pinned to it.
- **That the window should grow whenever there is no queue.** A CUBIC flow that we had just crowded out needs about 8 s to fill its half, and we took it back first, leaving it 0.62 of 2. Faster growth now waits for 8 s.
- **That every cut should stop parity.** On a path with jitter, chance gives a cut now and then. It now takes two cuts, or a backlog.
- **That a queue always shows in the round trip.** One of 10 ms does not, and CUBIC beside us got 0.19 of 1.5. A backlog now counts as a sign too, and it gets 0.66.
- **That this was enough for short queues.** A change to parity moved the dice, and the test of fairness failed with 0.52 of 2. The first flights of an overload had been learnt as 3.5% of random loss, which hid the later losses, and we
  had left out CUBIC's fast convergence. With both cured, 16 seeds give the TCP flow 0.92 to 0.98. Alone at such a bottleneck we use 80% of it, where we had used 90%.

## What is still weak

- **Beside BBR at a bottleneck with a short queue, we keep our rate but not our tail.** That flow does not yield to loss, and we send no parity into congestion.
- **A high rate overfeeds a very short queue.** The floor is twice the load, and QUIC paces at two and a half times it. With `--rate 9`, a bottleneck of 10 with a queue of 3 ms dropped 19% of our packets, and one of 14 with 1 ms dropped 32%.
  On VMs behind such a queue, a load of 5 GB a node lost 4 to 7% of its packets and had lanes sealed, while bulk links were on QUIC too. A floor of 1.1 times the load, while no queue shows, only brought those to 8% and 16%, so we did not keep it.
  Pacing by the measured rate, in place of the window, is the next thing to try.
- **Before it yields, the sender pushes.** For the first 2 to 5 s of a real overload, up to half of its packets are dropped, and a CUBIC flow beside it needs about 10 s more to recover.
- **A load that only just fits takes what it needs**, even if that leaves TCP less than a third.
- **In a queue of 300 ms, an overloaded link leaves a BBR flow only 0.38 of 1.5**, since BBR will not fill a long queue and we do.
- After yielding, the rate needs about 10 s to come back once the bottleneck has gone.
