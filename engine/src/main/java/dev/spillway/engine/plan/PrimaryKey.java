package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * Makes a table a keyed table, in which each record changes the row of its key.
 *
 * @param columnNames top-level columns with scalar types
 * @param isRaw whether a Kafka key is a big-endian integer or a string's bytes, instead of JSON or
 *     text
 */
public record PrimaryKey(List<String> columnNames, Format format, boolean isRaw) {
  /** How a record states its change. The ordinals are part of the plan encoding. */
  public enum Format {
    /** The record is the new row. */
    JSON("json"),
    /** The record is a change event of Debezium. */
    DEBEZIUM_JSON("debezium-json");

    private final String optionValue;

    Format(String optionValue) {
      this.optionValue = optionValue;
    }

    public String getOptionValue() {
      return optionValue;
    }
  }

  public PrimaryKey {
    columnNames = List.copyOf(columnNames);
  }

  public PrimaryKey(List<String> columnNames, Format format) {
    this(columnNames, format, false);
  }

  void writeTo(WireWriter writer) {
    writer.writeList(columnNames, (name, output) -> output.writeString(name)).writeEnum(format);
    writer.writeBoolean(isRaw);
  }

  static PrimaryKey readFrom(WireReader reader) {
    return new PrimaryKey(
        reader.readList(WireReader::readString),
        reader.readEnum(Format.values()),
        reader.readBoolean());
  }
}
