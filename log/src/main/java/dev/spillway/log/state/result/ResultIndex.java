package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.migration.Version3Retention;
import dev.spillway.log.state.time.LostHistory;
import dev.spillway.log.state.time.TimeGaps;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import dev.spillway.log.state.window.WindowSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Assigns offsets to published results, finds them again, and deletes them by age and size.
 *
 * <p>The invariant is that an offset is assigned once, in publication order, and never names
 * another row. Each stream has a {@link ResultStream}. A published window is first an
 * <em>entry</em> of its {@link ResultHistory}, may later move into a {@link ResultArchive}, and
 * last <em>expires</em>, which releases its chunks.
 *
 * <p>For example, a partition of a view ends at offset 40, and a window with 3 rows for it is
 * published. The rows get the offsets 40 to 42, and the window gets one offset in {@link
 * #WINDOW_RECEIPTS}.
 */
public final class ResultIndex {
  /** The stream of all tables' dead letters. */
  public static final int DEAD_LETTERS = -1;

  /** The stream that lists the windows of all views, with one offset for each. */
  public static final int WINDOW_RECEIPTS = -2;

  /** Subscribers get at least this long to read a window, however large results are. */
  public static final long MIN_RETENTION_MILLIS = 30_000;

  private static final long MAX_GAP_MILLIS = 3_600_000;
  private static final long MAX_GAP_WINDOW_COUNT = 3_600;

  private final ChunkTable chunks;
  private final NavigableMap<Integer, ResultStream> streams = new TreeMap<>();
  private final RetentionBudget budget = new RetentionBudget();
  private final Version3Retention version3Retention = new Version3Retention();
  private final LostEvents lostEvents = new LostEvents();
  private long deadLetterRecordCount;
  private LostHistory lostHistory = LostHistory.NONE;
  private TimeGaps timeGaps = TimeGaps.NONE;

  public ResultIndex(ChunkTable chunks) {
    this.chunks = chunks;
    createStream(DEAD_LETTERS, 1);
    createStream(WINDOW_RECEIPTS, 1);
  }

  /** Returns the records that published dead letters stand for. One row can stand for a batch. */
  public long getDeadLetterCount() {
    return deadLetterRecordCount;
  }

  public TimeGaps getTimeGaps() {
    return timeGaps;
  }

  public void addTimeGap(long startMillis, long endMillis) {
    timeGaps = timeGaps.withGap(startMillis, endMillis);
  }

  public LostHistory getLostHistory() {
    return lostHistory;
  }

  public LostEvents getLostEvents() {
    return lostEvents;
  }

  public Collection<ResultStream> getStreams() {
    return Collections.unmodifiableCollection(streams.values());
  }

  /** Finds a stream by a view's id, {@link #DEAD_LETTERS} or {@link #WINDOW_RECEIPTS}. */
  public Optional<ResultStream> findStream(int streamId) {
    return Optional.ofNullable(streams.get(streamId));
  }

  /** Returns the latest window of a view, unless it has moved into an archive. */
  public Optional<PublishedWindows> findLatestWindow(int viewId) {
    return findStream(viewId)
        .map(ResultStream::getEntries)
        .filter(entries -> !entries.isEmpty())
        .map(List::getLast);
  }

  public void createStream(int viewId, int partitionCount) {
    streams.put(viewId, new ResultStream(chunks, viewId, partitionCount));
  }

  /**
   * Makes all streams continue above the offsets that a history lost in {@code interval} can have
   * used. {@code eventCount} bounds the offsets that tables have issued since the previous gap.
   */
  public void openGap(
      LostHistory.Interval interval,
      long stopMillis,
      long eventCount,
      IntToLongFunction nextWindowStart) {
    long maxEndOffset = lostHistory.minOffset() + eventCount;
    for (ResultStream stream : streams.values()) {
      for (int partition = 0; partition < stream.getPartitionCount(); partition++) {
        maxEndOffset = Math.max(maxEndOffset, stream.getEndOffset(partition));
      }
    }
    lostHistory = lostHistory.withInterval(interval, maxEndOffset, stopMillis);
    streams.forEach(
        (id, stream) -> stream.addGap(lostHistory, id > 0 ? nextWindowStart.applyAsLong(id) : 0));
  }

  /** A lost history may have had a view with the same name, whose readers must get an error. */
  public void skipLostOffsets(int newViewId) {
    if (!lostHistory.intervals().isEmpty()) {
      getStream(newViewId).addGap(lostHistory, 0);
    }
  }

  /** See {@link RetentionBudget#replaceDisks}. */
  public void resetBudget(int nodeCount) {
    long deadLetterBytes = sumBytes(getStream(DEAD_LETTERS));
    long totalBytes = streams.values().stream().mapToLong(ResultIndex::sumBytes).sum();
    budget.replaceDisks(nodeCount, totalBytes - deadLetterBytes, deadLetterBytes);
  }

  private static long sumBytes(ResultStream stream) {
    return stream.getHistories().values().stream().mapToLong(ResultHistory::getByteCount).sum();
  }

  /** The view's receipts stay until they expire. */
  public void dropStream(int viewId) {
    getStream(viewId)
        .getHistories()
        .values()
        .forEach(history -> chunks.queueReleases(history.streamChunkIds()));
    streams.remove(viewId);
  }

  /**
   * The empty windows of a long gap are published as one. Otherwise a step of a year would cost
   * each view, and each of its subscribers, 31 million receipts and events.
   */
  private boolean isLongGap(OutputProgress output, long lengthMillis, long windowCount) {
    long startMillis = output.getNextWindowStart();
    long gapMillis =
        output.isByArrivalTime()
            ? lengthMillis - timeGaps.computeAgeMillis(startMillis, startMillis + lengthMillis)
            : lengthMillis;
    return gapMillis > MAX_GAP_MILLIS && windowCount > MAX_GAP_WINDOW_COUNT;
  }

  /** Publishes the next window of {@code output}, or its next empty ones if there is no result. */
  public void publish(
      OutputProgress output,
      WindowSummary summary,
      Collection<List<Command.CommitResult>> results,
      long nowMillis,
      BiConsumer<Integer, PublishedWindows> onPublished) {
    boolean isView = output.getId() instanceof OutputId.Rows;
    if (!isView && results.stream().allMatch(result -> result.getFirst().chunk().isEmpty())) {
      return;
    }
    int streamId = isView ? output.getId().definitionId() : DEAD_LETTERS;
    ResultStream stream = getStream(streamId);
    List<PublishedWindows.Part> parts = assignOffsets(stream, output, results);
    long runWindowCount = summary.windowCount();
    long lengthMillis = output.getWindowMillis() * runWindowCount;
    long windowCount = isLongGap(output, lengthMillis, runWindowCount) ? 1 : runWindowCount;
    PublishedWindows entry =
        new PublishedWindows(
            output.getId().encode(),
            output.getName(),
            summary.startMillis(),
            lengthMillis / windowCount,
            windowCount,
            summary.recordCount(),
            summary.deadLetterCount(),
            parts,
            getStream(WINDOW_RECEIPTS).assignOffsets(0, isView ? windowCount : 0),
            nowMillis,
            summary.skippedCount(),
            summary.windowStarts(),
            findLostSpan(output, summary));
    add(entry);
    deadLetterRecordCount += isView ? 0 : summary.deadLetterCount();
    onPublished.accept(streamId, entry);
    if (isView) {
      onPublished.accept(WINDOW_RECEIPTS, entry);
    }
  }

  private Optional<LostHistory.Interval> findLostSpan(
      OutputProgress output, WindowSummary summary) {
    var bounds = new LostHistory.Interval(summary.getWindowStart(), summary.getEndMillis());
    return output
        .getVersion(summary.startMillis())
        .view()
        .flatMap(view -> lostEvents.findSpan(view, lostHistory, bounds));
  }

  /**
   * Returns the part of each partition. A result group lies in one partition, as {@link KeyGroups}
   * describes, unless the version has split its rows by the keys of an earlier one.
   */
  private static List<PublishedWindows.Part> assignOffsets(
      ResultStream stream, OutputProgress output, Collection<List<Command.CommitResult>> results) {
    OutputVersion version = output.getVersion(output.getNextWindowStart());
    LongFunction<List<String>> getJoinedTables =
        output.getPendingWindows().get(output.getNextWindowStart())
                instanceof DeadLetterWindow window
            ? window::getJoinedTableNames
            : _ -> List.of();
    int partitionCount = stream.getPartitionCount();
    ToIntFunction<ResultHeader> getIndex =
        version.partitionKeys().isEmpty() ? ResultHeader::group : ResultHeader::partition;
    Map<Integer, List<Command.CommitResult>> chunksByPartition =
        results.stream()
            .flatMap(List::stream)
            .collect(
                Collectors.groupingBy(
                    chunk -> getIndex.applyAsInt(chunk.header()) % partitionCount));
    List<PublishedWindows.Part> parts = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      parts.add(
          assignOffsets(
              stream,
              partition,
              chunksByPartition.getOrDefault(partition, List.of()),
              getJoinedTables));
    }
    return List.copyOf(parts);
  }

  private static PublishedWindows.Part assignOffsets(
      ResultStream stream,
      int partition,
      List<Command.CommitResult> commands,
      LongFunction<List<String>> getJoinedTables) {
    long baseOffset = stream.getEndOffset(partition);
    List<PublishedWindows.Chunk> chunks = new ArrayList<>();
    for (Command.CommitResult command : commands) {
      int rowCount = command.header().rowCount();
      command
          .chunk()
          .ifPresent(
              chunk ->
                  chunks.add(
                      new PublishedWindows.Chunk(
                          stream.assignOffsets(partition, rowCount),
                          rowCount,
                          chunk.chunkId(),
                          getJoinedTables.apply(chunk.chunkId()))));
    }
    return new PublishedWindows.Part(baseOffset, List.copyOf(chunks));
  }

  /** Returns the size limit of all results, counting one copy of each. */
  public long computeTotalBytes(ClusterSettings settings, Membership membership) {
    return budget.computeTotalBytes(settings, membership);
  }

  /** Returns the size up to which {@code history} can grow if the others keep theirs. */
  public long computeLimitBytes(long totalBytes, int streamId, ResultHistory history) {
    return computeFairBytes(
        totalBytes,
        streamId == DEAD_LETTERS,
        other -> other.equals(history) ? Long.MAX_VALUE : other.getByteCount());
  }

  private long computeFairBytes(
      long totalBytes, boolean isDeadLetters, ToLongFunction<ResultHistory> size) {
    List<ResultHistory> histories = new ArrayList<>();
    for (ResultStream stream : streams.values()) {
      if ((stream.getId() == DEAD_LETTERS) == isDeadLetters) {
        histories.addAll(stream.getHistories().values());
      }
    }
    long[] sizes = new long[histories.size()];
    Arrays.setAll(sizes, index -> size.applyAsLong(histories.get(index)));
    return RetentionBudget.computeFairBytes(
        RetentionBudget.computePartBytes(totalBytes, isDeadLetters), sizes);
  }

  public void updateBudget(ClusterSettings settings, Membership membership, int entryVersion) {
    budget.updateFloor(settings, membership, entryVersion);
  }

  /** Returns the size of the smallest disk, or the highest long if none is known. */
  public long getMinDiskBytes() {
    return budget.getMinDiskBytes();
  }

  public void setDiskBytes(int nodeId, long byteCount) {
    budget.setDiskBytes(nodeId, byteCount);
  }

  public boolean extendArchive(Command.ExtendArchive command) {
    ResultStream stream = streams.get(command.archive().streamId());
    if (stream == null) {
      return false;
    }
    ResultHistory history = stream.getHistories().get(command.archive().historyId());
    return history != null && history.extendArchive(command, stream.getPartitionCount());
  }

  public boolean archiveEntries(Command.ArchiveResults command) {
    ResultStream stream = streams.get(command.streamId());
    if (stream == null) {
      return false;
    }
    ResultHistory history = stream.getHistories().get(command.historyId());
    return history != null && history.archiveEntries(command, stream.getPartitionCount());
  }

  /**
   * Deletes windows that are too old at {@code expiryMillis}, or that exceed their budget. It stops
   * once it has released {@code maxChunkCount} chunks, and the next entry continues.
   */
  public void expire(
      ClusterSettings settings,
      Membership membership,
      long expiryMillis,
      long nowMillis,
      int maxChunkCount) {
    long endReleaseCount = chunks.getReleaseCount() + maxChunkCount;
    version3Retention.clear();
    long totalBytes =
        budget.isLimitUnknown() ? Long.MAX_VALUE : computeTotalBytes(settings, membership);
    long viewBytes = computeFairBytes(totalBytes, false, ResultHistory::getByteCount);
    long deadLetterBytes = computeFairBytes(totalBytes, true, ResultHistory::getByteCount);
    for (ResultStream stream : streams.values()) {
      long maxBytes = stream.getId() == DEAD_LETTERS ? deadLetterBytes : viewBytes;
      stream.expireWhile(
          nowMillis,
          history -> {
            if (chunks.getReleaseCount() >= endReleaseCount) {
              return false;
            }
            long publishedMillis = history.findFirstPublishedMillis().orElseThrow();
            return timeGaps.computeAgeMillis(publishedMillis, expiryMillis)
                    > settings.retentionMillis()
                || (history.getByteCount() > maxBytes
                    && timeGaps.computeAgeMillis(publishedMillis, nowMillis)
                        > MIN_RETENTION_MILLIS);
          });
    }
  }

  public void expireAsVersion3(ClusterSettings settings, long expiryMillis, long nowMillis) {
    deadLetterRecordCount = getStream(DEAD_LETTERS).getEndOffset(0);
    long maxBytes =
        settings.retentionBytes() == ClusterSettings.RETENTION_BYTES_FROM_DISKS
            ? ClusterSettings.INITIAL_RETENTION_BYTES
            : settings.retentionBytes();
    for (int outputId :
        version3Retention.removeExpired(
            settings.retentionMillis(), maxBytes, expiryMillis, nowMillis)) {
      getStreamsOf(outputId).forEach(stream -> stream.deleteFirst(outputId));
    }
  }

  private void add(PublishedWindows entry) {
    long byteCount = entry.listChunkIds().stream().mapToLong(chunks::getLength).sum();
    version3Retention.add(
        entry.outputId(), entry.publishedMillis(), entry.parts().size(), byteCount);
    getStreamsOf(entry.outputId()).forEach(stream -> stream.add(entry));
  }

  private List<ResultStream> getStreamsOf(int outputId) {
    if (OutputId.isDeadLetters(outputId)) {
      return List.of(getStream(DEAD_LETTERS));
    }
    ResultStream view = streams.get(outputId);
    ResultStream receipts = getStream(WINDOW_RECEIPTS);
    return view == null ? List.of(receipts) : List.of(receipts, view);
  }

  private ResultStream getStream(int streamId) {
    return findStream(streamId).orElseThrow();
  }

  public void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      ResultStream stream = ResultStream.readFrom(chunks, reader);
      streams.put(stream.getId(), stream);
    }
    if (reader.getVersion() > 3) {
      budget.restore(reader);
      version3Retention.restore(reader);
      deadLetterRecordCount = reader.readVarLong();
      if (reader.getVersion() > 8) {
        lostHistory = LostHistory.readFrom(reader);
        timeGaps = TimeGaps.readFrom(reader);
      }
      if (reader.getVersion() > 9) {
        lostEvents.restore(reader);
      }
      return;
    }
    deadLetterRecordCount = getStream(DEAD_LETTERS).getEndOffset(0);
    for (PublishedWindows entry : reader.readList(PublishedWindows::readFrom)) {
      add(entry);
      if (OutputId.isRows(entry.outputId()) && !streams.containsKey(entry.outputId())) {
        entry.listChunkIds().forEach(chunks::release);
      }
    }
  }

  public void writeTo(WireWriter writer) {
    budget.writeTo(writer.writeList(streams.values(), ResultStream::writeTo));
    version3Retention.writeTo(writer);
    lostHistory.writeTo(writer.writeVarLong(deadLetterRecordCount));
    timeGaps.writeTo(writer);
    if (writer.getVersion() > 9) {
      lostEvents.writeTo(writer);
    }
  }
}
