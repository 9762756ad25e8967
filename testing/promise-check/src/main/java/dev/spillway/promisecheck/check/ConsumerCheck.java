package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Entry.ReaderKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Checks the sequence of offsets that each Kafka reader received. */
final class ConsumerCheck {
  private final History history;
  private final Topics topics;
  private final Report report;
  private final Map<String, Map<TopicPartition, Long>> nextOffsetsByReader = new HashMap<>();
  private final Map<TopicPartition, Long> groupNextOffsets = new HashMap<>();
  private final Map<TopicPartition, Long> commits = new HashMap<>();
  private final Map<String, Map<TopicPartition, Long>> commitsAtAssignment = new HashMap<>();

  ConsumerCheck(History history, Topics topics, Report report) {
    this.history = history;
    this.topics = topics;
    this.report = report;
  }

  void run() {
    for (Entry entry : history.entries) {
      switch (entry) {
        case Entry.Fetch fetch -> checkFetch(fetch);
        case Entry.OffsetLookup lookup -> checkLookup(lookup);
        case Entry.Commit commit ->
            commits.put(
                new TopicPartition(commit.topic(), commit.partition()), commit.nextOffset());
        case Entry.Reader reader -> {
          commitsAtAssignment.put(reader.name(), Map.copyOf(commits));
          report.addCount("readers of kind " + reader.kind(), 1);
        }
        default -> {}
      }
    }
    for (ReaderKind kind : List.of(ReaderKind.ASSIGNED, ReaderKind.REREAD)) {
      history
          .listReaders(kind)
          .forEach(reader -> checkEnd(Promise.CONTIGUOUS_READS, reader, getNextOffsets(reader)));
    }
    checkEnd(Promise.GROUP_OFFSETS, "the group", groupNextOffsets);
  }

  private void checkFetch(Entry.Fetch fetch) {
    var partition = new TopicPartition(fetch.topic(), fetch.partition());
    Map<TopicPartition, Long> nextOffsets = getNextOffsets(fetch.reader());
    boolean isGroup = history.readerKinds.get(fetch.reader()) == ReaderKind.GROUP;
    long nextOffset = nextOffsets.getOrDefault(partition, 0L);
    if (isGroup && !nextOffsets.containsKey(partition)) {
      nextOffset = fetch.rows().getFirst().offset();
      checkResumption(fetch.reader(), partition, nextOffset);
    }
    for (Entry.Row row : fetch.rows()) {
      if (row.offset() != nextOffset) {
        report.addViolation(
            Promise.CONTIGUOUS_READS,
            fetch.reader()
                + " read "
                + partition
                + " at offset "
                + row.offset()
                + ", expected "
                + nextOffset);
      }
      nextOffset = row.offset() + 1;
    }
    nextOffsets.put(partition, nextOffset);
    if (isGroup) {
      groupNextOffsets.merge(partition, nextOffset, Math::max);
    }
  }

  private void checkLookup(Entry.OffsetLookup lookup) {
    report.addCount("offset lookups", 1);
    long expectedOffset =
        topics.findOffset(
            new TopicPartition(lookup.topic(), lookup.partition()), lookup.timestamp());
    if (lookup.offset() != expectedOffset) {
      report.addViolation(Promise.OFFSET_LOOKUP, lookup + ", expected offset " + expectedOffset);
    }
  }

  private void checkResumption(String reader, TopicPartition partition, long offset) {
    long minimum = commitsAtAssignment.getOrDefault(reader, Map.of()).getOrDefault(partition, 0L);
    long maximum = groupNextOffsets.getOrDefault(partition, 0L);
    if (offset < minimum || offset > maximum) {
      report.addViolation(
          Promise.GROUP_OFFSETS,
          reader
              + " resumed "
              + partition
              + " at offset "
              + offset
              + ", expected "
              + minimum
              + " to "
              + maximum);
    }
  }

  private void checkEnd(Promise promise, String reader, Map<TopicPartition, Long> nextOffsets) {
    topics
        .getHorizonOffsets()
        .forEach(
            (partition, expected) -> {
              long actual = nextOffsets.getOrDefault(partition, 0L);
              if (actual < expected) {
                report.addViolation(
                    promise,
                    reader
                        + " ended "
                        + partition
                        + " at offset "
                        + actual
                        + ", expected "
                        + expected);
              }
            });
  }

  private Map<TopicPartition, Long> getNextOffsets(String reader) {
    return nextOffsetsByReader.computeIfAbsent(reader, _ -> new HashMap<>());
  }
}
