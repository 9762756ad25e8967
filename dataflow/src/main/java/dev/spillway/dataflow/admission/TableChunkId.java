package dev.spillway.dataflow.admission;

/** Names the batches of one table in one chunk. */
public record TableChunkId(int tableId, long chunkId) {}
