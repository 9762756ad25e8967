package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.collection.SortedQueue;
import dev.spillway.log.state.command.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The retained windows of one view, of one table's dead letters, or of the receipts: first the
 * archives, then the entries that are not archived yet. It is the unit of retention.
 */
public final class ResultHistory {
  /** An archive ends once it has copied this much. A larger window is linked instead. */
  static final int ARCHIVE_BYTES = 1 << 20;

  /** An archive also ends once it replaces this many entries and chunks. */
  static final int ARCHIVE_ITEM_COUNT = 1024;

  /** An archive counts with at least this size, so that the size limit also bounds the index. */
  public static final int MIN_ARCHIVE_BYTES = 256 << 10;

  /** An entry counts with this size, in addition to its rows. */
  private static final int ENTRY_BYTES = 64;

  // Estimates for a voter, which has two copies of the state, and the index of its chunk store.
  private static final long ENTRY_HEAP_BYTES = 300;
  private static final long PARTITION_HEAP_BYTES = 120;
  private static final long CHUNK_HEAP_BYTES = 600;

  /** An early archive ends once it frees this much heap. */
  private static final long EARLY_ARCHIVE_HEAP_BYTES = 4 << 20;

  private final ChunkTable chunks;
  private final boolean isReceipts;
  private final SortedQueue<ResultArchive> archives = new SortedQueue<>();
  private final SortedQueue<PublishedWindows> entries = new SortedQueue<>();
  private String name = "";

  private long byteCount;

  /** What archiving all entries would replace, and copy. */
  private long archivableItemCount;

  private long archivableBytes;
  private long entryHeapBytes;
  private long archiveHeapBytes;

  /** The receipts list the entries of all views, but do not retain their rows. */
  ResultHistory(ChunkTable chunks, boolean isReceipts) {
    this.chunks = chunks;
    this.isReceipts = isReceipts;
  }

  /** Returns the name of the view or table of the latest entry. */
  public String getName() {
    return name;
  }

  /** Returns the size that counts toward the retention limit. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns a number that no other entry of this history has had. */
  public long getKey(PublishedWindows entry) {
    return isReceipts ? entry.receiptOffset() : entry.startMillis();
  }

  /** Returns a view that is valid until the next sequencer entry, as the other lists are. */
  public List<ResultArchive> getArchives() {
    return archives.asList();
  }

  /**
   * Returns the archives from the first that meets {@code condition}, which all later ones must.
   */
  public List<ResultArchive> getArchivesFrom(Predicate<ResultArchive> condition) {
    return archives.getFrom(condition);
  }

  /** Returns the entries that are not archived. */
  public List<PublishedWindows> getEntries() {
    return entries.asList();
  }

  /** As {@link #getArchivesFrom}, for {@link #getEntries}. */
  public List<PublishedWindows> getEntriesFrom(Predicate<PublishedWindows> condition) {
    return entries.getFrom(condition);
  }

  /** Returns the start of the oldest retained window. */
  public Optional<Long> findStartMillis() {
    return findFirst(ResultArchive::startMillis, PublishedWindows::startMillis);
  }

  /** Returns the end of a view's latest retained window. */
  public Optional<Long> findEndMillis() {
    if (!getEntries().isEmpty()) {
      return Optional.of(getEntries().getLast().getEndMillis());
    }
    return getArchives().reversed().stream().findFirst().map(ResultArchive::endMillis);
  }

  Optional<Long> findStartOffset(int partition) {
    return findFirst(
        archive -> archive.baseOffsets().get(partition),
        entry -> entry.getBaseOffset(isReceipts, partition));
  }

  /** Returns the time from which the age of the next deletion counts. */
  Optional<Long> findFirstPublishedMillis() {
    return findFirst(ResultArchive::publishedMillis, PublishedWindows::publishedMillis);
  }

  /** Returns the time from which the age of the first row at or after {@code offset} counts. */
  public Optional<Long> findPublishedMillis(int partition, long offset) {
    return getArchivesFrom(archive -> archive.endOffsets().get(partition) > offset).stream()
        .findFirst()
        .map(ResultArchive::publishedMillis)
        .or(
            () ->
                getEntriesFrom(entry -> entry.getEndOffset(isReceipts, partition) > offset).stream()
                    .findFirst()
                    .map(PublishedWindows::publishedMillis));
  }

