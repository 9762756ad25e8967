package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.worker.protocol.RouterMessage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerInboxTest {
  private final WorkerInbox<String> inbox = new WorkerInbox<>();

  @Test
  void runsTheOldestInputFirstAndKeepsTheOrderOfEachRouter() {
    addTask("owner", 500);
    addTask("borrower", 300);
    addTask("borrower", 100);
    addTask("owner", 200);

    assertThat(pollAll()).containsExactly("borrower 300", "borrower 100", "owner 500", "owner 200");
  }

  @Test
  void aMessageWithoutInputIsNotOvertakenOnceItIsFirst() {
    inbox.add("borrower", new RouterMessage.DropPlan(1), "drop");
    addTask("owner", 100);

    assertThat(pollAll()).containsExactly("drop", "owner 100");
  }

  private void addTask(String router, long arrivalMillis) {
    BatchRange range = new BatchRange(ByteBuffer.allocate(1), 0, 0, arrivalMillis, 1, 0, 1, null);
    var task = new RouterMessage.RunTask(1, 1, 1, false, 1, List.of(range));
    inbox.add(router, task, router + " " + arrivalMillis);
  }

  private List<String> pollAll() {
    return Stream.generate(inbox::poll).takeWhile(Objects::nonNull).toList();
  }
}
