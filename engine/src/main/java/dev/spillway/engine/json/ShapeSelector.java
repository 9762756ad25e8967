package dev.spillway.engine.json;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Samples the records of one decoder, and compiles a shape that over two thirds of them have. */
final class ShapeSelector {
  /** A sample adds one vote if it has the candidate's shape, and otherwise removes two. */
  static final int REQUIRED_VOTE_COUNT = 16;

  private static final long MAX_SAMPLE_INTERVAL = 1 << 20;

  private final Executor compilerThread;
  private long sampleInterval;
  private long unsampledCount;
  private @Nullable RecordShape candidate;
  private int voteCount;
  private @Nullable ShapeDecoder decoder;
  private @Nullable CompletableFuture<ShapeDecoder> compilation;

  ShapeSelector(long sampleInterval, Executor compilerThread) {
    this.compilerThread = compilerThread;
    this.sampleInterval = sampleInterval;
  }

  /** Counts a record, and returns whether it is a sample. */
  boolean countRecord() {
    if (++unsampledCount < sampleInterval) {
      return false;
    }
    unsampledCount = 0;
    return true;
  }

  @Nullable ShapeDecoder getDecoder() {
    return decoder;
  }

  void addSample(RecordShape shape) {
    boolean isMatch = candidate != null && candidate.matches(shape);
    voteCount = Math.min(voteCount + (isMatch ? 1 : -2), REQUIRED_VOTE_COUNT);
    if (voteCount <= 0) {
      candidate = shape;
      voteCount = 1;
      compilation = null;
    } else if (voteCount == REQUIRED_VOTE_COUNT && compilation == null) {
      compilation =
          CompletableFuture.supplyAsync(() -> ShapeCompiler.compile(shape), compilerThread);
      // Bounds the JIT compilers' share of the CPU time if the shape keeps changing.
      sampleInterval = Math.min(2 * sampleInterval, MAX_SAMPLE_INTERVAL);
    }
    decoder = compilation != null && compilation.isDone() ? compilation.join() : null;
  }
}
