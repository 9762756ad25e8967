package dev.spillway.sql.query;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Variable;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.sql.diagnostic.PlanningBudget;
import dev.spillway.sql.diagnostic.ScriptErrors;
import dev.spillway.sql.diagnostic.SizeLimit;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.ExpressionBinder;
import dev.spillway.sql.expression.Scope;
import dev.spillway.sql.function.Expressions;
import dev.spillway.sql.parser.ScriptParser;
import dev.spillway.sql.udf.UserFunctions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.flink.sql.parser.ddl.view.SqlCreateView;
import org.jspecify.annotations.Nullable;

/**
 * Turns the query of a CREATE VIEW into a {@link ViewDefinition} or a {@link NamedQuery}. A view
 * that the query reads is bound from its stored text, exactly as a subquery is.
 */
public final class QueryBinder {
  /** In {@link ScriptErrors}, the name of every group key, since a failed key has none. */
  static final String GROUP_KEY_NAME = "GROUP BY";

  private static final int MAX_QUERY_DEPTH = 64;
  private static final Set<String> WINDOW_COLUMNS =
      Set.of("window_start", "window_end", "window_time");

  /** The operators so far, and the fields that they expose to the enclosing query. */
  record Relation(ViewBuilder view, Scope scope) {
    Relation withFields(String alias, List<NamedExpression> fields) {
      return new Relation(view, scope.withFields(alias, fields));
    }
  }

  /** A checked query. Its definitions have the catalog's next id. */
  public final class BoundQuery {
    private final Relation relation;
    private final SqlNode source;

    private final boolean isMaterialized;

    private BoundQuery(Relation relation, SqlNode source, boolean isMaterialized) {
      this.isMaterialized = isMaterialized;
      this.relation = relation;
      this.source = source;
    }

    /** Returns whether the query publishes rows. Otherwise it is a named query. */
    public boolean isPublished() {
      return isMaterialized || relation.view().hasAggregation();
    }

    public ViewDefinition toView(String name, String sql) {
      Scope scope = relation.scope();
      List<NamedExpression> outputs =
          relation.view().hasAggregation() && getRules().isFirstLevel()
              ? scope.listFields()
              : RowStreams.formatFields(source, scope);
      if (outputs.stream().anyMatch(output -> output.name().equals("_error"))) {
        throw new SqlException(source, "the column name _error is reserved for failure reports");
      }
      return relation.view().build(source, catalog.nextId(), name, sql, outputs);
    }

    public NamedQuery toNamedQuery(String name, String sql) {
      List<Column> columns =
          relation.scope().listFields().stream()
              .map(field -> new Column(List.of(field.name()), field.expression().type()))
              .toList();
      PlanningBudget.retainNodes(columns.size());
      return new NamedQuery(catalog.nextId(), name, sql, columns);
    }
  }

  private final Catalog catalog;
  private final UserFunctions userFunctions;

  /** The WITH items in scope, innermost last. */
  private List<SqlWithItem> withItems = List.of();

  /** The view that is being defined, and then the views whose text is being bound for it. */
  private final List<String> viewPath = new ArrayList<>();

  /** The errors of the clauses without which binding has continued. */
  private ScriptErrors errors = new ScriptErrors();

  /** Whether the statement whose text is being bound is that of a MATERIALIZED VIEW. */
  private boolean isTextMaterialized;

  /** By node, because a WITH item is bound once for each of its readers. */
  private final Map<SqlNode, SelectItem> selectItems = new LinkedHashMap<>();

  private int queryDepth;

  public QueryBinder(Catalog catalog, UserFunctions userFunctions) {
    this.catalog = catalog;
    this.userFunctions = userFunctions;
  }

  /** Binds a query, or that of a CREATE VIEW. It must not read the view {@code name}. */
  public BoundQuery bindView(String name, ScriptParser.Statement statement) {
    SqlNode query = statement.node();
    List<SqlNode> columnNames = List.of();
    if (query instanceof SqlCreateView create) {
      query = create.getQuery();
      columnNames = create.getFieldList();
    }
    viewPath.add(name);
    Relation relation = rename(bindText(query, statement.isMaterialized()), "", columnNames);
    Set<String> names = new HashSet<>();
    for (NamedExpression output : relation.scope().listFields()) {
      if (!names.add(output.name())) {
        throw new SqlException(
            query, "the view has two columns named " + output.name() + "; rename one with AS");
      }
    }
    return new BoundQuery(relation, query, statement.isMaterialized());
  }

