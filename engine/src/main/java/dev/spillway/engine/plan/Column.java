package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;

/**
 * One JSON member of a table. A ROW column is followed by its members, whose paths extend its own.
 *
 * @param path case-sensitive member names, starting at the top-level object
 */
public record Column(List<String> path, DataType type) {
  public Column {
    path = List.copyOf(path);
  }

  /** Returns the path joined with dots, for messages. */
  public String getName() {
    return String.join(".", path);
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(path, (name, output) -> output.writeString(name));
    type.writeTo(writer);
  }

  public static Column readFrom(WireReader reader) {
    return new Column(reader.readList(WireReader::readString), DataType.readFrom(reader));
  }
}