  private Optional<Long> findFirst(
      Function<ResultArchive, Long> archiveValue, Function<PublishedWindows, Long> entryValue) {
    ResultArchive archive = archives.peekFirst();
    return archive == null
        ? Optional.ofNullable(entries.peekFirst()).map(entryValue)
        : Optional.of(archiveValue.apply(archive));
  }

  /**
   * Returns the entries of the next archive, or none if those that were published before {@code
   * timeMillis} do not fill one.
   */
  public List<PublishedWindows> listArchivableEntries(long timeMillis) {
    if (!fillsArchive(archivableItemCount, archivableBytes)) {
      return List.of();
    }
    List<PublishedWindows> selected = new ArrayList<>();
    long itemCount = 0;
    long copiedBytes = 0;
    for (PublishedWindows entry : getEntries()) {
      if (entry.publishedMillis() >= timeMillis) {
        break;
      }
      selected.add(entry);
      List<Long> copiedIds = listCopiedChunkIds(entry);
      itemCount += 1 + copiedIds.size();
      copiedBytes += sumLengths(copiedIds);
      if (fillsArchive(itemCount, copiedBytes)) {
        return selected;
      }
    }
    return List.of();
  }

  /** As {@link #listArchivableEntries}, but the entries need not fill an archive. */
  public List<PublishedWindows> listOldestEntries(long timeMillis) {
    List<PublishedWindows> selected = new ArrayList<>();
    long heapBytes = 0;
    long copiedBytes = 0;
    for (PublishedWindows entry : getEntries()) {
      if (entry.publishedMillis() >= timeMillis
          || heapBytes >= EARLY_ARCHIVE_HEAP_BYTES
          || copiedBytes >= ARCHIVE_BYTES) {
        break;
      }
      selected.add(entry);
      heapBytes += estimateHeapBytes(entry);
      copiedBytes += sumLengths(listCopiedChunkIds(entry));
    }
    return selected;
  }

  public long getEntryHeapBytes() {
    return entryHeapBytes;
  }

  public long getArchiveHeapBytes() {
    return archiveHeapBytes;
  }

  private long estimateHeapBytes(PublishedWindows entry) {
    return estimateHeapBytes(entry.parts().size(), listChunkIds(entry).size());
  }

  private static long estimateHeapBytes(ResultArchive archive) {
    return estimateHeapBytes(archive.baseOffsets().size(), 1 + archive.linkedChunkIds().size());
  }

  private static long estimateHeapBytes(int partitionCount, int chunkCount) {
    return ENTRY_HEAP_BYTES + partitionCount * PARTITION_HEAP_BYTES + chunkCount * CHUNK_HEAP_BYTES;
  }

  private static boolean fillsArchive(long itemCount, long copiedBytes) {
    return itemCount >= ARCHIVE_ITEM_COUNT || copiedBytes >= ARCHIVE_BYTES;
  }

  /** Returns the chunks of {@code entry} that its archive must contain. */
  public List<Long> listCopiedChunkIds(PublishedWindows entry) {
    List<Long> chunkIds = listChunkIds(entry);
    return sumLengths(chunkIds) <= ARCHIVE_BYTES ? chunkIds : List.of();
  }

  void add(PublishedWindows entry) {
    name = entry.outputName();
    entries.add(entry);
    updateCounts(entry, 1);
  }

