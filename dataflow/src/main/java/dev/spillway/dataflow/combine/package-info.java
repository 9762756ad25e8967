/** Folds the partials of a cover unit or shard, and splits them into contributions. */
package dev.spillway.dataflow.combine;
