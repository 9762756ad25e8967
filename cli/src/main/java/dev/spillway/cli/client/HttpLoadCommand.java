package dev.spillway.cli.client;

import dev.spillway.testkit.http.HttpLoad;
import dev.spillway.testkit.http.HttpLoadResults;
import dev.spillway.testkit.http.HttpLoadSpec;
import dev.spillway.testkit.http.HttpLoadSpec.SubscriberKind;
import dev.spillway.testkit.http.HttpLoadSpec.Subscribers;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code spillway load-http}: times many small HTTP producers and many subscribers. */
@Command(
    name = "load-http",
    header = "Time thousands of small HTTP producers and event stream subscribers.",
    description = {
      "Needs the tables and views of examples/curio/curio.sql, and no authentication. With"
          + " --producers 0, it times subscribers during a separate 'spillway load'.",
      ""
    },
    mixinStandardHelpOptions = true,
    abbreviateSynopsis = true,
    showDefaultValues = true,
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli injects the fields
public final class HttpLoadCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      defaultValue = "http://127.0.0.1:8080",
      description = "The nodes.")
  private List<URI> nodes;

  @Option(names = "--seconds", description = "Timed duration.")
  private int measuredSeconds = 20;

  @Option(names = "--warm-up", description = "Untimed seconds before that.")
  private int warmUpSeconds = 10;

  @Option(names = "--producers", description = "Producer connections.")
  private int producerCount = 2000;

  @Option(names = "--request-rate", description = "Requests per second, over all producers.")
  private int requestRate = 4000;

  @Option(names = "--events-per-request", description = "Events of about 400 bytes.")
  private int eventsPerRequest = 5;

  @Option(names = "--top-k", description = "Subscribers of top_products.")
  private int topKCount = 450;

  @Option(names = "--filtered", description = "Subscribers of one product of product_stats.")
  private int filteredCount = 440;

  @Option(names = "--full", description = "Subscribers of all of product_stats.")
  private int fullCount = 10;

  @Option(names = "--stalled", description = "Subscribers of product_stats that read nothing.")
  private int stalledCount = 100;

  @Option(names = "--seed", description = "Seed of the events.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Override
  public Integer call() throws IOException, InterruptedException {
    HttpLoadResults results = HttpLoad.run(createSpec());
    commandSpec.commandLine().getOut().printf("seed %s: %s", seed, results.formatReport());
    return results.getFailures().isEmpty() ? 0 : 1;
  }

  private HttpLoadSpec createSpec() {
    List<Subscribers> subscribers =
        List.of(
            new Subscribers(SubscriberKind.TOP_K, topKCount),
            new Subscribers(SubscriberKind.FILTERED, filteredCount),
            new Subscribers(SubscriberKind.FULL, fullCount),
            new Subscribers(SubscriberKind.STALLED, stalledCount));
    try {
      return new HttpLoadSpec(
          nodes,
          seed,
          warmUpSeconds,
          measuredSeconds,
          producerCount,
          requestRate,
          eventsPerRequest,
          subscribers);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(commandSpec.commandLine(), e.getMessage(), e);
    }
  }
}
