package dev.spillway.server.config;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a file and a command line. Problems are collected, not thrown, so that {@link
 * #checkValid} can report all of them together. An invalid value reads as absent until then.
 */
public final class Configuration {
  private static final int MAX_SUGGESTION_DISTANCE = 4;

  private final SortedMap<String, String> texts = new TreeMap<>();
  private final Set<String> problems = new LinkedHashSet<>();

  private Configuration() {}

  /** {@code overrides} replace the values of {@code file}. An empty value unsets its key. */
  public static Configuration load(@Nullable Path file, Map<String, String> overrides) {
    Configuration configuration = new Configuration();
    if (file != null) {
      configuration.readFile(file);
    }
    overrides.forEach((key, value) -> configuration.texts.put(key.strip(), value.strip()));
    configuration.texts.keySet().forEach(configuration::checkEntry);
    configuration.texts.values().removeIf(String::isEmpty);
    return configuration;
  }

  public <T> Optional<T> find(Setting<T> setting) {
    String text = texts.getOrDefault(setting.key(), "");
    try {
      return text.isEmpty() ? Optional.empty() : Optional.of(setting.parser().apply(text));
    } catch (IllegalArgumentException e) {
      addProblem(setting.key() + " is '" + text + "': " + e.getMessage());
      return Optional.empty();
    }
  }

  public <T> T get(Setting<T> setting, T defaultValue) {
    return find(setting).orElse(defaultValue);
  }

  /** Returns whether {@code setting} has a value, valid or not. */
  public boolean isSet(Setting<?> setting) {
    return texts.containsKey(setting.key());
  }

  /** Returns every key with its text. The map includes passwords and tokens. */
  public SortedMap<String, String> getEntries() {
    return Collections.unmodifiableSortedMap(texts);
  }

  public void addProblem(String problem) {
    problems.add(problem);
  }

  /** Throws {@link ConfigurationException} if any problem has been found so far. */
  public void checkValid() {
    if (!problems.isEmpty()) {
      throw new ConfigurationException(List.copyOf(problems));
    }
  }

  private void readFile(Path file) {
    Properties collector =
        new Properties() {
          @Override
          public synchronized @Nullable Object put(Object key, Object value) {
            if (texts.put(key.toString(), value.toString().strip()) != null) {
              addProblem(key + " is set twice in " + file);
            }
            return null;
          }
        };
    try {
      collector.load(new StringReader(TextFiles.read(file)));
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigurationException("cannot parse " + file + ": " + e.getMessage());
    }
  }

  private void checkEntry(String key) {
    Setting<?> setting = Settings.findByKey(key);
    if (setting != null) {
      var _ = find(setting);
    } else if (!UserTable.KEY_PATTERN.matcher(key).matches()) {
      addProblem(
          "unknown key "
              + key
              + findSimilarKey(key).map(known -> "; did you mean " + known + "?").orElse(""));
    }
  }

  private static Optional<String> findSimilarKey(String key) {
    List<String> candidates = new ArrayList<>(Settings.getKeys());
    String userName = key.replaceFirst("^[^.]*\\.", "").replaceFirst("\\.[^.]*$", "");
    UserTable.PROPERTY_NAMES.forEach(
        property -> candidates.add("user." + userName + "." + property));
    candidates.remove(key);
    LevenshteinDistance distance = LevenshteinDistance.getDefaultInstance();
    return candidates.stream()
        .filter(
            known ->
                known.endsWith("." + key) || distance.apply(key, known) <= MAX_SUGGESTION_DISTANCE)
        .min(Comparator.comparingInt(known -> distance.apply(key, known)));
  }
}
