package dev.spillway.worker.jar;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Initializes one class of a UDF in a temporary JVM. A second class loader in the executor could
 * not load the same native libraries, would share its heap, and would leak the class's threads.
 */
final class InitializerProbe {
  /** An initializer can call {@code System.exit(0)}. */
  private static final int SUCCESS_EXIT_CODE = 114;

  /** Above what the watchdog allows an initializer. */
  private static final Duration TIMEOUT = Duration.ofSeconds(70);

  /** The executor's options that an initializer can depend on. */
  private static final Pattern INHERITED_OPTION =
      Pattern.compile("-D|-Xmx|-Xss|--add-|--enable-|-XX:\\+Use\\w+GC|-XX:-UsePerfData");

  private InitializerProbe() {}

  /** Blocks until the probe has ended, and returns whether it initialized {@code className}. */
  static boolean canInitialize(String className, List<Path> jars) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> INHERITED_OPTION.matcher(option).lookingAt())
        .forEach(command::add);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(InitializerProbe.class.getName(), className));
    jars.forEach(jar -> command.add(jar.toString()));
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(Redirect.DISCARD)
              .redirectError(Redirect.DISCARD)
              .start();
      try {
        return process.waitFor(TIMEOUT) && process.exitValue() == SUCCESS_EXIT_CODE;
      } finally {
        process.destroyForcibly();
      }
    } catch (IOException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** Takes the name of the class, and then its jars. */
  public static void main(String[] arguments) {
    Thread.ofPlatform().daemon().start(InitializerProbe::haltWithExecutor);
    int exitCode = 1;
    try {
      preferAsOutOfMemoryVictim();
      ClassLoader loader =
          JarCache.createClassLoader(Arrays.stream(arguments).skip(1).map(Path::of).toList());
      Thread.currentThread().setContextClassLoader(loader);
      SystemClassLoader.replaceWith(loader);
      Class.forName(arguments[0], true, loader);
      exitCode = SUCCESS_EXIT_CODE;
    } catch (IOException | ClassNotFoundException e) {
      // The exit code is the only result.
    } finally {
      // The initializer may have started threads or registered shutdown hooks.
      Runtime.getRuntime().halt(exitCode);
    }
  }

  private static void haltWithExecutor() {
    try {
      System.in.readAllBytes();
    } catch (IOException e) {
      // The executor is gone in either case.
    }
    Runtime.getRuntime().halt(1);
  }

  private static void preferAsOutOfMemoryVictim() {
    try {
      Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
    } catch (IOException e) {
      // Only Linux has this setting.
    }
  }
}
