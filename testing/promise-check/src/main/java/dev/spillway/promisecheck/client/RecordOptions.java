package dev.spillway.promisecheck.client;

import java.util.List;
import picocli.CommandLine.Option;

/** The cluster to use and the shape of the load. */
public final class RecordOptions {
  @Option(
      names = "--kafka",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every node's Kafka address.")
  List<String> kafkaAddresses = List.of();

  @Option(
      names = "--http",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every node's HTTP address.")
  List<String> httpAddresses = List.of();

  @Option(
      names = "--user",
      description =
          "A user whose password and token are both in SPILLWAY_TOKEN. They are sent in clear.")
  String user = "";

  @Option(
      names = "--seconds",
      description = "Duration of the load. Faults must end before it does.")
  int seconds = 60;

  @Option(
      names = "--base-rate",
      description = "Events per second between bursts. A burst has 15 times as many.")
  int baseRate = 4000;

  @Option(names = "--base-seconds", description = "Time before each burst.")
  int baseSeconds = 15;

  @Option(names = "--burst-seconds", description = "Duration of each burst.")
  int burstSeconds = 45;

  String getToken() {
    return System.getenv().getOrDefault("SPILLWAY_TOKEN", "");
  }
}
