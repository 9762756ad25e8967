package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveIT {
  @TempDir Path directory;

  @Test
  void restartedNodeMapsTheArchiveOfItsFirstRunUnlessItIsDamaged() throws Exception {
    Path archiveDirectory = Files.createDirectories(directory.resolve("user cache/spillway/nodes"));
    try (ManualCluster cluster = new ManualCluster(directory.resolve("cluster"), 1)) {
      cluster.setVariable("XDG_CACHE_HOME", directory.resolve("user cache").toString());
      cluster.startNode(0);
      File[] archives =
          await("a class archive")
              .atMost(TestCluster.TIMEOUT.multipliedBy(2))
              .until(
                  () -> archiveDirectory.toFile().listFiles((_, name) -> name.endsWith(".jsa")),
                  files -> files.length > 0);

      cluster.killAll();
      cluster.startNode(0);
      cluster.awaitReady(0);

      assertThat(readMappings(cluster)).contains(archives[0].getName());

      cluster.killAll();
      Path archive = archives[0].toPath();
      byte[] content = Files.readAllBytes(archive);
      content[content.length / 4] ^= 1;
      Files.delete(archive);
      Files.write(archive, content);
      cluster.startNode(0);
      cluster.awaitReady(0);

      assertThat(readMappings(cluster).contains(archives[0].getName()))
          .as("the damaged archive is mapped")
          .isFalse();
    }
  }

  private static String readMappings(ManualCluster cluster) throws IOException {
    return Files.readString(Path.of("/proc/" + cluster.getNode(0).getProcess().pid() + "/maps"));
  }
}
