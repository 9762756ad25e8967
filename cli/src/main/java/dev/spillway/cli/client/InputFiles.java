package dev.spillway.cli.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Opens files named on the command line, where {@code -} is standard input. */
final class InputFiles {
  static final Path STANDARD_INPUT = Path.of("-");

  private InputFiles() {}

  static InputStream open(Path file) throws IOException {
    return file.equals(STANDARD_INPUT) ? System.in : Files.newInputStream(file);
  }

  /** Reads UTF-8 text without its byte order mark. */
  static String readText(Path file) throws CommandException {
    try (InputStream input = open(file)) {
      ByteBuffer bytes = ByteBuffer.wrap(input.readAllBytes());
      String text = StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (IOException e) {
      throw createReadFailure(file, e);
    }
  }

  static String getDisplayName(Path file) {
    return file.equals(STANDARD_INPUT) ? "standard input" : file.toString();
  }

  static CommandException createReadFailure(Path file, Exception cause) {
    String reason =
        switch (cause) {
          case NoSuchFileException _ -> "no such file";
          case AccessDeniedException _ -> "permission denied";
          case CharacterCodingException _ -> "the text is not UTF-8";
          default -> String.valueOf(cause.getMessage());
        };
    return new CommandException(
        CommandException.EXIT_INVALID_INPUT, "cannot read " + getDisplayName(file) + ": " + reason);
  }
}
