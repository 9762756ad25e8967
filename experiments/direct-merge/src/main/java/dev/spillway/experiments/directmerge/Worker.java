package dev.spillway.experiments.directmerge;

import dev.spillway.engine.Combiner;
import dev.spillway.transport.Address;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.Credential;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A worker of either design. Its node deals tasks to its workers in turn. */
final class Worker implements AutoCloseable {
  private final Design design;
  private final int homeNodeId;
  private final int rankInNode;
  private final int nodeWorkerCount;

  /** The home node first. Only the direct design connects to the other nodes. */
  private final List<BlockingConnection> connections = new ArrayList<>();

  /** What the worker sends at the close, and the CPU time that it took to prepare. */
  record ClosingMessages(List<ByteBuffer[]> messagesByConnection, long cpuNanos) {}

  Worker(Design design, int workerId, int workerCount, List<Address> nodes, ClusterSecret secret)
      throws IOException {
    this.design = design;
    homeNodeId = workerId % Window.NODE_COUNT;
    rankInNode = workerId / Window.NODE_COUNT;
    nodeWorkerCount = Math.ceilDiv(workerCount - homeNodeId, Window.NODE_COUNT);
    Credential credential =
        secret.createWorkerCredential(new WorkerKeyId(0, new WorkerIdentity(workerId, false)));
    for (int index = 0; index < (design == Design.DIRECT ? Window.NODE_COUNT : 1); index++) {
      connections.add(BlockingConnection.connect(nodes.get(getNodeId(index)), credential, null));
    }
  }

  /** Answers this worker's tasks in real time, except for what must wait for the close. */
  ClosingMessages runWindow(Round round, long startNanos) throws IOException {
    List<Window.Task> tasks = round.window.tasksByNode().get(homeNodeId);
    Combiner combiner = new Combiner(round.window.plan());
    for (int index = rankInNode; index < tasks.size(); index += nodeWorkerCount) {
      Window.Task task = tasks.get(index);
      sleepUntil(startNanos + task.dueNanos());
      if (design == Design.DIRECT) {
        combiner.add(task.partial());
        connections
            .getFirst()
            .send(MessageType.TASK_DONE.startMessage().writeInt(index).toBuffer());
        continue;
      }
      round.rowCount.add(task.rowCount());
      ByteBuffer[] message = {
        MessageType.PARTIAL.startMessage().toBuffer(), task.partial().slice()
      };
      if (index == tasks.size() - 1) {
        return new ClosingMessages(List.<ByteBuffer[]>of(message), 0);
      }
      connections.getFirst().send(message);
    }
    if (design == Design.TWO_LEVEL) {
      return new ClosingMessages(List.of(), 0);
    }
    sleepUntil(startNanos + Window.DURATION_NANOS);
    return splitTable(round, combiner);
  }

  void sendClosingMessages(ClosingMessages closing) throws IOException {
    for (int index = 0; index < closing.messagesByConnection().size(); index++) {
      connections.get(index).send(closing.messagesByConnection().get(index));
    }
  }

  @Override
  public void close() {
    connections.forEach(BlockingConnection::close);
  }

  private ClosingMessages splitTable(Round round, Combiner combiner) {
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    List<ByteBuffer> byOwner = MessageType.encodeContributions(round.window.plan(), combiner);
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos;
    round.rowCount.add(combiner.getKeyCount());
    List<ByteBuffer[]> messages = new ArrayList<>();
    for (int index = 0; index < connections.size(); index++) {
      messages.add(new ByteBuffer[] {byOwner.get(getNodeId(index))});
    }
    return new ClosingMessages(messages, cpuNanos);
  }

  private int getNodeId(int connectionIndex) {
    return (homeNodeId + connectionIndex) % Window.NODE_COUNT;
  }

  private static void sleepUntil(long deadlineNanos) {
    while (System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }
}
