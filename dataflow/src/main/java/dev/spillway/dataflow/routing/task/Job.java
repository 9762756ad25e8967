package dev.spillway.dataflow.routing.task;

import dev.spillway.log.state.input.InputChunk;

/** A set of input chunks, each record of which is reported in exactly one partial. */
public interface Job {
  /** Adds the batches of {@code chunk}. Not allowed after {@link #close}. */
  void addChunk(InputChunk chunk);

  /** Runs the input added so far without waiting until it fills a task. */
  void flush();

  /** Declares that no more input follows. Idempotent. */
  void close();

  /**
   * Drops the remaining work, and kills an executor that is still busy with it after a second. The
   * listener is not called afterwards. Idempotent.
   */
  void cancel();
}
