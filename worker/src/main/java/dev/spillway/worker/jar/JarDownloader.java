package dev.spillway.worker.jar;

import dev.spillway.transport.blocking.BlockingConnection;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** Fills a {@link JarCache} from {@code nodes}, which are internal addresses. */
public record JarDownloader(JarCache cache, List<String> nodes, Connector connector) {
  private static final int RECEIVE_TIMEOUT_MILLIS = 3_000;

  /** Opens an authenticated connection. */
  public interface Connector {
    BlockingConnection connect(String node) throws IOException;
  }

  /**
   * Returns the files of {@code hashes}. It tries each node in turn for missing or damaged ones.
   */
  public List<Path> downloadJars(List<String> hashes) throws IOException {
    if (hashes.stream().allMatch(cache::hasIntactJar)) {
      return hashes.stream().map(cache::getFile).toList();
    }
    IOException failure = null;
    for (String node : nodes) {
      try (BlockingConnection socket = connector.connect(node)) {
        socket.setReceiveTimeout(RECEIVE_TIMEOUT_MILLIS);
        return cache.fetchJars(
            hashes,
            request -> {
              socket.send(request.encode());
              ByteBuffer chunk = socket.receive();
              if (chunk == null) {
                throw new EOFException("node " + node + " did not send " + request);
              }
              return chunk;
            });
      } catch (IOException e) {
        failure = e;
      }
    }
    throw new IOException("cannot download the UDF jars " + hashes + ": " + failure, failure);
  }
}
