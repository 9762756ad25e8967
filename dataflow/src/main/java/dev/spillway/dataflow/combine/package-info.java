/** Folds the partials of a unit or shard, and splits them into contributions. */
package dev.spillway.dataflow.combine;
