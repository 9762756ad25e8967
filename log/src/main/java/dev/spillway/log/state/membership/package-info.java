/**
 * The nodes of the cluster, and what is assigned to each: partitions, replicas, key groups and
 * running state.
 */
package dev.spillway.log.state.membership;
