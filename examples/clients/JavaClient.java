import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends the lines of standard input to a table, or prints the rows of a view, with kafka-clients
 * 3.x or 4.x.
 *
 * <pre>
 * java -cp 'lib/*' JavaClient.java produce localhost:9092 TABLE
 * java -cp 'lib/*' JavaClient.java consume localhost:9092 VIEW GROUP
 * </pre>
 */
public final class JavaClient {
  public static void main(String[] args) throws IOException {
    if (args.length == 3 && args[0].equals("produce")) {
      System.exit(produceLines(createConfig(args[1]), args[2]) ? 0 : 1);
    } else if (args.length == 4 && args[0].equals("consume")) {
      printRows(createConfig(args[1]), args[2], args[3]);
    } else {
      System.err.println("usage: produce BROKERS TABLE | consume BROKERS VIEW GROUP");
      System.exit(2);
    }
  }

  private static Properties createConfig(String brokers) {
    var config = new Properties();
    config.put("bootstrap.servers", brokers);
    // Leave a silent node after a second rather than after half a minute.
    config.put("request.timeout.ms", "1000");
    config.put("socket.connection.setup.timeout.ms", "1000");
    config.put("retry.backoff.ms", "20");
    config.put("reconnect.backoff.ms", "20");
    // The second must exceed the first, or reconnects to a silent node can starve metadata updates.
    config.put("retry.backoff.max.ms", "200");
    config.put("reconnect.backoff.max.ms", "500");
    return config;
  }

  /** Returns whether every line was acknowledged. */
  private static boolean produceLines(Properties config, String table) throws IOException {
    config.put("compression.type", "zstd");
    config.put("linger.ms", "20");
    config.put("batch.size", "131072");
    // The outcome of a batch that the client gives up on is unknown, so never give up.
    config.put("delivery.timeout.ms", Integer.toString(Integer.MAX_VALUE));
    var succeeded = new AtomicBoolean(true);
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (String line; (line = input.readLine()) != null; ) {
        producer.send(
            new ProducerRecord<>(table, line),
            (acknowledgement, failure) -> {
              if (failure != null && succeeded.getAndSet(false)) {
                System.err.println(failure.getMessage());
              }
            });
      }
    }
    return succeeded.get();
  }

  private static void printRows(Properties config, String view, String group) {
    config.put("group.id", group);
    config.put("auto.offset.reset", "earliest");
    config.put("fetch.max.wait.ms", "50");
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(view));
      while (true) {
        consumer.poll(Duration.ofSeconds(1)).forEach(row -> System.out.println(row.value()));
      }
    }
  }
}
