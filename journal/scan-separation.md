# When to separate a table's scans

**Problem.** A slow view must not delay the other views of its table, so a late scan was split: one scan for the cheap views and one
for each set of UDF or regular expression calls. But the onset of a burst makes a window late too. Every further scan then decoded the
input again when capacity was shortest, which kept the windows late and so kept the scans separate.

**Method.** `benchmarks/run` on a quiet 32-core machine, with 15 s holds. The engine-heavy plan is `--workload counts --extra-views
by_network,by_browser --compression gzip --shape nested --base-rate 25000`, with 8 cores each for nodes and workers. Each figure is one exact run, in ms.

| Separate a late scan | Engine-heavy p99 | With `--max-workers 0` | `fraud` step, worst window |
|---|---|---|---|
| Always | 3,717, and 507 refusals | 3,610 | 1,383 |
| **If a record costs 50 µs, a call is slow, or nothing progresses** | 407 / 322 | 213 / 378 | 1,020 / 826 / 863 |

The second pair of runs had the same seed. The first late window ended before any launch, so the rest of the delay is not the workers'.

## Overload by a cheaper UDF

Under that rule the `fraud` model, at 17 µs, delayed every view of its table once no more workers could be had. A scan with a UDF of 10 µs is now separated too, but only when it is 1.5 s late,
which the onset of a burst does not reach. One node on two cores without workers, 90,000 events/s and a delay limit of 8 s, three runs of each in turn on a busy machine:

| | Worst window of `product_stats`, ms | From 3 s after that window | Events/s delivered |
|---|---|---|---|
| Before | 8,554 / 9,180 / 9,834 | | 44,398 / 33,886 / 38,770 |
| **After** | 1,745 / 1,507 / 1,690 | At most 342 / 144 / 165 | 56,586 / 41,812 / 39,710 |

The loss of capacity is below the noise. **Left:** a UDF below 10 µs per record, or regular expressions below 50, still delay the table's other views in an overload.

## A slow model

With ten model calls per event and two tables (one run), the scans were separated and only the slow table was refused. The cheap views'
worst window was 492 ms in the first 10 s, which include the first refusal, and 618 ms later.
