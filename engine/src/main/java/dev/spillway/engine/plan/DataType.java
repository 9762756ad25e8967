package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A nullable SQL type. {@code precision} and {@code scale} are 0 unless the kind is DECIMAL.
 *
 * @param fields the members of an ELEMENT_ROW, or one unnamed field for the values of an ARRAY or a
 *     MAP; otherwise empty
 */
public record DataType(TypeKind kind, int precision, int scale, List<Field> fields) {
  public static final int MAX_PRECISION = 38;

  /** The most digits of a DECIMAL whose every value fits in a long. */
  public static final int MAX_LONG_PRECISION = 18;

  public static final DataType BOOLEAN = new DataType(TypeKind.BOOLEAN, 0, 0);
  public static final DataType INT = new DataType(TypeKind.INT, 0, 0);
  public static final DataType BIGINT = new DataType(TypeKind.BIGINT, 0, 0);
  public static final DataType DOUBLE = new DataType(TypeKind.DOUBLE, 0, 0);
  public static final DataType STRING = new DataType(TypeKind.STRING, 0, 0);
  public static final DataType TIMESTAMP = new DataType(TypeKind.TIMESTAMP, 0, 0);
  public static final DataType DATE = new DataType(TypeKind.DATE, 0, 0);
  public static final DataType ROW = new DataType(TypeKind.ROW, 0, 0);

  /** A member of an ELEMENT_ROW. */
  public record Field(String name, DataType type) {}

  public DataType {
    fields = List.copyOf(fields);
  }

  private DataType(TypeKind kind, int precision, int scale) {
    this(kind, precision, scale, List.of());
  }

  /** {@code kind} is ARRAY or MAP. */
  public static DataType collection(TypeKind kind, DataType elementType) {
    return new DataType(kind, 0, 0, List.of(new Field("", elementType)));
  }

  public static DataType elementRow(List<Field> fields) {
    return new DataType(TypeKind.ELEMENT_ROW, 0, 0, fields);
  }

  public static DataType decimal(int precision, int scale) {
    return new DataType(TypeKind.DECIMAL, precision, scale);
  }

  public boolean canBeWide() {
    return precision > MAX_LONG_PRECISION;
  }

  /** Returns the type of the values of an ARRAY or a MAP. */
  public DataType getElementType() {
    return fields.getFirst().type();
  }

  /** Names match as for columns: in another case only if no other field could be meant. */
  public boolean ignoresCaseOf(String fieldName) {
    return fields.stream().filter(field -> field.name().equalsIgnoreCase(fieldName)).count() == 1;
  }

  public void writeTo(WireWriter writer) {
    writer.writeEnum(kind);
    writer.writeVarInt(precision);
    writer.writeVarInt(scale);
    if (kind.isJsonText()) {
      writer.writeList(
          fields, (field, output) -> field.type.writeTo(output.writeString(field.name)));
    }
  }

  public static DataType readFrom(WireReader reader) {
    TypeKind kind = reader.readEnum(TypeKind.values());
    return new DataType(
        kind,
        reader.readVarInt(),
        reader.readVarInt(),
        kind.isJsonText()
            ? reader.readList(input -> new Field(input.readString(), readFrom(input)))
            : List.of());
  }

  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(" + precision + ", " + scale + ")";
      case ARRAY -> "ARRAY<" + getElementType() + ">";
      case MAP -> "MAP<STRING, " + getElementType() + ">";
      case ELEMENT_ROW ->
          fields.stream()
              .map(field -> field.name + " " + field.type)
              .collect(Collectors.joining(", ", "ROW<", ">"));
      default -> kind.name();
    };
  }
}
