package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** A nullable SQL type. {@code precision} and {@code scale} are 0 unless the kind is DECIMAL. */
public record DataType(TypeKind kind, int precision, int scale) {
  public static final int MAX_PRECISION = 38;

  public static final DataType BOOLEAN = new DataType(TypeKind.BOOLEAN, 0, 0);
  public static final DataType INT = new DataType(TypeKind.INT, 0, 0);
  public static final DataType BIGINT = new DataType(TypeKind.BIGINT, 0, 0);
  public static final DataType DOUBLE = new DataType(TypeKind.DOUBLE, 0, 0);
  public static final DataType STRING = new DataType(TypeKind.STRING, 0, 0);
  public static final DataType TIMESTAMP = new DataType(TypeKind.TIMESTAMP, 0, 0);
  public static final DataType ROW = new DataType(TypeKind.ROW, 0, 0);

  public static DataType decimal(int precision, int scale) {
    return new DataType(TypeKind.DECIMAL, precision, scale);
  }

  public void writeTo(WireWriter writer) {
    writer.writeEnum(kind);
    writer.writeVarInt(precision);
    writer.writeVarInt(scale);
  }

  public static DataType readFrom(WireReader reader) {
    return new DataType(
        reader.readEnum(TypeKind.values()), reader.readVarInt(), reader.readVarInt());
  }

  @Override
  public String toString() {
    return kind == TypeKind.DECIMAL ? "DECIMAL(" + precision + ", " + scale + ")" : kind.name();
  }
}
