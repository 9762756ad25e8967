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

**Price.** A view of 20 µs per record that overloads the cluster delays the other views of its table. Separating it would cost an
estimated tenth of the capacity.

With ten model calls per event and two tables (one run), the scans were separated and only the slow table was refused. The cheap views'
worst window was 492 ms in the first 10 s, which include the first refusal, and 618 ms later.
