/**
 * Turns committed input into committed results. {@link dev.spillway.dataflow.Dataflow} is the entry
 * point.
 *
 * <pre>
 * router -> UnitCoordinator -> Outbox ==(Exchange)==> MergeCoordinator -> log
 *           one table per      kept until the         one table per
 *           unit               result commits         stage and group
 * </pre>
 *
 * <p>Control logic runs on the node's main loop, and tables are touched only on its compute thread.
 * Every decision follows from the sequencer's state, so any message may be lost or repeated.
 */
package dev.spillway.dataflow;
