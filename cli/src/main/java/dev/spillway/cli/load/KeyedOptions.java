package dev.spillway.cli.load;

import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.http.KeyedSubscriberSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that add subscribers of one key each. */
final class KeyedOptions {
  @Option(
      names = "--keyed-subscribers",
      paramLabel = "N",
      description =
          "Event streams that follow the keys 1 to N of seller_totals, or else of the workload's"
              + " first view. Each is checked and timed. Needs --http.")
  private int subscriberCount;

  @Option(
      names = "--keyed-nodes",
      paramLabel = "N",
      description = "They start on the first N addresses of --http (default: all).")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--jwt-secret-file",
      paramLabel = "FILE",
      description = "Gives each of them a token for its key, signed with the nodes' secret.")
  private @Nullable Path jwtSecretFile;

  @Nullable KeyedSubscriberSpec toSpec(Target target) throws IOException {
    return subscriberCount == 0
        ? null
        : new KeyedSubscriberSpec(
            subscriberCount,
            nodeCount == null ? Math.max(1, target.httpAddresses().size()) : nodeCount,
            jwtSecretFile == null ? null : Files.readString(jwtSecretFile).strip());
  }
}
