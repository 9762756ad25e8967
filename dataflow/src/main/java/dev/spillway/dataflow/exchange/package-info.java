/** Names contributions and their merges, assigns both to nodes, and carries them between nodes. */
package dev.spillway.dataflow.exchange;
