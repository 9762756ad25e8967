package dev.spillway.server.kafka.fetch;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The pending fetches of each stream. Thread-safe. */
final class PublicationWaiters {
  private final Map<Integer, Set<Runnable>> waitersByStream = new ConcurrentHashMap<>();

  void add(int streamId, Runnable waiter) {
    waitersByStream.computeIfAbsent(streamId, _ -> ConcurrentHashMap.newKeySet()).add(waiter);
  }

  void remove(int streamId, Runnable waiter) {
    Set<Runnable> waiters = waitersByStream.get(streamId);
    if (waiters != null) {
      waiters.remove(waiter);
    }
  }

  void notifyAllWaiters() {
    waitersByStream.keySet().forEach(this::notifyWaiters);
  }

  void notifyWaiters(int streamId) {
    waitersByStream.getOrDefault(streamId, Set.of()).forEach(Runnable::run);
  }
}
