package dev.spillway.worker;

import dev.spillway.transport.Address;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.Credential;
import dev.spillway.worker.jar.JarDownloader;
import java.io.IOException;
import java.nio.file.Path;

/** Opens the connections of one executor, which {@code credential} authenticates. */
record NodeDialer(Credential credential) implements JarDownloader.Connector {
  @Override
  public BlockingConnection connect(String node) throws IOException {
    return connect(node, new byte[0]);
  }

  BlockingConnection connect(String node, byte[] attachment) throws IOException {
    String caFile = System.getenv(WorkerMain.TLS_CA_FILE_VARIABLE);
    return BlockingConnection.connect(
        Address.parse(node), credential, attachment, caFile == null ? null : Path.of(caFile));
  }
}
