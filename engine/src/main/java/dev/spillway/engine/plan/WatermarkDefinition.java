package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * The WATERMARK clause of a table, and its option.
 *
 * @param time the record expression of the column
 * @param delayMillis how far the watermark stays behind the greatest event time
 */
public record WatermarkDefinition(
    String columnName, Expression time, long delayMillis, long idleTimeoutMillis) {
  public static final String IDLE_TIMEOUT_OPTION = "scan.watermark.idle-timeout";
  public static final long DEFAULT_IDLE_TIMEOUT_MILLIS = 10_000;

  public WatermarkDefinition withIdleTimeout(long millis) {
    return new WatermarkDefinition(columnName, time, delayMillis, millis);
  }

  void writeTo(WireWriter writer) {
    time.writeTo(writer.writeString(columnName));
    writer.writeVarLong(delayMillis).writeVarLong(idleTimeoutMillis);
  }

  static WatermarkDefinition readFrom(WireReader reader) {
    return new WatermarkDefinition(
        reader.readString(),
        Expression.readFrom(reader),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
