package dev.spillway.simulator.cluster;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.simulator.checker.History;
import dev.spillway.simulator.workload.Batch;
import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.RouterMessage;
import java.nio.ByteBuffer;

/** Reports the tasks that a node sends to an executor to the checkers. */
record TaskRecorder(Connection executor, History history, ReplicatedLog log) implements Connection {
  @Override
  public void send(ByteBuffer... parts) {
    if (RouterMessage.decode(MessageParts.concatenate(parts))
        instanceof RouterMessage.RunTask task) {
      for (BatchRange range : task.ranges()) {
        for (int batchId : Batch.findIds(range.batch()).values()) {
          history.record(checker -> checker.onRangeSent(batchId, range, log.getState()));
        }
      }
    }
    executor.send(parts);
  }

  @Override
  public void close() {
    executor.close();
  }
}
