package dev.spillway.server.kafka.metadata;

import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Indexes the node's view once per change rather than once per request. Thread-safe. */
public final class MetadataCache {
  private final NodeService node;
  private volatile ClusterMetadata cached;

  public MetadataCache(NodeService node) {
    this.node = node;
    this.cached = new ClusterMetadata(node.getCluster(), System.nanoTime());
  }

  /** Completes with metadata that includes every change which committed before this call. */
  public CompletableFuture<ClusterMetadata> awaitLatestMetadata() {
    return node.awaitLatestCluster().thenApply(_ -> getMetadata());
  }

  public ClusterMetadata getMetadata() {
    ClusterView view = node.getCluster();
    ClusterMetadata metadata = cached;
    if (!Objects.equals(metadata.view(), view)) {
      metadata = metadata.withView(view, System.nanoTime());
      cached = metadata;
    }
    return metadata;
  }
}
