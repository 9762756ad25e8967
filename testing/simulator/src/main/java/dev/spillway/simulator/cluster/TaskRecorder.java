package dev.spillway.simulator.cluster;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.simulator.checker.History;
import dev.spillway.simulator.workload.Batch;
import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.RouterMessage;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reports the tasks that a node sends to an executor to the checkers. */
record TaskRecorder(
    Connection executor, History history, ReplicatedLog log, Map<Integer, TablePlan> plansById)
    implements Connection {
  TaskRecorder(Connection executor, History history, ReplicatedLog log) {
    this(executor, history, log, new HashMap<>());
  }

  @Override
  public void send(ByteBuffer... parts) {
    RouterMessage message = RouterMessage.decode(MessageParts.concatenate(parts));
    if (message instanceof RouterMessage.LoadPlan request) {
      plansById.put(request.planId(), request.plan());
    } else if (message instanceof RouterMessage.RunTask task) {
      TablePlan plan = Objects.requireNonNull(plansById.get(task.planId()));
      history.record(checker -> checker.onTaskSent(plan, task.ranges().getFirst(), log.getState()));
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
