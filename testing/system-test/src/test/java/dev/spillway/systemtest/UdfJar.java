package dev.spillway.systemtest;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/** Packages a test class for {@code sql.udf-jars}. */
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
}
