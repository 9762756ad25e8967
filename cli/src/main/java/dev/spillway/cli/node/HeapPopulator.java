package dev.spillway.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux allocate the pages of the committed heap in the background, also after it has grown. A
 * first touch can take 4 s per GiB in a virtual machine. The JVM's AlwaysPreTouch spends that time
 * inside the pause that grows the heap, and a node's threads would spend it in a burst. See
 * journal/harder-target.md.
 */
final class HeapPopulator {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPopulator.class);
  private static final long POLL_MILLIS = 20;

  /** Since Linux 5.14. It changes no content, so the pages may be in use. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** One huge page. A call delays the process's other changes of its mappings. */
  private static final long STEP_BYTES = 2 << 20;

  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

  private record Mapping(long start, long end) {
    long getByteCount() {
      return end - start;
    }

    LongStream streamSteps() {
      return LongStream.iterate(start, step -> step + STEP_BYTES <= end, step -> step + STEP_BYTES);
    }
  }

  private HeapPopulator() {}

  /** G1 allocates young regions from the heap's end and old ones from its start. */
  static void startThreads() {
    Thread.Builder builder = Thread.ofPlatform().daemon().name("heap-populator-", 0);
    builder.start(() -> followHeap(/* isFromEnd= */ true));
    builder.start(() -> followHeap(/* isFromEnd= */ false));
  }

  private static void followHeap(boolean isFromEnd) {
    Runtime runtime = Runtime.getRuntime();
    try {
      // At the start, the committed heap is one mapping, and larger than any other.
      Mapping initial =
          listMappings().stream()
              .max(Comparator.comparingLong(Mapping::getByteCount))
              .filter(largest -> largest.getByteCount() > runtime.totalMemory() / 2)
              .orElseThrow();
      Mapping reserved = new Mapping(initial.start, initial.start + runtime.maxMemory());
      MethodHandle madvise = bindMadvise();
      for (long populatedBytes = 0; ; Thread.sleep(POLL_MILLIS)) {
        long committedBytes = runtime.totalMemory();
        if (committedBytes > populatedBytes) {
          populateMappings(madvise, reserved, isFromEnd);
        }
        populatedBytes = committedBytes;
      }
    } catch (Throwable e) {
      LOG.debug("The heap's pages are allocated at their first use", e);
    }
  }

  /** A call fails on an earlier kernel, or if the heap has shrunk meanwhile. Neither matters. */
  private static void populateMappings(MethodHandle madvise, Mapping reserved, boolean isFromEnd)
      throws Throwable {
    long[] steps =
        listMappings().stream()
            .filter(mapping -> mapping.start >= reserved.start && mapping.end <= reserved.end)
            .flatMapToLong(Mapping::streamSteps)
            .toArray();
    for (int index = 0; index < steps.length; index++) {
      long address = steps[isFromEnd ? steps.length - 1 - index : index];
      int _ = (int) madvise.invokeExact(address, STEP_BYTES, MADV_POPULATE_WRITE);
    }
  }

  private static List<Mapping> listMappings() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1).stream()
        .map(ANONYMOUS_MAPPING::matcher)
        .filter(Matcher::matches)
        .map(match -> new Mapping(parseAddress(match, 1), parseAddress(match, 2)))
        .toList();
  }

  private static long parseAddress(Matcher match, int group) {
    return Long.parseUnsignedLong(Objects.requireNonNull(match.group(group)), 16);
  }

  @SuppressWarnings("restricted") // bin/spillway enables native access.
  private static MethodHandle bindMadvise() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("madvise"),
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }
}