  /**
   * Returns the items that {@link #bindView} has bound in the view's own text, also if it threw.
   */
  public List<SelectItem> listSelectItems() {
    return List.copyOf(selectItems.values());
  }

  /** Binds the query of one statement, or throws all errors that it has found in it. */
  private Relation bindText(SqlNode query, boolean isMaterialized) {
    boolean isOuterMaterialized = isTextMaterialized;
    isTextMaterialized = isMaterialized;
    ScriptErrors outerErrors = errors;
    errors = new ScriptErrors();
    try {
      Optional<Relation> relation = errors.tryGet(() -> bindWithItems(List.of(), query));
      errors.throwIfAny();
      return relation.orElseThrow();
    } finally {
      errors = outerErrors;
      isTextMaterialized = isOuterMaterialized;
    }
  }

  private Relation bindRelation(SqlNode node) {
    if (++queryDepth > MAX_QUERY_DEPTH) {
      throw new SqlException(
          node, "queries and views are nested more than " + MAX_QUERY_DEPTH + " deep");
    }
    Relation relation = bindRelationByKind(node);
    queryDepth--;
    return relation;
  }

  /** Binds {@code query} with only {@code visibleItems} in scope. */
  private Relation bindWithItems(List<SqlWithItem> visibleItems, SqlNode query) {
    List<SqlWithItem> outerItems = withItems;
    withItems = visibleItems;
    Relation relation = bindRelation(query);
    withItems = outerItems;
    return relation;
  }

  private Relation bindRelationByKind(SqlNode node) {
    return switch (node.getKind()) {
      case IDENTIFIER -> bindName((SqlIdentifier) node);
      // A TABLE_REF is a name with hints, which cannot change a result.
      case EXPLICIT_TABLE, TABLE_REF -> bindRelation(((SqlCall) node).operand(0));
      case COLLECTION_TABLE -> bindWindowFunction(((SqlCall) node).operand(0));
      case SELECT -> bindSelect((SqlSelect) node);
      case JOIN -> bindJoin((SqlJoin) node);
      case AS -> {
        List<SqlNode> operands = ((SqlCall) node).getOperandList();
        yield rename(
            bindRelation(operands.getFirst()),
            operands.get(1).toString(),
            operands.subList(2, operands.size()));
      }
      case WITH -> {
        List<SqlWithItem> items = new ArrayList<>(withItems);
        ((SqlWith) node).withList.forEach(item -> items.add((SqlWithItem) item));
        yield bindWithItems(items, ((SqlWith) node).body);
      }
      case ORDER_BY -> {
        SqlNodeList order = ((SqlOrderBy) node).orderList;
        throw new SqlException(
            order.isEmpty() ? node : order.get(0),
            "ORDER BY and LIMIT are not supported; use ROW_NUMBER for top-k");
      }
      default -> throw createUnsupportedError(node);
    };
  }

  private Relation bindJoin(SqlJoin join) {
    boolean isLookup = LookupJoinBinder.findSnapshot(join.getRight()).isPresent();
    if (!isLookup && !UnnestBinder.isUnnest(join)) {
      return new AggregateJoinBinder(
              join,
              bindRelation(join.getLeft()),
              bindRelation(join.getRight()),
              joined -> new ExpressionBinder(catalog, userFunctions, joined))
          .bind();
    }
    if (!isLookup) {
      UnnestBinder.checkSupported(join);
    }
    Relation input = bindRelation(join.getLeft());
    Scope scope =
        isLookup
            ? new LookupJoinBinder(
                    join,
                    catalog,
                    input.scope(),
                    joined -> new ExpressionBinder(catalog, userFunctions, joined))
                .bind(input.view())
            : UnnestBinder.bind(join, input.view(), input.scope(), createBinder(input));
    return new Relation(input.view(), scope);
  }

  private static SqlException createUnsupportedError(SqlNode node) {
    String remedy =
        switch (node.getKind()) {
          case UNION, INTERSECT, EXCEPT ->
              "send the events to one table, and tell them apart in WHERE or FILTER";
          case MATCH_RECOGNIZE -> "count the steps of the pattern per window and key with FILTER";
          default -> "read a table, a view or a subquery";
        };
    return new SqlException(node, node.getKind() + " is not supported in a view; " + remedy);
  }

