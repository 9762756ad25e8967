package dev.spillway.engine.mirror;

import org.jspecify.annotations.Nullable;

/** The mirrors of an executor's host. Thread-safe. */
public interface MirrorSource {
  MirrorSource NONE = (_, _) -> null;

  /** Returns a version that the caller must close, or null if the host lacks it. Never waits. */
  @Nullable MirrorVersion openVersion(String name, long versionMillis);
}
