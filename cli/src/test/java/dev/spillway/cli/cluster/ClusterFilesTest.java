package dev.spillway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFilesTest {
  @TempDir private Path root;

  @Test
  void seedsIncludeTheNodesThatWereAddedEarlier() throws IOException {
    ClusterLayout layout =
        new ClusterLayout(root, 1, 3, 3, 0, new PortPlan(9092, 8080, 7070), null, null);
    assertThat(ClusterFiles.formatCurrentSeeds(layout)).isEqualTo("127.0.0.1:7070");

    Files.createDirectory(layout.getNodeDirectory(1));

    assertThat(ClusterFiles.formatCurrentSeeds(layout)).isEqualTo("127.0.0.1:7070,127.0.0.1:7071");
  }
}
