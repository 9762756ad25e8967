package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.protocol.JarRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarCacheTest {
  private Path jar;
  private List<String> hashes;
  private JarCache cache;

  @BeforeEach
  void writeJar(@TempDir Path directory) throws IOException {
    byte[] content = new byte[3 * JarRequest.CHUNK_BYTES];
    new Random(1).nextBytes(content);
    jar = Files.write(directory.resolve("udf.jar"), content);
    hashes = new JarCache(directory.resolve("other-host")).importJars(List.of(jar));
    cache = new JarCache(directory.resolve("this-host"));
  }

  @Test
  void continuesAnInterruptedDownload() throws IOException {
    List<Integer> requestedIndexes = new ArrayList<>();
    JarCache.Source source =
        request -> {
          requestedIndexes.add(request.chunkIndex());
          if (requestedIndexes.size() == 3) {
            throw new IOException("connection reset");
          }
          return JarCache.readChunk(jar, request.chunkIndex());
        };

    assertThatThrownBy(() -> cache.fetchJars(hashes, source)).hasMessage("connection reset");
    assertThat(cache.getFile(hashes.getFirst())).doesNotExist();

    assertThat(cache.fetchJars(hashes, source).getFirst()).hasSameBinaryContentAs(jar);
    assertThat(requestedIndexes).containsExactly(0, 1, 2, 2, 3);
  }

  @Test
  void discardsACopyWithAnotherHash() throws IOException {
    assertThatThrownBy(
            () ->
                cache.fetchJars(
                    hashes, request -> JarCache.readChunk(jar, request.chunkIndex() + 1)))
        .hasMessageContaining("has the SHA-256");

    assertThat(cache.importJars(List.of(jar))).isEqualTo(hashes);
    assertThat(cache.getFile(hashes.getFirst())).hasSameBinaryContentAs(jar);
  }

  @Test
  void restrictsAnExistingDirectoryToItsOwner() throws IOException {
    cache.importJars(List.of(jar));
    for (List<Path> configuredJars : List.of(List.of(jar), List.<Path>of())) {
      Files.setPosixFilePermissions(
          cache.directory(), PosixFilePermissions.fromString("rwxr-xr-x"));
      cache.importJars(configuredJars);
      assertThat(Files.getPosixFilePermissions(cache.directory()))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }
}
