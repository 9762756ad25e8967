package dev.spillway.worker.process;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * The file that an executor's JVM writes after a fatal error. The exit code is the same for a fault
 * of its own code, for a SIGSEGV from another process, and for a host without memory.
 */
record CrashReport(Path file) {
  /** The signal's description precedes the stacks of all threads but the faulting one. */
  private static final int MAX_READ_BYTES = 64 << 10;

  /** Only a complete description of a fault matches. A failed allocation has none. */
  private static final Pattern OWN_FAULT =
      Pattern.compile(
          "^#  (SIG\\w+ \\(\\w+\\) at pc=\\w+|Internal Error \\(.*\\)), pid="
              + "|^siginfo: .* \\(current process\\)",
          Pattern.MULTILINE);

  /** A frame of the faulting thread. The crash of an initializer does not depend on the record. */
  private static final Pattern INITIALIZER_FRAME =
      Pattern.compile("^[jJ] .*\\.<clinit>\\(\\)V", Pattern.MULTILINE);

  String getJavaOption() {
    return "-XX:ErrorFile=" + file.toString().replace("%", "%%");
  }

  /** Returns whether something other than the call of a function may have ended it. */
  boolean allowsExternalCause() {
    try (InputStream input = Files.newInputStream(file)) {
      String text = new String(input.readNBytes(MAX_READ_BYTES), StandardCharsets.ISO_8859_1);
      return !OWN_FAULT.matcher(text).find() || INITIALIZER_FRAME.matcher(text).find();
    } catch (NoSuchFileException e) {
      return !canCreateFile();
    } catch (IOException e) {
      return true;
    }
  }

  /** A missing report shows that there was no fatal error only if the JVM could have created it. */
  private boolean canCreateFile() {
    try {
      Files.delete(Files.createFile(file));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
