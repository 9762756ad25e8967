package dev.spillway.engine.regex;

import org.jspecify.annotations.Nullable;

/** The matches of one pattern in one input at a time, as in {@link java.util.regex.Matcher}. */
interface RegexSearch {
  void setInput(String input);

  boolean findNext();

  int getMatchStart();

  int getMatchEnd();

  @Nullable String getGroup(int group);
}
