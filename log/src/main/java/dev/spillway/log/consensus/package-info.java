/**
 * A node's part in the Raft group. {@link dev.spillway.log.consensus.Consensus} moves it between
 * the {@link dev.spillway.log.consensus.ReplicaState}s. Each of these packages uses only earlier
 * ones: {@code store}, {@code message}, {@code identity}, {@code health}, {@code raft} and {@code
 * leader}.
 */
package dev.spillway.log.consensus;
