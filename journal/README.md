# Journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and what failed. Entries describe the code at their time. The [manual](../README.md#documentation) describes it today.

[bugs/](bugs/) has one note for each bug, with its cause, fix and test. A file's name starts with the bug's id, if it has one, and states its symptom, so `ls journal/bugs | grep drain` finds those of a topic.

## Start here

- [The first version that ran the main job, against which later ones are compared](baseline.md)
- [Where the split and the merge go](split-and-merge.md)
- [The parts of the delay on separate machines](where-the-time-goes.md)
- [What an independent check of the promises found](promise-check.md)

## Log and storage

- [The log](log.md)
- [The Raft library](raft-library.md)
- [Snapshots of the sequencer](snapshots.md)
- [The internal transport](transport.md)
- [Hedged chunk reads and writes, and the late third copy](chunk-hedging.md)
- [The path of a copy, and the choice of replicas](replica-path.md)
- [Delay with many retained chunks](retained-chunks.md)
- [Retention per stream](retention.md)
- [Clock steps](clock-steps.md)
- [Zones](zones.md)

## Cluster life cycle

- [The operator makes cluster ids](explicit-cluster-ids.md)
- [Cluster identity](cluster-identity.md), superseded by the previous entry
- [A sole node either resumes alone or admits nodes](growth-from-one-node.md)
- [One writer of replicated state](one-writer.md)
- [Backup and restore](backup-and-restore.md)
- [Feature levels](feature-levels.md)
- [The time to recover from a restart of all nodes](restart-time.md)
- [Two old disks among five voters](old-disks.md)
- [Windows that lack lost events](incomplete-windows.md)

## Slow and failed nodes

- [Failure detection and failover](timeouts.md)
- [Slow nodes and slow leaders](leadership.md)
- [Slow and returning nodes](slow-nodes.md)
- [A slow node that flaps](flapping-nodes.md)
- [Several starved nodes](proportional-shares.md)
- [Unstable links](unstable-links.md)
- [Hedging nodes](node-hedging.md)
- [Recomputation after a failover](recomputation.md)
- [Refusals when a partition moves](partition-moves.md)

## Workers and bursts

- [The scaler](scaler.md)
- [The onset of a burst](onset.md)
- [Resident executors on a saturated node](saturated-nodes.md)
- [The last tasks of a window](last-tasks.md)
- [Hedging and poison records](hedging.md)
- [Shared workers](shared-workers.md)
- [Worker start-up](worker-start-up.md)
- [Workers as threads of one process](worker-threads.md)
- [Worker platforms and Kafka Connect](platforms.md)
- [When to separate a table's scans](scan-separation.md)
- [Static executor pools, and views that wait](udf-isolation.md)
- [The scope of a poison mark](poison-marks.md)
- [A UDF's exception counts only in a process of its own](confirmed-failures.md)

## Merging and results

- [Fan-in: the two-level merge against the direct merge](fan-in.md)
- [Virtual key groups](key-groups.md)
- [Stages](stages.md)
- [Panes](panes.md)
- [From a window's close to its commit](close-to-commit.md)
- [The steps that every window takes in series](steps-in-series.md)
- [From the last contribution to the subscriber](result-path.md)
- [Which node serves a view](result-serving.md)
- [Results of any size](large-results.md)

## Memory

- [Measured memory instead of predicted bounds](measured-memory.md)
- [No out-of-memory exit](memory-bounds.md), superseded by the previous entry
- [Admission control, the warm-up and large results](merge.md)
- [Bounding what background work and reads load](memory-budgets.md)

## SQL and state

- [How much of Calcite the planner uses](sql-front-end.md)
- [Scripts that are written for Flink](flink-scripts.md)
- [Replacing definitions](replacing-definitions.md)
- [Long windows across nodes](long-windows.md)
- [Running state](running-state.md)
- [Distinct values and percentiles](distinct-values.md)
- [Event time](event-time.md)
- [Keyed tables](keyed-tables.md)
- [Views over views](views-over-views.md)
- [Materialized views](materialized-views.md)
- [Updating views and deduplication](updating-views.md)
- [Changes of definitions](changes-of-definitions.md)
- [Moving and splitting conditions](guard-rule.md)
- [Holding the watermark through faults](watermark-holds.md)

## Engine and input

- [Engine](engine.md)
- [JSON decoder](json-decoder.md)
- [Ordinary JSON, and views that do not affect each other](json-input.md)
- [Which records are wrappers](envelope-contract.md)
- [Regular expressions on strings that rarely repeat](regular-expressions.md)
- [Giving patterns Java's meaning in linear time](java-pattern-semantics.md)

## Clients

- [The Kafka endpoint: making stock clients retry safely and move promptly](kafka-endpoint.md)
- [Retries that are not the same batch](producer-retries.md)
- [The consumer protocol (KIP-848)](consumer-protocol.md)
- [Who owns Kafka Connect's position](connect-position.md)
- [HTTP ingest: one request, one record batch](http-ingest.md)
- [How long an idempotency key is remembered](idempotency-keys.md)
- [Event streams: subscribers pull from a shared cache](event-streams.md)
- [Keyed subscribers: push while current, pull otherwise](keyed-subscribers.md)
- [Signed tokens for browsers](signed-tokens.md)
- [A dashboard that admits faults](dashboard.md)

## CPU and the JVM

- [CPU per event of the whole system](cpu-per-event.md)
- [What a node spends at 3 million events/s](node-traffic.md)
- [Compiler and collector of a node that has one core](node-jvm-options.md)
- [Normal load on cold nodes](cold-nodes.md)
- [What limits a 2-core node](small-nodes.md)

## Measurements

- [The load generator and its oracle](load-generator.md)
- [The one-machine profile after the redesign](one-machine-runs.md)
- [The burst on separate machines](separate-machines.md)
- [The hedged design on separate machines](hedged-cluster-runs.md)
- [The delay of long windows on one core per node](sellers-delay.md)
- [The harder target](harder-target.md)
- [Variants and wider queries](width.md)
- [What 256 nodes would need](scale-simulation.md)
- [Nexmark](nexmark.md)

## Tests and code

- [The simulator, and what it found](simulator.md)
- [Real-process fault tests](fault-tests.md)
- [Packages by concern](package-structure.md)
