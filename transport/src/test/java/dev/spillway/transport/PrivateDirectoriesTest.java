package dev.spillway.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateDirectoriesTest {
  @Test
  void onlyTheOwnerCanEnterANewOrExistingDisk(@TempDir Path root) throws IOException {
    Path existing = Files.createDirectory(root.resolve("chunks"));
    Files.setPosixFilePermissions(existing, PosixFilePermissions.fromString("rwxr-xr-x"));
    for (Path directory : List.of(existing, root.resolve("raft"))) {
      var _ = new FileDisk(directory);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
          .isEqualTo("rwx------");
    }
  }
}
