package dev.spillway.server.streams;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.UnavailableException;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ChunkSourceTest {
  private final List<Runnable> timers = new ArrayList<>();
  private final Scheduler mainLoop =
      new Scheduler() {
        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
          timers.add(task);
          return () -> timers.remove(task);
        }

        @Override
        public void execute(Runnable task) {
          throw new UnsupportedOperationException();
        }
      };

  @Test
  void readsOfALostChunkFailUntilItReturnsAndLeaveNothingBehind() {
    var content = new CompletableFuture<ByteBuffer>();
    var source = new ChunkSource(_ -> content, mainLoop);
    var first = source.readChunk(1);
    int dependentCount = content.getNumberOfDependents();
    assertThat(first).isNotDone();

    timers.removeFirst().run();
    assertThat(first.exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(source.readChunk(1).exceptionNow()).isInstanceOf(UnavailableException.class);
    assertThat(content.getNumberOfDependents()).isEqualTo(dependentCount);

    content.complete(ByteBuffer.allocate(3));
    assertThat(source.readChunk(1).resultNow().remaining()).isEqualTo(3);
  }
}
