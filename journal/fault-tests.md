# Real-process fault tests

## Problem

The simulator checks safety under more faults than real processes can, but it has no stock clients, no
heap, no ENOSPC and no real UDF. It also heals every fault before it asks for progress, so a stall that
lasts as long as its fault passes.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How nodes run | Separate `spillway node` processes (`ManualCluster`) | `cluster start`: it restarts a node after 2 s, which races with damaging its disk and hides a crash |
| Partitions | A TCP proxy that reads the sender's id from the handshake | Network namespaces, which need root. The cost: the proxy acknowledges bytes, so the transport's TCP timeout is not exercised |
| Full disk | A tmpfs, filled by the test | A large reserve alone, which never makes a write fail |
| A burst | `node.cores = 0.01`, so that 1,000 events/s per node need workers | Real rates, which depend on the machine |
| Overload | A UDF that waits 1 ms, so 3,000 events/s is an upper bound on any machine | The fraud model at twice a measured rate |
| Bounded memory | A heap of 384 MiB, and any exit fails the test | A threshold on a metric |
| Recovery | Every node serves a window that began after the fault and has rows | Assertions on time |

## Bugs found

No run had a lost, repeated or wrong result. These are the other failures.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `PartitionIT` | No window for 90 s while two followers could not reach each other | Both reached the leader, so neither was fenced | `Relay` sends the exchange through the leader. Fencing one of them was not built: it would register again at once |
| `MisbehavingClientIT` | A node exited with OutOfMemoryError | 100 fetches of 8 MiB were read before any counted against the limit | A fetch reserves memory first, and gets 128 KiB when half of the limit is taken |
| `OverloadIT` | Executors were ended again and again; results were 63 s late at a limit of 3 s | Cost was CPU time, so a waiting UDF looked 40 times cheaper, and its tasks timed out | Cost includes waiting time. A UDF that blocks in a system call is still underestimated |
| `OverloadIT` | After that fix, a window still waited 52 s | When a refusal ended, producers sent their whole buffers within one 50 ms sample of the backlog | Admission counts each admitted batch at once. The longest delay became 5.0, 5.9 and 11.8 s in three runs |
| `MembershipIT` | 32 events were counted once, but acknowledged without their arrival time | Inferred, not traced: the Java client sends on to a new leader while a request to the old one times out, so its retry was older than the 8 remembered batches | The last 8 batches on each of the two previous nodes are kept too. `DeduplicationTest` has the case; the system test meets it only by chance |
| Reading, for `FullDiskIT` | Requests would wait instead of being refused | A chunk admitted just before the disks filled could not be stored, and blocked the refusals behind it | It is refused after 1 s |
| Reading, for `DamagedDiskIT` | One flipped bit on each replica could lose a chunk | Loading a segment stopped at the first damaged record | It continues after damaged content. A damaged header still ends the segment: searching for the next one could take an event's bytes for a record |

Wrong guesses: that two million dead letters had caused the OutOfMemoryError (they stay compressed), and
that a restarted launcher did not start workers (the old launcher's workers were still serving).

Three failures were the tests' own: the clients' bootstrap list held only drained seeds; the probe
producer was not idempotent on an exactly-once table; a view had a reserved word as its name.
A separate review found that their fixes change only the set-up: the bootstrap list names the later nodes, the probe
table is at-least-once and its producer never retries, and the view has another name. The assertions require exact rows,
each acknowledged probe counted once and no refused one. These fixes precede the tests' first commit, so the review saw only
the result. Later commits to these tests add a case and change a printed figure, and remove no assertion.

## Figures

One run on a 32-core machine with a load average of 50 to 95 from other work, so these are upper bounds.
The time runs from the fault until every serving node has published a window that began after it. That
takes 1 to 2 s without any fault.

| Fault | Time |
|---|---|
| SIGKILL, SIGSTOP of every worker | 2.5 s, 1.7 s |
| SIGSTOP of every resident executor, with no launcher | 7.6 s |
| SIGKILL, SIGSTOP of a follower | 1.7 s, 1.4 s |
| SIGKILL, SIGSTOP of the leader | 1.8 s, 2.2 s |
| The leader isolated; unable to receive; unable to send | 1.9 s, 8.8 s, 3.5 s |
| A partition between two followers; one-way | 2.1 s, 2.5 s |
| A full disk on the leader | 2.1 s |
| Four of five nodes started after SIGKILL of all, with the JVMs' start | 18.5 s |

The overload test offers 6,000 events/s with a delay limit of 3 s. Capacity is measured from the
executors' task time. A likely cause of the remaining overshoot is that a batch is admitted whole, and here
one batch can be seconds of work.

| Capacity (events/s) | Processed | Longest delay |
|---|---|---|
| 1,929 | 1,637 (85%) | 5.9 s |
| 1,718 | 1,357 (79%) | 11.8 s |

With five classes at once under the same load, the 14 fault tests took 3.5 minutes, and all system tests
6.6 minutes, both with the build.

## Open

- Keys and memory are known only after aggregation, so one accepted window can exceed a heap.
- A node that has heartbeats but no working executor holds its windows back until it is stopped.
- The overload's accepted rate has not been measured with real processes on a CPU-bound workload.

## Two nodes, one without executors

A node gave up its incarnation only if the others were a majority, which one of two never is. In `ExecutorDefectTest`, a defect of 60 s
delayed results by 61 to 66 s. The rule was too strict: a node without an incarnation still votes and stores chunks. Half of the nodes now suffice,
and the delay is under 15 s, as with three nodes.

## Tests that failed only on a busy machine

- `LargeResultIT` compared the repaired bytes with the size of the lost files. The result has 431 MB, and all of it was repaired. The lost files had 569 MB,
  so they held 138 MB that the sequencer did not retain, probably a standby's discarded copy. The test now compares with the retained bytes.
- `FullDiskIT` assumed that a disk stays full. After a failed write a node deletes its partly used input segment, and Raft can use that space.
  This is from reading the code; the failure was not reproduced. The test now fills the disks before each attempt.

## Chunks without a surviving replica

After a forced recovery such a chunk stalled its view and `drain` without a message. The sequencer's state alone cannot show it: with three nodes the survivor
is a listed replica, but may never have received its copy. So status combines the state with the node's own scan.

Publishing the window without the lost input was rejected, because it would be a wrong result. The operator drops the table instead. That did not release the input
either, since a dropped table still publishes its dead letters. Those are now discarded once two replicas of their chunk are drained and down.
