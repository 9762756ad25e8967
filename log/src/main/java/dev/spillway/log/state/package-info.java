/**
 * The replicated state machine. Start at {@code SequencerState}, which applies each log entry to
 * the parts in the subpackages. This package also has the queries that span several parts.
 *
 * <p>The invariant is that every node has the same state after the same entry. Only {@code
 * SequencerState.apply} may therefore change it: other packages read it, and propose a {@code
 * Command} for a change. {@code ArchitectureTest} checks that.
 *
 * <p>Each subpackage uses only earlier ones: {@code collection}, {@code command}, {@code time},
 * {@code membership}, {@code chunk}, {@code producer}, {@code input}, {@code window}, {@code
 * result} and {@code catalog}.
 */
package dev.spillway.log.state;
