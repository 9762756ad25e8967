package dev.spillway.simulator.cluster;

import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.WorkerMessage;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** Changes an executor's messages as its {@link ExecutorDefect} would. */
record DefectiveConnection(Connection router, Supplier<ExecutorDefect> defect)
    implements Connection {
  @Override
  public void send(ByteBuffer... parts) {
    if (defect.get() == ExecutorDefect.NONE) {
      router.send(parts);
      return;
    }
    ByteBuffer bytes = MessageParts.concatenate(parts);
    WorkerMessage message = WorkerMessage.decode(bytes);
    if (message instanceof WorkerMessage.Hello) {
      router.send(bytes);
    } else if (message instanceof WorkerMessage.PlanReady ready) {
      boolean isFailure = defect.get() == ExecutorDefect.PLAN_FAILURE;
      router.send(
          (isFailure ? new WorkerMessage.PlanFailed(ready.planId(), false, "missing class") : ready)
              .encode());
    } else if (defect.get() == ExecutorDefect.MALFORMED_PARTIAL) {
      // The last byte is in the dead letters, so the groups before it are well-formed.
      if (message instanceof WorkerMessage.TaskCompleted) {
        router.send(bytes.put(bytes.limit() - 1, (byte) (bytes.get(bytes.limit() - 1) ^ 1)));
      }
    } else if (defect.get() != ExecutorDefect.HANG) {
      router.close();
    }
  }

  @Override
  public void close() {
    router.close();
  }
}
