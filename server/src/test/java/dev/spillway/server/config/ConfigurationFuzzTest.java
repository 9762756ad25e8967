package dev.spillway.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.server.FuzzInputs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Any file gives a node's configuration, or a list of problems. Also a Jazzer target. */
public final class ConfigurationFuzzTest {
  /** Unsets the keys whose values would be resolved as host names or opened as files. */
  private static final Map<String, String> OVERRIDES = new HashMap<>();

  static {
    for (String key : Settings.getKeys()) {
      if (key.matches(".*(host|seeds|address|file|jar).*")) {
        OVERRIDES.put(key, "");
      }
    }
  }

  @Test
  void readsOrRejectsMutatedFiles() throws IOException {
    String valid = "\uFEFF# note\r\nnode.data-dir = d\nuser.a.rights = read,\\\n admin\n";
    valid += "user.a.password: 0123456789\\u0041b\nnode.cores = 1.5\nrouter.hedging false\n";
    List<byte[]> seeds = new ArrayList<>(List.of(valid.getBytes(UTF_8)));
    for (String key : Settings.getKeys()) {
      seeds.add(("node.data-dir=d\n" + key + "=100\n").getBytes(UTF_8));
    }
    FuzzInputs.runMutations(getClass(), seeds, ConfigurationFuzzTest::fuzzerTestOneInput);
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    Path file = Files.write(Files.createTempFile("spillway-fuzz", ".properties"), input);
    try {
      NodeConfig config = NodeConfig.read(Configuration.load(file, OVERRIDES), false);
      assertThat(config.listeners().isLoopback()).isTrue();
    } catch (ConfigurationException e) {
      assertThat(e.getMessage()).isNotBlank();
    } finally {
      Files.delete(file);
    }
  }
}
