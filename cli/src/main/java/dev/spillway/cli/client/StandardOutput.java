package dev.spillway.cli.client;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The standard output. It keeps the failure of a write, which a {@code PrintWriter} discards. */
final class StandardOutput extends FileOutputStream {
  // The file types of stat(2).
  private static final int TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int SOCKET_TYPE = 0xC000;

  private @Nullable IOException failure;

  StandardOutput() {
    super(FileDescriptor.out);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      super.write(bytes, offset, length);
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  /** Throws if a write has failed, unless the reader of a pipe has exited, as {@code head} does. */
  void checkWritten() throws CommandException {
    if (failure != null && !isPipe()) {
      throw new CommandException(
          CommandException.EXIT_INVALID_INPUT,
          "cannot write the standard output: " + failure.getMessage());
    }
  }

  /** An exception has no error number, and its message depends on the locale. */
  private static boolean isPipe() {
    try {
      int type = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & TYPE_MASK;
      return type == PIPE_TYPE || type == SOCKET_TYPE;
    } catch (IOException _) {
      return false;
    }
  }
}
