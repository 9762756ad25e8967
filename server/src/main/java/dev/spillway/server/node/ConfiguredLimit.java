package dev.spillway.server.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's setting of a cluster-wide limit. The cluster records the value that a configuration
 * set last, and each node's setting at its last start, so that only an edit changes the limit.
 *
 * @param value is empty if the configuration of the node lacks the setting
 */
record ConfiguredLimit(String settingKey, int nodeId, Optional<Long> value, long defaultValue) {
  static final String KEY_PREFIX = "configured/";

  private static final Logger LOG = LoggerFactory.getLogger(ConfiguredLimit.class);
  private static final String UNSET = "unset";

  /** The new limit, if it changes, and the entries to write to the key-value store. */
  record Change(Optional<Long> limit, Map<String, String> values) {}

  /** {@code stored} holds the entries under {@link #KEY_PREFIX}. */
  Change planChange(long currentLimit, Map<String, String> stored, List<Integer> memberIds) {
    String clusterKey = KEY_PREFIX + settingKey;
    String clusterText = stored.getOrDefault(clusterKey, UNSET);
    String text = value.map(String::valueOf).orElse(UNSET);
    String previousText = stored.get(formatNodeKey(nodeId));
    List<String> otherTexts =
        memberIds.stream()
            .filter(id -> id != nodeId)
            .map(id -> stored.getOrDefault(formatNodeKey(id), UNSET))
            .filter(other -> !other.equals(UNSET))
            .toList();
    boolean isEdited = previousText != null && !previousText.equals(text);
    boolean isAbandoned = !otherTexts.contains(clusterText);
    // A new node deletes no results that the settings of the others keep.
    boolean isFirstApplied =
        previousText == null
            && value
                .filter(limit -> isAbandoned || (currentLimit > 0 && limit > currentLimit))
                .isPresent();
    // An earlier release recorded no node's setting, so only a default that keeps more returns.
    boolean isUnsetEverywhere =
        value.isEmpty()
            && defaultValue > currentLimit
            && memberIds.stream()
                .allMatch(id -> id == nodeId || UNSET.equals(stored.get(formatNodeKey(id))));
    boolean isApplied =
        !text.equals(clusterText)
            && (isEdited ? value.isPresent() || isAbandoned : isFirstApplied || isUnsetEverywhere);

    Map<String, String> values = new HashMap<>();
    if (!text.equals(previousText)) {
      values.put(formatNodeKey(nodeId), text);
    }
    if (!isApplied) {
      if (value.isPresent() && value.get() != currentLimit) {
        LOG.warn(
            "{} is {}, but another node or POST /v1/retention has since changed it to {}",
            settingKey,
            text,
            currentLimit);
      }
      return new Change(Optional.empty(), values);
    }
    Optional<Long> configured =
        value.or(() -> otherTexts.stream().map(Long::valueOf).reduce(Math::max));
    values.put(clusterKey, configured.map(String::valueOf).orElse(UNSET));
    // A removed setting does not undo a later change through the HTTP interface.
    boolean isOverridden = value.isEmpty() && !clusterText.equals(Long.toString(currentLimit));
    return new Change(
        isOverridden ? Optional.empty() : Optional.of(configured.orElse(defaultValue)), values);
  }

  private String formatNodeKey(int id) {
    return KEY_PREFIX + settingKey + "/" + id;
  }
}
