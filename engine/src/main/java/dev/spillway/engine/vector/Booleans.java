package dev.spillway.engine.vector;

import java.util.Locale;

/** Parses the spellings of a boolean that Flink's CAST accepts. */
public final class Booleans {
  private Booleans() {}

  public static boolean parse(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw new DataException("'" + text + "' is not a boolean");
    };
  }
}