  /** Replaces the first entries with an archive, unless those have changed since they were read. */
  boolean archiveEntries(Command.ArchiveResults command, int partitionCount) {
    if (command.entryCount() < 1
        || command.entryCount() > getEntries().size()
        || command.firstEntryKey() != getKey(getEntries().getFirst())) {
      return false;
    }
    List<PublishedWindows> archived = List.copyOf(getEntries().subList(0, command.entryCount()));
    List<Long> linkedIds = new ArrayList<>();
    for (PublishedWindows entry : archived) {
      List<Long> copiedIds = command.isLinked() ? List.of() : listCopiedChunkIds(entry);
      removeFirstEntry();
      if (copiedIds.isEmpty()) {
        linkedIds.addAll(listChunkIds(entry));
      }
      copiedIds.forEach(chunks::release);
    }
    chunks.add(command.chunk(), 1);
    PublishedWindows first = archived.getFirst();
    PublishedWindows last = archived.getLast();
    addArchive(
        new ResultArchive(
            command.chunk().chunkId(),
            List.copyOf(linkedIds),
            first.startMillis(),
            archived.stream().mapToLong(PublishedWindows::getEndMillis).max().orElseThrow(),
            IntStream.range(0, partitionCount)
                .mapToObj(partition -> first.getBaseOffset(isReceipts, partition))
                .toList(),
            IntStream.range(0, partitionCount)
                .mapToObj(partition -> last.getEndOffset(isReceipts, partition))
                .toList(),
            last.publishedMillis(),
            !isReceipts && archived.stream().anyMatch(PublishedWindows::hasJoinedTables)
                ? DeletedRows.computeEndOffsets(archived)
                : Map.of()));
    return true;
  }

  boolean extendArchive(Command.ExtendArchive command, int partitionCount) {
    if (getArchives().isEmpty()
        || getArchives().getLast().chunkId() != command.previousChunkId()
        || !archiveEntries(command.archive(), partitionCount)) {
      return false;
    }
    ResultArchive added = archives.removeLast();
    ResultArchive previous = archives.removeLast();
    updateCounts(added, -1);
    updateCounts(previous, -1);
    chunks.release(previous.chunkId());
    addArchive(added.prependArchive(previous, name));
    return true;
  }

  /** Deletes the oldest archive or entry, and returns the offset past it in partition 0. */
  long deleteFirst() {
    if (archives.peekFirst() == null) {
      PublishedWindows entry = removeFirstEntry();
      listChunkIds(entry).forEach(chunks::release);
      return entry.getEndOffset(isReceipts, 0);
    }
    ResultArchive archive = archives.removeFirst();
    updateCounts(archive, -1);
    chunks.release(archive.chunkId());
    archive.linkedChunkIds().forEach(chunks::release);
    return archive.endOffsets().getFirst();
  }

  public Stream<Long> streamChunkIds() {
    return Stream.of(
            getArchives().stream().map(ResultArchive::chunkId),
            getArchives().stream().flatMap(archive -> archive.linkedChunkIds().stream()),
            getEntries().stream().flatMap(entry -> listChunkIds(entry).stream()))
        .flatMap(Function.identity());
  }

  boolean isEmpty() {
    return archives.peekFirst() == null && entries.peekFirst() == null;
  }

  private PublishedWindows removeFirstEntry() {
    PublishedWindows entry = entries.removeFirst();

    updateCounts(entry, -1);
    return entry;
  }

  private void updateCounts(PublishedWindows entry, int sign) {
    List<Long> copiedIds = listCopiedChunkIds(entry);
    byteCount += sign * (ENTRY_BYTES + sumLengths(listChunkIds(entry)));
    archivableItemCount += sign * (1L + copiedIds.size());
    archivableBytes += sign * sumLengths(copiedIds);
    entryHeapBytes += sign * estimateHeapBytes(entry);
  }

  private void updateCounts(ResultArchive archive, int sign) {
    byteCount += sign * computeByteCount(archive);
    archiveHeapBytes += sign * estimateHeapBytes(archive);
  }

  private void addArchive(ResultArchive archive) {
    archives.add(archive);
    updateCounts(archive, 1);
  }

  private long computeByteCount(ResultArchive archive) {
    return Math.max(
        MIN_ARCHIVE_BYTES,
        chunks.getLength(archive.chunkId()) + sumLengths(archive.linkedChunkIds()));
  }

  private List<Long> listChunkIds(PublishedWindows entry) {
    return isReceipts ? List.of() : entry.listChunkIds();
  }

  private long sumLengths(List<Long> chunkIds) {
    return chunkIds.stream().mapToLong(chunks::getLength).sum();
  }

  void restore(WireReader reader) {

    reader.readList(ResultArchive::readFrom).forEach(this::addArchive);
    reader.readList(PublishedWindows::readFrom).forEach(this::add);
    name = reader.readString();
  }

  void writeTo(WireWriter writer) {
    writer.writeList(getArchives(), ResultArchive::writeTo);
    writer.writeList(getEntries(), PublishedWindows::writeTo).writeString(name);
  }
}
