package dev.spillway.log.state.collection;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map in insertion order, whose {@link Cursor}s stay valid while it changes. A main loop can
 * therefore scan it in short steps, which the iterator of a {@code LinkedHashMap} does not allow.
 */
public final class CursorMap<K, V> {
  /** A removed node keeps its {@code previous}, by which a cursor finds its way back. */
  private static final class Node<K, V> {
    final K key;
    V value;
    @Nullable Node<K, V> previous;
    @Nullable Node<K, V> next;
    boolean isRemoved;

    Node(K key, V value) {
      this.key = key;
      this.value = value;
    }
  }

  /** Visits each entry once that stays in the map, including those that are added meanwhile. */
  public final class Cursor {
    private @Nullable Node<K, V> lastVisited;

    /**
     * Visits at most {@code maxCount} further entries, and returns whether any remain. Otherwise
     * the next call starts at the first entry. {@code visitor} may change the map.
     */
    public boolean advance(int maxCount, BiConsumer<K, V> visitor) {
      for (int count = 0; ; count++) {
        while (lastVisited != null && lastVisited.isRemoved) {
          lastVisited = lastVisited.previous;
        }
        Node<K, V> node = lastVisited == null ? first : lastVisited.next;
        if (node == null) {
          lastVisited = null;
          return false;
        }
        if (count == maxCount) {
          return true;
        }
        lastVisited = node;
        visitor.accept(node.key, node.value);
      }
    }
  }

  private final Map<K, Node<K, V>> nodes = new HashMap<>();
  private @Nullable Node<K, V> first;
  private @Nullable Node<K, V> last;

  public int size() {
    return nodes.size();
  }

  public @Nullable V get(K key) {
    Node<K, V> node = nodes.get(key);
    return node == null ? null : node.value;
  }

  /** Returns the previous value. An existing key keeps its position. */
  public @Nullable V put(K key, V value) {
    Node<K, V> node = nodes.get(key);
    if (node != null) {
      V previousValue = node.value;
      node.value = value;
      return previousValue;
    }
    node = new Node<>(key, value);
    nodes.put(key, node);
    node.previous = last;
    if (last == null) {
      first = node;
    } else {
      last.next = node;
    }
    last = node;
    return null;
  }

  /** Returns the removed value. */
  public @Nullable V remove(K key) {
    Node<K, V> node = nodes.remove(key);
    if (node == null) {
      return null;
    }
    if (node.previous == null) {
      first = node.next;
    } else {
      node.previous.next = node.next;
    }
    if (node.next == null) {
      last = node.previous;
    } else {
      node.next.previous = node.previous;
    }
    node.next = null;
    node.isRemoved = true;
    return node.value;
  }

  /** The map must not change while the stream is in use. */
  public Stream<V> streamValues() {
    return Stream.iterate(first, Objects::nonNull, node -> node.next).map(node -> node.value);
  }

  public Cursor openCursor() {
    return new Cursor();
  }
}
