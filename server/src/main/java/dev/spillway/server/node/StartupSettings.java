package dev.spillway.server.node;

import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.ClusterSettings;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.config.Setting;
import dev.spillway.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a starting node's {@code cluster.*} settings to a cluster that may exist already. */
final class StartupSettings {
  private static final Logger LOG = LoggerFactory.getLogger(StartupSettings.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Under this prefix the cluster keeps the value that a configuration set last. */
  private static final String CONFIGURED_PREFIX = "configured/";

  private final NodeConfig config;
  private final LogAccess access;

  StartupSettings(NodeConfig config, LogAccess access) {
    this.config = config;
    this.access = access;
  }

  /** Blocks until the settings have committed. */
  void apply() throws IOException, InterruptedException {
    long diskBytes = Files.getFileStore(config.dataDirectory()).getTotalSpace();
    while (true) {
      try {
        access.submit(new Command.SetDiskSize(config.log().nodeId(), diskBytes)).join();
        access
            .submit(
                new Command.SetHeapSize(config.log().nodeId(), Runtime.getRuntime().maxMemory()))
            .join();
        applyClusterSettings();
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
        config.log().settings().retentionMillis(),
        current.retentionMillis(),
        value -> new Command.SetRetention(Optional.of(value), Optional.empty()));
    applyLimit(
        Settings.RETENTION_BYTES,
        config.log().settings().retentionBytes(),
        current.retentionBytes(),
        value -> new Command.SetRetention(Optional.empty(), Optional.of(value)));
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

  /** An unchanged value does not undo a later change through the HTTP interface. */
  private void applyLimit(
      Setting<Long> setting, long value, long currentValue, LongFunction<Command> change) {
    if (!config.explicitKeys().contains(setting.key())) {
      return;
    }
    String key = CONFIGURED_PREFIX + setting.key();
    String text = Long.toString(value);
    if (!text.equals(access.read(state -> state.getValues().getByPrefix(key)).join().get(key))) {
      access.submit(change.apply(value)).join();
      access.submit(new Command.PutValues(Map.of(key, text))).join();
      LOG.info("Applied {} = {} to the cluster", setting.key(), value);
    } else if (value != currentValue) {
      LOG.warn(
          "{} is {}, but POST /v1/retention has since changed it to {}",
          setting.key(),
          value,
          currentValue);
    }
  }
}
