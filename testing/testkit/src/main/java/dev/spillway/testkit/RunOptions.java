package dev.spillway.testkit;

import dev.spillway.testkit.http.KeyedSubscriberSpec;
import dev.spillway.testkit.oracle.FraudScorer;
import java.net.ServerSocket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link LoadRun} is carried out.
 *
 * @param scorer the fraud model, which the oracle of the fraud workload needs
 * @param stallTimeout how long to wait without progress for metadata, acknowledgements or rows
 * @param remoteGenerators the other generator processes, or null for none
 * @param consumersPerView how many consumers share the partitions of a topic
 * @param keyedSubscribers null for none
 * @param faultSecond the report has phases before and after this time; null for none
 * @param command recorded in the report
 */
public record RunOptions(
    @Nullable FraudScorer scorer,
    Duration stallTimeout,
    @Nullable RemoteGenerators remoteGenerators,
    int consumersPerView,
    @Nullable KeyedSubscriberSpec keyedSubscribers,
    @Nullable Double faultSecond,
    String command) {

  public static final RunOptions DEFAULT =
      new RunOptions(null, Duration.ofSeconds(60), null, 1, null, null, "");

  /**
   * Generator processes that join through {@code listener}. The process of the run then sends
   * nothing itself, which leaves its cores to the subscribers. Oracle workers connect there later.
   */
  public record RemoteGenerators(ServerSocket listener, int count) {}

  public RunOptions {
    if (consumersPerView < 1) {
      throw new IllegalArgumentException(
          "consumersPerView must be positive, got " + consumersPerView);
    }
  }

  public RunOptions withScorer(FraudScorer value) {
    return new RunOptions(
        value,
        stallTimeout,
        remoteGenerators,
        consumersPerView,
        keyedSubscribers,
        faultSecond,
        command);
  }

  public RunOptions withStallTimeout(Duration value) {
    return new RunOptions(
        scorer, value, remoteGenerators, consumersPerView, keyedSubscribers, faultSecond, command);
  }

  public RunOptions withKeyedSubscribers(KeyedSubscriberSpec value) {
    return new RunOptions(
        scorer, stallTimeout, remoteGenerators, consumersPerView, value, faultSecond, command);
  }

  public RunOptions withRemoteGenerators(RemoteGenerators value) {
    return new RunOptions(
        scorer, stallTimeout, value, consumersPerView, keyedSubscribers, faultSecond, command);
  }
}