  /** Returns the rows of an aggregation as events, for windows of their {@code timeColumn}. */
  private Relation readAsEvents(Relation input, SqlNode timeColumn) {
    input.view().checkNotUpdating(timeColumn, "a window");
    if (!createBinder(input).bindValue(timeColumn).equals(WindowBinder.getWindowTime())) {
      throw new SqlException(
          timeColumn,
          "a window over an aggregation needs its window_time; add that to its SELECT, and name it here");
    }
    InnerViews inputs = new InnerViews(timeColumn, List.of(input.view()));
    return new Relation(ViewBuilder.forLongerWindows(inputs), inputs.exposeAsEvents(input.scope()));
  }

  /** Returns the rows of an aggregation as the input of the further one in {@code select}. */
  private Relation readForAggregation(Relation input, SqlSelect select) {
    input.view().checkNotUpdating(select, "a second aggregation");
    for (SqlNode item : select.getGroup() == null ? List.<SqlNode>of() : select.getGroup()) {
      if (WindowBinder.isGroupWindow(item) && ((SqlCall) item).operandCount() > 0) {
        return readAsEvents(input, ((SqlCall) item).operand(0));
      }
    }
    InnerViews inputs = new InnerViews(select, List.of(input.view()));
    return new Relation(
        ViewBuilder.forSameWindows(inputs), inputs.exposeInSameWindows(input.scope()));
  }

  private Relation bindName(SqlIdentifier identifier) {
    String name = identifier.toString();
    for (int index = withItems.size() - 1; index >= 0; index--) {
      SqlWithItem item = withItems.get(index);
      if (item.name.toString().equals(name)) {
        // An item sees only earlier items.
        return rename(
            bindWithItems(withItems.subList(0, index), item.query),
            name,
            item.columnList == null ? List.of() : item.columnList);
      }
    }
    Optional<String> viewSql = catalog.findViewSql(name);
    if (viewSql.isPresent()) {
      return inlineView(identifier, viewSql.get());
    }
    TableDefinition table =
        catalog.findTable(name).orElseThrow(() -> createUnknownNameError(identifier));
    if (table.isKeyed()) {
      throw new SqlException(
          identifier,
          "table %s has a PRIMARY KEY, so it holds rows and no events; read it with %s"
              .formatted(name, LookupJoinBinder.SYNTAX));
    }
    return new Relation(
        new ViewBuilder(table, getRules()),
        Scope.of(name, table.columns(), table.computedColumns()));
  }

  private Relation inlineView(SqlIdentifier identifier, String sql) {
    String name = identifier.toString();
    boolean isCycle = viewPath.contains(name);
    boolean isOutermost = viewPath.size() == 1;
    viewPath.add(name);
    if (isCycle) {
      throw new SqlException(
          identifier, "a view cannot read itself: " + String.join(" reads ", viewPath));
    }
    try {
      ScriptParser.Statement parsed = ScriptParser.parse(sql).getFirst();
      SqlCreateView statement = (SqlCreateView) parsed.node();
      Relation relation = bindText(statement.getQuery(), parsed.isMaterialized());
      if (relation.view().hasAggregation()) {
        relation.view().setUpstreamName(name);
        relation.view().retainFields(relation.scope().listFields());
      }
      return rename(relation, name, statement.getFieldList());
    } catch (SqlException e) {
      // The position of e is in the stored text, not in the script.
      throw isOutermost
          ? new SqlException(identifier, "in view " + name + ": " + e.getReason())
          : e;
    } finally {
      viewPath.removeLast();
    }
  }

  private SqlException createUnknownNameError(SqlIdentifier identifier) {
    if (!identifier.isSimple()) {
      return new SqlException(
              identifier,
              "catalogs and databases are not supported; write " + identifier.names.getLast())
          .withUnknownName(identifier.toString());
    }
    List<String> viewNames =
        Stream.concat(
                catalog.queries().stream().map(NamedQuery::name),
                catalog.views().stream().map(ViewDefinition::name))
            .toList();
    return new SqlException(
            identifier,
            "unknown table %s; the tables are %s%s"
                .formatted(
                    identifier,
                    catalog.tables().stream().map(TableDefinition::name).toList(),
                    viewNames.isEmpty() ? "" : ", and the views are " + viewNames))
        .withUnknownName(identifier.toString());
  }

  private static Relation rename(Relation relation, String alias, List<SqlNode> columnNames) {
    return relation.withFields(alias, renameFields(relation.scope().listFields(), columnNames));
  }

