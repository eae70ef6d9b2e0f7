# Compressing the traffic between regions

Each write goes to three other regions, and providers charge for every byte of that.

## Options

- **In the envelope**, before it is logged. The log would shrink too. But every replica decodes an envelope more than once, admission counts its bytes, and the thread of the hot shard would do the work.
- **In the transport**, on the thread that handles packets. This was chosen. No log or level changes, and two ends agree on it in their first records.

## Figures

One shard in four regions, 6 s of `SET`s from all of them, and the UDP bytes of all twelve directions over 12 s. One run each, on a machine that other work had overloaded.

| Values of 250 bytes | Off | On |
|---|---|---|
| JSON jobs with random ids, 10,000 a second | 47.6 MB | 13.4 MB |
| The same at 500 a second | 5.3 MB | 4.0 MB |
| Random bytes, 10,000 a second | 52.6 MB | 52.8 MB |

The four nodes took 3.2 to 3.7 s of CPU with it off, and 4.1 to 4.3 with it on. That is up to 0.02 cores for each node, and within what such a machine varies by.
The overload looked like a standing queue, so heartbeats probably went as patches in both columns, and these runs do not show what patches gain.

## Limits

- Catch-up and large envelopes that go by TCP are not compressed.
- The cluster simulator leaves it off. Its values would shrink to nothing, and its scenes of narrow links would then test none.
