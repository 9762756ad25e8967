package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.Distribution;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.ColumnReference;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.FanOut;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.RankFunction;
import dev.spillway.engine.plan.RowView;
import dev.spillway.engine.plan.SortKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.engine.stage.Stage;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.engine.stage.StageInput;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.SizeLimit;
import dev.spillway.sql.expression.ExpressionPrinter;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.query.WindowBinder;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/** Prints the two shapes of a view's plan in the order of the data flow, and then its stages. */
public final class PlanExplainer {
  private final TableDefinition table;
  private final ViewDefinition view;

  /**
   * It is 0 for the view that publishes. Each inner view follows its reader, the last one first.
   */
  private final int number;

  private final ExpressionPrinter printer;
  private final StringBuilder text = new StringBuilder();

  private PlanExplainer(TableDefinition table, ViewDefinition view, int number) {
    this.number = number;
    this.table = table;
    this.view = view;
    printer = new ExpressionPrinter(table, view);
  }

  public static String explain(Catalog catalog, ViewDefinition view) {
    List<ViewDefinition> members = view.listMembers();
    StringBuilder text = new StringBuilder();
    for (int index = members.size() - 1; index >= 0; index--) {
      ViewDefinition member = members.get(index);
      TableDefinition table =
          member.isDerived()
              ? member.createInputPlan().table()
              : catalog.findTable(member.tableId()).orElseThrow();
      int number = members.size() - 1 - index;
      text.append(new PlanExplainer(table, member, number).print());
    }
    return text.toString();
  }

  /** Prints the stages that store the changes of a keyed table. */
  static String explainChanges(TableDefinition table) {
    ViewDefinition view = RowView.create(table);
    PlanExplainer explainer = new PlanExplainer(table, view, 0);
    explainer.text.append("\nStages\n");
    explainer.addStages(
        "of each %d ms with changes".formatted(view.windowMillis()), StageGraph.forWindow(view));
    explainer.addStages("in the background", StageGraph.forTableCompaction(view, true));
    return explainer.text.toString();
  }

  private String print() {
    text.append(
        view.isRowStream()
            ? "Materialized view %s: rows of %s, published every %d ms\n"
                .formatted(view.name(), table.name(), view.windowMillis())
            : "%s: %s over %s\n"
                .formatted(
                    number == 0 ? "View " + view.name() : "\nInner view " + number,
                    WindowBinder.describeWindow(view.window()),
                    describeSource()));
    if (view.window().isByEventTime()) {
      WatermarkDefinition watermark = table.watermark().orElseThrow();
      text.append(
          "Event time %s: the watermark is %d ms behind it, and follows the arrival time after %d ms without input\n"
              .formatted(
                  watermark.columnName(), watermark.delayMillis(), watermark.idleTimeoutMillis()));
    }
    for (NamedExpression output : view.outputs()) {
      text.append("  %s %s\n".formatted(output.name(), output.expression().type()));
    }
    text.append("\nSteady plan\n");
    addLocation("each node's local executor");
    addPartialOperators();
    addMergeOperators();
    text.append("\nBurst plan\n");
    addLocation("each node's router");
    addOperator("Split", "committed batches into tasks, each accepted once");
    addLocation("short-lived workers");
    addPartialOperators();
    addMergeOperators();
    text.append("\nStages\n");
    if (view.window().isByEventTime()) {
      ViewDefinition collector = Collector.createFirst(view);
      addStages(
          "of each %d ms of arrival time".formatted(collector.windowMillis()),
          StageGraph.forWindow(collector));
    }
    if (view.window().hasRunningState()) {
      addStages(
          view.window().isByEventTime()
              ? "of each step's pane, once the watermark has passed it"
              : "of each pane, which is at most a second of a step",
          StageGraph.forPane(view));
      addStages("of each step, beside the commit of its last pane", StageGraph.forWindow(view));
      addStages("in the background", StageGraph.forCompaction(view));
    } else {
      if (StageGraph.hasPanes(view)) {
        addStages("of each second before a window's last", StageGraph.forPane(view));
      }
      addStages(
          view.window().isByEventTime()
              ? "of each window, once the watermark has passed it"
              : "of each window",
          StageGraph.forWindow(view));
    }
    PlanningBudget.retainNodes(text.length() / SizeLimit.CHARACTERS_PER_NODE);
    return text.toString();
  }

