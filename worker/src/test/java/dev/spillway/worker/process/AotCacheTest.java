package dev.spillway.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.worker.TrainingRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
  @TempDir private Path directory;

  @Test
  void aDamagedCacheIsDeletedAndBuiltAgain() throws Exception {
    AotCache cache = new AotCache(directory, List.of(), List.of());
    assertThat(cache.build(List.of(), AotCacheTest::createTrainingRun)).isTrue();
    Path file = cache.findFile().orElseThrow();
    assertThat(AotCache.verifyFile(file)).isTrue();

    Files.writeString(file, "cachf\n");

    assertThat(AotCache.verifyFile(file)).isFalse();
    assertThat(cache.findFile()).isEmpty();
    assertThat(cache.build(List.of(), AotCacheTest::createTrainingRun)).isTrue();
  }

  @Test
  void aLaterLauncherKnowsTheConflictThatTheTrainingHasFound() throws Exception {
    new AotCache(directory, List.of(), List.of()).build(List.of(), AotCacheTest::createTrainingRun);

    AotCache cache = new AotCache(directory, List.of(), List.of());

    assertThat(cache.build(List.of(), AotCacheTest::createTrainingRun)).isFalse();
    assertThat(cache.findConflict(List.of())).contains("JNI\n");
  }

  private static ProcessBuilder createTrainingRun(Path planFile, Path outputFile) {
    String conflictFile = TrainingRun.getConflictFile(planFile).toString();
    return new ProcessBuilder(
        "sh", "-c", "echo cache >\"$0\"; echo JNI >\"$1\"", outputFile.toString(), conflictFile);
  }
}
