package peer;

import curio.FraudModel;
import java.util.Properties;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;

/** The views as one statement set that shares the source and the per-product aggregation. */
public final class SqlJob {
    /** The function fraud_score. */
    public static final class FraudScore extends ScalarFunction {
        public Integer eval(Long viewerId, String ip, String userAgent, Integer dwellMillis) {
            return FraudModel.computeScore(viewerId, ip, userAgent, dwellMillis);
        }
    }

    private SqlJob() {}

    static StreamTableEnvironment createTableEnvironment(StreamExecutionEnvironment environment) {
        StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
        tables.getConfig()
                .set("table.local-time-zone", "UTC")
                .set("table.optimizer.agg-phase-strategy", "TWO_PHASE")
                .set("table.optimizer.reuse-optimize-block-with-digest-enabled", "true");
        return tables;
    }

    static void defineJob(StreamExecutionEnvironment environment, JobSettings settings) {
        StreamTableEnvironment tables = createTableEnvironment(environment);
        String furtherColumns = switch (settings.workload()) {
            case "fraud" -> "viewer_id BIGINT, ip STRING, user_agent STRING, dwell_ms INT,";
            case "seller_totals" -> "viewer_id BIGINT,";
            default -> "";
        };
        // Only the referenced fields are declared, so the JSON parser skips the others.
        tables.executeSql("""
                CREATE TABLE events (
                  event_type STRING, seller_id INT, product_id INT, amount DECIMAL(10, 2), %s
                  append_time TIMESTAMP_LTZ(3) METADATA FROM 'timestamp' VIRTUAL,
                  WATERMARK FOR append_time AS append_time - INTERVAL '0.001' SECOND
                ) WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json',
                  'scan.startup.mode' = 'earliest-offset', %s)
                """.formatted(furtherColumns, formatProperties(settings.getConsumerProperties())));

        StreamStatementSet statements = tables.createStatementSet();
        switch (settings.workload()) {
            case "bestsellers" -> addBestsellers(tables, statements, settings);
            case "seller_totals" -> addSellerTotals(tables, statements, settings);
            case "category_stats" -> addCategoryStats(tables, statements, settings);
            default -> addCountViews(tables, statements, settings);
        }
        if (settings.hasFraudView()) {
            addFraudView(tables, statements, settings);
        }
        System.out.println(statements.explain());
        statements.attachAsDataStream();
    }

    private static void addCountViews(StreamTableEnvironment tables, StreamStatementSet statements, JobSettings settings) {
        createSink(tables, settings, "product_stats", "product_id INT, clicks BIGINT, purchases BIGINT, revenue DECIMAL(38, 2)");
        createSink(tables, settings, "top_products", "product_id INT, event_count BIGINT, row_num BIGINT");
        createSink(tables, settings, "top_sellers", "seller_id INT, revenue DECIMAL(38, 2), row_num BIGINT");

        tables.executeSql("""
                CREATE TEMPORARY VIEW product_totals AS
                SELECT window_start, window_end, product_id,
                  COUNT(*) FILTER (WHERE event_type = 'click') AS clicks,
                  COUNT(*) FILTER (WHERE event_type = 'purchase') AS purchases,
                  SUM(amount) FILTER (WHERE event_type = 'purchase') AS revenue,
                  COUNT(*) AS event_count
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(append_time), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end, product_id""");
        tables.executeSql("""
                CREATE TEMPORARY VIEW seller_totals AS
                SELECT window_start, window_end, seller_id, SUM(amount) AS revenue
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(append_time), INTERVAL '1' SECOND))
                WHERE event_type = 'purchase'
                GROUP BY window_start, window_end, seller_id""");

        statements.addInsertSql("""
                INSERT INTO product_stats
                SELECT window_start, window_end, product_id, clicks, purchases, revenue FROM product_totals""");
        statements.addInsertSql(formatTopK("top_products", "product_totals", "product_id", "event_count", 10));
        statements.addInsertSql(formatTopK("top_sellers", "seller_totals", "seller_id", "revenue", 10));
    }

    private static void addBestsellers(StreamTableEnvironment tables, StreamStatementSet statements, JobSettings settings) {
        createSink(tables, settings, "bestsellers", "product_id INT, event_count BIGINT, row_num BIGINT, title STRING");
        tables.executeSql("""
                CREATE TEMPORARY VIEW product_totals AS
                SELECT window_start, window_end, product_id, COUNT(*) AS event_count
                FROM TABLE(HOP(TABLE events, DESCRIPTOR(append_time), INTERVAL '1' SECOND, INTERVAL '5' MINUTE))
                GROUP BY window_start, window_end, product_id""");
        // Table products is empty in this workload, so the title stays NULL.
        statements.addInsertSql(formatTopK("bestsellers (window_start, window_end, product_id, event_count, row_num)",
                "product_totals", "product_id", "event_count", 100));
    }

