package dev.spillway.engine.eventtime;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.eventtime.EventTimes.StepCount;
import dev.spillway.engine.spill.Iterators;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The counts of steps, in time order. A load of history has millions of steps, so they are
 * delta-encoded in immutable pages, at about 5 bytes each. Not thread-safe.
 */
public final class StepCounts extends AbstractCollection<StepCount> {
  private static final int MAX_PAGE_STEP_COUNT = 128;

  /** The steps that {@link #mergeAll} merges into a page at once. */
  private static final int MAX_BATCH_SIZE = 16 * MAX_PAGE_STEP_COUNT;

  /** A time of this century takes this many bytes, and a delta at least one. */
  private static final int START_BYTES = 6;

  /** By the start of their first step. */
  private final NavigableMap<Long, Page> pages = new TreeMap<>();

  private int stepCount;

  /** At least one step. */
  private static final class Page implements Iterable<StepCount> {
    final int stepCount;
    final byte[] bytes;

    Page(List<StepCount> steps) {
      stepCount = steps.size();
      WireWriter writer = new WireWriter();
      long previousMillis = 0;
      for (StepCount step : steps) {
        writer.writeVarLong(step.startMillis() - previousMillis);
        writer.writeVarLong(step.recordCount()).writeVarLong(step.deadLetterCount());
        previousMillis = step.startMillis();
      }
      bytes = writer.toArray();
    }

    @Override
    public Iterator<StepCount> iterator() {
      WireReader reader = new WireReader(bytes);
      return new Iterator<>() {
        private long startMillis;

        @Override
        public boolean hasNext() {
          return reader.remaining() > 0;
        }

        @Override
        public StepCount next() {
          if (!hasNext()) {
            throw new NoSuchElementException();
          }
          startMillis += reader.readVarLong();
          return new StepCount(startMillis, reader.readVarLong(), reader.readVarLong());
        }
      };
    }
  }

  /** Returns the sums of {@code steps} by their start. */
  public static StepCounts of(Iterable<StepCount> steps) {
    StepCounts counts = new StepCounts();
    counts.mergeAll(steps);
    return counts;
  }

  /** Returns a copy that shares the pages. */
  public StepCounts copy() {
    StepCounts copy = new StepCounts();
    copy.pages.putAll(pages);
    copy.stepCount = stepCount;
    return copy;
  }

  @Override
  public int size() {
    return stepCount;
  }

  @Override
  public Iterator<StepCount> iterator() {
    return Iterators.flatten(pages.values().iterator(), Page::iterator);
  }

  /** Returns the first step that starts at or after {@code minMillis}. */
  public Optional<StepCount> findFirstFrom(long minMillis) {
    for (Page page : pages.tailMap(getPageKey(minMillis)).values()) {
      for (StepCount step : page) {
        if (step.startMillis() >= minMillis) {
          return Optional.of(step);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns how many steps start before {@code endMillis}, but at most {@code maxCount}. */
  public int countBefore(long endMillis, int maxCount) {
    long lastKey = getPageKey(endMillis);
    int count = 0;
    for (Map.Entry<Long, Page> entry : pages.headMap(endMillis).entrySet()) {
      if (entry.getKey() < lastKey) {
        count += entry.getValue().stepCount;
      } else {
        for (StepCount step : entry.getValue()) {
          count += step.startMillis() < endMillis ? 1 : 0;
        }
      }
      if (count >= maxCount) {
        return maxCount;
      }
    }
    return count;
  }

  /** Adds each of {@code steps} to the step with its start. It is fastest if they ascend. */
  public void mergeAll(Iterable<StepCount> steps) {
    List<StepCount> batch = new ArrayList<>();
    long pageKey = 0;
    long nextPageKey = 0;
    for (StepCount step : steps) {
      long startMillis = step.startMillis();
      if (batch.isEmpty()
          || batch.size() == MAX_BATCH_SIZE
          || startMillis < batch.getLast().startMillis()
          || startMillis >= nextPageKey) {
        mergeIntoPage(pageKey, batch);
        batch.clear();
        pageKey = getPageKey(startMillis);
        nextPageKey = Objects.requireNonNullElse(pages.higherKey(pageKey), Long.MAX_VALUE);
      }
      batch.add(step);
    }
    mergeIntoPage(pageKey, batch);
  }

  /** Removes the steps that start from {@code startMillis} and before {@code endMillis}. */
  public void removeRange(long startMillis, long endMillis) {
    long firstKey = getPageKey(startMillis);
    if (firstKey >= endMillis) {
      return;
    }
    for (long key : List.copyOf(pages.subMap(firstKey, endMillis).keySet())) {
      List<StepCount> steps = removePage(key);
      steps.removeIf(step -> startMillis <= step.startMillis() && step.startMillis() < endMillis);
      addPages(steps);
    }
  }

  @Override
  public void clear() {
    pages.clear();
    stepCount = 0;
  }

  /** Returns the key of the page to which a step at {@code startMillis} belongs. */
  private long getPageKey(long startMillis) {
    return pages.isEmpty()
        ? startMillis
        : Objects.requireNonNullElse(pages.floorKey(startMillis), pages.firstKey());
  }

  private void mergeIntoPage(long pageKey, List<StepCount> batch) {
    if (batch.isEmpty()) {
      return;
    }
    List<StepCount> steps = removePage(pageKey);
    steps.addAll(batch);
    steps.sort(Comparator.comparingLong(StepCount::startMillis));
    List<StepCount> sums = new ArrayList<>(steps.size());
    for (StepCount step : steps) {
      boolean isRepeated = !sums.isEmpty() && sums.getLast().startMillis() == step.startMillis();
      sums.add(isRepeated ? sums.removeLast().add(step) : step);
    }
    addPages(sums);
  }

  private List<StepCount> removePage(long key) {
    List<StepCount> steps = new ArrayList<>();
    Optional.ofNullable(pages.remove(key)).ifPresent(page -> page.forEach(steps::add));
    stepCount -= steps.size();
    return steps;
  }

  /** The pages get equal sizes, so that single insertions leave them at least half full. */
  private void addPages(List<StepCount> steps) {
    int pageCount = Math.ceilDiv(steps.size(), MAX_PAGE_STEP_COUNT);
    for (int index = 0; index < pageCount; index++) {
      List<StepCount> part =
          steps.subList(index * steps.size() / pageCount, (index + 1) * steps.size() / pageCount);
      pages.put(part.getFirst().startMillis(), new Page(part));
    }
    stepCount += steps.size();
  }

  /** Returns about the size of {@link #writeTo}, which has each start in place of its delta. */
  int estimateEncodedBytes() {
    return START_BYTES * stepCount
        + pages.values().stream().mapToInt(page -> page.bytes.length).sum();
  }

  public void writeTo(WireWriter writer) {
    writer.writeList(this, StepCount::writeTo);
  }

  public static StepCounts readFrom(WireReader reader) {
    int count = reader.readCount();
    return of(
        () ->
            Iterators.transform(
                IntStream.range(0, count).iterator(), _ -> StepCount.readFrom(reader)));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StepCounts counts && List.copyOf(this).equals(List.copyOf(counts));
  }

  @Override
  public int hashCode() {
    return List.copyOf(this).hashCode();
  }
}
