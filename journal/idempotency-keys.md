# How long an idempotency key is remembered

## Problem

A key was forgotten after 10 minutes, so a retry after 11 got status 200 and counted again. A client that is cut off, or a queue that redelivers, easily waits that long.
No bounded state can remember every key, so some retry is always too late. The aim is to make that rare, and to let a client make it harmless.

## Decision

| Part | Rule | Why |
|---|---|---|
| Retention | 24 hours, for the newest 300,000 keys of a table | Up to 3.5 requests/s get the whole day, and 500/s still get 10 minutes |
| Memory | Keys older than 10 minutes go first, while all producer state exceeds half of its limit | With a heap of 768 MiB, one table's day of keys would otherwise take 64 of 77 MiB, and new Kafka producers would be refused |
| `retry_until` | The arrival time plus 10 minutes | Later traffic can shorten the day, so only this is a promise. A retry gets the same body |
| UUIDv7 | An unknown one is refused if it is older than 24 hours, or at most 5 minutes newer than the last use of a forgotten key | The table keeps one time instead of the keys |

## Cost

The largest state is unchanged, but a slow table now reaches it. A key takes about 224 bytes in each of a voter's three copies, and 48 in a snapshot, both computed from the layout:
64 MiB and 14 MB for 300,000. Snapshots are [encoded on their own thread](snapshots.md).

## Rejected

| Option | Why |
|---|---|
| The horizon as the greatest time among forgotten keys | One key from a wrong clock would refuse all others, and every key would need 8 more bytes |
| A promise of 24 hours while the table has room | Keys with different promises need separate queues, and the promised ones would lower the highest rate |
| A compact table for keys alone | It would halve their memory, but repeat the limits and the replay of old entries |
| A Bloom filter of forgotten keys | A false positive refuses a new request, and the filter still has a horizon |
