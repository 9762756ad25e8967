package dev.spillway.engine.expression;

import java.util.Locale;

/**
 * Converts long strings in parts. The JDK copies its whole result for each character that expands,
 * and scans the whole word for each capital sigma, which takes quadratic time.
 */
final class CaseConversion {
  private static final int PART_LENGTH = 64;

  /** The characters on each side of a part that decide whether a sigma ends its word. */
  private static final int CONTEXT_LENGTH = 32;

  /** A string up to this length is converted as a whole. */
  private static final int MAX_WHOLE_LENGTH = 1024;

  /** The JDK takes microseconds for each capital sigma. */
  private static final int SIGMA_PART_WORK = 500 * PART_LENGTH;

  private CaseConversion() {}

  static String toUpperCase(String text) {
    if (text.length() <= MAX_WHOLE_LENGTH) {
      return text.toUpperCase(Locale.ROOT);
    }
    StringBuilder output = new StringBuilder(text.length());
    for (int start = 0; start < text.length(); ) {
      int end = Math.min(text.length(), start + PART_LENGTH);
      end += end < text.length() && Character.isLowSurrogate(text.charAt(end)) ? 1 : 0;
      output.append(text.substring(start, end).toUpperCase(Locale.ROOT));
      start = end;
    }
    return output.toString();
  }

  static String toLowerCase(String source, EvaluationProgress progress) {
    // The capital I with a dot is the only character whose lower case is longer.
    String text = source.replace("\u0130", "i\u0307");
    if (text.length() <= MAX_WHOLE_LENGTH || text.indexOf('\u03A3') < 0) {
      return text.toLowerCase(Locale.ROOT);
    }
    StringBuilder output = new StringBuilder(text.length());
    for (int start = 0; start < text.length(); start += PART_LENGTH) {
      int end = Math.min(text.length(), start + PART_LENGTH);
      int offset = Math.max(0, start - CONTEXT_LENGTH);
      String context = text.substring(offset, Math.min(text.length(), end + CONTEXT_LENGTH));
      output.append(context.toLowerCase(Locale.ROOT), start - offset, end - offset);
      progress.addWork(SIGMA_PART_WORK);
    }
    return output.toString();
  }
}
