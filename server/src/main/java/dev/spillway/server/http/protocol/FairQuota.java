package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.RowScope;
import java.util.HashMap;
import java.util.Map;

/**
 * A bounded number of permits, which no holder of signed tokens can exhaust. Such a holder gets
 * another one only while it has fewer than are free, and so at most half of what the others leave.
 */
final class FairQuota {
  private final long limit;
  private final String resourceName;

  // Guarded by this.
  private final Map<RowScope.Holder, Integer> countsByHolder = new HashMap<>();
  private long usedCount;

  /** {@code resourceName} is a plural, for error messages. */
  FairQuota(long limit, String resourceName) {
    this.limit = limit;
    this.resourceName = resourceName;
  }

  /** Takes a permit, or throws an {@link ApiException} with status 429. */
  synchronized void acquire(User user) {
    if (usedCount >= limit) {
      throw ApiException.forOverload("the node is at its limit of " + limit + " " + resourceName);
    }
    RowScope scope = user.rowScope();
    if (scope != null) {
      int count = countsByHolder.getOrDefault(scope.getHolder(), 0);
      if (count >= limit - usedCount) {
        throw ApiException.forOverload(
            "tokens with these keys and this sub already have %d of the node's %d %s"
                .formatted(count, limit, resourceName));
      }
      countsByHolder.put(scope.getHolder(), count + 1);
    }
    usedCount++;
  }

  synchronized void release(User user) {
    usedCount--;
    RowScope scope = user.rowScope();
    if (scope != null) {
      countsByHolder.computeIfPresent(
          scope.getHolder(), (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
