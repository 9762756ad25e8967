/**
 * The duties of the leader: it appends entries, feeds them to all nodes, and manages the voters,
 * the members and the cluster time.
 */
package dev.spillway.log.consensus.leader;
