package dev.spillway.dataflow;

/** Names the batches of one table in one chunk. */
record TableChunkId(int tableId, long chunkId) {}
