package dev.spillway.engine.plan;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Optional;

/** What a {@link ViewDefinition} reads, and whether it aggregates that. */
public sealed interface ViewShape {

  /**
   * The view publishes groups of the records of its table.
   *
   * @param upstreamName the view from whose text it has its aggregate, if that publishes too
   */
  record Aggregation(Optional<String> upstreamName) implements ViewShape {
    public Aggregation() {
      this(Optional.empty());
    }
  }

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

  /**
   * The view aggregates or joins the rows of <em>inner views</em>. Those belong to it alone and
   * publish nothing. Their committed results are its input, as if they were the batches of a table
   * with {@code columns}, whose arrival time is their {@code window_time}.
   *
   * @param inputs one inner view, or two of the same windows. A slice's plan omits them
   */
  record Derived(List<ViewDefinition> inputs, List<Column> columns, Optional<FanOut> fanOut)
      implements ViewShape {
    public Derived {
      inputs = List.copyOf(inputs);
      columns = List.copyOf(columns);
    }
  }

  default void writeTo(WireWriter writer) {
    switch (this) {
      case Aggregation(Optional<String> upstreamName) -> {
        writer.writeByte(upstreamName.isEmpty() ? 0 : 3);
        if (upstreamName.isPresent()) {
          writer.writeString(upstreamName.get());
        }
      }
      case RowStream _ -> writer.writeByte(1);
      case Derived derived -> {
        writer.writeByte(2).writeList(derived.inputs, ViewDefinition::writeTo);
        writer
            .writeList(derived.columns, Column::writeTo)
            .writeOptional(derived.fanOut, FanOut::writeTo);
      }
    }
  }

  static ViewShape readFrom(WireReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> new Aggregation();
      case 1 -> new RowStream();
      case 2 ->
          new Derived(
              reader.readList(ViewDefinition::readFrom),
              reader.readList(Column::readFrom),
              reader.readOptional(FanOut::readFrom));
      case 3 -> new Aggregation(Optional.of(reader.readString()));
      default -> throw new FormatException("unknown tag " + tag + " of a view's shape");
    };
  }
}
