package dev.spillway.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormatTest {
  @ParameterizedTest
  @EnumSource
  void readsTheVersionOfEachLevelAndNamesTheRemedyForALaterOne(Format format) {
    for (int level = Release.FIRST_LEVEL; level <= Release.CURRENT.maxLevel(); level++) {
      int version = format.getVersion(level);
      assertThat(format.readVersion(createReader(version))).isEqualTo(version);
    }
    assertThat(format.getVersion(Release.CURRENT.maxLevel())).isEqualTo(format.getMaxVersion());
    assertThatThrownBy(() -> format.readVersion(createReader(format.getMaxVersion() + 1)))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("it needs a newer release than " + Release.CURRENT.version());
    assertThatThrownBy(() -> format.readVersion(createReader(format.getMinVersion() - 1)))
        .isInstanceOf(FormatException.class)
        .hasMessageNotContaining("newer");
  }

  @Test
  void releaseHasTheVersionOfTheBuild() throws IOException {
    assertThat(Files.readString(Path.of("pom.xml")))
        .contains("<version>" + Release.CURRENT.version() + "</version>");
  }

  @Test
  void releaseWithALineBreakInItsVersionIsRefused() {
    WireWriter writer = new WireWriter();
    new Release("1.0\nERROR", 1, 1).writeTo(writer);

    assertThatThrownBy(() -> Release.readFrom(new WireReader(writer.toBuffer())))
        .isInstanceOf(FormatException.class);
  }

  private static WireReader createReader(int version) {
    return new WireReader(new byte[] {(byte) version});
  }
}
