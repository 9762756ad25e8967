package dev.spillway.sql.migration;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.PatternSize;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.regex.migration.Re2Patterns;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.sql.catalog.InnerViewIds;
import dev.spillway.sql.catalog.ViewGraph;
import dev.spillway.sql.catalog.ViewTexts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes the text of each view compile to its plan again, after an upgrade to feature level 2.
 *
 * <p>A view gets the plan of its text if that text still means what it did, and the view keeps its
 * running state. If the text has changed its meaning, as a pattern of release 0.6.0 has, the text
 * is rewritten instead. Any other view keeps its plan.
 */
public final class PlanReconciliation {
  private final SqlPlanner planner;
  private final SqlPlanner previousPlanner;
  private final List<String> outdatedNames = new ArrayList<>();
  private Catalog catalog;
  private int nextId;

  /** {@code outdatedNames} are the views that keep a plan of an earlier level or release. */
  public record Result(Catalog catalog, List<String> outdatedNames) {}

  private PlanReconciliation(SqlPlanner planner, Catalog stored) {
    this.planner = planner;
    previousPlanner = planner.withFeatureLevel(Release.FIRST_LEVEL);
    catalog = stored;
    nextId = stored.nextId();
  }

  public static Result reconcileCatalog(SqlPlanner planner, Catalog stored) {
    PlanReconciliation reconciliation = new PlanReconciliation(planner, stored);
    ViewGraph.sortUpstreamFirst(stored.views()).forEach(reconciliation::reconcileView);
    return new Result(reconciliation.catalog, List.copyOf(reconciliation.outdatedNames));
  }

  private void reconcileView(ViewDefinition stored) {
    if (compilesToPlan(planner, stored.sql(), stored)) {
      return;
    }
    Optional<ViewDefinition> corrected = findReplacement(planner, stored);
    if (corrected.isEmpty()) {
      outdatedNames.add(stored.name());
    }
    corrected
        .or(
            () ->
                findReplacement(previousPlanner, stored)
                    .filter(view -> !view.sql().equals(stored.sql())))
        .ifPresent(
            view -> replaceView(InnerViewIds.assignIds(view, Optional.of(stored), () -> nextId++)));
  }

  private Optional<ViewDefinition> findReplacement(SqlPlanner compiler, ViewDefinition stored) {
    return findEquivalentText(stored).stream()
        .flatMap(sql -> Stream.of(sql, ViewTexts.selectColumns(sql, stored)))
        .flatMap(sql -> tryCompile(compiler, sql, stored).stream())
        .filter(view -> listWindows(view).equals(listWindows(stored)))
        .filter(view -> PlanComparison.canContinueState(stored, view))
        .findFirst();
  }

  private void replaceView(ViewDefinition replacement) {
    catalog =
        new Catalog(
            nextId,
            catalog.tables(),
            catalog.views().stream()
                .map(view -> view.id() == replacement.id() ? replacement : view)
                .toList(),
            catalog.functions(),
            catalog.queries());
  }

  /**
   * Returns a text with the meaning that {@code stored} should have. Release 0.7.0 did not compile
   * a view again for an added column, or for a changed table that it joins.
   */
  private Optional<String> findEquivalentText(ViewDefinition stored) {
    if (streamNodes(stored).anyMatch(Lookup::isLookup)) {
      return Optional.of(stored.sql());
    }
    return Stream.of(stored.sql(), convertPatterns(stored))
        .distinct()
        .filter(
            sql ->
                compilesToPlan(previousPlanner, sql, stored)
                    || compilesToPlan(
                        previousPlanner, ViewTexts.selectColumns(sql, stored), stored))
        .findFirst();
  }

  private static String convertPatterns(ViewDefinition stored) {
    Set<String> regexes =
        streamNodes(stored)
            .flatMap(node -> Stream.ofNullable(PatternSize.findRegex(node)))
            .collect(Collectors.toSet());
    return regexes.isEmpty()
        ? stored.sql()
        : ViewTexts.mapStrings(
            stored.sql(),
            text ->
                Optional.ofNullable(Re2Patterns.tryConvert(text))
                    .filter(regexes::contains)
                    .orElse(text));
  }

  private boolean compilesToPlan(SqlPlanner compiler, String sql, ViewDefinition stored) {
    return tryCompile(compiler, sql, stored)
        .filter(view -> PlanComparison.isEquivalent(stored, view))
        .isPresent();
  }

  private Optional<ViewDefinition> tryCompile(
      SqlPlanner compiler, String sql, ViewDefinition stored) {
    return compiler.tryCompileView(
        stored.withIdentity(stored.id(), sql),
        catalog.findTable(stored.tableId()).orElseThrow(),
        catalog);
  }

  private static List<Window> listWindows(ViewDefinition view) {
    return view.listMembers().stream().map(ViewDefinition::window).toList();
  }

  private static Stream<Expression> streamNodes(ViewDefinition view) {
    return view.listMembers().stream()
        .flatMap(member -> Stream.of(member.listRecordExpressions(), member.listGroupExpressions()))
        .flatMap(List::stream)
        .flatMap(PlanReconciliation::streamNodes);
  }

  private static Stream<Expression> streamNodes(Expression root) {
    return Stream.concat(
        Stream.of(root), root.arguments().stream().flatMap(PlanReconciliation::streamNodes));
  }
}
