package dev.spillway.log.state;

import dev.spillway.codec.WireWriter;
import dev.spillway.log.state.command.FieldCodecs;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A small replicated map, for consumer groups and their offsets. */
public final class KeyValueStore {
  private static final long MAX_CHARACTERS = 16 << 20;

  private final NavigableMap<String, String> entries = new TreeMap<>();
  private long characterCount;

  /** Returns a copy of the entries whose key starts with {@code prefix}. */
  public Map<String, String> getByPrefix(String prefix) {
    Map<String, String> matches = new TreeMap<>();
    for (Map.Entry<String, String> entry : entries.tailMap(prefix).entrySet()) {
      if (!entry.getKey().startsWith(prefix)) {
        break;
      }
      matches.put(entry.getKey(), entry.getValue());
    }
    return matches;
  }

  private long countCharactersWith(Map<String, String> values) {
    long newCount = characterCount;
    for (Map.Entry<String, String> entry : values.entrySet()) {
      String key = entry.getKey();
      newCount += getSize(key, entry.getValue()) - getSize(key, entries.getOrDefault(key, ""));
    }
    return newCount;
  }

  boolean putAll(Map<String, String> values) {
    long newCount = countCharactersWith(values);
    if (newCount > Math.max(MAX_CHARACTERS, characterCount)) {
      return false;
    }
    putWithoutLimit(values);
    return true;
  }

  void putWithoutLimit(Map<String, String> values) {
    characterCount = countCharactersWith(values);
    values.forEach((key, value) -> entries.compute(key, (_, _) -> value.isEmpty() ? null : value));
  }

  private static long getSize(String key, String value) {
    return value.isEmpty() ? 0 : (long) key.length() + value.length();
  }

  void writeTo(WireWriter writer) {
    FieldCodecs.writeEntries(entries, writer);
  }
}
