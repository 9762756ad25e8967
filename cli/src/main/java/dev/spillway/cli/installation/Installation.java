package dev.spillway.cli.installation;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The files of a checkout or an unpacked release.
 *
 * @param home the directory that holds {@code bin} and {@code examples}
 * @param libraryDirectory the directory of jars
 */
public record Installation(Path home, Path libraryDirectory) {
  private static final String HOME_VARIABLE = "SPILLWAY_HOME";
  private static final String LIBRARY_VARIABLE = "SPILLWAY_LIB";

  /** Returns the installation whose {@code bin/spillway} started this process. */
  public static Installation findCurrent() {
    String home = System.getenv(HOME_VARIABLE);
    String libraryDirectory = System.getenv(LIBRARY_VARIABLE);
    if (home == null || libraryDirectory == null) {
      throw new IllegalStateException(HOME_VARIABLE + " is not set; run this through bin/spillway");
    }
    return new Installation(Path.of(home), Path.of(libraryDirectory));
  }

  /** Returns a file of the Curio example, such as {@code curio.sql}. */
  public Path getExampleFile(String name) {
    return home.resolve("examples/curio").resolve(name);
  }

  public Path getExampleUdfJar() {
    return libraryDirectory.resolve("examples/curio-udf.jar");
  }

  /** Prepares {@code bin/spillway ARGUMENTS} on these jars, without a build. */
  public ProcessBuilder createProcess(List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(home.resolve("bin/spillway").toString()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put(LIBRARY_VARIABLE, libraryDirectory.toString());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }
}
