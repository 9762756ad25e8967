package dev.spillway.cli.node;

import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.Setting;
import dev.spillway.server.config.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options from which every server command builds its configuration. */
public final class ConfigurationOptions {
  @Option(
      names = "--udf-jar",
      paramLabel = "JAR",
      order = 90,
      description = "A jar with the methods that CREATE FUNCTION names. Repeatable.")
  private List<Path> udfJars = new ArrayList<>();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      order = 91,
      description = "A configuration file; see docs/configuration.md. Options override it.")
  private @Nullable Path file;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      order = 92,
      description = "Sets a key of the configuration. Repeatable.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  /** Sets {@code setting} to the value of an option, unless that option was not given. */
  public ConfigurationOptions override(Setting<?> setting, @Nullable Object value) {
    if (value != null) {
      overrides.put(setting.key(), value.toString());
    }
    return this;
  }

  public ConfigurationOptions overrideFiles(Setting<List<Path>> setting, List<Path> files) {
    List<String> names = files.stream().map(Path::toString).toList();
    if (names.stream().anyMatch(name -> name.contains(","))) {
      throw new ConfigurationException(
          "a path in " + setting.key() + " contains a comma: " + names);
    }
    return override(setting, files.isEmpty() ? null : String.join(",", names));
  }

  public Configuration load() {
    overrideFiles(Settings.UDF_JARS, udfJars);
    return Configuration.load(file, overrides);
  }
}
