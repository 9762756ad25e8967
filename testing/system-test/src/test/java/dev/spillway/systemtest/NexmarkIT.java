package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.CommandProcess.Result;
import dev.spillway.testkit.nexmark.Query;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code spillway load nexmark} against the example's script and UDF. */
class NexmarkIT {
  @TempDir Path directory;

  @Test
  void everyQueryIsExact() throws IOException {
    Path script = CommandProcess.INSTALLATION.home().resolve("examples/nexmark/nexmark.sql");
    Path jar = CommandProcess.INSTALLATION.getExampleUdfJar().resolveSibling("nexmark-udf.jar");
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .withNodes(1)
            .withOptions("--sql", script.toString(), "--udf-jar", jar.toString())
            .start()) {
      Result result =
          CommandProcess.run(
              directory,
              "load",
              "nexmark",
              "--bootstrap=" + cluster.getBootstrapServers(),
              "--rate=2000",
              "--warm-up=0",
              "--seconds=6",
              "--producers=3");

      assertThat(result.exitCode()).as(result.output()).isZero();
      assertThat(result.output()).contains("EXACT events=12000");
      for (Query query : Query.values()) {
        assertThat(result.output())
            .containsPattern("(?m)^" + query.name().toLowerCase(Locale.ROOT) + " +[1-9]");
      }
    }
  }
}
