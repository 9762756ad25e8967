package dev.spillway.log.state;

import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.result.ArchiveContent;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultArchive;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Decides, for one state, which windows to archive so that the index of results fits the heap. A
 * large index is archived early, and its small archives are extended. See
 * journal/bugs/m6-result-index.md.
 */
public final class ArchivePlanner {
  /** While the index is small, subscribers that keep up never read an archive. */
  private static final long MIN_AGE_MILLIS = 30_000;

  private static final long MIN_EARLY_AGE_MILLIS = 1_000;

  /** An archive expires as a whole, so an extended one spans at most this part of the retention. */
  private static final int RETENTION_DIVISOR = 16;

  /**
   * One archive to write. It also holds the content of {@code extendedChunkId}, which it replaces.
   *
   * @param isLinked whether it copies no rows, so that a lost chunk does not stop the archiving
   */
  public record Plan(
      int streamId,
      int historyId,
      ResultHistory history,
      List<PublishedWindows> entries,
      Optional<Long> extendedChunkId,
      boolean isLinked) {
    /** Returns the chunks that {@link #encodeContent} needs. */
    public List<Long> listSourceChunkIds() {
      return Stream.concat(
              extendedChunkId.stream(),
              entries.stream()
                  .filter(_ -> !isLinked)
                  .flatMap(entry -> history.listCopiedChunkIds(entry).stream()))
          .toList();
    }

    /** {@code contentByChunkId} has the copied chunks of the entries, and the extended archive. */
    public ByteBuffer encodeContent(Map<Long, ByteBuffer> contentByChunkId) {
      Map<Long, ByteBuffer> copied = new HashMap<>(contentByChunkId);
      ArchiveContent previous =
          extendedChunkId
              .map(copied::remove)
              .map(ArchiveContent::decode)
              .orElse(ArchiveContent.EMPTY);
      return previous.appendContent(new ArchiveContent(entries, copied), streamId > 0).encode();
    }

    public Command createCommand(ChunkDescriptor chunk) {
      var archive =
          new Command.ArchiveResults(
              streamId,
              historyId,
              history.getKey(entries.getFirst()),
              entries.size(),
              chunk,
              isLinked);
      return extendedChunkId
          .<Command>map(chunkId -> new Command.ExtendArchive(chunkId, archive))
          .orElse(archive);
    }
  }

  private record Candidate(int streamId, int historyId, ResultHistory history) {}

  private final SequencerState state;
  private final long heapBytes;
  private final List<Candidate> candidates = new ArrayList<>();
  private long entryHeapBytes;
  private long totalHeapBytes;

  public ArchivePlanner(SequencerState state, long heapBytes) {
    this.state = state;
    this.heapBytes = heapBytes;
    for (ResultStream stream : state.getResults().getStreams()) {
      stream
          .getHistories()
          .forEach((id, history) -> candidates.add(new Candidate(stream.getId(), id, history)));
    }
    for (Candidate candidate : candidates) {
      entryHeapBytes += candidate.history.getEntryHeapBytes();
      totalHeapBytes += candidate.history.getArchiveHeapBytes();
    }
    totalHeapBytes += entryHeapBytes;
  }

  /** Returns why input must be refused until the index has shrunk. */
  public Optional<String> findRefusalReason() {
    if (entryHeapBytes > heapBytes / 8) {
      return Optional.of(
          "windows are published faster than they are archived, and their index takes %d MiB"
              .formatted(entryHeapBytes >> 20));
    }
    if (totalHeapBytes - entryHeapBytes > heapBytes / 4) {
      return Optional.of(
          "the index of retained results takes %d MiB; lower the retention or raise the heap"
              .formatted(totalHeapBytes >> 20));
    }
    return Optional.empty();
  }

  /** Returns at most {@code maxCount} archives of eligible histories, the largest first. */
  public List<Plan> planArchives(BiPredicate<Integer, ResultHistory> isEligible, long maxCount) {
    return candidates.stream()
        .filter(candidate -> isEligible.test(candidate.historyId, candidate.history))
        .sorted(Comparator.comparingLong(candidate -> -candidate.history.getEntryHeapBytes()))
        .flatMap(candidate -> planArchive(candidate).stream())
        .limit(maxCount)
        .toList();
  }

  private Optional<Plan> planArchive(Candidate candidate) {
    ResultHistory history = candidate.history;
    long nowMillis = state.getTimeMillis();
    boolean isEarly =
        entryHeapBytes > heapBytes / 16
            && history.getEntryHeapBytes() >= heapBytes / 16 / candidates.size();
    List<PublishedWindows> entries =
        isEarly
            ? history.listOldestEntries(nowMillis - MIN_EARLY_AGE_MILLIS)
            : history.listArchivableEntries(nowMillis - MIN_AGE_MILLIS);
    return entries.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Plan(
                candidate.streamId,
                candidate.historyId,
                history,
                entries,
                findExtendedId(history),
                entries.stream()
                    .flatMap(entry -> history.listCopiedChunkIds(entry).stream())
                    .anyMatch(this::isUnreadable)));
  }

  private Optional<Long> findExtendedId(ResultHistory history) {
    if (totalHeapBytes <= heapBytes / 32 || history.getArchives().isEmpty()) {
      return Optional.empty();
    }
    ResultArchive last = history.getArchives().getLast();
    long maxSpanMillis = state.getSettings().retentionMillis() / RETENTION_DIVISOR;
    boolean isExtensible =
        state.getChunks().getLength(last.chunkId()) < ResultHistory.MIN_ARCHIVE_BYTES
            && last.linkedChunkIds().isEmpty()
            && !isUnreadable(last.chunkId())
            && state.getTimeMillis() - last.startMillis() < maxSpanMillis;
    return isExtensible ? Optional.of(last.chunkId()) : Optional.empty();
  }

  private boolean isUnreadable(long chunkId) {
    return state.getChunks().isUnreadable(chunkId, state.getMembership());
  }
}
