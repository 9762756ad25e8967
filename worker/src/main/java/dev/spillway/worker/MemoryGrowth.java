package dev.spillway.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Detects that this process has taken nearly all the memory that its host or cgroup had left. */
final class MemoryGrowth {
  /** Less growth is no evidence, because other processes may have caused the shortage. */
  private static final long MIN_GROWTH_BYTES = 256 << 20;

  /** Memory is exhausted once the growth exceeds the remaining memory by this factor. */
  private static final int EXHAUSTION_FACTOR = 8;

  private final Path procDirectory;
  private final Path cgroupRoot;
  private long baselineBytes = Long.MAX_VALUE;

  /** Reads the kernel's files below {@code rootDirectory}. */
  MemoryGrowth(Path rootDirectory) {
    procDirectory = rootDirectory.resolve("proc");
    cgroupRoot = rootDirectory.resolve("sys/fs/cgroup");
  }

  void resetBaseline() {
    baselineBytes = readResidentBytes().orElse(Long.MAX_VALUE);
  }

  /** Describes the exhaustion, if the growth since {@link #resetBaseline} has caused one. */
  Optional<String> findExhaustion() {
    long growthBytes = readResidentBytes().orElse(0L) - baselineBytes;
    if (growthBytes < MIN_GROWTH_BYTES) {
      return Optional.empty();
    }
    long availableBytes = readAvailableBytes();
    return availableBytes > growthBytes / EXHAUSTION_FACTOR
        ? Optional.empty()
        : Optional.of(
            "the evaluation took %d MiB of memory, and only %d MiB remained"
                .formatted(growthBytes >> 20, availableBytes >> 20));
  }

  private Optional<Long> readResidentBytes() {
    return readByteCount(procDirectory.resolve("self/status"), "RssAnon:");
  }

  /** Returns the minimum over the host and all enclosing cgroups of version 2. */
  private long readAvailableBytes() {
    Path hostFile = procDirectory.resolve("meminfo");
    long swapBytes = readByteCount(hostFile, "SwapFree:").orElse(0L);
    long availableBytes =
        readByteCount(hostFile, "MemAvailable:")
            .map(bytes -> bytes + swapBytes)
            .orElse(Long.MAX_VALUE);
    String ownCgroup = readValue(procDirectory.resolve("self/cgroup"), "0::/").orElse("");
    for (Path cgroup = cgroupRoot.resolve(ownCgroup);
        cgroup != null && cgroup.startsWith(cgroupRoot);
        cgroup = cgroup.getParent()) {
      Optional<Long> limitBytes = readByteCount(cgroup.resolve("memory.max"), "");
      if (limitBytes.isPresent()) {
        availableBytes =
            Math.min(availableBytes, limitBytes.get() - readUnreclaimableBytes(cgroup));
      }
    }
    return availableBytes;
  }

  private static long readUnreclaimableBytes(Path cgroup) {
    return Stream.of("anon ", "shmem ", "pagetables ", "slab_unreclaimable ", "sock ")
        .mapToLong(prefix -> readByteCount(cgroup.resolve("memory.stat"), prefix).orElse(0L))
        .sum();
  }

  private static Optional<Long> readByteCount(Path file, String prefix) {
    return readValue(file, prefix)
        .filter(value -> !value.equals("max"))
        .map(value -> Long.parseLong(value.replace(" kB", "")) << (value.endsWith(" kB") ? 10 : 0));
  }

  /** Returns the rest of the first line with {@code prefix}, if {@code file} is readable. */
  private static Optional<String> readValue(Path file, String prefix) {
    try {
      return Files.readAllLines(file).stream()
          .filter(line -> line.startsWith(prefix))
          .findFirst()
          .map(line -> line.substring(prefix.length()).strip());
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