  /** Returns {@code originalFields} with {@code columnNames}, unless that is empty. */
  static List<NamedExpression> renameFields(
      List<NamedExpression> originalFields, List<SqlNode> columnNames) {
    List<NamedExpression> fields = new ArrayList<>(originalFields);
    if (!columnNames.isEmpty() && columnNames.size() != fields.size()) {
      throw new SqlException(
          columnNames.getFirst(),
          "the list has %d names, but the query has %d columns"
              .formatted(columnNames.size(), fields.size()));
    }
    for (int index = 0; index < columnNames.size(); index++) {
      fields.set(
          index,
          new NamedExpression(columnNames.get(index).toString(), fields.get(index).expression()));
    }
    return fields;
  }

  private Relation bindWindowFunction(SqlCall call) {
    WindowBinder.TableFunction function = WindowBinder.parseTableFunction(call);
    Relation source = bindRelation(function.input());
    boolean isOverWindows = source.view().hasAggregation();
    Relation input =
        isOverWindows ? readAsEvents(source, function.operands().timeColumn()) : source;
    // After an error, any valid window lets the other clauses be checked.
    Window window =
        errors
            .tryGet(
                () ->
                    WindowBinder.bindWindow(
                        function.operands(), input.view().getTable(), createBinder(input)))
            .orElse(Window.tumble(1000));
    input.view().addWindow(call, window);
    List<NamedExpression> fields = new ArrayList<>(input.scope().listFields());
    // The columns of the longer window hide those of its input.
    fields.removeIf(field -> isOverWindows && WINDOW_COLUMNS.contains(field.name()));
    fields.add(new NamedExpression("window_start", Variable.WINDOW_START));
    fields.add(new NamedExpression("window_end", Variable.WINDOW_END));
    fields.add(new NamedExpression("window_time", WindowBinder.getWindowTime()));
    return input.withFields(input.scope().alias(), fields);
  }

  private Relation bindSelect(SqlSelect select) {
    Relation input = bindRelation(getSource(select));
    addFilter(input.view(), createBinder(input), "WHERE", select.getWhere());
    boolean isAggregating = isAggregating(select, createBinder(input));
    if (isAggregating && input.view().hasAggregation()) {
      input = readForAggregation(input, select);
    }
    ViewBuilder view = input.view();
    ExpressionBinder binder = createBinder(input);
    Aggregation aggregation = null;
    if (isAggregating) {
      SelectAliases aliases = new SelectAliases(select, input.scope());
      aggregation = bindGroupBy(select, view, binder, aliases.createKeyBinder(binder));
      addFilter(
          view, aliases.createHavingBinder(binder, aggregation), "HAVING", select.getHaving());
      binder = binder.withRule(aggregation::bindGroupNode);
    }
    OverClauses overClauses = new OverClauses(view, binder);
    ExpressionBinder selectBinder = binder.withRule(overClauses::bindNode);
    Relation output =
        input.withFields("", bindSelectList(select, input.scope(), aggregation, selectBinder));
    List<Expression> qualifyTerms = new ArrayList<>();
    SqlNode qualify = select.getQualify();
    if (qualify != null) {
      // Names in QUALIFY are those of the SELECT list, except inside OVER and aggregates.
      ExpressionBinder qualifyBinder =
          createBinder(output)
              .withRule(
                  node ->
                      node.getKind() == SqlKind.OVER || selectBinder.isAggregate(node)
                          ? selectBinder.bindValue(node)
                          : null);
      errors.tryRun(
          () ->
              qualifyTerms.addAll(
                  Expressions.getConjuncts(qualifyBinder.bindCondition("QUALIFY", qualify))));
    }
    RowDeduplication deduplication =
        select.isDistinct()
            ? overClauses.bindDistinct(select, output.scope().listFields())
            : overClauses.getDeduplication();
    if (deduplication != null) {
      view.addDeduplication(deduplication, isTextMaterialized);
      List<Expression> terms = List.copyOf(qualifyTerms);
      for (int index = 0; index < terms.size(); index++) {
        qualifyTerms.set(
            index, deduplication.toQualifiedExpression(terms.get(index), terms.subList(0, index)));
      }
      output =
          new Relation(
              view,
              output
                  .scope()
                  .mapFields(
                      field ->
                          qualify == null
                              ? deduplication.toGroupExpression(field.expression())
                              : deduplication.toQualifiedExpression(field.expression(), terms)));
    }
    qualifyTerms.forEach(view::addFilter);
    return output;
  }

  private void addFilter(
      ViewBuilder view, ExpressionBinder binder, String clause, @Nullable SqlNode condition) {
    if (condition != null) {
      errors.tryRun(() -> view.addFilter(binder.bindCondition(clause, condition)));
    }
  }