    private static void addSellerTotals(StreamTableEnvironment tables, StreamStatementSet statements, JobSettings settings) {
        createSink(tables, settings, "seller_totals",
                "seller_id INT, order_count BIGINT, revenue DECIMAL(38, 2), buyer_count BIGINT");
        statements.addInsertSql("""
                INSERT INTO seller_totals
                SELECT window_start, window_end, seller_id, COUNT(*), SUM(amount), COUNT(DISTINCT viewer_id)
                FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(append_time), INTERVAL '1' SECOND, INTERVAL '1' DAY))
                WHERE event_type = 'purchase'
                GROUP BY window_start, window_end, seller_id""");
    }

    /** A change takes effect with the second that starts 1 to 2 s after its arrival, as in Spillway. */
    private static void addCategoryStats(StreamTableEnvironment tables, StreamStatementSet statements, JobSettings settings) {
        createSink(tables, settings, "category_stats", "category STRING, event_count BIGINT, commission DECIMAL(38, 5)");
        tables.executeSql("""
                CREATE TABLE product_changes (
                  product_id INT, category STRING, commission_rate DECIMAL(4, 3),
                  append_time TIMESTAMP_LTZ(3) METADATA FROM 'timestamp' VIRTUAL,
                  version_time AS CAST(FLOOR(append_time TO SECOND) + INTERVAL '2' SECOND AS TIMESTAMP_LTZ(3)),
                  WATERMARK FOR version_time AS version_time - INTERVAL '0.001' SECOND
                ) WITH ('connector' = 'kafka', 'topic' = 'products', 'format' = 'json',
                  'scan.startup.mode' = 'earliest-offset', %s)
                """.formatted(formatProperties(settings.getConsumerProperties())));
        tables.executeSql("""
                CREATE TEMPORARY VIEW products AS
                SELECT product_id, category, commission_rate, version_time FROM (
                  SELECT *, ROW_NUMBER() OVER (PARTITION BY product_id ORDER BY version_time DESC) AS row_num
                  FROM product_changes)
                WHERE row_num = 1""");
        tables.executeSql("""
                CREATE TEMPORARY VIEW categorized_events AS
                SELECT e.append_time, p.category, e.amount * p.commission_rate AS commission
                FROM events AS e
                LEFT JOIN products FOR SYSTEM_TIME AS OF e.append_time AS p ON e.product_id = p.product_id""");
        statements.addInsertSql("""
                INSERT INTO category_stats
                SELECT window_start, window_end, category, COUNT(*), SUM(commission)
                FROM TABLE(TUMBLE(TABLE categorized_events, DESCRIPTOR(append_time), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end, category""");
    }

    private static void addFraudView(StreamTableEnvironment tables, StreamStatementSet statements, JobSettings settings) {
        tables.createTemporarySystemFunction("fraud_score", FraudScore.class);
        createSink(tables, settings, "suspicious_products",
                "product_id INT, suspicious_events BIGINT, amount_at_risk DECIMAL(38, 2)");
        statements.addInsertSql("""
                INSERT INTO suspicious_products
                SELECT window_start, window_end, product_id, COUNT(*), SUM(amount)
                FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(append_time), INTERVAL '1' SECOND))
                WHERE fraud_score(viewer_id, ip, user_agent, dwell_ms) >= %d
                GROUP BY window_start, window_end, product_id""".formatted(JobSettings.SUSPICIOUS_SCORE));
    }

    private static String formatTopK(String sink, String view, String key, String score, int count) {
        return """
                INSERT INTO %1$s
                SELECT window_start, window_end, %3$s, %4$s, row_num FROM (
                  SELECT window_start, window_end, %3$s, %4$s,
                    ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY %4$s DESC, %3$s ASC) AS row_num
                  FROM %2$s)
                WHERE row_num <= %5$d""".formatted(sink, view, key, score, count);
    }

    private static void createSink(StreamTableEnvironment tables, JobSettings settings, String topic, String columns) {
        String options = settings.getSinkOptions(topic).entrySet().stream()
                .map(entry -> "'%s' = '%s'".formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining(", "));
        tables.executeSql("""
                CREATE TABLE %s (window_start TIMESTAMP_LTZ(3), window_end TIMESTAMP_LTZ(3), %s)
                WITH ('connector' = 'kafka', %s)""".formatted(topic, columns, options));
    }

    static String formatProperties(Properties properties) {
        return properties.entrySet().stream()
                .map(entry -> "'properties.%s' = '%s'".formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining(", "));
    }
}
