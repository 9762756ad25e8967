package dev.spillway.engine.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import dev.spillway.engine.spill.Run;
import dev.spillway.engine.spill.SortedEntries;
import dev.spillway.engine.spill.SortedEntries.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a spilled top-k, sorted again by top-k partition and rank.
 *
 * <p>Each key range is ranked by itself, and the groups that it keeps become one run. A group in
 * the top-k of all ranges is in the top-k of its own, so the merge of the runs begins each top-k
 * partition with its result. With a limit of 2, the ranges [a1, a4, b2] and [a2, a3] merge to [a1,
 * a2, a3, a4, b2], from which the reader takes a1, a2 and b2.
 */
public final class RankedRuns {
  private final ViewDefinition view;
  private final Function<GroupTable, ViewFinalizer> createFinalizer;
  private final OmittedGroups omissions;
  private final long rangeBytes;

  /**
   * A key is the top-k partition and the sort key. A value is the former's length, the length of
   * the part of the latter that decides ties, and a group.
   */
  private final SortedEntries entries;

  /** {@code unlistedOmissionCount} is the sum over the candidates that {@code runs} holds. */
  public RankedRuns(
      ViewDefinition view,
      Function<GroupTable, ViewFinalizer> createFinalizer,
      SortedRuns runs,
      long unlistedOmissionCount,
      BlockStore store) {
    this.view = view.getCandidateView();
    this.createFinalizer = createFinalizer;
    omissions = new OmittedGroups(view, unlistedOmissionCount);
    rangeBytes = (long) Run.MAX_OPEN_BLOCK_COUNT * store.blockBytes();
    SortedEntries ranked = SortedEntries.EMPTY;
    for (var ranges = runs.readRanges(); ranges.hasNext(); ) {
      SortedRuns.Range range = ranges.next();
      ViewFinalizer finalizer = createFinalizer.apply(range.table());
      var groups = finalizer.readRankedGroups(range.groups());
      ranked =
          ranked.withRun(
              Iterators.transform(groups, group -> encodeEntry(range.table(), group)), store);
      finalizer.addOmissionsTo(omissions);
    }
    entries = ranked.withLimitedFanIn(store);
  }

  /** Call it once. */
  public RowSource openRows(Partitioning partitioning) {
    return new RangeRowSource(createFinalizer, RangeReader::new, omissions, partitioning);
  }

  private static Entry encodeEntry(GroupTable table, TopKSelector.RankedGroup ranked) {
    byte[] partitionKey = ranked.partitionKey();
    byte[] key = Arrays.copyOf(partitionKey, partitionKey.length + ranked.sortKey().length);
    System.arraycopy(ranked.sortKey(), 0, key, partitionKey.length, ranked.sortKey().length);
    ByteBuffer group = table.encodeCandidates(new int[] {ranked.group()});
    WireWriter value = new WireWriter(2 * Long.BYTES + group.remaining());
    value.writeVarInt(partitionKey.length).writeVarInt(ranked.orderLength());
    return new Entry(key, value.writeRaw(group).toBuffer());
  }

  private final class RangeReader implements Iterator<RangeRowSource.Range> {
    private final Iterator<Entry> unread = entries.readEntries();
    private final TopK topK = view.topK().orElseThrow();

    /** The top-k partition of the previous entry. */
    private ByteBuffer partitionKey = ByteBuffer.allocate(0);

    /** The part of the previous entry's key that it shares with its ties; null before the first. */
    private @Nullable ByteBuffer orderKey;

    private RankCounter ranks = new RankCounter(topK.function());

    @Override
    public boolean hasNext() {
      return unread.hasNext();
    }

    @Override
    public RangeRowSource.Range next() {
      GroupTable table = new GroupTable(view);
      long maxBytes = table.getMemoryBytes() + rangeBytes;
      IntStream.Builder rowNumbers = IntStream.builder();
      while (unread.hasNext() && table.getMemoryBytes() < maxBytes) {
        Entry entry = unread.next();
        WireReader value = new WireReader(entry.value());
        int partitionLength = value.readVarInt();
        ByteBuffer entryPartitionKey = ByteBuffer.wrap(entry.key(), 0, partitionLength);
        ByteBuffer entryOrderKey =
            ByteBuffer.wrap(entry.key(), 0, partitionLength + value.readVarInt());
        if (!entryPartitionKey.equals(partitionKey)) {
          partitionKey = entryPartitionKey;
          ranks = new RankCounter(topK.function());
        }
        int rank = ranks.addGroup(entryOrderKey.equals(orderKey));
        orderKey = entryOrderKey;
        if (rank <= topK.limit()) {
          table.merge(value.readRaw(value.remaining()));
          rowNumbers.add(rank);
        }
      }
      return new RangeRowSource.Range(table, table.listGroups(), rowNumbers.build().toArray());
    }
  }
}