  private List<NamedExpression> bindSelectList(
      SqlSelect select, Scope scope, @Nullable Aggregation aggregation, ExpressionBinder binder) {
    List<NamedExpression> fields = new ArrayList<>();
    SizeLimit sizeLimit = new SizeLimit();
    boolean isComplete = true;
    for (SqlNode item : select.getSelectList()) {
      Optional<List<NamedExpression>> added =
          errors.tryGet(
              () ->
                  item instanceof SqlIdentifier star && star.isStar()
                      ? expandStar(star, scope, aggregation)
                      : List.of(bindSelectItem(item, fields.size(), scope, binder)));
      isComplete &= added.isPresent();
      if (added.isPresent()) {
        sizeLimit.add(item, added.get().stream().map(NamedExpression::expression).toList());
        fields.addAll(added.get());
        if (viewPath.size() == 1) {
          List<String> names = added.get().stream().map(NamedExpression::name).toList();
          selectItems.put(item, new SelectItem(item, select.isDistinct(), names));
        }
      }
    }
    if (!isComplete) {
      // The enclosing query would only report the missing columns.
      errors.throwIfAny();
    }
    return fields;
  }

  /** Returns the FROM clause, after refusing the clauses that views do not support. */
  private static SqlNode getSource(SqlSelect select) {

    if (!select.getWindowList().isEmpty()) {
      throw new SqlException(select.getWindowList(), "WINDOW is not supported; use OVER (...)");
    }
    if (select.getFrom() == null) {
      throw new SqlException(select, "the query needs a FROM clause");
    }
    return select.getFrom();
  }

  private static boolean isAggregating(SqlSelect select, ExpressionBinder binder) {
    return select.getGroup() != null
        || select.getHaving() != null
        || select.getSelectList().stream()
            .map(QueryBinder::removeAlias)
            .anyMatch(binder::isAggregate);
  }

  private Aggregation bindGroupBy(
      SqlSelect select, ViewBuilder view, ExpressionBinder binder, ExpressionBinder keyBinder) {
    SqlNodeList group = select.getGroup();
    List<Expression> expressions = new ArrayList<>();
    for (SqlNode item : group == null ? List.<SqlNode>of() : group) {
      if (item instanceof SqlNumericLiteral) {
        throw new SqlException(
            item, "GROUP BY does not take a column number; repeat the expression");
      } else if (WindowBinder.isGroupWindow(item)) {
        view.addWindow(item, WindowBinder.bindGroupWindow((SqlCall) item, view.getTable(), binder));
        expressions.add(Variable.WINDOW_START);
      } else if (item.getKind() == SqlKind.ROW) {
        ((SqlCall) item).getOperandList().forEach(key -> expressions.add(keyBinder.bindValue(key)));
      } else {
        errors.tryDefine(GROUP_KEY_NAME, () -> expressions.add(keyBinder.bindValue(item)));
      }
    }
    return view.addAggregation(
        group == null || group.isEmpty() ? select : group.get(0),
        binder,
        expressions,
        isTextMaterialized);
  }

  private static List<NamedExpression> expandStar(
      SqlIdentifier star, Scope scope, @Nullable Aggregation aggregation) {
    List<NamedExpression> fields = new ArrayList<>();
    for (NamedExpression field : scope.expandStar(star)) {
      Expression value = field.expression();
      fields.add(
          new NamedExpression(
              field.name(),
              aggregation == null
                  ? value
                  : aggregation.toGroupExpression(star, field.name(), value)));
    }
    return fields;
  }

  private static NamedExpression bindSelectItem(
      SqlNode item, int index, Scope scope, ExpressionBinder binder) {
    Expression value = binder.bindValueOrRow(removeAlias(item));
    String name =
        switch (item) {
          case SqlCall call when call.getKind() == SqlKind.AS -> call.operand(1).toString();
          case SqlIdentifier identifier -> scope.resolve(identifier).name();
          case SqlCall call when call.getKind() == SqlKind.DOT -> call.operand(1).toString();
          default -> "EXPR$" + index;
        };
    return new NamedExpression(name, value);
  }

  static SqlNode removeAlias(SqlNode item) {
    return item.getKind() == SqlKind.AS ? ((SqlCall) item).operand(0) : item;
  }

  private PlanRules getRules() {
    return new PlanRules(userFunctions.getFeatureLevel());
  }

  private ExpressionBinder createBinder(Relation relation) {
    return new ExpressionBinder(catalog, userFunctions, relation.scope());
  }
}
