package dev.spillway.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void hasOneUserAtATime() throws IOException {
    try (DataDirectory _ = DataDirectory.lock(directory, "node 1")) {
      assertThatThrownBy(() -> DataDirectory.lock(directory, "node 1"))
          .hasMessageEndingWith("is in use by another process");
    }
    DataDirectory.lock(directory, "node 1").close();
  }

  @Test
  void refusesTheDirectoryOfAnotherNodeAfterReplacingADamagedLockFile() throws IOException {
    Files.write(directory.resolve("lock"), new byte[] {-1, 0, 7});
    DataDirectory.lock(directory, "node 1").close();

    assertThatThrownBy(() -> DataDirectory.lock(directory, "node 12"))
        .hasMessageEndingWith("belongs to node 1, not to node 12");
  }
}
