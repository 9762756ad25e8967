package dev.spillway.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.spill.BlockStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A window of 60 MB is published with a heap of 48 MiB, whatever its state consists of. */
class OversizedWindowTest {
  private static final int BATCH_COUNT = 40;
  private static final int BATCH_RECORD_COUNT = 1_000;
  private static final int KEY_BYTES = 1_500;
  private static final int BLOCK_BYTES = 8 << 10;

  @TempDir private Path directory;

  enum Content {
    GROUPS,
    TOP_K_PER_KEY,
    OVERALL_TOP_K,
    DEAD_LETTERS
  }

  @ParameterizedTest
  @EnumSource
  void isPublished(Content content) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-cp",
                System.getProperty("java.class.path"),
                OversizedWindowTest.class.getName(),
                directory.resolve("blocks").toString(),
                content.name())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Computes the window, and throws unless it has one row per record. */
  public static void main(String[] arguments) throws IOException {
    Content content = Content.valueOf(arguments[1]);
    boolean isValid = content != Content.DEAD_LETTERS;
    var view = new Plans.ViewBuilder(List.of(Plans.NAME), Plans.COUNT_ALL);
    var plan =
        Plans.createPlan(
            switch (content) {
              case GROUPS, DEAD_LETTERS -> view;
              case TOP_K_PER_KEY -> view.setTopK(1, 0);
              case OVERALL_TOP_K -> view.setTopK(BATCH_COUNT * BATCH_RECORD_COUNT);
            });
    TaskExecutor executor = new TaskExecutor(plan, Pipeline.UDFS);
    Combiner combiner = new Combiner(plan);
    int outputId = isValid ? 1 : -plan.table().id();
    WindowMerger merger = new WindowMerger(plan, outputId);
    try (DiskBlocks blocks = new DiskBlocks(new RandomAccessFile(arguments[0], "rw"))) {
      BlockStore store = new BlockStore(BLOCK_BYTES, blocks::storeBlock);
      for (int index = 0; index < BATCH_COUNT; index++) {
        combiner.add(executor.execute(List.of(createBatch(index * BATCH_RECORD_COUNT, isValid))));
        combiner.drainState(_ -> KeyGroups.SINGLE, BLOCK_BYTES, (_, _, rows) -> merger.add(rows));
        merger.spillState(store);
      }
      merger.add(combiner.split(outputId, KeyGroups.SINGLE)[0]);
      merger.limitFanIn(store);
      merger.rankRuns(0, 1000, store);
      ResultEncoder encoder = merger.finish(0, 1000);
      int rowCount = 0;
      ResultChunk chunk;
      do {
        chunk = encoder.encodeChunk(1 << 20);
        rowCount += chunk.rowCount();
      } while (!chunk.isLast());
      assertThat(rowCount).isEqualTo(BATCH_COUNT * BATCH_RECORD_COUNT);
    }
  }

  private record DiskBlocks(RandomAccessFile file) implements Closeable {
    Supplier<ByteBuffer> storeBlock(ByteBuffer block) {
      try {
        long offset = file.length();
        int length = block.remaining();
        file.seek(offset);
        file.write(block.array(), block.arrayOffset(), length);
        return () -> readBlock(offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private ByteBuffer readBlock(long offset, int length) {
      try {
        byte[] bytes = new byte[length];
        file.seek(offset);
        file.readFully(bytes);
        return ByteBuffer.wrap(bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }

  private static BatchRange createBatch(int baseOffset, boolean isValid) {
    return Pipeline.createRange(
        0,
        baseOffset,
        IntStream.range(baseOffset, baseOffset + BATCH_RECORD_COUNT)
            .mapToObj(
                offset ->
                    isValid
                        ? "{'name':'" + offset + "a".repeat(KEY_BYTES) + "'}"
                        : createRandomText(offset))
            .toList());
  }

  private static String createRandomText(int seed) {
    byte[] bytes = new byte[KEY_BYTES];
    new Random(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
