# Event streams: subscribers pull from a shared cache

## Problem

A window can be 20 MB of JSON. A thousand subscribers must get it whole, and some of them stop reading at any byte. Neither memory nor the others' delay may depend on those.

## Options

| Option | Memory with N stalled subscribers | Verdict |
|---|---|---|
| Push each window into each channel, and disconnect past a queue limit | N queues, each at least one window | Rejected on paper: the limit must exceed the largest window, and a short pause disconnects |
| Pull, holding a reference to the shared window being sent | Up to N different windows | Rejected on paper: subscribers stall in different windows |
| Pull, holding only (window, byte offset), and looking the window up again for each 64 KiB | N x 128 KiB, plus a fixed cache | Kept |

The last works because encoding is deterministic, so an evicted window can be rebuilt and continued in its middle. Catching up and resuming are then the same
code as following. Each subscriber is a virtual thread; 900 of them cost 0.04 cores. Old windows and sorted queries are encoded on a separate thread.

## Measurements

One node on 2 cores of a machine whose load average was 30 to 90, with the node and the subscribers at nice -15; a Kafka burst of 150,000 events/s with uniform keys (140,000 rows per window);
450 top-k, 440 filtered, 10 full and 100 stalled subscribers. Window end to last byte, p50/p99 in ms, alternating runs of 20 windows.

| Variant | Top-k | Filtered |
|---|---|---|
| As committed | 143/206, 153/274, 171/497 | 271/495, 283/401, 329/499 |
| Windows of up to 1,000 rows bypass the encoder queue | 178/407, 154/208, 171/235 | 305/467, 303/477, 299/484 |
| The same, with no stalled subscriber | 149/258, 175/318, 164/226 | 293/574, 313/587, 298/412 |

- Stalled subscribers cost the others nothing that these runs can resolve. Resident memory was 901 to 925 MB without them and 917 to 974 MB with them.
- **Wrong guess:** that small top-k windows wait behind the indexing of a large one. The bypass changed nothing beyond the noise, so it was removed.
- With skewed keys (300,000 events/s), one run gave top-k 77/149 and filtered 73/115, against 40/67 for a lone subscriber.

Filtered subscribers got their row about 130 ms after top-k subscribers. [Keyed subscribers](keyed-subscribers.md) replaced their index, and their threads while they are current.
