package dev.spillway.server.kafka.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Converts OffsetCommit 1, which kafka-clients no longer parses, to version 2. Older sarama sends
 * it without negotiating. The responses of both versions are equal.
 */
final class OffsetCommitVersion1 {
  static final short CONVERTED_VERSION = 2;
  private static final long DEFAULT_RETENTION_MILLIS = -1;

  private OffsetCommitVersion1() {}

  static boolean matches(RequestHeader header) {
    return header.apiKey() == ApiKeys.OFFSET_COMMIT && header.apiVersion() == 1;
  }

  /** Adds the group's retention time, and removes each partition's commit time. */
  static ByteBuffer convertBody(ByteBuffer source) {
    ByteBuffer target = ByteBuffer.allocate(source.remaining() + Long.BYTES);
    copyString(source, target); // group id
    copyInt(source, target); // generation
    copyString(source, target); // member id
    target.putLong(DEFAULT_RETENTION_MILLIS);
    for (int topicCount = copyInt(source, target); topicCount > 0; topicCount--) {
      copyString(source, target); // topic
      for (int partitionCount = copyInt(source, target); partitionCount > 0; partitionCount--) {
        copyInt(source, target); // partition
        target.putLong(source.getLong()); // offset
        source.position(source.position() + Long.BYTES);
        copyString(source, target); // metadata
      }
    }
    return target.flip();
  }

  private static int copyInt(ByteBuffer source, ByteBuffer target) {
    int value = source.getInt();
    target.putInt(value);
    return value;
  }

  private static void copyString(ByteBuffer source, ByteBuffer target) {
    short length = source.getShort();
    byte[] text = new byte[Math.max(0, length)];
    source.get(text);
    target.putShort(length).put(text);
  }
}
