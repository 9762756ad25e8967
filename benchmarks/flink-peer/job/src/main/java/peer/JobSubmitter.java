package peer;

import java.util.Locale;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * Submits a job. Arguments: configuration directory, sql|datastream|nexmark, bootstrap servers, exactly-once|at-least-once,
 * counts|fraud|bestsellers|seller_totals|category_stats. The last three exist only as SQL.
 * The last argument of job nexmark is a list of views, such as q0,q5.
 */
public final class JobSubmitter {
    private JobSubmitter() {}

    public static void main(String[] arguments) throws Exception {
        StreamExecutionEnvironment environment =
                new StreamExecutionEnvironment(GlobalConfiguration.loadConfiguration(arguments[0]));
        JobSettings settings = new JobSettings(
                arguments[2], DeliveryGuarantee.valueOf(arguments[3].toUpperCase(Locale.ROOT).replace('-', '_')),
                arguments[4]);
        switch (arguments[1]) {
            case "sql" -> SqlJob.defineJob(environment, settings);
            case "datastream" -> DataStreamJob.defineJob(environment, settings);
            case "nexmark" -> NexmarkJob.defineJob(environment, settings);
            default -> throw new IllegalArgumentException("job must be sql, datastream or nexmark, got " + arguments[1]);
        }
        environment.executeAsync(arguments[1]);
        System.exit(0);
    }
}
