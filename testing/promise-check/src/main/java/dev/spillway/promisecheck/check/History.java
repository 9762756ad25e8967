package dev.spillway.promisecheck.check;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Workload;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A complete recording, with access to its entries by type. */
final class History {
  final List<Entry> entries;
  final Entry.Start start;
  final Entry.End end;
  final Workload workload;
  final Map<String, Entry.ReaderKind> readerKinds;

  History(List<Entry> entries) {
    this.entries = entries;
    if (select(Entry.End.class).isEmpty()) {
      throw new IllegalArgumentException(
          "The history has no End entry: its recording did not finish");
    }
    start = select(Entry.Start.class).getFirst();
    end = select(Entry.End.class).getFirst();
    workload = new Workload(start.seed());
    readerKinds =
        select(Entry.Reader.class).stream()
            .collect(Collectors.toMap(Entry.Reader::name, Entry.Reader::kind));
  }

  <T extends Entry> List<T> select(Class<T> type) {
    return entries.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<String> listReaders(Entry.ReaderKind kind) {
    return readerKinds.keySet().stream()
        .filter(name -> readerKinds.get(name) == kind)
        .sorted()
        .toList();
  }
}
