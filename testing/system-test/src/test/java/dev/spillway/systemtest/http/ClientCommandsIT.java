package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.ClientProcess.Result;
import dev.spillway.systemtest.CommandProcess;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sql, explain, status, produce and tail commands, against a cluster that requires a token. */
class ClientCommandsIT {
  private static final String TOKEN = "a-token-for-the-client-commands";

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = LocalCluster.builder(directory).withSql(Orders.SQL).withToken(TOKEN).start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static ClientProcess start(String... arguments) throws IOException {
    String urls =
        cluster.getHttpUris().stream().map(Object::toString).collect(Collectors.joining(","));
    return ClientProcess.startSpillway(
        directory, Map.of("SPILLWAY_URL", urls, "SPILLWAY_TOKEN", TOKEN), arguments);
  }

  private static Result run(String... arguments) throws IOException {
    try (ClientProcess process = start(arguments)) {
      return process.awaitResult();
    }
  }

  private static void assertFailure(Result result, int exitCode, String messagePart) {
    assertThat(result.exitCode()).as(result.errors()).isEqualTo(exitCode);
    assertThat(result.errors()).startsWith("error: ").contains(messagePart).hasLineCount(1);
    assertThat(result.output()).isEmpty();
  }

  @Test
  void sqlChangesWhatStatusAndExplainShow() throws IOException {
    String script =
        Orders.SQL.replace("orders", "refunds").replace("totals", "refunded").replace("\n", "\r\n");
    Files.writeString(directory.resolve("refunds.sql"), "\uFEFF" + script);
    assertThat(run("sql", "--file", "refunds.sql"))
        .isEqualTo(new Result(0, "created table refunds\ncreated view refunded\n", ""));
    assertThat(run("status").output())
        .contains("sequencer leader node")
        .containsPattern("refunded +refunds +tumble +200");
    assertThat(run("explain", "refunded").output()).contains("Steady plan", "Burst plan");
    var repetition = run("sql", "--file", "refunds.sql");
    assertThat(repetition.exitCode()).isEqualTo(1);
    assertThat(repetition.errors().lines())
        .satisfiesExactly(
            line -> assertThat(line).startsWith("error: line 1, column 14: table refunds already"),
            line -> assertThat(line).startsWith("line 2, column 13:").endsWith("(in refunds.sql)"));
    assertThat(run("sql", "drop view refunded").output()).isEqualTo("dropped view refunded\n");
    assertThat(Orders.JSON.readTree(run("status", "--json").output()).path("nodes")).hasSize(3);
  }

  @Test
  void produceReadsFilesAsPeopleSaveThem() throws IOException {
    String event = Orders.formatEvent("café", 1);
    Files.writeString(
        directory.resolve("windows.ndjson"),
        "\uFEFF" + (event + "\n{oops\n" + event).replace("\n", "\r\n"));
    Files.writeString(directory.resolve("array.json"), "[\n  " + event + ",\n  " + event + "]\n");
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("events.gz")))) {
      output.write(event.strip().getBytes(StandardCharsets.UTF_8));
    }
    try (ClientProcess tail = start("tail", "totals", "--from", "earliest");
        ClientProcess deadLetters =
            start("tail", "dead_letters", "--from", "earliest", "--windows", "1")) {
      Result result = run("produce", "orders", "windows.ndjson", "array.json", "events.gz");
      assertThat(result.output()).startsWith("6 events acknowledged").contains("1 malformed");
      assertThat(result.errors()).contains("windows.ndjson, line 3");
      assertThat(Orders.awaitTotals(cluster, 0)).containsEntry("café", 5L);
      assertThat(deadLetters.awaitResult().output()).contains("\"payload\":\"{oops\"");
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(
              () -> tail.readLines().stream().anyMatch(row -> row.contains("\"item\":\"café\"")));
    }
  }

  @Test
  void produceFailsAtBytesThatAreNoGzipMember() throws IOException {
    Path file = directory.resolve("joined.gz");
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(Orders.formatEvent("joined", 1).getBytes(StandardCharsets.UTF_8));
    }
    byte[] member = Files.readAllBytes(file);
    Files.writeString(file, "\n", StandardOpenOption.APPEND);
    Files.write(file, member, StandardOpenOption.APPEND);
    assertFailure(
        run("produce", "--quiet", "orders", "joined.gz"),
        2,
        "offset " + member.length + " do not start with a gzip header; 1 event acknowledged");
  }

  @Test
  void produceStreamsStandardInputAcrossANodeFailure() throws IOException {
    String events = Orders.formatEvent("streamed", 1).repeat(100_000);
    try (ClientProcess produce = start("produce", "orders")) {
      produce.writeInput(Orders.formatEvent("streamed", 1));
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> Orders.awaitTotals(cluster, 1).containsKey("streamed"));
      produce.writeInput(events);
      cluster.getNode(0).kill();
      produce.writeInput(events);
      assertThat(produce.awaitResult().output()).startsWith("200,001 events acknowledged");
    }
    assertThat(Orders.awaitTotals(cluster, 1)).containsEntry("streamed", 200_001L);
    cluster.awaitReady();
  }

  @Test
  void produceContinuesAfterALineOfNulBytes() throws IOException {
    try (ClientProcess produce = start("produce", "orders")) {
      produce.writeInput(Orders.formatEvent("rotated", 1));
      await()
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> Orders.awaitTotals(cluster, 1).containsKey("rotated"));
      // This line starts a request. It reads as a Schema Registry header, so it adds no dead
      // letter.
      produce.writeInput("\0".repeat(5) + Orders.formatEvent("rotated", 1));
      assertThat(produce.awaitResult().output()).startsWith("2 events acknowledged");
    }
  }

  @Test
  void fullDiskFailsACommandButAClosedPipeDoesNot() throws IOException {
    assertFailure(runShell("\"$0\" tail totals --whole-windows > /dev/full"), 2, "standard output");
    assertFailure(runShell("\"$0\" status > /dev/full"), 2, "standard output");
    assertThat(runShell("\"$0\" tail totals --whole-windows | head -1").exitCode()).isZero();
  }

  /** In {@code script}, {@code $0} is the command. */
  private static Result runShell(String script) throws IOException {
    ProcessBuilder builder = CommandProcess.INSTALLATION.createProcess(List.of());
    builder.environment().put("SPILLWAY_URL", cluster.getHttpUri(0).toString());
    builder.environment().put("SPILLWAY_TOKEN", TOKEN);
    builder.command("bash", "-o", "pipefail", "-c", script, builder.command().getFirst());
    try (ClientProcess process = new ClientProcess(directory, builder)) {
      return process.awaitResult();
    }
  }

  @Test
  void failuresHaveOneLineAndAnExitCode() throws IOException {
    Files.writeString(
        directory.resolve("utf16.ndjson"), Orders.formatEvent("a", 1), StandardCharsets.UTF_16);
    Files.writeString(directory.resolve("token"), "wrong\n");
    assertFailure(run("produce", "order"), 1, "defined: orders");
    assertFailure(run("produce", "orders", "missing.ndjson"), 2, "no such file");
    assertFailure(run("produce", "orders", "utf16.ndjson"), 2, "not UTF-8");
    assertFailure(run("tail", "totals", "--key", "quantity=many"), 1, "must be a BIGINT");
    assertFailure(run("tail", "totals", "--from", "2001-01-01T00:00:00Z"), 1, "not retained");
    assertFailure(run("status", "--token-file", "token"), 1, "not valid");
    assertFailure(
        run("status", "--url", "127.0.0.1:" + cluster.getHttpPort(15)), 3, "cannot connect");
  }
}
