package dev.spillway.engine;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/** The encoding of a task's result: a contribution for each view, then one for the dead letters. */
public final class Partials {
  private Partials() {}

  /** Returns how many records the partial covers, reading only its header. */
  public static long readRecordCount(ByteBuffer partial) {
    return openReader(partial).readVarLong();
  }

  /** Returns whether any view rejected any of the partial's records. */
  public static boolean hasDeadLetters(ByteBuffer partial) {
    return readContributions(partial).stream().anyMatch(section -> section.deadLetterCount() > 0);
  }

  static ByteBuffer encode(long recordCount, List<Contribution> contributions) {
    int capacity = 32;
    for (Contribution contribution : contributions) {
      capacity += contribution.getMaxEncodedBytes();
    }
    WireWriter writer = new WireWriter(capacity).writeByte(Contribution.FORMAT_VERSION);
    return writer
        .writeVarLong(recordCount)
        .writeList(contributions, Contribution::writeTo)
        .toBuffer();
  }

  static List<Contribution> readContributions(ByteBuffer partial) {
    WireReader reader = openReader(partial);
    reader.readVarLong();
    return reader.readList(Contribution::readFrom);
  }

  private static WireReader openReader(ByteBuffer partial) {
    WireReader reader = new WireReader(partial);
    reader.readVersion("partial", Contribution.FORMAT_VERSION);
    return reader;
  }
}
