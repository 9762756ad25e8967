package dev.spillway.server.http.cluster;

import dev.spillway.server.api.RetentionService.Lag;
import dev.spillway.server.api.RetentionService.Subscription;
import dev.spillway.server.http.protocol.Response;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;

/**
 * The lags of consumer groups, whose text can exceed the heap. They are updated in place, so that
 * any number of slow readers share one copy. A reader sees each subscription at most once.
 */
final class LagTable {
  /** Up to this length, the text is built in memory. */
  private static final int MAX_BUFFERED_CHARS = 256 << 10;

  private static final int ENTRY_OVERHEAD_CHARS = 80;

  interface TextOutput {
    void write(String text) throws IOException, InterruptedException;
  }

  interface TextWriter {
    void writeText(TextOutput output) throws IOException, InterruptedException;
  }

  private final Map<Subscription, Lag> lags =
      new ConcurrentSkipListMap<>(
          Comparator.comparing(Subscription::groupId).thenComparing(Subscription::topicName));

  private volatile long charCount;

  /** One call at a time. */
  void replaceAll(Map<Subscription, Lag> latest) {
    lags.keySet().retainAll(latest.keySet());
    charCount =
        latest.keySet().stream()
            .mapToLong(
                key -> ENTRY_OVERHEAD_CHARS + key.groupId().length() + key.topicName().length())
            .sum();
    lags.putAll(latest);
  }

  boolean isEmpty() {
    return lags.isEmpty();
  }

  /**
   * Returns a response with the text of {@code writer}. A short one is not streamed, so that it
   * does not compete with the readers of results for their quota.
   */
  Response createResponse(String contentType, TextWriter writer) {
    StringBuilder text = new StringBuilder();
    AtomicBoolean isLong = new AtomicBoolean(charCount > MAX_BUFFERED_CHARS);
    try {
      if (!isLong.get()) {
        writer.writeText(
            part -> {
              // A concurrent replaceAll can add any number of entries.
              if (charCount > MAX_BUFFERED_CHARS) {
                isLong.set(true);
              } else {
                text.append(part);
              }
            });
      }
    } catch (IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
    return isLong.get()
        ? Response.ofStream(contentType, output -> writer.writeText(output::write))
        : Response.ofBytes(contentType, text.toString().getBytes(StandardCharsets.UTF_8));
  }

  void writeEntries(
      TextOutput output, String separator, BiFunction<Subscription, Lag, String> formatter)
      throws IOException, InterruptedException {
    String prefix = "";
    for (Map.Entry<Subscription, Lag> entry : lags.entrySet()) {
      output.write(prefix + formatter.apply(entry.getKey(), entry.getValue()));
      prefix = separator;
    }
  }
}
