# K7: a retried batch left the producer's history

The Java client sends new batches while an earlier one waits for its answer. A retry that the history had forgotten failed as "perhaps stored", although it was counted.

**First form.** A redirected batch is stored before it gets its error, so four successors commit with it, and four more behind its retry. The history had eight batches. We made it nine, and stopped redirecting duplicates.

**Second form.** That count assumed that the retry and its successors share a connection. On the reference cluster, a restarted node got all its partitions at its registration, because fewer than two thirds of the nodes were warm,
and lost them 450 ms later. One batch of 255 events failed, behind 366 later events. We have no trace of that producer, but these moves allow it: the retry waits on the cold node, and any number of successors commit on the node that stored the batch.
The history saved its ring only at a change of node, and saw none.

**Design.** A stored batch whose success has not reached the client was redirected, or is among the last five of a connection. Nodes know both, so they mark a redirected batch and a partition's first on each connection,
and the sequencer saves the ring at each mark too. Saved batches last for a minute, however many changes follow, and the latest 18 for five. A restarted node also gets no work while two thirds of the nodes have any.

| Not built | Why |
|---|---|
| Remembering every batch for a request timeout | 15 MB of replicated state at the burst's rate |
| Success for any used sequence of a Java client | The answer would lack the offset and the time, which names the window |
