package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(
    named = ReleaseIT.ARCHIVE_PROPERTY,
    matches = ".+",
    disabledReason = "the Maven profile release builds the archive")
class ReleaseIT {
  static final String ARCHIVE_PROPERTY = "spillway.releaseArchive";

  @TempDir Path directory;

  @Test
  void runsTheDemoOutsideTheCheckoutThroughASymbolicLink() throws Exception {
    Path home = Files.createDirectory(directory.resolve("path with spaces"));
    ProcessBuilder unpack =
        new ProcessBuilder(
            "tar", "-xzf", System.getProperty(ARCHIVE_PROPERTY), "--strip-components=1");
    assertThat(CommandProcess.start(home, unpack).awaitResult().exitCode()).isZero();
    Path link =
        Files.createSymbolicLink(directory.resolve("spillway"), home.resolve("bin/spillway"));
    ProcessBuilder demo =
        new ProcessBuilder(link.toString(), "demo", "--burst-rate=6000", "--hold=2");
    demo.environment().keySet().removeIf(name -> name.startsWith("SPILLWAY_"));

    try (CommandProcess process = CommandProcess.start(directory, demo)) {
      CommandProcess.Result result = process.awaitResult();

      assertThat(result.exitCode()).as(result.output()).isZero();
      assertThat(result.output()).contains("EXACT").doesNotContain("Building");
    }
  }
}
