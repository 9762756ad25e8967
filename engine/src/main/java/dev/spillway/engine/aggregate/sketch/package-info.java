/** The HyperLogLog sketch of APPROX_COUNT_DISTINCT. See journal/distinct-values.md. */
package dev.spillway.engine.aggregate.sketch;
