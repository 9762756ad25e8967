# The one-machine profile after the redesign

`354d7a4` and `31850b5` in turn on a 32-core virtual machine that ran nothing else, each with its own load generator: `benchmarks/run --tail 12`.
Every run was exact, and nothing was refused. The new commit's steal time also covers the comparison with Flink that followed each of its runs.

| | `354d7a4` | `31850b5` |
|---|---|---|
| Steal time, CPU-seconds | 328 / 0.5 / 41 | 48 / 165 / 34 |
| Burst p50, ms | 297 / 67 / 84 | 71 / 69 / 80 |
| Burst p99, ms | 3,564 / 110 / 218 | 405 / 103 / 144 |
| p99 of the first 10 s, ms | 4,086 / 106 / 250 | 441 / 123 / 227 |
| Worst window, ms | 3,224 / 82 / 181 | 360 / 90 / 207 |
| p99 outside the burst, ms | 134 / 88 / 98 | 157 / 82 / 222 |
| Most workers | 42 / 23 / 26 | 18 / 18 / 18 |
| Worker-seconds per task CPU-second | 2.08 / 1.74 / 1.86 | 1.71 / 1.72 / 1.66 |
| From the burst's end to no worker, s | 8.1 / 3.5 / 3.8 | 5.5 / 3.7 / 5.8 |
| Task CPU wasted by hedges | 1.9 / 0.0 / 0.1% | 0.2 / 0.0 / 0.0% |
| CPU-seconds per million events | 33.2 / 24.6 / 29.5 | 26.8 / 25.7 / 29.1 |

**These runs show no gain in delay.** The host's load moves the figures more than the commit does, and the best runs are equal. The 3,564 ms are not a fair figure for the old commit.

[The comparison with Flink](../docs/performance.md#one-machine-beside-flink) is of the same commit. An earlier pair on `807847b`, with 4 CPU-seconds of steal time, had a p50 of 78 against
Flink's 72, and a p99 of 132 against 110. In the third pair the worst windows were about equal, 95 and 99 ms, and the acknowledgement p99 was 47 against 26 ms. So most of the gap
is probably the second synced copy and the sequencer's commit, which Kafka does not wait for. The goal of a p99 below Flink's is missed.

With both systems at once on separate cores, `counts` at 800,000 events/s cost 1.96 / 2.13 / 1.97 CPU-seconds per million events, before the options against uncommon traps. Its p99 was then
259 / 579 / 457 ms against Flink's 246 / 278 / 298, with late acknowledgements. Without Kafka on the machine it was 135 / 121 / 124.

## 0.7.0 beside Flink

[The figures](../docs/performance.md#one-machine-beside-flink) are of `cdb8c1c0`, on a quiet host. The burst p99 was 150 / 111 / 111 against Flink's 142 / 93 / 123, so it is still not below it in each run.
The median windows are equal or shorter. The acknowledgement p99 is 17 to 19 ms longer, and the worst window was the burst's first in two runs.

`counts` cost 2.23 to 2.28 CPU-seconds per million events, against 1.92 to 2.17 in the earlier table, which timed the systems separately. With Kafka on the same disk, its acknowledgements were late again.
Uniform and string keys had a p99 of 418 and 429, against 255 and 324 to 358 in that table, and 2,000 producers 605 against 356 to 411. These are single runs on another host, and the builds did not alternate, so a regression is neither shown nor excluded.
