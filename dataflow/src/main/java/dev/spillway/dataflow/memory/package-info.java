/**
 * Keeps one node's window state within its heap. {@link dev.spillway.dataflow.memory.MemoryPool} is
 * the entry point.
 */
package dev.spillway.dataflow.memory;
