package dev.spillway.server.kafka.metadata;

import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService;
import java.util.Objects;

/** Indexes the node's view once per change rather than once per request. Thread-safe. */
public final class MetadataCache {
  private final NodeService node;
  private volatile ClusterMetadata cached;

  public MetadataCache(NodeService node) {
    this.node = node;
    this.cached = new ClusterMetadata(node.getCluster(), System.nanoTime());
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
