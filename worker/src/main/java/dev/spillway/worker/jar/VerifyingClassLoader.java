package dev.spillway.worker.jar;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Loads verified jars, and sees none of this process's own classes. A file can be damaged long
 * before one of its classes is first needed, and the JDK checks no checksum. So this loader checks
 * the CRC-32 of each entry before its use.
 */
final class VerifyingClassLoader extends URLClassLoader {
  static {
    registerAsParallelCapable();
  }

  /** Identifies the frames of UDF classes in a stack trace. */
  static final String NAME = "udf";

  private final List<JarFile> jars = new ArrayList<>();
  private final Consumer<String> damageHandler;
  private final BiConsumer<String, byte[]> classObserver;

  /**
   * Opens {@code files}.
   *
   * @param damageHandler receives a description of the damage, and must not return normally
   * @param classObserver receives the name and the file of each class before it is defined
   */
  VerifyingClassLoader(
      List<Path> files, Consumer<String> damageHandler, BiConsumer<String, byte[]> classObserver)
      throws IOException {
    super(NAME, new URL[0], getPlatformClassLoader());
    this.damageHandler = damageHandler;
    this.classObserver = classObserver;
    for (Path file : files) {
      addURL(file.toUri().toURL());
      try {
        jars.add(new JarFile(file.toFile(), false, ZipFile.OPEN_READ, JarFile.runtimeVersion()));
      } catch (ZipException e) {
        // The deployed file is no jar. A class path ignores it too.
      }
    }
    // A failing search opens every jar now, while its directory of entries is known to be intact.
    var _ = super.findResource("META-INF/spillway-missing-entry");
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String entryName = getEntryName(name);
    verifyEntries(entryName);
    JarFile jar = findJar(entryName);
    if (jar != null) {
      classObserver.accept(name, readEntry(jar, jar.getJarEntry(entryName)));
    }
    return super.findClass(name);
  }

  /** Returns the main {@code attribute} of the manifest of the jar with {@code className}. */
  @Nullable String findManifestValue(String className, String attribute) throws IOException {
    JarFile jar = findJar(getEntryName(className));
    Manifest manifest = jar == null ? null : jar.getManifest();
    String value = manifest == null ? null : manifest.getMainAttributes().getValue(attribute);
    return value == null ? null : value.strip();
  }

  private static String getEntryName(String className) {
    return className.replace('.', '/').concat(".class");
  }

  private @Nullable JarFile findJar(String entryName) {
    for (JarFile jar : jars) {
      if (jar.getJarEntry(entryName) != null) {
        return jar;
      }
    }
    return null;
  }

  @Override
  public @Nullable URL findResource(String name) {
    verifyEntries(name);
    return super.findResource(name);
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    verifyEntries(name);
    return super.findResources(name);
  }

  @Override
  public void close() throws IOException {
    super.close();
    for (JarFile jar : jars) {
      jar.close();
    }
  }

  private void verifyEntries(String name) {
    for (JarFile jar : jars) {
      JarEntry entry = jar.getJarEntry(name);
      if (entry != null && !isIntact(jar, entry)) {
        damageHandler.accept("the entry " + name + " of " + jar.getName() + " is damaged");
      }
    }
  }

  private byte[] readEntry(JarFile jar, JarEntry entry) throws ClassNotFoundException {
    try (InputStream input = jar.getInputStream(entry)) {
      return input.readAllBytes();
    } catch (IOException e) {
      damageHandler.accept("the entry " + entry + " of " + jar.getName() + " is unreadable");
      throw new ClassNotFoundException(entry.getName(), e);
    }
  }

  private static boolean isIntact(JarFile jar, JarEntry entry) {
    try (var input = new CheckedInputStream(jar.getInputStream(entry), new CRC32())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue() == entry.getCrc();
    } catch (IOException e) {
      return false;
    }
  }
}
