package dev.spillway.testkit.http;

import org.jspecify.annotations.Nullable;

/**
 * Event streams that each follow one key of the workload's {@linkplain
 * dev.spillway.testkit.workload.Workload#getKeyedView keyed view}.
 *
 * @param nodeCount they start on this many of the first HTTP addresses, and move to the next
 *     address after a failure
 * @param jwtSecret signs a token for each subscriber's key; if null, they filter by parameter
 */
public record KeyedSubscriberSpec(int count, int nodeCount, @Nullable String jwtSecret) {
  public KeyedSubscriberSpec {
    if (count < 1 || nodeCount < 1) {
      throw new IllegalArgumentException(
          "the counts of keyed subscribers and of their nodes must be positive, got %d and %d"
              .formatted(count, nodeCount));
    }
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return count + " keyed subscribers";
  }
}
