package dev.spillway.log.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransferQueueTest {
  private final List<Long> startedIds = new ArrayList<>();
  private final TransferQueue queue = new TransferQueue(100, this::startTransfer);
  private boolean finishesAtOnce;

  @Test
  void startsInOrderWhileBelowTheLimit() {
    LongStream.of(1, 1, 2, 3, 4, 5).forEach(chunkId -> queue.add(chunkId, 60));
    queue.finish(3);
    assertThat(startedIds).containsExactly(1L, 2L);
    queue.finish(2);
    assertThat(startedIds).containsExactly(1L, 2L, 4L);
  }

  @Test
  void transfersThatFinishAtOnceDoNotOverflowTheStack() {
    LongStream.range(0, 100_000).forEach(chunkId -> queue.add(chunkId, 1_000));
    finishesAtOnce = true;
    queue.finish(0);
    assertThat(startedIds).hasSize(100_000).isSorted();
  }

  private void startTransfer(long chunkId) {
    startedIds.add(chunkId);
    if (finishesAtOnce) {
      queue.finish(chunkId);
    }
  }
}
