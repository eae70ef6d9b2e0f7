# A kept push was dropped as overtaken

Under the cluster file's hold, a push that has left its node finishes at the heal, though its client hangs up. A test with real nodes
showed that it did not if a `BLPOP` stood behind it. Nor did it once a later write of its pipeline had taken effect in another shard.

Both had one cause. A write that comes back void is sent again only if nothing behind it may have taken effect, and a withdrawn pop may have.
Otherwise it fails with `TRYAGAIN`, which keeps the pipeline's order. But here nobody was left to read that error.

| Option | Verdict |
|---|---|
| Overlook withdrawn pops | It mends only the first case. Its test also seemed to fail, but wrongly expected the push in the first copy after the heal. That copy is a blank, which only asks for the outcome. |
| **Send a kept push again, whatever has passed it** | It mends both. The commands ahead of the last one with an effect keep their answers, so nothing runs twice. |

The price is that the push can land behind a later write of its own pipeline. Dropping it shows other clients the same gap, and for good.
A client that has only half-closed its socket cannot be told from one that has gone, so it can see both writes succeed in that case.
