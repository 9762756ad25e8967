/**
 * Sorted sets of values, which are the state of COUNT(DISTINCT) and the percentiles. See
 * journal/distinct-values.md.
 */
package dev.spillway.engine.aggregate.values;
