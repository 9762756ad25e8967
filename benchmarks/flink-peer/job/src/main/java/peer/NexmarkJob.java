package peer;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import nexmark.TextFunctions;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;

/** Runs views of examples/nexmark/nexmark.sql as one statement set that shares the source. */
public final class NexmarkJob {
    private static final Pattern STATEMENT =
            Pattern.compile("^CREATE (?:MATERIALIZED )?(TABLE|VIEW) (\\w+)([^;]*);", Pattern.MULTILINE);

    /** Flink's window top-n has no RANK. */
    private static final String HIGHEST_BIDS = """
             AS WITH windowed_bids AS (
              SELECT * FROM TABLE(TUMBLE(TABLE bids, DESCRIPTOR(event_time), INTERVAL '10' SECOND)))
            SELECT b.window_start, b.window_end, auction, bidder, price, event_time, extra, CAST(1 AS BIGINT) AS bid_count
            FROM windowed_bids AS b
            JOIN (SELECT window_start, window_end, MAX(price) AS max_price
              FROM windowed_bids GROUP BY window_start, window_end) AS m
            ON b.window_start = m.window_start AND b.window_end = m.window_end AND b.price = m.max_price""";

    /** The function count_character. */
    public static final class CountCharacter extends ScalarFunction {
        public Long eval(String text, String character) {
            return TextFunctions.countCharacter(text, character);
        }
    }

    private NexmarkJob() {}

    /** The workload of {@code settings} is a comma-separated list of views. */
    static void defineJob(StreamExecutionEnvironment environment, JobSettings settings) throws IOException {
        StreamTableEnvironment tables = SqlJob.createTableEnvironment(environment);
        tables.createTemporarySystemFunction("count_character", CountCharacter.class);
        List<String> queries = List.of(settings.workload().split(","));
        for (Matcher statement = STATEMENT.matcher(readScript()); statement.find(); ) {
            String name = statement.group(2);
            if (name.equals("auction_events")) {
                tables.executeSql("""
                        CREATE TABLE auction_events %s WITH ('connector' = 'kafka', 'topic' = 'auction_events',
                          'format' = 'json', 'json.timestamp-format.standard' = 'ISO-8601',
                          'scan.startup.mode' = 'earliest-offset', %s)
                        """.formatted(statement.group(3), SqlJob.formatProperties(settings.getConsumerProperties())));
            } else if (statement.group(1).equals("VIEW") && (queries.contains(name) || !name.matches("q\\d.*"))) {
                tables.executeSql("CREATE TEMPORARY VIEW " + name + (name.equals("q7") ? HIGHEST_BIDS : statement.group(3)));
            }
        }
        StreamStatementSet statements = tables.createStatementSet();
        queries.forEach(name -> statements.addInsert(describeSink(name, settings), tables.from(name)));
        System.out.println(statements.explain());
        statements.attachAsDataStream();
    }

    private static TableDescriptor describeSink(String topic, JobSettings settings) {
        TableDescriptor.Builder sink = TableDescriptor.forConnector("kafka");
        settings.getSinkOptions(topic).forEach(sink::option);
        return sink.build();
    }

    private static String readScript() throws IOException {
        try (InputStream script = NexmarkJob.class.getResourceAsStream("/nexmark.sql")) {
            return new String(script.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
