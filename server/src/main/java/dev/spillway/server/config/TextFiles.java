package dev.spillway.server.config;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that a configuration names. */
public final class TextFiles {
  private TextFiles() {}

  /** Returns UTF-8 text without its byte order mark, or throws {@link ConfigurationException}. */
  public static String read(Path file) {
    try {
      String text = Files.readString(file);
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new ConfigurationException(file + " is not UTF-8 text");
    } catch (IOException e) {
      throw new ConfigurationException(file + " is not a readable file");
    }
  }
}
