package dev.spillway.worker;

import dev.spillway.worker.protocol.RouterMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that wait for a worker's task thread. Those of one router stay in order. Between
 * routers the oldest input goes first, so a late window does not wait for another node's next one.
 * The routers' credits bound its size. Not thread-safe.
 */
public final class WorkerInbox<T> {
  private final List<Entry<T>> entries = new ArrayList<>();

  private record Entry<T>(Object router, long inputMillis, T item) {}

  /** Adds {@code item}, which stands for {@code message}. Routers are compared by equality. */
  public void add(Object router, RouterMessage message, T item) {
    long inputMillis =
        message instanceof RouterMessage.RunTask task && !task.ranges().isEmpty()
            ? task.ranges().getFirst().arrivalMillis()
            : Long.MAX_VALUE;
    entries.add(new Entry<>(router, inputMillis, item));
  }

  /** Removes the next item. A message without input waits only for those that arrived before it. */
  public @Nullable T poll() {
    if (entries.isEmpty()) {
      return null;
    }
    Entry<T> oldest = entries.getFirst();
    if (oldest.inputMillis != Long.MAX_VALUE) {
      for (Entry<T> entry : entries) {
        oldest = entry.inputMillis < oldest.inputMillis ? entry : oldest;
      }
    }
    int index = 0;
    while (!entries.get(index).router.equals(oldest.router)) {
      index++;
    }
    return entries.remove(index).item;
  }
}
