package dev.spillway.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.apache.flink.sql.parser.ddl.SqlCreateFunction;
import org.apache.flink.sql.parser.ddl.SqlCreateObject;
import org.apache.flink.sql.parser.ddl.SqlDropFunction;
import org.apache.flink.sql.parser.ddl.SqlDropObject;
import org.apache.flink.sql.parser.ddl.table.SqlAlterTable;
import org.apache.flink.sql.parser.ddl.table.SqlCreateTable;
import org.apache.flink.sql.parser.ddl.table.SqlDropTable;
import org.apache.flink.sql.parser.ddl.view.SqlCreateView;
import org.apache.flink.sql.parser.ddl.view.SqlDropView;

/**
 * The statements of a list of SQL files, of which a cluster may have applied earlier contents.
 *
 * <p>After an edit, each definition that a changed file names, or that has lost a statement,
 * becomes what all files in order make it. Other definitions stay as they are. Statements that a
 * later one supersedes are not run again, because they may not fit the present catalog.
 */
public final class SqlFiles {
  private static final char KEY_SEPARATOR = '/';
  private static final String DEFINITION_PREFIX = "definition ";

  /** Precedes the key of a statement whose definition exists, but is named by no file any more. */
  private static final String RETAINED_PREFIX = "retained ";

  /**
   * One listed file.
   *
   * @param name for messages
   * @param isReturning whether a file of this name has left the list earlier
   */
  public record File(String name, String text, boolean isChanged, boolean isReturning) {
    public File(String name, String text, boolean isChanged) {
      this(name, text, isChanged, false);
    }
  }

  /**
   * What a cluster knows of the files that it applied last.
   *
   * @param statementKeys their {@link #listStatementKeys}
   * @param unlistedTargets the {@link #listTargets} of those that left or joined the list, and of
   *     none that was edited
   * @param isComplete false if a changed file may be an edit of one whose statements are unknown
   * @param knowsAllTargets false if a file was edited, and another was removed from the list whose
   *     targets are unknown
   */
  public record History(
      Set<String> statementKeys,
      Set<String> unlistedTargets,
      boolean isComplete,
      boolean knowsAllTargets) {}

  /** In the order of their dependencies. */
  private enum Kind {
    UNSUPPORTED,
    FUNCTION,
    TABLE,
    VIEW
  }

  private record Target(Kind kind, String name) {
    /** Identifies the present text of a table or view, or the method of a function. */
    Optional<String> findDefinitionKey(Catalog catalog) {
      return findText(catalog)
          .map(text -> DEFINITION_PREFIX + UUID.nameUUIDFromBytes(text.getBytes(UTF_8)));
    }

    Optional<String> findText(Catalog catalog) {
      return switch (kind) {
        case TABLE -> catalog.findTable(name).map(TableDefinition::sql);
        case VIEW -> catalog.findView(name).map(ViewDefinition::sql);
        case FUNCTION ->
            catalog
                .findFunction(name)
                .map(
                    function ->
                        String.join(" ", name, function.className(), function.methodName()));
        case UNSUPPORTED -> Optional.empty();
      };
    }

    String formatKey() {
      return kind + " " + name;
    }
  }

  /** {@code key} identifies the statement together with all earlier ones of its target. */
  private record Step(
      int fileIndex, int index, ScriptParser.Statement statement, Target target, String key) {
    boolean isDrop() {
      return statement.node() instanceof SqlDropObject;
    }

    /** Returns whether the outcome does not depend on earlier statements of the same target. */
    boolean isUnconditional() {
      return isDrop()
          || (statement.node() instanceof SqlCreateObject create && !create.isIfNotExists());
    }

    int getPhase() {
      return isDrop() ? 0 : 1 + List.of(Kind.values()).indexOf(target.kind);
    }
  }

  private final List<File> files;
  private final List<Step> steps = new ArrayList<>();

  /**
   * After {@link #applyTo}, the retained keys and those of definitions that only files have made.
   */
  private final Set<String> definitionKeys = new HashSet<>();

