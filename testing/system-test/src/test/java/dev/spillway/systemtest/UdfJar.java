package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.spi.ToolProvider;

/** Builds jars for {@code sql.udf-jars}. */
public final class UdfJar {
  private UdfJar() {}

  /** Returns a new jar in {@code directory}. {@code udfClass} may use only JDK classes. */
  public static Path write(Path directory, Class<?> udfClass) throws IOException {
    Path jar = directory.resolve(udfClass.getSimpleName() + ".jar");
    String entryName = udfClass.getName().replace('.', '/') + ".class";
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar));
        InputStream content = udfClass.getResourceAsStream("/" + entryName)) {
      output.putNextEntry(new JarEntry(entryName));
      content.transferTo(output);
    }
    return jar;
  }

  /**
   * Overwrites shop.jar in {@code directory} with {@code source}, which is that of a class named
   * Functions, and with all other files in the subdirectory classes.
   */
  public static Path compile(Path directory, String source) throws IOException {
    Path classes = Files.createDirectories(directory.resolve("classes"));
    Path sourceFile = Files.writeString(directory.resolve("Functions.java"), source);
    Path jar = directory.resolve("shop.jar");
    runTool("javac", "-d", classes.toString(), sourceFile.toString());
    runTool("jar", "cf0", jar.toString(), "-C", classes.toString(), ".");
    return jar;
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
