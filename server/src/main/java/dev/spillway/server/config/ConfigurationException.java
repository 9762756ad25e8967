package dev.spillway.server.config;

import java.util.List;

/** Everything that is wrong with a process's configuration, one problem per line. */
public final class ConfigurationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ConfigurationException(String problem) {
    super(problem);
  }

  ConfigurationException(List<String> problems) {
    super(
        problems.size() == 1
            ? problems.getFirst()
            : "the configuration has "
                + problems.size()
                + " problems:\n  "
                + String.join("\n  ", problems));
  }
}
