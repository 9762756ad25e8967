package dev.spillway.worker.protocol;

import dev.spillway.codec.Format;
import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** A message from an executor to its router. */
public sealed interface WorkerMessage {

  /** Returns the parts whose concatenation is the message. */
  ByteBuffer[] encode();

  static WorkerMessage decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    int tag = reader.readByte();
    return switch (tag) {
      case Hello.TAG -> {
        Format.WORKER_HELLO.readVersion(reader);
        yield new Hello(reader.readLong(), reader.readEnum(ExecutorRole.values()));
      }
      case PlanReady.TAG -> new PlanReady(reader.readVarInt(), reader.readVarLong());
      case PlanFailed.TAG ->
          new PlanFailed(reader.readVarInt(), reader.readBoolean(), reader.readString());
      case TaskStarted.TAG ->
          new TaskStarted(reader.readVarLong(), reader.readVarInt(), reader.readInt());
      case TaskCompleted.TAG ->
          new TaskCompleted(
              reader.readVarLong(),
              TaskTimes.readFrom(reader),
              reader.readVarLong(),
              reader.readList(WireReader::readVarInt),
              reader.readRaw(reader.remaining()));
      case TaskFailed.TAG ->
          new TaskFailed(reader.readVarLong(), reader.readBoolean(), reader.readString());
      case TaskRunning.TAG -> new TaskRunning(reader.readVarLong(), reader.readBoolean());
      case LeaseChanged.TAG -> new LeaseChanged(reader.readBoolean(), reader.readVarInt());
      case TaskDeferred.TAG -> new TaskDeferred(reader.readVarLong());
      case CallFailed.TAG -> new CallFailed(reader.readVarLong());
      default -> throw new FormatException("unknown worker message tag " + tag);
    };
  }

  /** The first message of a connection. */
  record Hello(long workerId, ExecutorRole role) implements WorkerMessage {
    private static final int TAG = 1;

    @Override
    public ByteBuffer[] encode() {
      WireWriter writer =
          new WireWriter().writeByte(TAG).writeByte(Format.WORKER_HELLO.getVersion());
      return MessageParts.of(writer.writeLong(workerId).writeEnum(role));
    }
  }

  /**
   * Asks for tasks of a plan.
   *
   * @param cpuNanosPerRecord the cost at the end of the warm-up, or 0 without a warm-up
   */
  record PlanReady(int planId, long cpuNanosPerRecord) implements WorkerMessage {
    private static final int TAG = 2;

    @Override
    public ByteBuffer[] encode() {
      WireWriter writer = new WireWriter().writeByte(TAG);
      return MessageParts.of(writer.writeVarInt(planId).writeVarLong(cpuNanosPerRecord));
    }
  }

  /**
   * Reports a failure that no input record caused, such as a missing UDF class.
   *
   * @param isWarmUpFailure whether synthetic input caused it; the executor then exits
   */
  record PlanFailed(int planId, boolean isWarmUpFailure, String reason) implements WorkerMessage {
    private static final int TAG = 3;

    @Override
    public ByteBuffer[] encode() {
      WireWriter writer = new WireWriter().writeByte(TAG).writeVarInt(planId);
      return MessageParts.of(writer.writeBoolean(isWarmUpFailure).writeString(reason));
    }
  }

  /**
   * Confirms that the executor was alive immediately before it ran an isolated task. If that has
   * one record, the message is repeated before each view and UDF call. An id of 0 stands for none.
   */
  record TaskStarted(long taskId, int viewId, int callId) implements WorkerMessage {
    private static final int TAG = 4;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(
          new WireWriter()
              .writeByte(TAG)
              .writeVarLong(taskId)
              .writeVarInt(viewId)
              .writeInt(callId));
    }
  }

  /**
   * Returns a task's partial aggregate, and with it one credit. An empty one asks for smaller
   * tasks.
   *
   * @param abortedStepCount the steps done before the task was aborted for its duration, or 0
   * @param oversizedViewIds the views with the most state, if the task was too large
   */
  record TaskCompleted(
      long taskId,
      TaskTimes times,
      long abortedStepCount,
      List<Integer> oversizedViewIds,
      ByteBuffer partial)
      implements WorkerMessage {
    private static final int TAG = 5;

    @Override
    public ByteBuffer[] encode() {
      WireWriter header = new WireWriter().writeByte(TAG);
      times.writeTo(header.writeVarLong(taskId));
      header.writeVarLong(abortedStepCount);
      header.writeList(oversizedViewIds, (viewId, writer) -> writer.writeVarInt(viewId));
      return new ByteBuffer[] {header.toBuffer(), partial.slice()};
    }
  }

  /** Returns a task and its credit, because the host lacks the version of a joined table. */
  record TaskDeferred(long taskId) implements WorkerMessage {
    private static final int TAG = 20;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(new WireWriter().writeByte(TAG).writeVarLong(taskId));
    }
  }

  /** Precedes the result of a task in which a UDF has thrown. Not sent at feature level 1. */
  record CallFailed(long taskId) implements WorkerMessage {
    private static final int TAG = 9;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(new WireWriter().writeByte(TAG).writeVarLong(taskId));
    }
  }

  /**
   * The last message of an executor that a task has crashed, hung or made exit.
   *
   * @param isStateFailure whether the cause is the state of the process: a static initializer,
   *     linkage, or a heap that stays full between calls. It is no evidence against a record
   */
  record TaskFailed(long taskId, boolean isStateFailure, String reason) implements WorkerMessage {
    private static final int TAG = 6;

    @Override
    public ByteBuffer[] encode() {
      WireWriter writer = new WireWriter().writeByte(TAG).writeVarLong(taskId);
      return MessageParts.of(writer.writeBoolean(isStateFailure).writeString(reason));
    }
  }

  /**
   * Shows every 100 ms that the executor of a long task is alive.
   *
   * @param isCallSlow whether one UDF call has lasted since the previous report
   */
  record TaskRunning(long taskId, boolean isCallSlow) implements WorkerMessage {
    private static final int TAG = 7;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(
          new WireWriter().writeByte(TAG).writeVarLong(taskId).writeBoolean(isCallSlow));
    }
  }

  /**
   * Tells a router whether it holds the worker's lease from now on.
   *
   * @param slowdownPercent the elapsed time of the recent tasks, in percent of their cost
   */
  record LeaseChanged(boolean isGranted, int slowdownPercent) implements WorkerMessage {
    private static final int TAG = 8;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(
          new WireWriter().writeByte(TAG).writeBoolean(isGranted).writeVarInt(slowdownPercent));
    }
  }
}
