package dev.spillway.benchmarks;

import com.alibaba.fastjson2.JSONReader;
import com.alibaba.fastjson2.util.Fnv;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.engine.json.JsonDecoder;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.simdjson.JsonValue;
import org.simdjson.SimdJsonParser;

/** The parsers under comparison, each through its fastest interface. */
public enum JsonLibrary {
  JACKSON,
  FASTJSON2,
  SIMDJSON,
  SPILLWAY;

  /** Reads four members of an event. */
  interface Extractor {
    /** Returns the sum of product_id, seller_id, the cents of amount and event_type's length. */
    long computeChecksum(int offset, int length) throws IOException;
  }

  /** Every parser reads from one buffer of consecutive events, as after decompression. */
  Extractor createExtractor(ByteArena events) {
    return switch (this) {
      case JACKSON -> new JacksonExtractor(events);
      case FASTJSON2 -> new FastjsonExtractor(events);
      case SIMDJSON -> new SimdjsonExtractor(events);
      case SPILLWAY -> new SpillwayExtractor(events);
    };
  }

  private static long getCents(@Nullable BigDecimal amount) {
    return amount == null ? 0 : amount.movePointRight(2).longValue();
  }

  private static final class JacksonExtractor implements Extractor {
    private final JsonFactory factory = new JsonFactory();
    private final ByteArena events;

    JacksonExtractor(ByteArena events) {
      this.events = events;
    }

    @Override
    public long computeChecksum(int offset, int length) throws IOException {
      long checksum = 0;
      try (JsonParser parser = factory.createParser(events.getArray(), offset, length)) {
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
    private final ByteArena events;

    FastjsonExtractor(ByteArena events) {
      this.events = events;
    }

    @Override
    public long computeChecksum(int offset, int length) {
      long checksum = 0;
      try (JSONReader reader = JSONReader.of(events.getArray(), offset, length, context)) {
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

  /** Uses the tape: the schema-based interface reflects on every call, at about 20 µs per event. */
  private static final class SimdjsonExtractor implements Extractor {
    private final SimdJsonParser parser = new SimdJsonParser(4096, 128);
    private final byte[] paddedEvent = new byte[4096];
    private final ByteArena events;

    SimdjsonExtractor(ByteArena events) {
      this.events = events;
    }

    @Override
    public long computeChecksum(int offset, int length) {
      System.arraycopy(events.getArray(), offset, paddedEvent, 0, length);
      JsonValue event = parser.parse(paddedEvent, length);
      JsonValue amount = event.get("amount");
      return event.get("event_type").asString().length()
          + event.get("product_id").asLong()
          + event.get("seller_id").asLong()
          + (amount.isNull() ? 0 : Math.round(amount.asDouble() * 100));
    }
  }

  private static final class SpillwayExtractor implements Extractor {
    private final JsonDecoder decoder;
    private final ValueVector eventType;
    private final ValueVector productId;
    private final ValueVector sellerId;
    private final ValueVector amount;

    SpillwayExtractor(ByteArena events) {
      decoder = new JsonDecoder(events, Runnable::run);
      eventType = bindColumn(decoder, "event_type", DataType.STRING);
      productId = bindColumn(decoder, "product_id", DataType.BIGINT);
      sellerId = bindColumn(decoder, "seller_id", DataType.BIGINT);
      amount = bindColumn(decoder, "amount", DataType.decimal(12, 2));
    }

    private static ValueVector bindColumn(JsonDecoder decoder, String name, DataType type) {
      return decoder.bindColumn(new Column(List.of(name), type), 1, EpochUnit.AUTO);
    }

    @Override
    public long computeChecksum(int offset, int length) {
      decoder.decode(ByteArena.createSlice(offset, length), 0);
      long cents = amount.isAbsent(0) ? 0 : amount.values[0];
      return ByteArena.getLength(eventType.values[0])
          + productId.values[0]
          + sellerId.values[0]
          + cents;
    }
  }
}
