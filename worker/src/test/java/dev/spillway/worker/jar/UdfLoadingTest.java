package dev.spillway.worker.jar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.FunctionDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UdfLoadingTest {
  private static final String CONTENT = "rate=1000";

  private Path jar;
  private JarCache cache;
  private List<String> hashes;
  private Path cachedJar;

  @BeforeEach
  void importJar(@TempDir Path directory) throws IOException {
    jar = directory.resolve("udf.jar");
    try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.setLevel(Deflater.NO_COMPRESSION);
      for (String name : List.of("rates.txt", "shop/Rates.class")) {
        output.putNextEntry(new ZipEntry(name));
        output.write(CONTENT.getBytes(ISO_8859_1));
      }
    }
    cache = JarCache.createIn(directory);
    hashes = cache.importJars(List.of(jar));
    cachedJar = cache.getFile(hashes.getFirst());
  }

  @Test
  void damagedJarIsReplaced() throws IOException {
    damageCachedJar();
    cache.fetchJars(hashes, request -> JarCache.readChunk(jar, request.chunkIndex()));
    assertThat(cachedJar).hasSameBinaryContentAs(jar);
  }

  @Test
  void executorDoesNotLoadADamagedJar() throws IOException {
    damageCachedJar();
    assertThatThrownBy(this::loadFunction).hasMessageContaining("cannot download");
  }

  @Test
  void damageAfterTheStartIsFoundBeforeAnEntryIsUsed() throws IOException {
    try (var loader =
        new VerifyingClassLoader(
            List.of(cachedJar),
            description -> {
              throw new IllegalStateException(description);
            },
            (_, _) -> {})) {
      assertThat(loader.getResource("rates.txt")).isNotNull();
      damageCachedJar();
      assertThatThrownBy(() -> loader.getResource("rates.txt")).hasMessageContaining("is damaged");
      assertThatThrownBy(() -> loader.loadClass("shop.Rates")).hasMessageContaining("is damaged");
    }
  }

  @Test
  void functionSeesNoLibraryOfTheExecutor() {
    assertThatThrownBy(() -> loadFunction().loadClass("net.jpountz.lz4.LZ4Factory"))
        .isInstanceOf(ClassNotFoundException.class);
  }

  @Test
  void interruptStatusEndsWithItsCall() {
    ExecutorUdfLoader loader = createLoader();
    Thread.currentThread().interrupt();
    loader.finishCall();
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void onlyErrorsOfTheProcessEndTheTask() {
    var function = new FunctionDefinition("convert", "shop.Rates", "convert", hashes);
    ExecutorUdfLoader loader = createLoader();

    for (Error error : List.of(new NoClassDefFoundError("Rates"), new OutOfMemoryError())) {
      assertThatThrownBy(() -> loader.reportFailure(function, new IllegalStateException(error)))
          .isSameAs(error);
    }
    for (Throwable failure :
        List.of(new IOException("Input/output error"), new StackOverflowError())) {
      assertThatNoException().isThrownBy(() -> loader.reportFailure(function, failure));
    }
  }

  private ClassLoader loadFunction() {
    return createLoader()
        .getClassLoader(new FunctionDefinition("convert", "shop.Rates", "convert", hashes));
  }

  private ExecutorUdfLoader createLoader() {
    JarDownloader withoutNodes =
        new JarDownloader(
            cache,
            List.of(),
            node -> {
              throw new IOException("unexpected node " + node);
            });
    return new ExecutorUdfLoader(withoutNodes, () -> true, null);
  }

  private void damageCachedJar() throws IOException {
    Files.writeString(
        cachedJar,
        Files.readString(cachedJar, ISO_8859_1).replace(CONTENT, "rate=1001"),
        ISO_8859_1);
  }
}
