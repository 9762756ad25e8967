package peer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import curio.FraudModel;
import java.io.IOException;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Parses the referenced fields with the Jackson streaming API and stops after the last of them. */
final class EventDeserializer implements KafkaRecordDeserializationSchema<Totals> {
    private static final int COUNTS_FIELD_COUNT = 4;
    private static final JsonFactory JSON = new JsonFactory();

    private final boolean hasFraudView;

    EventDeserializer(boolean hasFraudView) {
        this.hasFraudView = hasFraudView;
    }

    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Totals> output) throws IOException {
        Totals event = Totals.createEmpty(record.timestamp() / 1000 * 1000 + 1000, 0);
        event.eventCount = 1;
        long viewerId = 0;
        String ip = "";
        String userAgent = "";
        int dwellMillis = 0;
        try (JsonParser parser = JSON.createParser(record.value())) {
            parser.nextToken();
            int remainingFieldCount = COUNTS_FIELD_COUNT;
            String field;
            while ((remainingFieldCount > 0 || hasFraudView) && (field = parser.nextFieldName()) != null) {
                JsonToken token = parser.nextToken();
                remainingFieldCount--;
                switch (field) {
                    case "event_type" -> {
                        String type = parser.getText();
                        event.clicks = type.equals("click") ? 1 : 0;
                        event.purchases = type.equals("purchase") ? 1 : 0;
                    }
                    case "product_id" -> event.key = parser.getIntValue();
                    case "seller_id" -> event.sellerId = parser.getIntValue();
                    case "amount" -> event.revenueCents =
                            token == JsonToken.VALUE_NULL ? 0 : parser.getDecimalValue().movePointRight(2).longValue();
                    default -> {
                        remainingFieldCount++;
                        switch (hasFraudView ? field : "") {
                            case "viewer_id" -> viewerId = parser.getLongValue();
                            case "ip" -> ip = parser.getText();
                            case "user_agent" -> userAgent = parser.getText();
                            case "dwell_ms" -> dwellMillis = parser.getIntValue();
                            default -> parser.skipChildren();
                        }
                    }
                }
            }
        }
        if (hasFraudView
                && FraudModel.computeScore(viewerId, ip, userAgent, dwellMillis) >= JobSettings.SUSPICIOUS_SCORE) {
            event.suspiciousEvents = 1;
            event.amountAtRiskCents = event.revenueCents;
        }
        event.revenueCents *= event.purchases;
        output.collect(event);
    }

    @Override
    public TypeInformation<Totals> getProducedType() {
        return TypeInformation.of(Totals.class);
    }
}
