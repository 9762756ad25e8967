# The baseline

Commit `344bbdbbf842712d38effcc4f4d9a057e40cc20a`: the first version that ran the main job end to
end. This command runs on it and on later versions:

```sh
benchmarks/run --warm-up 8 --lead 5 --hold 30 --tail 12 --kill-workers 30:0.25
```

It is the one-machine profile (8 nodes on 8 cores, workers on 18, the load on 6; `fraud` from 40,000 to 600,000
events/s) with a 30 s burst, in which a quarter of the workers is killed. The hardware is a 32-vCPU AMD EPYC virtual
machine with 125 GiB and JDK 25. Every run was exact: 19.6 million events and 1.4 million rows. Each cell has three runs.

| | With workers | `--max-workers 0`, no kill |
|---|---|---|
| Burst p50, ms | 107 / 80 / 97 | 22,659 / 18,383 / 15,983 |
| Burst p99, ms | 943 / 315 / 164 | 32,866 / 29,999 / 30,802 |
| Its first 10 s, p99, ms | 1,003 / 126 / 171 | 14,639 / 12,435 / 11,100 |
| Worst window, ms | 818 / 288 / 133 | 27,439 / 23,672 / 26,612 |
| Normal load p99, ms | 132 / 94 / 108 | Still behind after the burst |
| Refused batches | 0 | 18,287 / 18,116 / 13,005 |
| Workers killed | 6 of 22 / 4 of 17 / 7 of 28 | |
| Peak workers | 38 / 26 / 34 | 0 |
| Worker-seconds | 840 / 752 / 928 | 0 |
| Collapse after the burst, s | 10.5 / 10.9 / 10.8 | |
| CPU-seconds per million events | 32.9 / 28.0 / 31.6 | 25.9 / 25.3 / 24.8 |
| Seed | 273378705 / 292957221 / 794732141 | |

The runs with workers had the machine to themselves, but its host has other tenants: the virtual CPUs waited 37, 0.5 and
9 s for the host, and the first run was late for four windows at the onset. The second run's worst window is the one of the kill.
The runs without workers shared their machine with other jobs (load average 11 to 27). They are late by arithmetic in any case:
the burst needs 11 cores for the model, and the nodes have 8.

## `counts`

At a constant 800,000 events/s, one run each after 17 s of warm-up, no worker started:

| Nodes | p99, ms | CPU-seconds per million events |
|---|---|---|
| 3 on 8 cores | 159 | 3.02, of which about 1.0 is JIT compilation |
| 8 on 8 cores | 175 | 4.26 |
| 8 on 24 cores | 139 | 6.45, of which about 2.3 is JIT compilation |

The highest rate that it sustained was **2 million events/s** (p99 172 ms, 2.25 CPU-seconds per million events), with three nodes on 14 cores
and the load on 18. At 3 million/s it was exact, but p99 was 3,027 ms. The generator was then 2.9 s behind while no window took over 375 ms, and
the host was busy, so that limit may be the machine's. Each is one 17 s run of command 7 in the page below.

Later versions are compared with the baseline in `docs/performance-one-machine.md` of commit `354d7a4`.
