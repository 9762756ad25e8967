package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * A node's report that views wait, because its executors fail for a cause that no record is known
 * to determine, or because it lacks the rows of a table that they join.
 *
 * @param poisonMark the mark that would skip the record at which they fail. It is empty until that
 *     record is known, and if the executors cannot even load the views
 */
public record Stall(
    Cause cause,
    List<Integer> viewIds,
    String reason,
    Optional<Command.MarkPoisonRecord> poisonMark) {
  /** The ordinals are part of the entry format. */
  public enum Cause {
    EXECUTORS,
    JOINED_TABLE
  }

  public Stall(
      List<Integer> viewIds, String reason, Optional<Command.MarkPoisonRecord> poisonMark) {
    this(Cause.EXECUTORS, viewIds, reason, poisonMark);
  }

  static Stall readFrom(WireReader reader) {
    return new Stall(
        reader.readEnum(Cause.values()),
        List.copyOf(reader.readList(WireReader::readVarInt)),
        reader.readString(),
        reader.readOptional(input -> (Command.MarkPoisonRecord) CommandCodec.read(input)));
  }

  void writeTo(WireWriter writer) {
    writer.writeEnum(cause).writeList(viewIds, (viewId, output) -> output.writeVarInt(viewId));
    writer.writeString(reason).writeOptional(poisonMark, CommandCodec::write);
  }

  /** Returns the reason, and what an operator can do about it for the view {@code viewName}. */
  public String formatMessage(String viewName) {
    if (cause == Cause.JOINED_TABLE) {
      return "view %s waits, because %s. It catches up once the rows are there"
          .formatted(viewName, reason);
    }
    String skipRemedy =
        poisonMark
            .map(
                mark ->
                    " give up the record with 'spillway skip record %s --partition %d --offset %d',"
                        .formatted(viewName, mark.partition(), mark.offset()))
            .orElse("");
    return ("view %s waits, because %s. New executors keep trying. Remove the cause, replace the"
            + " function with CREATE OR REPLACE FUNCTION,%s or drop the view")
        .formatted(viewName, reason, skipRemedy);
  }
}
