package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(
    named = ReleaseIT.ARCHIVE_PROPERTY,
    matches = ".+",
    disabledReason = "the Maven profile release builds the archive")
class ReleaseIT {
  static final String ARCHIVE_PROPERTY = "spillway.releaseArchive";
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^)#:]+)[)#]");

  @TempDir Path directory;

  private Path home;

  @BeforeEach
  void unpackArchive() throws IOException {
    home = Files.createDirectory(directory.resolve("path with spaces"));
    ProcessBuilder unpack =
        new ProcessBuilder(
            "tar", "-xzf", System.getProperty(ARCHIVE_PROPERTY), "--strip-components=1");
    assertThat(CommandProcess.start(home, unpack).awaitResult().exitCode()).isZero();
  }

  @Test
  void containsTheTargetOfEveryRelativeLink() throws IOException {
    try (Stream<Path> paths = Files.walk(home)) {
      assertThat(paths.filter(path -> path.toString().endsWith(".md")))
          .isNotEmpty()
          .allSatisfy(
              page ->
                  assertThat(RELATIVE_LINK.matcher(Files.readString(page)).results())
                      .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists()));
    }
  }

  @Test
  void runsTheDemoOutsideTheCheckoutThroughASymbolicLink() throws Exception {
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
