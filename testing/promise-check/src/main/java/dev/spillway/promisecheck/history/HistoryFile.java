package dev.spillway.promisecheck.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A history on disk: zstd-compressed NDJSON, in the order in which the entries were appended. */
public final class HistoryFile implements Closeable {
  private final SequenceWriter writer;
  private boolean isClosed;

  public HistoryFile(Path path) throws IOException {
    var output = new ZstdOutputStream(new BufferedOutputStream(Files.newOutputStream(path)), 1);
    writer = Json.MAPPER.writerFor(Entry.class).withRootValueSeparator("\n").writeValues(output);
  }

  /** Thread-safe. Entries of clients that outlive {@link #close} are dropped. */
  public synchronized void append(Entry entry) {
    try {
      if (!isClosed) {
        writer.write(entry);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    writer.close();
  }

  /** Reads a whole history. Equal rows share one object, since each reader repeats them. */
  public static List<Entry> read(Path path) throws IOException {
    var entries = new ArrayList<Entry>();
    var distinctRows = new HashMap<Entry.Row, Entry.Row>();
    try (var input = new ZstdInputStream(Files.newInputStream(path));
        MappingIterator<Entry> iterator = Json.MAPPER.readerFor(Entry.class).readValues(input)) {
      while (iterator.hasNextValue()) {
        entries.add(shareRows(iterator.nextValue(), distinctRows));
      }
    }
    if (entries.isEmpty()
        || !(entries.getFirst() instanceof Entry.Start start)
        || start.version() != Entry.FORMAT_VERSION) {
      throw new IOException(path + " is not a history of version " + Entry.FORMAT_VERSION);
    }
    return entries;
  }

  private static Entry shareRows(Entry entry, Map<Entry.Row, Entry.Row> distinctRows) {
    if (!(entry instanceof Entry.Fetch fetch)) {
      return entry;
    }
    var rows =
        fetch.rows().stream().map(row -> distinctRows.computeIfAbsent(row, _ -> row)).toList();
    return new Entry.Fetch(
        fetch.reader(), fetch.topic(), fetch.partition(), rows, fetch.timeMillis());
  }
}
