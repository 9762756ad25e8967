package dev.spillway.benchmarks;

import com.alibaba.fastjson2.JSONReader;
import com.alibaba.fastjson2.util.Fnv;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.engine.json.JsonDecoder;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.simdjson.SimdJsonParser;
import org.simdjson.annotations.JsonFieldName;

/** The parsers under comparison, each through its streaming or on-demand interface. */
public enum JsonLibrary {
  JACKSON,
  FASTJSON2,
  SIMDJSON,
  SPILLWAY;

  /** Reads four members of an event. */
  interface Extractor {
    /** Returns the sum of product_id, seller_id, the cents of amount and event_type's length. */
    long computeChecksum(byte[] event) throws IOException;
  }

  Extractor createExtractor() {
    return switch (this) {
      case JACKSON -> new JacksonExtractor();
      case FASTJSON2 -> new FastjsonExtractor();
      case SIMDJSON -> new SimdjsonExtractor();
      case SPILLWAY -> new SpillwayExtractor();
    };
  }

  private static long getCents(@Nullable BigDecimal amount) {
    return amount == null ? 0 : amount.movePointRight(2).longValue();
  }

  private static final class JacksonExtractor implements Extractor {
    private final JsonFactory factory = new JsonFactory();

    @Override
    public long computeChecksum(byte[] event) throws IOException {
      long checksum = 0;
      try (JsonParser parser = factory.createParser(event)) {
        parser.nextToken();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
          switch (name) {
            case "event_type" -> checksum += parser.getTextLength();
            case "product_id", "seller_id" -> checksum += parser.getLongValue();
            case "amount" -> checksum += isNull ? 0 : getCents(parser.getDecimalValue());
            default -> parser.skipChildren();
          }
        }
      }
      return checksum;
    }
  }

  private static final class FastjsonExtractor implements Extractor {
    private static final long EVENT_TYPE = Fnv.hashCode64("event_type");
    private static final long PRODUCT_ID = Fnv.hashCode64("product_id");
    private static final long SELLER_ID = Fnv.hashCode64("seller_id");
    private static final long AMOUNT = Fnv.hashCode64("amount");

    private final JSONReader.Context context = new JSONReader.Context();

    @Override
    public long computeChecksum(byte[] event) {
      long checksum = 0;
      try (JSONReader reader = JSONReader.of(event, context)) {
        reader.nextIfObjectStart();
        while (!reader.nextIfObjectEnd()) {
          long nameHash = reader.readFieldNameHashCode();
          if (nameHash == EVENT_TYPE) {
            checksum += reader.readString().length();
          } else if (nameHash == PRODUCT_ID || nameHash == SELLER_ID) {
            checksum += reader.readInt64Value();
          } else if (nameHash == AMOUNT) {
            checksum += getCents(reader.readBigDecimal());
          } else {
            reader.skipValue();
          }
        }
      }
      return checksum;
    }
  }

  /** simdjson-java has no decimal type, so the amount is a double. */
  public record SimdjsonEvent(
      @JsonFieldName("event_type") String eventType,
      @JsonFieldName("product_id") long productId,
      @JsonFieldName("seller_id") long sellerId,
      @Nullable Double amount) {}

  private static final class SimdjsonExtractor implements Extractor {
    private final SimdJsonParser parser = new SimdJsonParser(1 << 16, 128);

    @Override
    public long computeChecksum(byte[] event) {
      SimdjsonEvent fields = parser.parse(event, event.length, SimdjsonEvent.class);
      long cents = fields.amount() == null ? 0 : Math.round(fields.amount() * 100);
      return fields.eventType().length() + fields.productId() + fields.sellerId() + cents;
    }
  }

  /** Pays for a copy into the arena, which in an executor is the output of decompression. */
  private static final class SpillwayExtractor implements Extractor {
    private final ByteArena arena = new ByteArena(1 << 16);
    private final JsonDecoder decoder = new JsonDecoder(arena);
    private final ValueVector eventType = bindColumn("event_type", DataType.STRING);
    private final ValueVector productId = bindColumn("product_id", DataType.BIGINT);
    private final ValueVector sellerId = bindColumn("seller_id", DataType.BIGINT);
    private final ValueVector amount = bindColumn("amount", DataType.decimal(12, 2));

    private ValueVector bindColumn(String name, DataType type) {
      return decoder.bindColumn(new Column(List.of(name), type), 1);
    }

    @Override
    public long computeChecksum(byte[] event) {
      arena.setSize(0);
      arena.append(event);
      decoder.decode(arena.getSliceFrom(0), 0);
      long cents = amount.isAbsent(0) ? 0 : amount.values[0];
      return ByteArena.getLength(eventType.values[0])
          + productId.values[0]
          + sellerId.values[0]
          + cents;
    }
  }
}
