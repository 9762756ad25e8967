package dev.spillway.engine;

import dev.spillway.codec.Format;
import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TablePlan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of a task's result: a section for each view, one for the table's dead letters, and
 * one for the own dead letters of each view that has some.
 */
public final class Partials {
  private Partials() {}

  /** Returns how many records the partial covers, reading only its header. */
  public static long readRecordCount(ByteBuffer partial) {
    return openReader(partial).readVarLong();
  }

  /** Returns whether any view rejected any of the partial's records. */
  public static boolean hasDeadLetters(ByteBuffer partial) {
    return readSections(partial).stream().anyMatch(section -> section.deadLetterCount() > 0);
  }

  /** Returns the {@link EventTimes#greatestMillis} that the partial's collectors have found. */
  public static long readGreatestEventMillis(ByteBuffer partial) {
    return readSections(partial).stream()
        .filter(section -> OutputId.isRows(section.outputId()))
        .mapToLong(section -> section.eventTimes().greatestMillis())
        .reduce(0, Math::max);
  }

  static ByteBuffer encode(int featureLevel, long recordCount, List<EncodedState> sections) {
    int capacity = 32;
    for (EncodedState section : sections) {
      capacity += section.getMaxEncodedBytes();
    }
    int version = Format.PARTIAL.getVersion(featureLevel);
    WireWriter writer = new WireWriter(capacity).writeByte(version);
    return writer.writeVarLong(recordCount).writeList(sections, EncodedState::writeTo).toBuffer();
  }

  static List<EncodedState> readSections(ByteBuffer partial) {
    WireReader reader = openReader(partial);
    reader.readVarLong();
    return reader.readList(EncodedState::readFrom);
  }

  /** Throws {@link FormatException} unless {@code sections} are those of a partial of the plan. */
  static void checkOutputIds(TablePlan plan, List<EncodedState> sections) {
    List<Integer> actualIds = sections.stream().map(EncodedState::outputId).toList();
    List<Integer> expectedIds = new ArrayList<>();
    plan.views().forEach(view -> expectedIds.add(view.id()));
    expectedIds.add(-plan.table().id());
    for (int index = 0; index < Math.min(sections.size(), plan.views().size()); index++) {
      if (sections.get(index).deadLetterDigest() != 0) {
        expectedIds.add(-plan.views().get(index).id());
      }
    }
    if (!actualIds.equals(expectedIds)) {
      throw new FormatException("partial has outputs " + actualIds + ", expected " + expectedIds);
    }
  }

  private static WireReader openReader(ByteBuffer partial) {
    WireReader reader = new WireReader(partial);
    Format.PARTIAL.readVersion(reader);
    return reader;
  }
}