  /** Throws {@link SqlException} for a syntax error. */
  public SqlFiles(List<File> files) {
    this.files = files;
    Map<Target, String> lastKeys = new HashMap<>();
    for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
      File file = files.get(fileIndex);
      for (ScriptParser.Statement statement :
          runInFile(file, () -> ScriptParser.parse(file.text))) {
        Target target = getTarget(statement.node());
        byte[] history = (lastKeys.getOrDefault(target, "") + statement.text()).getBytes(UTF_8);
        String key = target.formatKey() + KEY_SEPARATOR + UUID.nameUUIDFromBytes(history);
        lastKeys.put(target, key);
        steps.add(new Step(fileIndex, steps.size(), statement, target, key));
      }
    }
  }

  /** Returns what the {@link #applyTo} of the next edit needs to know about this one. */
  public Set<String> listStatementKeys() {
    return Stream.concat(steps.stream().map(Step::key), definitionKeys.stream())
        .collect(Collectors.toSet());
  }

  /** Returns the {@link #listTargets targets} of some {@link #listStatementKeys}. */
  public static Set<String> listTargetsOfKeys(Set<String> statementKeys) {
    return statementKeys.stream()
        .filter(key -> !key.startsWith(DEFINITION_PREFIX))
        .map(key -> key.substring(0, key.lastIndexOf(KEY_SEPARATOR)))
        .collect(Collectors.toSet());
  }

  /** Returns the kind and name of each definition that the selected files name. */
  public Set<String> listTargets(IntPredicate isFileIndexSelected) {
    return steps.stream()
        .filter(step -> isFileIndexSelected.test(step.fileIndex))
        .map(step -> step.target.formatKey())
        .collect(Collectors.toSet());
  }

  /**
   * Replaces {@link #applyTo} for applied files, and finds the definitions that still have their
   * text.
   */
  public void adoptDefinitions(Catalog catalog) {
    steps.stream()
        .collect(Collectors.groupingBy(Step::target))
        .forEach(
            (target, history) -> {
              if (matchesDefinition(catalog, target, history)) {
                target.findDefinitionKey(catalog).ifPresent(definitionKeys::add);
              }
            });
  }

  private static boolean matchesDefinition(Catalog catalog, Target target, List<Step> history) {
    if (target.kind == Kind.FUNCTION) {
      return catalog
          .findFunction(target.name)
          .map(
              function ->
                  function.className().replace('$', '.') + "." + function.methodName() + "'")
          .filter(
              method ->
                  history.stream()
                      .anyMatch(step -> step.statement.text().replace('$', '.').contains(method)))
          .isPresent();
    }
    // The text of a table is its CREATE statement and the ALTER statements since.
    String remainder = target.findText(catalog).orElse("") + ";\n";
    for (Step step : history) {
      String prefix = step.statement.text() + ";\n";
      remainder = remainder.startsWith(prefix) ? remainder.substring(prefix.length()) : remainder;
    }
    return remainder.isEmpty();
  }

  /** The reason of a {@link SqlException} names the file and the position, if there is one. */
  public Catalog applyTo(Catalog catalog, History previous, SqlPlanner planner) {
    Set<String> previousKeys = restoreRetainedKeys(previous.statementKeys);
    Set<String> removedKeys = new HashSet<>(previousKeys);
    removedKeys.removeAll(listStatementKeys());
    Set<String> changedTargets = listTargets(fileIndex -> files.get(fileIndex).isChanged);
    Set<String> resetTargets =
        listTargetsOfKeys(removedKeys).stream()
            .filter(
                target ->
                    changedTargets.contains(target) || !previous.unlistedTargets.contains(target))
            .collect(Collectors.toSet());
    List<Step> selected = new ArrayList<>();
    Set<Target> ownedTargets = new HashSet<>();
    List<List<Step>> conditionalEdits = new ArrayList<>();
    steps.stream()
        .collect(Collectors.groupingBy(Step::target))
        .forEach(
            (target, history) -> {
              boolean isOwned =
                  target.findDefinitionKey(catalog).stream().allMatch(previousKeys::contains);
              if (!previous.knowsAllTargets
                  && resetTargets.contains(target.formatKey())
                  && !changedTargets.contains(target.formatKey())) {
                throw new SqlException(
                    ("%s had a statement in an edited file or in one that is no longer listed, and"
                            + " an earlier release did not record which; define it in the edited"
                            + " file as it should be")
                        .formatted(target.formatKey()));
              }
              List<Step> targetSteps =
                  selectTargetSteps(history, resetTargets.contains(target.formatKey()), isOwned);
              if (!previous.isComplete) {
                checkNotIgnored(catalog, targetSteps);
                checkNoStatementRemoved(catalog, history, targetSteps);
              }
              selected.addAll(targetSteps);
              if (isOwned || targetSteps.stream().anyMatch(Step::isUnconditional)) {
                ownedTargets.add(target);
              } else if (resetTargets.contains(target.formatKey())
                  && history.getFirst().statement.node() instanceof SqlCreateObject) {
                conditionalEdits.add(history);
              }
            });
    Catalog result =
        previous.isComplete && resetTargets.isEmpty() && hasOnlyAppendedFiles(previousKeys)
            ? applyInOrder(catalog, planner)
            : applySteps(selected, catalog, planner);
    conditionalEdits.forEach(history -> checkEditIsInEffect(history, result, planner));
    ownedTargets.forEach(target -> target.findDefinitionKey(result).ifPresent(definitionKeys::add));
    retainKeys(previous.statementKeys, result);
    return result;
  }

  /** A retained key counts again only for an IF NOT EXISTS in a file that returns to the list. */
  private Set<String> restoreRetainedKeys(Set<String> keys) {
    Set<Target> conditionalTargets =
        steps.stream()
            .filter(step -> step.statement.node() instanceof SqlCreateObject)
            .filter(step -> files.get(step.fileIndex).isReturning)
            .map(Step::target)
            .collect(Collectors.toCollection(HashSet::new));
    steps.stream()
        .filter(Step::isUnconditional)
        .map(Step::target)
        .forEach(conditionalTargets::remove);
    return keys.stream()
        .filter(
            key ->
                !key.startsWith(RETAINED_PREFIX) || conditionalTargets.contains(parseTarget(key)))
        .map(SqlFiles::removeRetainedPrefix)
        .collect(Collectors.toSet());
  }

  /** Keeps the keys of the definitions in {@code catalog} that the files no longer name. */
  private void retainKeys(Set<String> keys, Catalog catalog) {
    Set<Target> namedTargets = steps.stream().map(Step::target).collect(Collectors.toSet());
    for (String key : keys) {
      if (!key.startsWith(DEFINITION_PREFIX) && !namedTargets.contains(parseTarget(key))) {
        parseTarget(key)
            .findDefinitionKey(catalog)
            .ifPresent(
                definitionKey -> {
                  definitionKeys.add(RETAINED_PREFIX + removeRetainedPrefix(key));
                  if (keys.contains(definitionKey)) {
                    definitionKeys.add(definitionKey);
                  }
                });
      }
    }
  }

  private static String removeRetainedPrefix(String key) {
    return key.startsWith(RETAINED_PREFIX) ? key.substring(RETAINED_PREFIX.length()) : key;
  }

  private static Target parseTarget(String statementKey) {
    String key = removeRetainedPrefix(statementKey);
    int nameStart = key.indexOf(' ') + 1;
    return new Target(
        Kind.valueOf(key.substring(0, nameStart - 1)),
        key.substring(nameStart, key.lastIndexOf(KEY_SEPARATOR)));
  }

  /**
   * Refuses an edited IF NOT EXISTS whose definition a request has changed, unless {@code result}
   * has what the statements in {@code history} define. A table may have further columns.
   */
  private void checkEditIsInEffect(List<Step> history, Catalog result, SqlPlanner planner) {
    Target target = history.getFirst().target;
    Catalog dependencies =
        new Catalog(
            result.nextId(),
            target.kind == Kind.VIEW ? result.tables() : List.of(),
            List.of(),
            target.kind == Kind.FUNCTION ? List.of() : result.functions());
    Catalog expected = applySteps(history, dependencies, planner);
    boolean isInEffect =
        switch (target.kind) {
          case TABLE ->
              containsTable(
                  result.findTable(target.name).orElseThrow(),
                  expected.findTable(target.name).orElseThrow());
          case VIEW ->
              result
                  .findView(target.name)
                  .map(view -> view.withIdentity(0, ""))
                  .equals(expected.findView(target.name).map(view -> view.withIdentity(0, "")));
          default -> target.findText(result).equals(target.findText(expected));
        };
    if (!isInEffect) {
      throw new SqlException(
          ("%s: %s was changed outside the files, so IF NOT EXISTS would ignore this edit; write OR"
                  + " REPLACE instead to replace it, or undo the edit")
              .formatted(files.get(history.getFirst().fileIndex).name, target.formatKey()));
    }
  }

  private static boolean containsTable(TableDefinition actual, TableDefinition expected) {
    return actual.atLeastOnce() == expected.atLeastOnce()
        && actual.columns().containsAll(expected.columns())
        && actual.computedColumns().containsAll(expected.computedColumns());
  }

  /** Refuses an IF NOT EXISTS that may have been edited, and would keep another definition. */
  private void checkNotIgnored(Catalog catalog, List<Step> targetSteps) {
    if (targetSteps.isEmpty() || targetSteps.stream().anyMatch(Step::isUnconditional)) {
      return;
    }
    Step first = targetSteps.getFirst();
    if (first.statement.node() instanceof SqlCreateObject
        && first
            .target
            .findText(catalog)
            .filter(text -> !(text + ";\n").startsWith(first.statement.text() + ";\n"))
            .isPresent()
        && !matchesDefinition(catalog, first.target, List.of(first))) {
      throw new SqlException(
          ("%s: %s exists with another definition, and an earlier release did not record whether"
                  + " this file created it; write OR REPLACE instead of IF NOT EXISTS to replace it,"
                  + " or start once with the unchanged files")
              .formatted(files.get(first.fileIndex).name, first.target.formatKey()));
    }
  }

  /** Refuses to keep a definition that may still have the effect of a removed statement. */
  private static void checkNoStatementRemoved(
      Catalog catalog, List<Step> history, List<Step> targetSteps) {
    Target target = history.getFirst().target;
    if (targetSteps.stream().anyMatch(Step::isUnconditional)
        || history.stream().noneMatch(step -> step.statement.node() instanceof SqlCreateObject)) {
      return;
    }
    boolean isExplained =
        target.findText(catalog).isPresent()
            ? matchesDefinition(catalog, target, history)
            : !targetSteps.isEmpty() || history.getLast().isDrop();
    if (!isExplained) {
      throw new SqlException(
          ("%s differs from what the files make it, and an earlier release did not record whether"
                  + " a removed statement changed it; replace or drop it in the edited file, or"
                  + " start once with the unchanged files")
              .formatted(target.formatKey()));
    }
  }

  private boolean hasOnlyAppendedFiles(Set<String> previousKeys) {
    return files.stream().dropWhile(file -> !file.isChanged).allMatch(File::isChanged)
        && steps.stream()
            .noneMatch(
                step -> files.get(step.fileIndex).isChanged && previousKeys.contains(step.key));
  }

  private Catalog applySteps(List<Step> selected, Catalog catalog, SqlPlanner planner) {
    CatalogEditor editor = planner.createIdempotentEditor(catalog);
    Map<List<Integer>, List<Step>> batches =
        selected.stream()
            .sorted(Comparator.comparingInt(Step::getPhase).thenComparingInt(Step::index))
            .collect(
                Collectors.groupingBy(
                    step -> List.of(step.getPhase(), step.fileIndex),
                    LinkedHashMap::new,
                    Collectors.toList()));
    for (List<Step> batch : batches.values()) {
      runInFile(
          files.get(batch.getFirst().fileIndex),
          () -> {
            batch.forEach(step -> editor.applyUnordered(step.statement));
            return editor;
          });
    }
    return PlanningBudget.run(editor::finish).catalog();
  }

  private Catalog applyInOrder(Catalog catalog, SqlPlanner planner) {
    Catalog result = catalog;
    for (File file : files.stream().filter(File::isChanged).toList()) {
      Catalog base = result;
      result = runInFile(file, () -> planner.applyIdempotently(base, file.text));
    }
    return result;
  }

  /** If {@code isReset}, the target has lost a statement, whose effect the others must undo. */
  private List<Step> selectTargetSteps(List<Step> history, boolean isReset, boolean isOwned) {
    List<Step> selected = new ArrayList<>();
    Step first = history.getFirst();
    if (isReset && isOwned && first.statement.node() instanceof SqlCreateObject) {
      // IF NOT EXISTS must not keep what an earlier content of the files created.
      String drop =
          "DROP %s `%s`".formatted(first.target.kind, first.target.name.replace("`", "``"));
      selected.add(
          new Step(
              first.fileIndex,
              first.index,
              ScriptParser.parse(drop).getFirst(),
              first.target,
              first.key));
    }
    for (Step step : history) {
      if (isReset || !selected.isEmpty() || files.get(step.fileIndex).isChanged) {
        if (step.isUnconditional()) {
          selected.clear();
        }
        selected.add(step);
      }
    }
    return selected;
  }

  private static Target getTarget(SqlNode node) {
    Kind kind =
        switch (node) {
          case SqlCreateFunction _, SqlDropFunction _ -> Kind.FUNCTION;
          case SqlCreateTable _, SqlAlterTable _, SqlDropTable _ -> Kind.TABLE;
          case SqlCreateView _, SqlDropView _ -> Kind.VIEW;
          default -> Kind.UNSUPPORTED;
        };
    String name =
        switch (node) {
          case SqlCreateObject create -> String.join(".", create.getName().names);
          case SqlDropObject drop -> String.join(".", drop.getFullName());
          case SqlAlterTable alter -> String.join(".", alter.fullTableName());
          default -> "";
        };
    return new Target(kind, kind == Kind.FUNCTION ? name.toLowerCase(Locale.ROOT) : name);
  }

  private static <T> T runInFile(File file, Supplier<T> planning) {
    try {
      return PlanningBudget.run(planning);
    } catch (SqlException e) {
      throw new SqlException(file.name + ", " + e.getMessage());
    }
  }
}
