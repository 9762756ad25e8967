/** The Raft log and its snapshots, in memory and on disk. */
package dev.spillway.log.consensus.store;
