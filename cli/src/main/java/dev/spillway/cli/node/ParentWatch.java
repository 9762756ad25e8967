package dev.spillway.cli.node;

import java.io.IOException;
import java.io.OutputStream;
import picocli.CommandLine.Option;

/** Lets a child of {@code cluster start} outlive it by moments only, even after SIGKILL. */
public final class ParentWatch {
  public static final String OPTION = "--exit-with-parent";

  @Option(names = OPTION, hidden = true)
  private boolean isEnabled;

  /** Shuts this process down when its standard input, a pipe from the parent, ends. */
  void start() {
    if (isEnabled) {
      Thread.ofPlatform().name("parent-watch").daemon().start(ParentWatch::exitAtEndOfInput);
    }
  }

  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException ignored) {
      // A broken pipe means the same as a closed one.
    }
    Runtime.getRuntime().exit(1);
  }
}
