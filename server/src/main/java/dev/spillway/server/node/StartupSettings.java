package dev.spillway.server.node;

import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.ClusterSettings;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.Setting;
import dev.spillway.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a starting node's {@code cluster.*} settings to a cluster that may exist already. */
final class StartupSettings {
  private static final Logger LOG = LoggerFactory.getLogger(StartupSettings.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private record PlannedChange(long revision, ConfiguredLimit.Change change) {}

  private final NodeConfig config;
  private final LogAccess access;

  StartupSettings(NodeConfig config, LogAccess access) {
    this.config = config;
    this.access = access;
  }

  /** Blocks until the settings have committed, or the node has been drained. */
  void apply() throws IOException, InterruptedException {
    long diskBytes = Files.getFileStore(config.dataDirectory()).getTotalSpace();
    while (!access.isRemoved()) {
      try {
        access
            .submit(
                new Command.SetHeapSize(config.log().nodeId(), Runtime.getRuntime().maxMemory()))
            .join();
        applyClusterSettings();
        // Size limits apply from the first disk size, so the configured ones come first.
        access.submit(new Command.SetDiskSize(config.log().nodeId(), diskBytes)).join();
        return;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof UnavailableException)) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void applyClusterSettings() {
    ClusterSettings current = access.read(SequencerState::getSettings).join();
    warnIfDifferent(
        Settings.KEY_GROUPS, config.log().settings().keyGroupCount(), current.keyGroupCount());
    warnIfDifferent(
        Settings.PARTITIONS, config.log().settings().partitionCount(), current.partitionCount());
    applyLimit(
        Settings.RETENTION_MILLIS,
        ClusterSettings::retentionMillis,
        value -> new Command.SetRetention(value, Optional.empty()));
    applyLimit(
        Settings.RETENTION_BYTES,
        ClusterSettings::retentionBytes,
        value -> new Command.SetRetention(Optional.empty(), value));
  }

  private void warnIfDifferent(Setting<Integer> setting, int value, int currentValue) {
    if (config.explicitKeys().contains(setting.key()) && value != currentValue) {
      LOG.warn(
          "{} is {}, but the cluster keeps {}: it is fixed when the cluster is created",
          setting.key(),
          value,
          currentValue);
    }
  }

  private void applyLimit(
      Setting<Long> setting,
      ToLongFunction<ClusterSettings> getLimit,
      Function<Optional<Long>, Command> createCommand) {
    ConfiguredLimit limit =
        new ConfiguredLimit(
            setting.key(),
            config.log().nodeId(),
            Optional.of(getLimit.applyAsLong(config.log().settings()))
                .filter(_ -> config.explicitKeys().contains(setting.key())),
            getLimit.applyAsLong(ClusterSettings.forNodeCount(1)));
    PlannedChange planned =
        access
            .readLatest(
                state ->
                    new PlannedChange(
                        state.getRevision(LogRetentionService.SUBJECT),
                        limit.planChange(
                            getLimit.applyAsLong(state.getSettings()),
                            state.getValues().getByPrefix(ConfiguredLimit.KEY_PREFIX),
                            state.getMembership().getMembers().stream()
                                .map(Member::nodeId)
                                .toList())))
            .join();
    Optional<Long> newLimit = planned.change.limit();
    Command write = new Command.PutSystemValues(planned.change.values());
    if (newLimit.isPresent()) {
      List<Command> commands = List.of(write, createCommand.apply(newLimit));
      access
          .submitAtRevision(
              new Command.ApplyAtRevision(LogRetentionService.SUBJECT, planned.revision, commands))
          .join();
      LOG.info("Applied {} = {} to the cluster", setting.key(), newLimit.get());
    } else if (!planned.change.values().isEmpty()) {
      access.submit(write).join();
    }
  }
}
