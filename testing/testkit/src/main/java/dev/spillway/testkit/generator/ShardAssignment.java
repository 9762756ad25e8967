package dev.spillway.testkit.generator;

import dev.spillway.testkit.workload.LoadSpec;

/**
 * The part of a load that one shard generates.
 *
 * @param stallTimeoutMillis how long the shard waits without any acknowledgement
 */
public record ShardAssignment(
    LoadSpec spec, int shardIndex, int shardCount, long stallTimeoutMillis) {}