  private String describeSource() {
    List<ViewDefinition> inputs = view.listInputs();
    return switch (inputs.size()) {
      case 0 -> table.name();
      case 1 -> "the committed rows of inner view " + (number + 1);
      default ->
          "the committed rows of inner views %d and %d"
              .formatted(number + 1 + inputs.getLast().listMembers().size(), number + 1);
    };
  }

  private void addPartialOperators() {
    BitSet indexes = new BitSet();
    view.listRecordExpressions().forEach(root -> collectColumns(root, indexes));
    List<Expression> columns =
        indexes.stream()
            .<Expression>mapToObj(
                index -> new ColumnReference(table.columns().get(index).type(), index))
            .toList();
    addOperator("Scan", describeSource() + " [" + printer.printAll(columns) + "]");
    view.window()
        .eventTime()
        .ifPresent(
            time ->
                addOperator(
                    "AssignStep",
                    printer.print(time) + "; a late, NULL or far future time is a dead letter"));
    Lookup.collect(view.listRecordExpressions())
        .forEach(lookup -> addLookup(lookup, "the arrival time"));
    view.unnest()
        .ifPresent(
            unnest -> {
              addFilter(unnest.recordFilter());
              addOperator(
                  unnest.isOuter() ? "OuterUnnest" : "Unnest", printer.print(unnest.collection()));
            });
    addFilter(view.filter());
    if (view.isRowStream()) {
      addProjection();
      addOperator("Encode", "the rows of each batch as one compressed block");
      return;
    }
    addOperator(
        "PartialAggregate",
        "keys [%s], aggregates [%s]"
            .formatted(
                printer.printAll(view.groupKeys()),
                ExpressionPrinter.join(view.aggregates(), printer::print, ", ")));
  }

  private static void collectColumns(Expression expression, BitSet indexes) {
    if (expression instanceof ColumnReference column) {
      indexes.set(column.index());
    }
    expression.arguments().forEach(argument -> collectColumns(argument, indexes));
  }

  private void addMergeOperators() {
    if (view.isRowStream()) {
      addLocation("each node's combiner");
      addOperator("Exchange", "the unopened blocks, by the partition of their records");
      addLocation("each partition's owner");
      addOperator("Sort", "the blocks by arrival time, partition and offset");
      return;
    }
    boolean isSingle = view.getDistribution() == Distribution.SINGLE;
    addLocation("each node's combiner");
    addOperator("Combine", "the partials of a window into one contribution per key group");
    addOperator("Exchange", isSingle ? "to one key group" : describeExchange());
    addLocation(isSingle ? "the key group's owner" : "each key group's owner");
    addOperator("FinalAggregate", "once the contributions cover the window");
    if (view.listInputs().size() > 1) {
      addOperator(
          "Join",
          view.findFanOut().isPresent()
              ? "each group with the one partner of its join keys"
              : "each group has at most one row of each side");
    }
    List<Lookup> selecting = Lookup.collect(view.listSelectionExpressions());
    selecting.forEach(this::addLookup);
    List<Expression> terms = Expressions.getConjuncts(view.having());
    if (view.window().isUnbounded()) {
      addOperator(
          "Filter",
          printer.print(terms.getFirst().arguments().getFirst()) + " is in the last step");
      terms = terms.subList(1, terms.size());
    }
    addFilter(Expressions.conjoin(terms));
    view.topK().ifPresent(this::addTopK);
    view.listLookups().stream()
        .filter(lookup -> !selecting.contains(lookup))
        .forEach(this::addLookup);
    addProjection();
  }

