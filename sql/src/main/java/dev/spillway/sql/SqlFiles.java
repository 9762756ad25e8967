package dev.spillway.sql;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.sql.catalog.CatalogEditor;
import dev.spillway.sql.catalog.PlannedScript;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.ScriptErrors;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.parser.ScriptParser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlNode;
import org.apache.flink.sql.parser.ddl.SqlCreateFunction;
import org.apache.flink.sql.parser.ddl.SqlCreateObject;
import org.apache.flink.sql.parser.ddl.SqlDropFunction;
import org.apache.flink.sql.parser.ddl.SqlDropObject;
import org.apache.flink.sql.parser.ddl.table.SqlAlterTable;

/**
 * Plans a list of SQL files as one script, in which CREATE replaces an existing definition. The
 * reason of a {@link SqlException} names the file and the position, if there is one.
 */
public final class SqlFiles {
  private final SqlPlanner planner;
  private final List<SqlFile> files;

  public SqlFiles(SqlPlanner planner, List<SqlFile> files) {
    this.planner = planner;
    this.files = files;
  }

  /**
   * Applies the selected files. A statement of a later file runs too if an applied statement has
   * named its definition, so that the later file still overrides the earlier one.
   */
  public PlannedScript applyTo(Catalog catalog, Predicate<SqlFile> isSelected) {
    return planStatements(catalog, isSelected, false);
  }

  /** Describes each definition that is not in {@code catalog} as the files state it. */
  public List<String> listDifferences(Catalog catalog) {
    Catalog stated;
    try {
      stated = planStatements(catalog, _ -> true, true).catalog();
    } catch (SqlException e) {
      return e.getErrors().stream().map(SqlException::getReason).toList();
    }
    List<String> differences = new ArrayList<>();
    streamDifferences(catalog.tables(), stated.tables())
        .forEach(table -> differences.add("table " + table.name()));
    streamDifferences(catalog.views(), stated.views())
        .forEach(view -> differences.add("view " + view.name()));
    streamDifferences(catalog.queries(), stated.queries())
        .forEach(query -> differences.add("view " + query.name()));
    streamDifferences(catalog.functions(), stated.functions())
        .forEach(function -> differences.add("function " + function.name()));
    return differences.stream().distinct().toList();
  }

  private static <T> Stream<T> streamDifferences(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream())
        .filter(definition -> !first.contains(definition) || !second.contains(definition));
  }

  /** With {@code isComparison}, IF NOT EXISTS yields only to an earlier statement of the files. */
  private PlannedScript planStatements(
      Catalog catalog, Predicate<SqlFile> isSelected, boolean isComparison) {
    CatalogEditor editor = planner.createIdempotentEditor(catalog);
    Set<String> appliedNames = new HashSet<>();
    ScriptErrors errors = editor.getErrors();
    List<SqlException> refusals = new ArrayList<>();
    for (SqlFile file : files) {
      boolean isFileSelected = isSelected.test(file);
      Runnable planning =
          () -> {
            for (ScriptParser.Statement statement : ScriptParser.parse(file.text(), errors)) {
              String name = getTargetName(statement.node());
              if (isFileSelected || appliedNames.contains(name)) {
                editor.applyUnordered(statement, appliedNames.add(name) && isComparison);
              }
            }
          };
      errors.tryRun(() -> PlanningBudget.runCheck(planning));
      for (SqlException error : errors.removeErrors()) {
        refusals.add(new SqlException(file.name() + ", " + error.getMessage()));
      }
      if (refusals.size() >= ScriptErrors.MAX_ERROR_COUNT) {
        break;
      }
    }
    if (!refusals.isEmpty()) {
      throw SqlException.combine(refusals);
    }
    return PlanningBudget.run(editor::finish);
  }

  /** Tables and views share their names, and the names of functions ignore case. */
  private static String getTargetName(SqlNode node) {
    String name =
        switch (node) {
          case SqlCreateObject create -> String.join(".", create.getName().names);
          case SqlDropObject drop -> String.join(".", drop.getFullName());
          case SqlAlterTable alter -> String.join(".", alter.fullTableName());
          default -> "";
        };
    boolean isFunction = node instanceof SqlCreateFunction || node instanceof SqlDropFunction;
    return isFunction ? name.toLowerCase(Locale.ROOT) + "()" : name;
  }
}
