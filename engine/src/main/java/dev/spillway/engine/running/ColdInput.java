package dev.spillway.engine.running;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.RunningTable;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/** Collects input on its way from a table to {@link ColdGroups}, in both orders that it needs. */
final class ColdInput {
  private final ViewDefinition view;
  private final StepLog log = new StepLog();
  private final WireWriter values = new WireWriter();

  /** Each is the hash of a value, followed by its offset in {@link #values}. */
  private final LongStream.Builder addresses = LongStream.builder();

  private int entryCount;

  ColdInput(ViewDefinition view) {
    this.view = view;
  }

  int getEntryCount() {
    return entryCount;
  }

  /**
   * Takes the input of the groups of {@code table} that are not {@code hotGroups}, and returns the
   * rest. {@code entries} must be the input of that table, in the order of its steps.
   */
  StepLog splitEntries(Iterator<StepLog.Entry> entries, RunningTable table, BitSet hotGroups) {
    StepLog hotInput = new StepLog();
    while (entries.hasNext()) {
      StepLog.Entry entry = entries.next();
      GroupTable part = new GroupTable(view);
      int[] partGroups = part.mergeGroups(entry.groups());
      int[] tableGroups = table.addKeys(entry.groups());
      IntPredicate isHot = group -> hotGroups.get(tableGroups[group]);
      int[] hotPart = Arrays.stream(partGroups).filter(isHot).toArray();
      if (hotPart.length > 0) {
        hotInput.append(part.encodeGroups(hotPart), entry.step());
      }
      addGroups(part, Arrays.stream(partGroups).filter(isHot.negate()).toArray(), entry.step());
    }
    return hotInput;
  }

  private void addGroups(GroupTable table, int[] groups, long step) {
    if (view.window().kind() == Window.Kind.HOP && groups.length > 0) {
      log.append(table.encodeGroups(groups), step);
    }
    for (int group : groups) {
      addresses.add((long) ColdGroups.computeHash(table, group) << Integer.SIZE | values.size());
      values.writeBytes(new StepLog.Entry(table.encodeGroups(new int[] {group}), step).encode());
    }
    entryCount += groups.length;
  }

  /** Returns the input of a HOP by step, and otherwise nothing. */
  Iterator<StepLog.Entry> readSteps() {
    return log.readEntries();
  }

  /** Returns the input by hash. Call it once. */
  Iterator<HashRun.Entry> readSortedEntries() {
    ByteBuffer bytes = values.toBuffer();
    return Iterators.transform(
        addresses.build().sorted().iterator(),
        address ->
            new HashRun.Entry(
                (int) (address >> Integer.SIZE),
                new WireReader(bytes.position(address.intValue())).readBuffer()));
  }
}
