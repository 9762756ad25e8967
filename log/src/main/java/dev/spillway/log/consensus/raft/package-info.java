/** One running MicroRaft node: its elections, state machine and snapshots. */
package dev.spillway.log.consensus.raft;
