package dev.spillway.engine.mirror;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps the mirrors of one host. Its owner sends {@link #createRequest} to any node, passes the
 * answer to {@link #applyResponse}, and repeats that. One thread at a time may use it.
 */
public final class MirrorFollower {
  /** A mirror that could not be stored is loaded again after this time. */
  private static final long RETRY_DELAY_MILLIS = 10_000;

  private final MirrorStore store;
  private final Map<String, ShardWriter[]> shardsByName = new TreeMap<>();
  private final Map<String, MirrorPosition> positions = new TreeMap<>();
  private long clusterId;

  /** The latest time of any response. A node that lags does not know of the newest mirrors. */
  private long listMillis;

  private long retryMillis;

  public MirrorFollower(MirrorStore store) {
    this.store = store;
  }

  public MirrorRequest createRequest() {
    return new MirrorRequest(clusterId, new TreeMap<>(positions));
  }

  /**
   * Applies the answer to the latest request.
   *
   * @throws IOException if a mirror cannot be stored. It is deleted, and the others are intact
   */
  public void applyResponse(MirrorResponse response) throws IOException {
    if (response.clusterId() == 0) {
      return;
    }
    if (response.clusterId() != clusterId) {
      deleteMirrors();
      clusterId = response.clusterId();
    }
    if (response.listMillis() >= listMillis) {
      listMillis = response.listMillis();
      retainMirrors(response.names());
    }
    if (listMillis >= retryMillis) {
      positions.values().removeIf(MirrorPosition.FAILED::equals);
    }
    IOException failure = null;
    for (MirrorResponse.Update update : response.updates()) {
      try {
        applyUpdate(update);
      } catch (IOException e) {
        deleteMirror(update.name());
        positions.put(update.name(), MirrorPosition.FAILED);
        retryMillis = listMillis + RETRY_DELAY_MILLIS;
        failure = new IOException("mirror " + update.name() + ": " + e.getMessage(), e);
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void applyUpdate(MirrorResponse.Update update) throws IOException {
    if (update.isRestart()) {
      deleteMirror(update.name());
    }
    ShardWriter[] shards = shardsByName.get(update.name());
    if (shards == null) {
      shards = new ShardWriter[MirrorShard.COUNT];
      for (int index = 0; index < shards.length; index++) {
        shards[index] = new ShardWriter(store, update.name(), index);
      }
      shardsByName.put(update.name(), shards);
      positions.put(update.name(), MirrorPosition.EMPTY);
    }
    for (ChangeBlock block : update.blocks()) {
      block.applyTo(shards);
    }
    MirrorPosition position = update.position();
    for (ShardWriter shard : shards) {
      shard.setVersions(position.minVersionMillis(), position.completeMillis());
    }
    positions.put(update.name(), position);
  }

  /** Deletes all mirrors. */
  public void deleteMirrors() {
    retainMirrors(List.of());
    listMillis = 0;
  }

  private void retainMirrors(List<String> names) {
    List.copyOf(positions.keySet()).stream()
        .filter(name -> !names.contains(name))
        .forEach(this::deleteMirror);
  }

  private void deleteMirror(String name) {
    positions.remove(name);
    ShardWriter[] shards = shardsByName.remove(name);
    for (int index = 0; shards != null && index < shards.length; index++) {
      shards[index].retireShard();
    }
    store.deleteMirror(name);
  }
}
