package dev.spillway.worker.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.mirror.ChangeBlock;
import dev.spillway.engine.mirror.DamagedMirrorException;
import dev.spillway.engine.mirror.KeyBatch;
import dev.spillway.engine.mirror.MirrorFollower;
import dev.spillway.engine.mirror.MirrorPosition;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.engine.mirror.MirrorVersion;
import dev.spillway.engine.vector.ByteArena;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorFilesTest {
  private static final String NAME = "1-a";
  private static final long CLUSTER_ID = 1;
  private static final int KEY_COUNT = 8_000;
  private static final int SMALL_KEY_COUNT = 60;
  private static final int RETAINED_VERSION_COUNT = 3;

  @TempDir Path cacheDirectory;
  private Path directory;
  private MirrorFollower follower;
  private MappedMirrors mirrors;

  @BeforeEach
  void createFollower() {
    directory = cacheDirectory.resolve("first");
    follower = new MirrorFollower(new MirrorFiles(directory, 0));
    mirrors = new MappedMirrors(directory);
  }

  @Test
  void readerSeesExactVersionsWhileTheShardsAreChangedAndReplaced() throws IOException {
    ConcurrentNavigableMap<Long, Map<String, String>> rowsByVersion = new ConcurrentSkipListMap<>();
    applyChanges(0, Map.of());
    rowsByVersion.put(0L, Map.of());
    AtomicBoolean isFinished = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (!isFinished.get()) {
                var latest = rowsByVersion.lastEntry();
                MirrorVersion version = mirrors.openVersion(NAME, latest.getKey());
                if (version != null) {
                  checkRows(version, latest.getValue());
                }
              }
            });
    Random random = new Random(1);
    Map<String, String> rows = new HashMap<>();
    MirrorVersion heldVersion = null;
    for (long millis = 1000; millis <= 100_000; millis += 1000) {
      Map<String, @Nullable String> changes = new HashMap<>();
      for (int count = 0; count < KEY_COUNT / 4; count++) {
        String row = random.nextInt(4) == 0 ? null : "r".repeat(random.nextInt(20)) + millis;
        changes.put(formatKey(random.nextInt(KEY_COUNT)), row);
      }
      applyChanges(millis, changes);
      changes.forEach((key, row) -> rows.compute(key, (_, _) -> row));
      rowsByVersion.put(millis, Map.copyOf(rows));
      heldVersion = millis == 5000 ? openVersion(millis) : heldVersion;
      long oldestMillis = Math.max(0, millis - 1000 * RETAINED_VERSION_COUNT);
      checkRows(openVersion(oldestMillis), rowsByVersion.ceilingEntry(oldestMillis).getValue());
    }
    isFinished.set(true);
    reader.join();

    checkRows(Objects.requireNonNull(heldVersion), rowsByVersion.ceilingEntry(5000L).getValue());
    assertThat(mirrors.openVersion(NAME, 96_000)).isNull();
    assertThat(mirrors.openVersion(NAME, 101_000)).isNull();
    // All changes together have 7 MB.
    assertThat(measureDirectoryBytes()).isLessThan(2 << 20);
  }

  @Test
  void noFlippedBitChangesALookup() throws IOException {
    List<Map<String, String>> versions = applyThreeVersions();
    int detectedCount = 0;
    try (FileChannel file = openShardFile()) {
      ByteBuffer content = file.map(FileChannel.MapMode.READ_WRITE, 0, file.size());
      int usedBytes = content.capacity();
      while (content.get(usedBytes - 1) == 0) {
        usedBytes--;
      }
      for (int bit = 0; bit < Byte.SIZE * usedBytes; bit++) {
        byte intact = content.get(bit / Byte.SIZE);
        content.put(bit / Byte.SIZE, (byte) (intact ^ (1 << (bit % Byte.SIZE))));
        detectedCount += isDamageDetected(versions) ? 1 : 0;
        content.put(bit / Byte.SIZE, intact);
      }
    }
    assertThat(detectedCount).isGreaterThan(1_000);
    assertThat(isDamageDetected(versions)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "64, false", "2000, false", "0, true", "64, true", "2000, true"})
  void zeroedOrTruncatedFileIsDetectedAndReportedToItsKeeper(int offset, boolean isTruncated)
      throws IOException {
    MirrorFiles files = new MirrorFiles(directory, 0);
    follower = new MirrorFollower(files);
    List<Map<String, String>> versions = applyThreeVersions();
    try (FileChannel file = openShardFile()) {
      if (isTruncated) {
        file.truncate(offset);
      } else {
        file.write(ByteBuffer.allocate(4096), offset);
      }
    }
    mirrors = new MappedMirrors(directory);

    assertThat(isDamageDetected(versions)).isTrue();
    assertThat(files.hasLostFile()).isTrue();
  }

  /** Returns the rows at 1000, 2000 and 3000 ms, which the reader has already mapped. */
  private List<Map<String, String>> applyThreeVersions() throws IOException {
    List<Map<String, String>> versions = new ArrayList<>();
    Map<String, String> rows = new HashMap<>();
    for (int second = 1; second <= 3; second++) {
      Map<String, @Nullable String> changes = new HashMap<>();
      for (int index = 0; index < SMALL_KEY_COUNT; index += second) {
        changes.put(
            formatKey(index), index % 5 == second ? null : "row " + index + " at " + second);
      }
      applyChanges(1000L * second, changes);
      changes.forEach((key, row) -> rows.compute(key, (_, _) -> row));
      versions.add(Map.copyOf(rows));
    }
    openVersion(1000).close();
    return versions;
  }

  private FileChannel openShardFile() throws IOException {
    Path file = MirrorFiles.getShardFile(directory, NAME, 1);
    return FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** Fails if a lookup returns a wrong row, or if a version that was never written is opened. */
  private boolean isDamageDetected(List<Map<String, String>> versions) {
    assertThat(mirrors.openVersion(NAME, 4000)).isNull();
    for (int second = 1; second <= versions.size(); second++) {
      MirrorVersion version = mirrors.openVersion(NAME, 1000L * second);
      if (version == null) {
        return true;
      }
      try {
        checkRows(version, versions.get(second - 1), SMALL_KEY_COUNT);
      } catch (DamagedMirrorException e) {
        version.close();
        return true;
      }
    }
    return false;
  }

  @Test
  void restartAndAnotherClusterDiscardTheRows() throws IOException {
    applyChanges(1000, Map.of("a", "first"));
    openVersion(1000).close();

    applyUpdate(CLUSTER_ID, true, 2000, Map.of("b", "second"));
    assertThat(findRow(openVersion(2000), "a")).isNull();
    applyUpdate(CLUSTER_ID + 1, false, 3000, Map.of());
    assertThat(findRow(openVersion(3000), "b")).isNull();
  }

  @Test
  void onlyANodeThatDoesNotLagRemovesAMirror() throws IOException {
    applyChanges(5000, Map.of("a", "first"));

    follower.applyResponse(new MirrorResponse(CLUSTER_ID, 4000, List.of(), List.of()));
    assertThat(findRow(openVersion(5000), "a")).isEqualTo("first");
    follower.applyResponse(new MirrorResponse(CLUSTER_ID, 6000, List.of(), List.of()));
    assertThat(mirrors.openVersion(NAME, 5000)).isNull();
    assertThat(measureDirectoryBytes()).isZero();
  }

  @Test
  void mirrorThatCannotBeStoredHasNoVersionAndIsLoadedAgainLater() throws IOException {
    follower = new MirrorFollower(new MirrorFiles(directory, Long.MAX_VALUE));

    assertThatThrownBy(() -> applyChanges(1000, Map.of("a", "first"))).hasMessageContaining(NAME);
    assertThat(follower.createRequest().positions().values())
        .singleElement()
        .matches(position -> !position.hasVersion(1000) && position.completeMillis() > 60_000);
    follower.applyResponse(new MirrorResponse(CLUSTER_ID, 60_000, List.of(NAME), List.of()));
    assertThat(follower.createRequest().positions()).isEmpty();
  }

  @Test
  void onlyTheDirectoryOfAnEndedProcessIsDeleted() throws IOException {
    applyChanges(1000, Map.of("a", "first"));
    Path abandoned = Files.createDirectory(cacheDirectory.resolve("abandoned"));
    Files.createFile(abandoned.resolve("lock"));

    new MirrorFiles(cacheDirectory.resolve("second"), 0).deleteAbandonedDirectories();

    assertThat(abandoned).doesNotExist();
    assertThat(findRow(openVersion(1000), "a")).isEqualTo("first");
  }

  private void applyChanges(long endMillis, Map<String, ? extends @Nullable String> changes)
      throws IOException {
    applyUpdate(CLUSTER_ID, false, endMillis, changes);
  }

  private void applyUpdate(
      long clusterId,
      boolean isRestart,
      long endMillis,
      Map<String, ? extends @Nullable String> changes)
      throws IOException {
    ChangeBlock.Builder block = new ChangeBlock.Builder();
    changes.forEach(
        (key, row) -> {
          ByteArena keyText = encodeText(key);
          block.addChange(keyText, keyText.getSliceFrom(0), row == null ? null : encodeText(row));
        });
    long minMillis = Math.max(0, endMillis - 1000 * RETAINED_VERSION_COUNT);
    var position = new MirrorPosition(minMillis, endMillis, MirrorPosition.NO_CHUNK);
    var update =
        new MirrorResponse.Update(NAME, isRestart, List.of(block.build(endMillis)), position);
    var response = new MirrorResponse(clusterId, endMillis, List.of(NAME), List.of(update));
    follower.applyResponse(MirrorResponse.decode(response.encode()));
  }

  private MirrorVersion openVersion(long versionMillis) {
    return Objects.requireNonNull(mirrors.openVersion(NAME, versionMillis));
  }

  private static void checkRows(MirrorVersion version, Map<String, String> expectedRows) {
    checkRows(version, expectedRows, KEY_COUNT);
  }

  private static void checkRows(
      MirrorVersion version, Map<String, String> expectedRows, int keyCount) {
    for (int index = 0; index < keyCount; index++) {
      String key = formatKey(index);
      if (!Objects.equals(findRow(version, key), expectedRows.get(key))) {
        assertThat(findRow(version, key)).as(key).isEqualTo(expectedRows.get(key));
      }
    }
    version.close();
  }

  /** Keys have each length around a multiple of a word. */
  private static String formatKey(int index) {
    return "k".repeat(index % 19) + index;
  }

  private static @Nullable String findRow(MirrorVersion version, String key) {
    KeyBatch keys = new KeyBatch(1);
    keys.getText().append(key.getBytes(UTF_8));
    int index = keys.finishKey();
    ByteArena output = new ByteArena(0);
    version.copyRows(keys, output);
    long row = keys.getRow(index);
    return row < 0 ? null : output.getString(row);
  }

  private static ByteArena encodeText(String text) {
    ByteArena arena = new ByteArena(0);
    arena.append(text.getBytes(UTF_8));
    return arena;
  }

  private long measureDirectoryBytes() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
