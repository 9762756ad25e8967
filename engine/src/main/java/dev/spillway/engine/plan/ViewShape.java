package dev.spillway.engine.plan;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** What a {@link ViewDefinition} reads, and whether it aggregates that. */
public sealed interface ViewShape {

  /** The view publishes groups of the records of its table. */
  record Aggregation() implements ViewShape {}

  /**
   * The view publishes one row for each record, or element, that passes its filter. Its group keys
   * are the record's partition and offset, and then the value of each output. Executors encode the
   * rows, and no process groups them.
   */
  record RowStream() implements ViewShape {
    public static final int PARTITION_KEY_INDEX = 0;
    public static final int OFFSET_KEY_INDEX = 1;
    public static final int FIRST_OUTPUT_KEY_INDEX = 2;
  }

  default void writeTo(WireWriter writer) {
    switch (this) {
      case Aggregation _ -> writer.writeByte(0);
      case RowStream _ -> writer.writeByte(1);
    }
  }

  static ViewShape readFrom(WireReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new Aggregation();
      case 1 -> new RowStream();
      default -> throw new FormatException("unknown tag " + tag + " of a view's shape");
    };
  }
}
