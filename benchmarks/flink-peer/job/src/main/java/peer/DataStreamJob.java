package peer;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.AllWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.streaming.connectors.kafka.partitioner.FlinkFixedPartitioner;

/** The views in the DataStream API, with two-phase aggregation and two-phase ranking. */
final class DataStreamJob {
    private static final int TOP_COUNT = 10;
    private static final TumblingEventTimeWindows WINDOWS = TumblingEventTimeWindows.of(Duration.ofSeconds(1));

    private record FormattedWindow(long end, String json) {}

    /** Consecutive rows share their window, so its bounds are formatted once. */
    private static volatile FormattedWindow lastFormattedWindow = new FormattedWindow(-1, "");

    private enum Dimension {
        PRODUCT(Comparator.comparingLong(totals -> -totals.eventCount)),
        SELLER(Comparator.comparingLong(totals -> -totals.revenueCents));

        final Comparator<Totals> rankOrder;

        Dimension(Comparator<Totals> scoreOrder) {
            rankOrder = scoreOrder.thenComparingInt(totals -> totals.key);
        }
    }

    private DataStreamJob() {}

    static void defineJob(StreamExecutionEnvironment environment, JobSettings settings) {
        KafkaSource<Totals> source = KafkaSource.<Totals>builder()
                .setProperties(settings.getConsumerProperties())
                .setTopics("events")
                .setStartingOffsets(OffsetsInitializer.earliest())
                .setDeserializer(new EventDeserializer(settings.hasFraudView()))
                .build();
        DataStream<Totals> events = environment.fromSource(source, WatermarkStrategy.forMonotonousTimestamps(), "events");
        DataStream<Totals> products = sumPerWindow(events, Dimension.PRODUCT);
        DataStream<Totals> sellers = sumPerWindow(events.filter(event -> event.purchases > 0), Dimension.SELLER);

        products.map(DataStreamJob::formatProductStats).sinkTo(createSink(settings, "product_stats"));
        rankPerWindow(products, Dimension.PRODUCT).sinkTo(createSink(settings, "top_products")).setParallelism(1);
        rankPerWindow(sellers, Dimension.SELLER).sinkTo(createSink(settings, "top_sellers")).setParallelism(1);
        if (settings.hasFraudView()) {
            products.filter(totals -> totals.suspiciousEvents > 0)
                    .map(DataStreamJob::formatSuspiciousProduct)
                    .sinkTo(createSink(settings, "suspicious_products"));
        }
    }

    private static DataStream<Totals> sumPerWindow(DataStream<Totals> events, Dimension dimension) {
        return events.transform("local sum " + dimension, events.getType(), new LocalSum(dimension))
                .keyBy(totals -> totals.key, Types.INT)
                .window(WINDOWS)
                .reduce(Totals::add);
    }

    private static DataStream<String> rankPerWindow(DataStream<Totals> sums, Dimension dimension) {
        AllWindowFunction<Totals, String, TimeWindow> rankFunction = (window, candidates, output) -> {
            List<Totals> ranking = new ArrayList<>();
            candidates.forEach(ranking::add);
            ranking.sort(dimension.rankOrder);
            for (int index = 0; index < Math.min(TOP_COUNT, ranking.size()); index++) {
                output.collect(formatRankedRow(dimension, ranking.get(index), index + 1));
            }
        };
        return sums.transform("local rank " + dimension, sums.getType(), new LocalRank(dimension))
                .windowAll(WINDOWS)
                .apply(rankFunction, Types.STRING);
    }

    private static String formatProductStats(Totals totals) {
        return formatWindow(totals.windowEnd)
                + ",\"product_id\":" + totals.key + ",\"clicks\":" + totals.clicks + ",\"purchases\":" + totals.purchases
                + ",\"revenue\":" + (totals.purchases == 0 ? null : BigDecimal.valueOf(totals.revenueCents, 2)) + "}";
    }

    private static String formatSuspiciousProduct(Totals totals) {
        // Amounts are positive, so a sum of 0 had no input.
        BigDecimal amount = totals.amountAtRiskCents == 0 ? null : BigDecimal.valueOf(totals.amountAtRiskCents, 2);
        return formatWindow(totals.windowEnd) + ",\"product_id\":" + totals.key
                + ",\"suspicious_events\":" + totals.suspiciousEvents + ",\"amount_at_risk\":" + amount + "}";
    }

    private static String formatWindow(long windowEnd) {
        FormattedWindow window = lastFormattedWindow;
        if (window.end() != windowEnd) {
            window = new FormattedWindow(windowEnd, "{\"window_start\":\"" + Instant.ofEpochMilli(windowEnd - 1000)
                    + "\",\"window_end\":\"" + Instant.ofEpochMilli(windowEnd) + "\"");
            lastFormattedWindow = window;
        }
        return window.json();
    }

    private static String formatRankedRow(Dimension dimension, Totals totals, int rowNumber) {
        String fields = dimension == Dimension.PRODUCT
                ? "\"product_id\":" + totals.key + ",\"event_count\":" + totals.eventCount
                : "\"seller_id\":" + totals.key + ",\"revenue\":" + BigDecimal.valueOf(totals.revenueCents, 2);
        return formatWindow(totals.windowEnd)
                + "," + fields + ",\"row_num\":" + rowNumber + "}";
    }

    private static KafkaSink<String> createSink(JobSettings settings, String topic) {
        return KafkaSink.<String>builder()
                .setKafkaProducerConfig(settings.getProducerProperties())
                .setDeliveryGuarantee(settings.guarantee())
                .setTransactionalIdPrefix(topic)
                .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
                .setRecordSerializer(KafkaRecordSerializationSchema.<String>builder()
                        .setTopic(topic)
                        .setPartitioner(new FlinkFixedPartitioner<String>())
                        .setValueSerializationSchema(new SimpleStringSchema())
                        .build())
                .build();
    }

    private static final class LocalSum extends LocalCombiner<Map<Integer, Totals>> {
        private final Dimension dimension;

        LocalSum(Dimension dimension) {
            this.dimension = dimension;
        }

        @Override
        Map<Integer, Totals> createBuffer() {
            return new HashMap<>(1 << 12);
        }

        @Override
        void addToBuffer(Map<Integer, Totals> buffer, Totals event) {
            Integer key = dimension == Dimension.PRODUCT ? event.key : event.sellerId;
            Totals totals = buffer.get(key);
            if (totals == null) {
                totals = Totals.createEmpty(event.windowEnd, key);
                buffer.put(key, totals);
            }
            totals.add(event);
        }

        @Override
        Collection<Totals> getBufferedTotals(Map<Integer, Totals> buffer) {
            return buffer.values();
        }
    }

    /** Retains the TOP_COUNT best rows; the head of the queue is the worst of them. */
    private static final class LocalRank extends LocalCombiner<PriorityQueue<Totals>> {
        private final Dimension dimension;

        LocalRank(Dimension dimension) {
            this.dimension = dimension;
        }

        @Override
        PriorityQueue<Totals> createBuffer() {
            return new PriorityQueue<>(dimension.rankOrder.reversed());
        }

        @Override
        void addToBuffer(PriorityQueue<Totals> buffer, Totals totals) {
            if (buffer.size() < TOP_COUNT || dimension.rankOrder.compare(totals, buffer.peek()) < 0) {
                buffer.add(totals.copy());
                if (buffer.size() > TOP_COUNT) {
                    buffer.poll();
                }
            }
        }

        @Override
        Collection<Totals> getBufferedTotals(PriorityQueue<Totals> buffer) {
            return buffer;
        }
    }
}
