package dev.spillway.worker.protocol;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A message from a router to an executor, which handles messages one at a time, in order. */
public sealed interface RouterMessage {
  /** Returns the parts whose concatenation is the message. */
  ByteBuffer[] encode();

  static RouterMessage decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    int tag = reader.readByte();
    return switch (tag) {
      case LoadPlan.TAG ->
          new LoadPlan(reader.readVarInt(), reader.readVarInt(), TablePlan.readFrom(reader));
      case DropPlan.TAG -> new DropPlan(reader.readVarInt());
      case RunTask.TAG -> RunTask.readFrom(reader);
      case Heartbeat.TAG -> new Heartbeat();
      case Retire.TAG -> new Retire();
      case RequestLease.TAG -> new RequestLease(reader.readVarLong());
      default -> throw new FormatException("unknown router message tag " + tag);
    };
  }

  /** Compiles {@code plan} and runs it on synthetic input for {@code warmUpMillis}, if above 0. */
  record LoadPlan(int planId, int warmUpMillis, TablePlan plan) implements RouterMessage {
    private static final int TAG = 1;

    @Override
    public ByteBuffer[] encode() {
      WireWriter writer = new WireWriter().writeByte(TAG);
      plan.writeTo(writer.writeVarInt(planId).writeVarInt(warmUpMillis));
      return MessageParts.of(writer);
    }
  }

  /** Releases a plan that no later task uses. */
  record DropPlan(int planId) implements RouterMessage {
    private static final int TAG = 2;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(new WireWriter().writeByte(TAG).writeVarInt(planId));
    }
  }

  /**
   * Asks for the partial aggregate of {@code ranges}.
   *
   * @param timeoutMillis the duration of one UDF call after which the executor reports a hang and
   *     exits
   * @param isIsolated whether the task is suspected of ending executors; its start is confirmed
   * @param maxPartialBytes the executor declines the task if its partial would be larger
   */
  record RunTask(
      long taskId,
      int planId,
      int timeoutMillis,
      boolean isIsolated,
      int maxPartialBytes,
      List<BatchRange> ranges)
      implements RouterMessage {
    private static final int TAG = 3;

    /**
     * The batches follow the header as parts of their own, so the router does not copy them. A
     * range that continues the previous one shares its batch.
     */
    @Override
    public ByteBuffer[] encode() {
      List<ByteBuffer> parts = new ArrayList<>(1 + ranges.size());
      WireWriter header = new WireWriter(32 + 24 * ranges.size()).writeByte(TAG);
      header.writeVarLong(taskId).writeVarInt(planId).writeVarInt(timeoutMillis);
      header.writeBoolean(isIsolated).writeVarInt(maxPartialBytes).writeVarInt(ranges.size());
      WireWriter descriptors = new WireWriter(24 * ranges.size());
      for (int index = 0; index < ranges.size(); index++) {
        BatchRange range = ranges.get(index);
        boolean isContinuation = index > 0 && range.isContinuationOf(ranges.get(index - 1));
        descriptors.writeBoolean(isContinuation);
        if (!isContinuation) {
          descriptors.writeVarInt(range.batch().remaining());
          parts.add(range.batch().slice());
        }
        writeDescriptor(range, descriptors);
      }
      parts.addFirst(header.writeBytes(descriptors.toBuffer()).toBuffer());
      return parts.toArray(new ByteBuffer[0]);
    }

    private static void writeDescriptor(BatchRange range, WireWriter writer) {
      writer.writeVarInt(range.partition());
      writer.writeVarLong(range.baseOffset()).writeVarLong(range.arrivalMillis());
      writer.writeVarInt(range.declaredCount());
      writer.writeVarInt(range.firstRecord()).writeVarInt(range.recordCount());
      Map<Integer, String> poisonReasons = range.poisonReasons();
      writer.writeBoolean(poisonReasons != null);
      if (poisonReasons != null) {
        writer.writeVarInt(poisonReasons.size());
        for (Map.Entry<Integer, String> entry : poisonReasons.entrySet()) {
          writer.writeInt(entry.getKey()).writeString(entry.getValue());
        }
      }
      writer.writeVarLong(range.watermarkMillis());
    }

    private static BatchRange readRange(WireReader descriptors, ByteBuffer batch) {
      try {
        return new BatchRange(
            batch,
            descriptors.readVarInt(),
            descriptors.readVarLong(),
            descriptors.readVarLong(),
            descriptors.readVarInt(),
            descriptors.readVarInt(),
            descriptors.readVarInt(),
            descriptors.readBoolean() ? readPoisonReasons(descriptors) : null,
            descriptors.readVarLong());
      } catch (IllegalArgumentException e) {
        throw new FormatException("invalid record range: " + e.getMessage());
      }
    }

    private static Map<Integer, String> readPoisonReasons(WireReader reader) {
      Map<Integer, String> reasons = new HashMap<>();
      for (int count = reader.readCount(); count > 0; count--) {
        reasons.put(reader.readInt(), reader.readString());
      }
      return reasons;
    }

    private static RunTask readFrom(WireReader reader) {
      long taskId = reader.readVarLong();
      int planId = reader.readVarInt();
      int timeoutMillis = reader.readVarInt();
      boolean isIsolated = reader.readBoolean();
      int maxPartialBytes = reader.readVarInt();
      int rangeCount = reader.readCount();
      WireReader descriptors = new WireReader(reader.readBuffer());
      List<BatchRange> ranges = new ArrayList<>(rangeCount);
      for (int index = 0; index < rangeCount; index++) {
        ByteBuffer batch =
            descriptors.readBoolean() && index > 0
                ? ranges.getLast().batch()
                : reader.readRaw(descriptors.readVarInt());
        ranges.add(readRange(descriptors, batch));
      }
      return new RunTask(taskId, planId, timeoutMillis, isIsolated, maxPartialBytes, ranges);
    }
  }

  /** Tells an idle worker that its router is alive. */
  record Heartbeat() implements RouterMessage {
    private static final int TAG = 4;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(new WireWriter().writeByte(TAG));
    }
  }

  /** Tells a worker to exit instead of dialing another router. */
  record Retire() implements RouterMessage {
    private static final int TAG = 5;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(new WireWriter().writeByte(TAG));
    }
  }

  /**
   * Asks a worker for its lease. The worker does not answer a request that times out.
   *
   * @param inputMillis the arrival time of the oldest input that waits at the router
   */
  record RequestLease(long inputMillis) implements RouterMessage {
    /** An older request is dropped, because its router has probably found another executor. */
    public static final long TIMEOUT_NANOS = 100_000_000;

    private static final int TAG = 12;

    @Override
    public ByteBuffer[] encode() {
      return MessageParts.of(new WireWriter().writeByte(TAG).writeVarLong(inputMillis));
    }
  }
}
