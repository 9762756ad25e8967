package dev.spillway.log.consensus.identity;

import dev.spillway.log.config.LogConfig;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Keeps a disk from the time when a node was the sole member from serving after its cluster has
 * grown. Such a disk looks current, so the configuration must tell the difference.
 *
 * <p>The invariant is that a sole member admits a node only under a configuration with which none
 * of its disks resumes alone. It is either <em>closed</em>, and resumes alone, or <em>open</em>,
 * and waits for another node at each start. A new seed opens it: an address other than its own that
 * was not a seed when a drain left it alone.
 *
 * <p>For example, node A with the seeds [A] refuses B. Restarted with [A, B], it waits for B and
 * admits it. If A later starts from an old disk, it still has [A, B], waits, and catches up.
 * Consensus loop only.
 */
final class GrowthGuard {
  private final LogConfig config;
  private final ClusterFile file;
  private final ClusterDiscovery discovery;
  private final BooleanSupplier isSoleVoter;

  GrowthGuard(
      LogConfig config, ClusterFile file, ClusterDiscovery discovery, BooleanSupplier isSoleVoter) {
    this.config = config;
    this.file = file;
    this.discovery = discovery;
    this.isSoleVoter = isSoleVoter;
  }

  /** Returns whether this node is the sole member, and must stay so. */
  boolean isClosed() {
    return file.hasJoined()
        && !file.hasOtherMember(config.nodeId())
        && isSoleVoter.getAsBoolean()
        && switch (config.soleNodePolicy()) {
          case FOLLOW_SEEDS -> !hasNewSeed();
          case WAIT_FOR_PEER, RESUME_ALONE -> false;
          case OUTDATED -> true;
        };
  }

  /** Returns why this node must not resume while no other node of its cluster answers. */
  Optional<String> findWaitReason() {
    if (file.hasOtherMember(config.nodeId())) {
      return Optional.empty();
    }
    Optional<String> advice =
        switch (config.soleNodePolicy()) {
          case FOLLOW_SEEDS ->
              Optional.of(
                      "start another of the new cluster.seeds %s, or remove them if the cluster has no other node"
                          .formatted(config.seeds().values()))
                  .filter(
                      _ ->
                          hasNewSeed()
                              && discovery.getContacts().stream().noneMatch(Contact::isSeed));
          case WAIT_FOR_PEER ->
              Optional.of(
                  "start another node, or remove node.resume-alone=false if the cluster has none");
          case RESUME_ALONE -> Optional.empty();
          case OUTDATED ->
              Optional.of(
                  "start the nodes that <node.data-dir>.members lists, or delete that directory and restart to abandon their data");
        };
    return advice.map(text -> "node.data-dir knows no other node and may be outdated; " + text);
  }

  /** The only seed may be this node under another name. */
  private boolean hasNewSeed() {
    return config.seeds().size() > (discovery.isSeed() ? 1 : 0)
        && config.seeds().values().stream()
            .anyMatch(
                seed -> !seed.equals(config.addresses().internal()) && !file.isFormerSeed(seed));
  }
}
