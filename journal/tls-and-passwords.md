# TLS and passwords

Measured on a 32-core machine that other work kept at a load average above 100, unless it says so.

## Binding a link to the cluster
A private authority alone would let any member pose as any other, and would merge two clusters that
share a company's authority. So a certificate names `NODE.CLUSTER.waybill`, and each end checks that
name against the hello. Every kind of link goes through the same hello.

## 5,000 clients at once
An Argon2 hash takes tens of milliseconds, so one for each connection would take minutes. Equal
attempts share one hash on a thread, and its verdict is remembered. Eight Python processes opened
5,000 connections to one node with `HELLO 3 AUTH`, two runs each:

| | All logged in after | The loop's CPU | Slowest `PING` meanwhile |
|---|---|---|---|
| No TLS | 1.1 s | 0.17 s | 33, 77 ms |
| TLS, as first built | 10 s | 8.5 to 8.9 s | 44, 48 ms |
| P-256 certificates | 13 to 14 s | 7.0 s | 63, 72 ms |
| And our key exchanges reordered | 13 to 14 s | 6.5 s | 59, 99 ms |
| And P-384 removed | 4.0 s | 1.9 s | 29, 110 ms |

No lane was sealed in the runs of the first two rows, where we looked. The profile showed P-384
arithmetic, and we guessed wrong twice. The certificates were P-384, but that was the smaller part,
and our own order of key exchanges does not matter, because rustls follows the client's, and this
OpenSSL puts P-384 first. Without it, such a client pays one more round trip inside its region, and
a client that accepts nothing else cannot connect.

An idle client holds 2.6 KB of the node's memory, and 10.3 KB with TLS.

## What TLS costs the main job
5,000 workers, 25,000 pops a second, TLS between nodes and to every client:

    waybill local up --dir D --tls --detach
    waybill bench --nodes D/nodes.json --cacert D/certs/ca.pem

In the one run on a quiet machine, p50 was 112 / 112 / 143 / 153 ms, as in the plain run a minute
before, and p99 was 117 / 118 / 149 / 157. In two pairs of profiles, rustls and its ciphers were 6
to 7% of the loop's samples. The loop as a whole took 49 and 61% of a core with TLS against 37 and
42% without in those pairs, but 22 to 41% against 36 to 48% in six earlier ones. The machine was too
busy to say more than that.
