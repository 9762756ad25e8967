package dev.spillway.worker.jar;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.spillway.transport.PrivateDirectories;
import dev.spillway.worker.protocol.JarRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * A directory of UDF jars, each named after the SHA-256 of its content, which the processes of a
 * host share. A file is checked against its name before each use, and is replaced if it is damaged.
 * Thread-safe.
 */
public record JarCache(Path directory) {
  /** Names the directory for an executor process. */
  public static final String DIRECTORY_PROPERTY = "spillway.udf-directory";

  /** A file lock excludes other processes only. */
  private static final Object WRITE_LOCK = new Object();

  /** Supplies the chunks of jars. */
  public interface Source {
    /** Returns no bytes past the last chunk. */
    ByteBuffer readChunk(JarRequest request) throws IOException;
  }

  /** Returns the cache below the workers' {@code cacheDirectory}. */
  public static JarCache createIn(Path cacheDirectory) {
    return new JarCache(cacheDirectory.toAbsolutePath().normalize().resolve("jars"));
  }

  /** Returns the workers' cache directory on a host without a node. */
  public static Path getDefaultCacheDirectory() {
    return Path.of(System.getProperty("user.home"), ".cache/spillway/workers");
  }

  public Path getFile(String hash) {
    return directory.resolve(hash + ".jar");
  }

  /** Copies {@code jars}, so that a later change of them has no effect, and returns the hashes. */
  public List<String> importJars(List<Path> jars) throws IOException {
    if (Files.isDirectory(directory)) {
      // Releases before 0.3.0 created it with the default umask.
      PrivateDirectories.createDirectory(directory);
    }
    List<String> hashes = new ArrayList<>();
    for (Path jar : jars) {
      hashes.add(computeHash(jar));
      fetchJar(hashes.getLast(), request -> readChunk(jar, request.chunkIndex()));
    }
    return hashes;
  }

  /**
   * Returns the files of {@code hashes}, after copying missing and damaged ones from {@code
   * source}.
   */
  public List<Path> fetchJars(List<String> hashes, Source source) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String hash : hashes) {
      fetchJar(hash, source);
      files.add(getFile(hash));
    }
    return files;
  }

  /** Returns no bytes past the last chunk of {@code jar}. */
  public static ByteBuffer readChunk(Path jar, int chunkIndex) throws IOException {
    try (InputStream input = Files.newInputStream(jar)) {
      input.skipNBytes(Math.min(Files.size(jar), (long) chunkIndex * JarRequest.CHUNK_BYTES));
      return ByteBuffer.wrap(input.readNBytes(JarRequest.CHUNK_BYTES));
    }
  }

  /** Returns false if the file is missing, is unreadable or has another hash. */
  boolean hasIntactJar(String hash) {
    try {
      return computeHash(getFile(hash)).equals(hash);
    } catch (IOException e) {
      return false;
    }
  }

  /** One process of the host copies a jar, and the others wait for it. */
  private void fetchJar(String hash, Source source) throws IOException {
    if (hasIntactJar(hash)) {
      return;
    }
    PrivateDirectories.createDirectory(directory);
    synchronized (WRITE_LOCK) {
      try (FileChannel lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
          var _ = lockFile.lock()) {
        if (!hasIntactJar(hash)) {
          copyJar(hash, source);
        }
      }
    }
  }

  /** Continues an interrupted copy, so a large jar arrives even if each executor times out. */
  private void copyJar(String hash, Source source) throws IOException {
    Path partialFile = directory.resolve(hash + ".partial");
    try (FileChannel output = FileChannel.open(partialFile, CREATE, WRITE)) {
      int chunkIndex = (int) (output.size() / JarRequest.CHUNK_BYTES);
      output.position((long) chunkIndex * JarRequest.CHUNK_BYTES);
      while (true) {
        ByteBuffer chunk = source.readChunk(new JarRequest(hash, chunkIndex++));
        if (!chunk.hasRemaining()) {
          break;
        }
        while (chunk.hasRemaining()) {
          output.write(chunk);
        }
      }
      output.force(true);
    }
    String actualHash = computeHash(partialFile);
    if (!actualHash.equals(hash)) {
      Files.delete(partialFile);
      throw new IOException("the copy of jar " + hash + " has the SHA-256 " + actualHash);
    }
    Files.move(partialFile, getFile(hash), StandardCopyOption.ATOMIC_MOVE);
  }

  private static String computeHash(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide SHA-256", e);
    }
  }

  /** Returns a loader of {@code classPath} that sees none of this process's own classes. */
  public static URLClassLoader createClassLoader(List<Path> classPath) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path entry : classPath) {
      urls.add(entry.toUri().toURL());
    }
    return new URLClassLoader(
        "udfs", urls.toArray(new URL[0]), ClassLoader.getPlatformClassLoader());
  }
}
