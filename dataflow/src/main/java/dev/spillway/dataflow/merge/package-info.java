/** Merges contributions and panes into results, and asks other nodes for what is late. */
package dev.spillway.dataflow.merge;
