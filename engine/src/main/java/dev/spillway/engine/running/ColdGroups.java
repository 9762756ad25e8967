package dev.spillway.engine.running;

import dev.spillway.codec.WireReader;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The earlier input of a shard's rarely used groups, on disk, where it can be found by key. It
 * takes two to three bytes of memory per group. New input never goes here: a group's aggregates are
 * those of its shard's table, merged with what this object has for its key.
 *
 * <p>Each value of the run is an entry of a {@link StepLog} with one group. A HOP also keeps its
 * entries in a log, which says which keys change when a step expires. Their values stay in the run
 * until it is next rewritten, and are skipped until then.
 */
final class ColdGroups {
  private final ViewDefinition view;
  private final boolean isSliding;
  private HashRun run = new HashRun(0);
  private StepLog log = new StepLog();
  private long firstStep = Long.MIN_VALUE;

  ColdGroups(ViewDefinition view) {
    this.view = view;
    isSliding = view.window().kind() == Window.Kind.HOP;
  }

  /** The high bits of a key's hash select its shard, so the low ones identify it in there. */
  static int computeHash(GroupTable table, int group) {
    return (int) table.computeKeyHash(group);
  }

  boolean isEmpty() {
    return run.getHashCount() == 0;
  }

  /** Returns the number of groups when the run was written. */
  int getGroupCount() {
    return run.getHashCount();
  }

  long getMemoryBytes() {
    return isEmpty() ? 0 : run.getMemoryBytes() + log.getMemoryBytes();
  }

  long getContentBytes() {
    return run.getContentBytes();
  }

  /** Returns the entries of a HOP in the order of their steps. */
  StepLog getLog() {
    return log;
  }

  /** Merges the input of the keys of {@code table} into it, and returns the groups that had any. */
  BitSet mergeInto(GroupTable table) {
    BitSet foundGroups = new BitSet();
    run.findValues(
        listHashes(table),
        value ->
            readValue(
                value,
                groups -> Arrays.stream(table.mergeGroups(groups)).forEach(foundGroups::set)));
    return foundGroups;
  }

  /** Passes all input to {@code consumer}, as arguments of {@link GroupTable#merge}. */
  void readGroups(Consumer<ByteBuffer> consumer) {
    if (isSliding) {
      log.readEntries().forEachRemaining(entry -> consumer.accept(entry.groups()));
    } else {
      run.readEntries().forEachRemaining(entry -> readValue(entry.value(), consumer));
    }
  }

  /** Removes the steps before {@code newFirstStep}, and passes their groups to {@code consumer}. */
  void expireSteps(long newFirstStep, Consumer<ByteBuffer> consumer) {
    firstStep = newFirstStep;
    log.removeBefore(newFirstStep, (groups, _) -> consumer.accept(groups));
    if (log.isEmpty() && !isEmpty()) {
      clear();
    }
  }

  /**
   * Rewrites the run with the {@code added} input. If {@code store} throws, nothing changes.
   *
   * @param keptKeys the groups that stay in memory. Unless the window is a HOP, their earlier input
   *     leaves the run, so that steps need not read it
   * @return that input, as arguments of {@link GroupTable#merge}
   */
  List<ByteBuffer> addInput(ColdInput added, GroupTable keptKeys, BlockStore store) {
    HashRun newRun = new HashRun(run.getHashCount() + added.getEntryCount());
    StepLog newLog = new StepLog();
    List<ByteBuffer> removed = new ArrayList<>();
    int[] keptHashes = isSliding ? new int[0] : listHashes(keptKeys);
    try {
      newLog.appendAll(StepLog.mergeEntries(log.readEntries(), added.readSteps()), store);
      Iterator<HashRun.Entry> entries =
          Iterators.mergeSorted(
              run.readEntries(),
              added.readSortedEntries(),
              (left, right) -> Integer.compare(left.hash(), right.hash()));
      for (HashRun.Entry next = Iterators.poll(entries); next != null; ) {
        int hash = next.hash();
        List<ByteBuffer> values = new ArrayList<>(1);
        for (; next != null && next.hash() == hash; next = Iterators.poll(entries)) {
          if (StepLog.Entry.readFrom(new WireReader(next.value())).step() >= firstStep) {
            values.add(next.value());
          }
        }
        if (Arrays.binarySearch(keptHashes, hash) >= 0) {
          values.forEach(value -> readValue(value, removed::add));
        } else if (!values.isEmpty()) {
          newRun.append(
              hash, isSliding || values.size() == 1 ? values : mergeValues(values), store);
        }
      }
      newRun.flush(store);
    } catch (RuntimeException e) {
      newRun.releasePages();
      newLog.clear();
      throw e;
    }
    clear();
    run = newRun;
    log = newLog;
    return removed;
  }

  void clear() {
    run.releasePages();
    run = new HashRun(0);
    log.clear();
  }

  private List<ByteBuffer> mergeValues(List<ByteBuffer> values) {
    GroupTable table = new GroupTable(view);
    values.forEach(value -> readValue(value, table::merge));
    return List.of(new StepLog.Entry(table.encodeGroups(table.listGroups()), 0).encode());
  }

  private void readValue(ByteBuffer value, Consumer<ByteBuffer> consumer) {
    StepLog.Entry entry = StepLog.Entry.readFrom(new WireReader(value));
    if (entry.step() >= firstStep) {
      consumer.accept(entry.groups());
    }
  }

  private static int[] listHashes(GroupTable table) {
    return Arrays.stream(table.listGroups())
        .map(group -> computeHash(table, group))
        .sorted()
        .toArray();
  }
}
