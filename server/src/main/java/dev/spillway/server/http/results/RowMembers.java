package dev.spillway.server.http.results;

import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.vector.ByteArena;
import java.util.Arrays;

/**
 * Finds the members of a result row, which is valid JSON, without decoding the others. A parser
 * would limit and retain the names inside them, and the keys of a MAP are any text of a producer.
 */
final class RowMembers {
  private RowMembers() {}

  /**
   * Returns the index of the value of {@code column} in the row from {@code start} to {@code end},
   * or -1.
   */
  static int findValue(byte[] json, int start, int end, String column) {
    ByteArena name = new ByteArena(column.length() + 2);
    JsonOutput.appendString(name, column);
    int position = start;
    while (position < end) {
      if (json[position] != '"') {
        position++;
        continue;
      }
      int nameEnd = skipString(json, position);
      int valueStart = nameEnd;
      while (json[valueStart] == ':' || json[valueStart] == ' ') {
        valueStart++;
      }
      if (Arrays.equals(json, position, nameEnd, name.getArray(), 0, name.getSize())) {
        return valueStart;
      }
      position = skipValue(json, valueStart);
    }
    return -1;
  }

  /** Returns the index of the comma or the brace after the member's value at {@code start}. */
  static int skipValue(byte[] json, int start) {
    int position = start;
    int depth = 0;
    while (depth > 0 || (json[position] != ',' && json[position] != '}')) {
      switch (json[position]) {
        case '{', '[' -> depth++;
        case '}', ']' -> depth--;
        default -> {}
      }
      position = json[position] == '"' ? skipString(json, position) : position + 1;
    }
    return position;
  }

  private static int skipString(byte[] json, int start) {
    int position = start + 1;
    while (json[position] != '"') {
      position += json[position] == '\\' ? 2 : 1;
    }
    return position + 1;
  }
}
