package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeatureLevelFileTest {
  @TempDir Path directory;

  @Test
  void levelOfANewerReleaseIsRefused() {
    FeatureLevelFile file = new FeatureLevelFile(directory);
    file.raiseLevel(Release.CURRENT.maxLevel() + 1);

    assertThatThrownBy(file::checkLevel).hasMessageContaining("install a newer release");
  }

  @Test
  void damagedDigitIsIgnoredAndRepaired() throws IOException {
    FeatureLevelFile file = new FeatureLevelFile(directory);
    file.raiseLevel(2);
    Files.writeString(directory.resolve("feature-level"), "6\n");

    file.checkLevel();
    file.raiseLevel(2);

    assertThat(directory.resolve("feature-level")).hasContent("2");
  }
}
