package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.parser.References;
import dev.spillway.sql.parser.ScriptParser;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/** Finds the views and named queries of a catalog whose text names another definition. */
public final class ViewGraph {
  /** By statement. A script changes few statements, but asks for their readers many times. */
  private final Map<String, References> referencesBySql = new HashMap<>();

  /** Returns the names of the views and named queries that read {@code sourceName} directly. */
  public List<String> listReaders(Catalog catalog, String sourceName) {
    return listUsers(catalog, sourceName, References::sourceNames);
  }

  /** Returns the names of the views and named queries whose own text calls the function. */
  List<String> listCallers(Catalog catalog, String functionName) {
    return listUsers(catalog, functionName, References::functionNames);
  }

  /** Returns the names of all that read one of {@code sourceNames}, also through other views. */
  Set<String> collectDownstream(Catalog catalog, Collection<String> sourceNames) {
    Set<String> names = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(sourceNames);
    while (!pending.isEmpty()) {
      listReaders(catalog, pending.pop()).stream().filter(names::add).forEach(pending::push);
    }
    return names;
  }

  /** Returns the names of all that the statement {@code sql} reads, also through other views. */
  Set<String> collectUpstream(Catalog catalog, String sql) {
    Set<String> names = new TreeSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(sql));
    while (!pending.isEmpty()) {
      findReferences(pending.pop(), "").sourceNames().stream()
          .filter(names::add)
          .forEach(name -> catalog.findViewSql(name).ifPresent(pending::push));
    }
    return names;
  }

  /**
   * Returns {@code views} with each that has an aggregate of its own before the readers of that.
   */
  public static List<ViewDefinition> sortUpstreamFirst(List<ViewDefinition> views) {
    return views.stream()
        .sorted(
            Comparator.comparingLong(
                view ->
                    view.listScans().stream()
                        .filter(scan -> scan.findUpstreamName().isPresent())
                        .count()))
        .toList();
  }

  /** Returns whether the statement {@code sql} reads a view or a named query. */
  boolean readsView(Catalog catalog, String sql) {
    return findReferences(sql, "").sourceNames().stream()
        .anyMatch(name -> catalog.findViewSql(name).isPresent());
  }

  private List<String> listUsers(
      Catalog catalog, String name, Function<References, Set<String>> getNames) {
    Map<String, String> sqlByName = new LinkedHashMap<>();
    catalog.queries().forEach(query -> sqlByName.put(query.name(), query.sql()));
    catalog.views().forEach(view -> sqlByName.put(view.name(), view.sql()));
    String searchText = name.toLowerCase(Locale.ROOT);
    return sqlByName.entrySet().stream()
        .filter(
            entry -> getNames.apply(findReferences(entry.getValue(), searchText)).contains(name))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Parses {@code sql} only if it contains {@code searchText}, which most statements do not. */
  private References findReferences(String sql, String searchText) {
    if (!referencesBySql.containsKey(sql) && sql.toLowerCase(Locale.ROOT).contains(searchText)) {
      PlanningBudget.checkTime();
      try {
        referencesBySql.put(sql, References.collect(ScriptParser.parseView(sql).getQuery()));
      } catch (SqlException e) {
        // Only the text of an earlier release can be refused here, and such a view reads a table.
        referencesBySql.put(sql, References.NONE);
      }
    }
    return referencesBySql.getOrDefault(sql, References.NONE);
  }
}