  private String describeExchange() {
    int joinKeyCount = view.findFanOut().map(FanOut::joinKeyCount).orElse(view.groupKeys().size());
    return joinKeyCount == 0
        ? "by hash of [" + printer.printAll(view.groupKeys()) + "], and the partner to all"
        : "by hash of [" + printer.printAll(view.groupKeys().subList(0, joinKeyCount)) + "]";
  }

  private void addProjection() {
    addOperator(
        "Project",
        printer.printAll(view.outputs().stream().map(NamedExpression::expression).toList()));
  }

  private void addLookup(Lookup lookup) {
    addLookup(lookup, "window_time");
  }

  private void addLookup(Lookup lookup, String time) {
    addOperator(
        "LookupJoin",
        "%s by [%s], as of %s"
            .formatted(lookup.tableName(), printer.printAll(lookup.keys()), time));
  }

  private void addTopK(TopK topK) {
    String order =
        ExpressionPrinter.join(
            topK.sortKeys().subList(0, topK.orderKeyCount()), this::printSortKey, ", ");
    String ties = topK.function() == RankFunction.ROW_NUMBER ? "" : ", as " + topK.function();
    String partition =
        topK.partitionKeys().isEmpty() ? "" : " per [" + printKeys(topK.partitionKeys()) + "]";
    String description = "first " + topK.limit() + partition + " by " + order + ties;
    if (view.getDistribution().isRanked()) {
      addOperator("TopKCandidates", description);
      addOperator(
          "Exchange",
          topK.partitionKeys().isEmpty()
              ? "to one result group"
              : "by hash of [" + printKeys(topK.partitionKeys()) + "]");
      addLocation("the result group's owner");
    }
    addOperator("TopK", description);
    addFilter(topK.filter());
  }

  private void addStages(String heading, StageGraph graph) {
    text.append("  ").append(heading).append('\n');
    for (int index = 0; index < graph.stages().size(); index++) {
      Stage stage = graph.stages().get(index);
      if (stage.getSpread() == Stage.Spread.BY_ORIGIN && !graph.readsUnits()) {
        continue;
      }
      String spread =
          switch (stage.getSpread()) {
            case SINGLE -> "one merge";
            case BY_KEY -> "a merge per key group";
            case BY_ORIGIN -> "a merge per ingesting node";
          };
      String output =
          switch (stage) {
            case Stage.Committing committing ->
                committing.isEmptyResultOptional() ? "commits unless empty" : "commits";
            case Stage.Forwarding _ ->
                "forwards to " + graph.stages().get(graph.getConsumerIndex(index)).getName();
          };
      addOperator(
          stage.getName(), "%s, of %s; %s".formatted(spread, printInputs(graph, stage), output));
    }
  }

  private String printInputs(StageGraph graph, Stage stage) {
    return stage.listInputs().stream()
        .filter(input -> StageGraph.hasPanes(view) || !(input instanceof StageInput.Panes))
        .map(
            input ->
                switch (input) {
                  case StageInput.Units() -> "contributions";
                  case StageInput.Panes() -> "panes";
                  case StageInput.State() -> "running state and the step's last pane";
                  case StageInput.Segments() -> "committed panes";
                  case StageInput.Collected() -> "the collector's groups of the step";
                  case StageInput.Upstream(int index) -> graph.stages().get(index).getName();
                })
        .collect(Collectors.joining(" and "));
  }

  private String printSortKey(SortKey key) {
    String nullOrder = key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
    return printer.print(key.expression())
        + (key.descending() ? " DESC" : "")
        + (key.nullsFirst() == key.descending() ? nullOrder : "");
  }

  private String printKeys(List<Integer> indexes) {
    return printer.printAll(indexes.stream().map(view.groupKeys()::get).toList());
  }

  private void addFilter(Expression condition) {
    if (!condition.equals(Literal.TRUE)) {
      addOperator("Filter", printer.print(condition));
    }
  }

  private void addLocation(String location) {
    text.append("  on ").append(location).append('\n');
  }

  private void addOperator(String name, String description) {
    text.append("    %-17s %s\n".formatted(name, description));
  }
}
