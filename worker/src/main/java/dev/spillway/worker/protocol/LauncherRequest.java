package dev.spillway.worker.protocol;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.transport.Address;
import java.nio.ByteBuffer;
import java.util.List;

/** A message from a router to a launcher. */
public sealed interface LauncherRequest {
  ByteBuffer encode();

  static LauncherRequest decode(ByteBuffer message) {
    WireReader reader = new WireReader(message);
    int tag = reader.readByte();
    return switch (tag) {
      case Configure.TAG, Configure.TAG_WITH_CLUSTER_ID ->
          new Configure(
              tag == Configure.TAG ? Configure.UNKNOWN_CLUSTER_ID : reader.readLong(),
              reader.readVarInt(),
              reader.readList(Address::readFrom),
              reader.readList(TablePlan::readFrom));
      case Launch.TAG -> new Launch(reader.readList(WireReader::readLong));
      case Kill.TAG -> new Kill(reader.readLong());
      case Heartbeat.TAG -> new Heartbeat();
      case OwnedWorkers.TAG -> new OwnedWorkers(reader.readList(WireReader::readLong));
      case CallFailed.TAG -> new CallFailed();
      default -> throw new FormatException("unknown launcher request tag " + tag);
    };
  }

  private static ByteBuffer encodeWorkerIds(int tag, List<Long> workerIds) {
    WireWriter writer = new WireWriter().writeByte(tag);
    return writer.writeList(workerIds, (workerId, out) -> out.writeLong(workerId)).toBuffer();
  }

  /**
   * Describes the cluster, at connection and after each change.
   *
   * @param clusterId {@link #UNKNOWN_CLUSTER_ID} at feature level 1, whose message lacks it
   * @param epoch the epoch of the membership; the highest of any node is the current one
   * @param nodes the internal addresses of the live nodes
   * @param plans the deployed plans, on which the launcher trains the AOT cache
   */
  record Configure(long clusterId, int epoch, List<Address> nodes, List<TablePlan> plans)
      implements LauncherRequest {
    public static final long UNKNOWN_CLUSTER_ID = 0;
    public static final Configure EMPTY =
        new Configure(UNKNOWN_CLUSTER_ID, 0, List.of(), List.of());

    private static final int TAG = 1;
    private static final int TAG_WITH_CLUSTER_ID = 6;

    @Override
    public ByteBuffer encode() {
      WireWriter writer =
          clusterId == UNKNOWN_CLUSTER_ID
              ? new WireWriter().writeByte(TAG)
              : new WireWriter().writeByte(TAG_WITH_CLUSTER_ID).writeLong(clusterId);
      writer.writeVarInt(epoch).writeList(nodes, Address::writeTo);
      return writer.writeList(plans, TablePlan::writeTo).toBuffer();
    }
  }

  /** Starts one worker per id. The workers dial the sender. */
  record Launch(List<Long> workerIds) implements LauncherRequest {
    private static final int TAG = 2;

    @Override
    public ByteBuffer encode() {
      return encodeWorkerIds(TAG, workerIds);
    }
  }

  /** Kills a worker or cancels its start. An unknown id is ignored. */
  record Kill(long workerId) implements LauncherRequest {
    private static final int TAG = 3;

    @Override
    public ByteBuffer encode() {
      return new WireWriter().writeByte(TAG).writeLong(workerId).toBuffer();
    }
  }

  /** Lists the sender's connected workers, after each change and in place of a heartbeat. */
  record OwnedWorkers(List<Long> workerIds) implements LauncherRequest {
    private static final int TAG = 5;

    @Override
    public ByteBuffer encode() {
      return encodeWorkerIds(TAG, workerIds);
    }
  }

  /**
   * Passes a {@link WorkerMessage.CallFailed} on, so that the launcher knows before a burst that
   * shared workers would fail. Not sent at feature level 1.
   */
  record CallFailed() implements LauncherRequest {
    private static final int TAG = 7;

    @Override
    public ByteBuffer encode() {
      return new WireWriter().writeByte(TAG).toBuffer();
    }
  }

  /** Lets the launcher tell an idle connection from a broken one. */
  record Heartbeat() implements LauncherRequest {
    private static final int TAG = 4;

    @Override
    public ByteBuffer encode() {
      return new WireWriter().writeByte(TAG).toBuffer();
    }
  }
}
