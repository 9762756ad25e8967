package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.PlanComparison;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.sql.diagnostic.ScriptErrors;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.sql.expression.AggregateBinder;
import dev.spillway.sql.function.BuiltinFunctions;
import dev.spillway.sql.parser.ScriptParser;
import dev.spillway.sql.parser.SessionStatements;
import dev.spillway.sql.query.QueryBinder;
import dev.spillway.sql.udf.FunctionReplacement;
import dev.spillway.sql.udf.UserFunctions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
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
 * Applies the DDL statements of one script to a private copy of a catalog. A table or view whose
 * name exists before and after the script keeps its id, and so its data, even if the script drops
 * it. A view that reads another is compiled again at the end of a script that defines the other.
 */
public final class CatalogEditor {
  static final int MAX_DEFINITION_COUNT = 1000;

  private static final Set<String> SYSTEM_STREAMS = Set.of("dead_letters", "window_receipts");
  private static final Pattern TOPIC_NAME = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  private final UserFunctions userFunctions;
  private final Catalog initial;
  private final boolean isIdempotent;
  private final List<TableDefinition> tables;
  private final List<ViewDefinition> views;
  private final List<FunctionDefinition> functions;
  private final List<NamedQuery> queries;
  private final ViewGraph viewGraph = new ViewGraph();

  private final PlanLevels levels;

  /** By view name, the tables against which the view was compiled. */
  private final Map<String, List<TableDefinition>> boundTables = new HashMap<>();

  /** The names of the published views whose text the script states. */
  private final Set<String> statedViewNames = new HashSet<>();

  /** By table name, all that read it, once the statements have been applied. */
  private final Map<String, Set<String>> readersByTableName = new HashMap<>();

  /** The names of the tables and views that the script creates or alters. */
  private final Set<String> targetNames = new HashSet<>();

  /** The names of the views that the script drops or replaces. */
  private final Set<String> removedViewNames = new HashSet<>();

  private final Set<String> createdTableNames = new HashSet<>();
  private final Set<String> createdFunctionNames = new HashSet<>();

  /** The checks of {@link #applyUnordered} that no view is left without what it names. */
  private final List<Runnable> dependencyChecks = new ArrayList<>();

  private final ScriptErrors errors = new ScriptErrors();
  private int nextId;

  /** For {@code isIdempotent}, see {@code SqlPlanner.applyIdempotently}. */
  public CatalogEditor(UserFunctions userFunctions, Catalog initial, boolean isIdempotent) {
    this.userFunctions = userFunctions;
    this.initial = initial;
    levels = new PlanLevels(userFunctions, viewGraph, initial);
    this.isIdempotent = isIdempotent;
    tables = new ArrayList<>(initial.tables());
    views = new ArrayList<>(initial.views());
    functions = new ArrayList<>(initial.functions());
    queries = new ArrayList<>(initial.queries());
    nextId = initial.nextId();
    views.forEach(view -> boundTables.put(view.name(), initial.tables()));
  }

  public Catalog getCatalog() {
    tables.sort(Comparator.comparingInt(TableDefinition::id));
    views.sort(Comparator.comparingInt(ViewDefinition::id));
    queries.sort(Comparator.comparingInt(NamedQuery::id));
    boolean hasSameFunctions = Set.copyOf(functions).equals(Set.copyOf(initial.functions()));
    return new Catalog(
        nextId, tables, views, hasSameFunctions ? initial.functions() : functions, queries);
  }

  /** Returns the final catalog. A definition that is only written differently keeps its text. */
  public PlannedScript finish() {
    checkDependencies();
    errors.throwIfAny();
    for (TableDefinition table : tables) {
      initial
          .findTable(table.id())
          .ifPresent(current -> KeyedTables.checkReplacement(current, table));
      if (!functions.containsAll(listFunctions(table).toList())) {
        throw new SqlException(
            "a computed column of table %s calls a function whose types change; replace the table too"
                .formatted(table.name()));
      }
    }
    ViewUpdater updater = new ViewUpdater(levels, viewGraph, initial, statedViewNames);
    retainDeduplicatedColumns(updater);
    Catalog edited = getCatalog();
    Set<String> outdatedNames = collectOutdatedViews();
    updateQueries(edited, outdatedNames);
    views.replaceAll(
        view ->
            runUpdate(
                view.name(),
                () -> updater.updateView(view, findChanges(view, edited, outdatedNames), edited)));
    views.replaceAll(
        view -> InnerViewIds.assignIds(view, initial.findView(view.id()), () -> nextId++));
    targetNames.addAll(outdatedNames);
    tables.replaceAll(
        table ->
            initial
                .findTable(table.id())
                .filter(old -> old.equals(table.withIdentity(old.id(), old.sql())))
                .orElse(table));
    views.replaceAll(
        view ->
            initial
                .findView(view.id())
                .filter(old -> old.equals(view) || PlanComparison.isEquivalent(old, view))
                .filter(old -> ViewCompiler.hasSameQuery(old.sql(), view.sql()))
                .orElse(view));
    views.forEach(view -> updater.checkUpstreamViews(view, edited));
    queries.replaceAll(
        query ->
            initial
                .findQuery(query.name())
                .filter(old -> old.equals(query.withIdentity(old.id(), old.sql())))
                .filter(old -> ViewCompiler.hasSameQuery(old.sql(), query.sql()))
                .orElse(query));
    return new PlannedScript(getCatalog(), listTargetIds());
  }

  private Set<Integer> listTargetIds() {
    Catalog catalog = getCatalog();
    Set<Integer> ids = new HashSet<>();
    tables.stream()
        .filter(table -> targetNames.contains(table.name()))
        .forEach(table -> ids.add(table.id()));
    for (ViewDefinition view : views) {
      if (targetNames.contains(view.name())
          || tables.stream()
              .filter(table -> createdTableNames.contains(table.name()))
              .anyMatch(table -> readsTable(view, table, catalog))
          || (!createdFunctionNames.isEmpty()
              && view.listFunctions()
                  .map(FunctionDefinition::name)
                  .anyMatch(createdFunctionNames::contains))) {
        ids.add(view.id());
      }
    }
    return ids;
  }

  /** Returns the errors of the statements so far, which {@link #finish} throws. */
  public ScriptErrors getErrors() {
    return errors;
  }

  public void apply(ScriptParser.Statement statement) {
    applyUnordered(statement, false);
    checkDependencies();
  }

  private void checkDependencies() {
    dependencyChecks.forEach(errors::tryRun);
    dependencyChecks.clear();
  }

  /** As {@link #apply}, but a dropped table or function may have users until {@link #finish}. */
  public void applyUnordered(ScriptParser.Statement statement, boolean ignoresIfNotExists) {
    Runnable step = () -> applyStatement(statement, ignoresIfNotExists);
    if (statement.node() instanceof SqlCreateObject create) {
      errors.tryDefine(create.getName().toString(), step);
    } else {
      errors.tryRun(step);
    }
  }

  private void applyStatement(ScriptParser.Statement statement, boolean ignoresIfNotExists) {
    SqlNode node = statement.node();
    boolean mayReplace = isIdempotent || statement.isReplacement();
    boolean keepsExisting =
        !ignoresIfNotExists && node instanceof SqlCreateObject create && create.isIfNotExists();
    switch (node) {
      case SqlCreateTable create ->
          createTable(create, statement.text(), mayReplace, keepsExisting);
      case SqlCreateView _ -> createView(statement, mayReplace, keepsExisting);
      case SqlCreateFunction create -> createFunction(create, mayReplace, keepsExisting);
      case SqlAlterTable alter -> alterTable(alter, statement.text());
      case SqlDropTable drop -> dropTable(drop);
      case SqlDropView drop -> dropView(drop);
      case SqlDropFunction drop -> dropFunction(drop);
      default -> SessionStatements.checkIgnorable(node);
    }
    if (tables.size() + views.size() + queries.size() + functions.size() > MAX_DEFINITION_COUNT) {
      throw new SqlException(
          node, "a catalog holds at most " + MAX_DEFINITION_COUNT + " tables, views and functions");
    }
  }

  private void createTable(
      SqlCreateTable statement, String sql, boolean mayReplace, boolean keepsExisting) {
    String name = getStreamName(statement);
    Catalog catalog = getCatalog();
    targetNames.add(name);
    Optional<TableDefinition> existing = catalog.findTable(name);
    if (keepsExisting && existing.isPresent()) {
      return;
    }
    TableDefinition table =
        new TableBinder(catalog, userFunctions, errors).bindTable(name, sql, statement);
    checkNoConflict(statement, "table", existing.isPresent() && !mayReplace);
    checkNoConflict(statement, "view", catalog.findViewSql(name).isPresent());
    int id =
        existing
            .or(() -> initial.findTable(name))
            .map(TableDefinition::id)
            .orElseGet(() -> nextId++);
    createdTableNames.add(name);
    existing.ifPresent(tables::remove);
    tables.add(table.withIdentity(id, sql));
  }

  private void alterTable(SqlAlterTable statement, String sql) {
    String name = String.join(".", statement.fullTableName());
    Catalog catalog = getCatalog();
    TableDefinition table = catalog.findTable(name).orElse(null);
    if (table == null) {
      if (statement.ifTableExists()) {
        return;
      }
      throw new SqlException(statement.getTableName(), "table " + name + " does not exist")
          .withUnknownName(name);
    }
    targetNames.add(name);
    TableBinder binder = new TableBinder(catalog, userFunctions, errors);
    tables.set(tables.indexOf(table), binder.alterTable(table, sql, statement, isIdempotent));
  }

  private void createView(
      ScriptParser.Statement parsed, boolean mayReplace, boolean keepsExisting) {
    SqlCreateView statement = (SqlCreateView) parsed.node();
    String sql = parsed.text();
    String name = getStreamName(statement);
    Catalog catalog = getCatalog();
    targetNames.add(name);
    boolean exists = catalog.findViewSql(name).isPresent();
    if (keepsExisting && exists) {
      return;
    }
    ViewCompiler compiler = levels.selectCompiler(name, sql, catalog);
    QueryBinder.BoundQuery query =
        new QueryBinder(catalog, compiler.userFunctions()).bindView(name, parsed);
    checkNoConflict(statement, "table", catalog.findTable(name).isPresent());
    checkNoConflict(statement, "view", exists && !mayReplace);
    if (query.isPublished()) {
      addView(compiler.createView(query, name, sql, catalog), catalog);
    } else if (catalog.findView(name).isEmpty()) {
      addQuery(query.toNamedQuery(name, sql), catalog);
    } else {
      throw new SqlException(
          statement.getQuery(),
          ("the new query has no aggregate, so view %s would lose its topic and history; add a"
                  + " window and GROUP BY, write MATERIALIZED VIEW, or DROP VIEW first")
              .formatted(name));
    }
  }

  private void addView(ViewDefinition view, Catalog catalog) {
    String name = view.name();
    int id =
        catalog
            .findView(name)
            .or(() -> initial.findView(name))
            .map(ViewDefinition::id)
            .orElseGet(() -> nextId++);
    removeView(name);
    views.add(view.withIdentity(id, view.sql()));
    boundTables.put(name, catalog.tables());
    statedViewNames.add(name);
  }

  private void addQuery(NamedQuery query, Catalog catalog) {
    int id =
        catalog
            .findQuery(query.name())
            .or(() -> initial.findQuery(query.name()))
            .map(NamedQuery::id)
            .orElseGet(() -> nextId++);
    removeView(query.name());
    queries.add(query.withIdentity(id, query.sql()));
  }

  private void removeView(String name) {
    if (views.removeIf(view -> view.name().equals(name))
        || queries.removeIf(query -> query.name().equals(name))) {
      removedViewNames.add(name);
    }
  }

  /** Returns the views whose plans may contain an earlier text of a view that they read. */
  private Set<String> collectOutdatedViews() {
    return viewGraph.collectDownstream(getCatalog(), removedViewNames);
  }

  /** Checks the named queries that the script can have changed, and updates their columns. */
  private void updateQueries(Catalog catalog, Set<String> outdatedNames) {
    if (queries.isEmpty()) {
      return;
    }
    Set<String> names = new HashSet<>(outdatedNames);
    tables.stream()
        .filter(table -> targetNames.contains(table.name()))
        .forEach(table -> names.addAll(viewGraph.listReaders(catalog, table.name())));
    createdFunctionNames.forEach(name -> names.addAll(viewGraph.listCallers(catalog, name)));
    names.addAll(viewGraph.collectDownstream(catalog, names));
    ViewCompiler compiler = new ViewCompiler(userFunctions);
    queries.replaceAll(
        query ->
            names.contains(query.name())
                ? runUpdate(query.name(), () -> compiler.recompileQuery(query, catalog))
                : query);
  }

  /** See {@link ViewUpdater#findTextWithSameColumns}. A reader then gets that text too. */
  private void retainDeduplicatedColumns(ViewUpdater updater) {
    Catalog catalog = getCatalog();
    Set<String> outdatedNames = collectOutdatedViews();
    for (ViewDefinition view : ViewGraph.sortUpstreamFirst(views)) {
      Optional<String> sql =
          updater.findTextWithSameColumns(view, findChanges(view, catalog, outdatedNames), catalog);
      if (sql.isPresent()) {
        List<TableDefinition> bound = Objects.requireNonNull(boundTables.get(view.name()));
        ViewCompiler compiler = levels.selectCompiler(view.name(), sql.get(), catalog);
        addView(compiler.recompileView(view.withIdentity(view.id(), sql.get()), catalog), catalog);
        // The added columns are still checked for names that the view uses.
        boundTables.put(view.name(), bound);
        catalog = getCatalog();
      }
    }
  }

  private ViewUpdater.Changes findChanges(
      ViewDefinition view, Catalog catalog, Set<String> outdatedNames) {
    List<TableDefinition> changedTables =
        Objects.requireNonNull(boundTables.get(view.name())).stream()
            .filter(bound -> targetNames.contains(bound.name()))
            .filter(
                bound ->
                    catalog.findTable(bound.id()).filter(table -> !table.equals(bound)).isPresent())
            .filter(bound -> readsTable(view, bound, catalog))
            .toList();
    return new ViewUpdater.Changes(changedTables, outdatedNames.contains(view.name()));
  }

  /** Only its text names a joined table of which it reads no stored column. */
  private boolean readsTable(ViewDefinition view, TableDefinition table, Catalog catalog) {
    return view.listScans().stream().anyMatch(scan -> scan.tableId() == table.id())
        || (table.isKeyed()
            && readersByTableName
                .computeIfAbsent(
                    table.name(), name -> viewGraph.collectDownstream(catalog, List.of(name)))
                .contains(view.name()));
  }

  private static <T> T runUpdate(String viewName, Supplier<T> update) {
    try {
      return update.get();
    } catch (SqlException e) {
      throw new SqlException(
          "view %s would become invalid (%s); replace or drop it in the same script"
              .formatted(viewName, e.getReason()));
    }
  }

  private void createFunction(
      SqlCreateFunction statement, boolean mayReplace, boolean keepsExisting) {
    String name = getSimpleName(statement).toLowerCase(Locale.ROOT);
    String upperName = name.toUpperCase(Locale.ROOT);
    boolean isBuiltin =
        BuiltinFunctions.find(upperName) != null || AggregateBinder.isAggregateName(upperName);
    // A function that is older than the built-in one of its name can still be replaced.
    if (isBuiltin && initial.findFunction(name).isEmpty()) {
      throw new SqlException(
          statement.getName(), upperName + " is a built-in function; choose another name");
    }
    createdFunctionNames.add(name);
    Optional<FunctionDefinition> existing = getCatalog().findFunction(name);
    if (existing.isPresent() && keepsExisting) {
      return;
    }
    FunctionDefinition function = userFunctions.define(name, statement);
    checkNoConflict(statement, "function", existing.isPresent() && !mayReplace);
    if (existing.isEmpty()) {
      functions.add(function);
      return;
    }
    FunctionReplacement replacement = new FunctionReplacement(function);
    functions.replaceAll(replacement::applyTo);
    tables.replaceAll(replacement::applyTo);
    views.replaceAll(replacement::applyTo);
    IdentityHashMap<List<TableDefinition>, List<TableDefinition>> copies = new IdentityHashMap<>();
    boundTables.replaceAll(
        (_, bound) ->
            copies.computeIfAbsent(bound, _ -> bound.stream().map(replacement::applyTo).toList()));
  }

  private void dropTable(SqlDropTable statement) {
    Optional<TableDefinition> table = findDropped(statement, "table", getCatalog()::findTable);
    if (table.isPresent()) {
      tables.remove(table.get());
      dependencyChecks.add(() -> checkUnused(statement, listOrphans(table.get())));
    }
  }

  private void dropView(SqlDropView statement) {
    String name = String.join(".", statement.getFullName());
    if (findDropped(statement, "view", getCatalog()::findViewSql).isPresent()) {
      removeView(name);
      dependencyChecks.add(() -> checkUnused(statement, listOrphanedReaders(name)));
    }
  }

  private void dropFunction(SqlDropFunction statement) {
    Optional<FunctionDefinition> function =
        findDropped(statement, "function", getCatalog()::findFunction);
    if (function.isPresent()) {
      functions.remove(function.get());
      dependencyChecks.add(() -> checkUnused(statement, listOrphans(function.get())));
    }
  }

  /** Returns the names of the users of a dropped table, unless it has been created again. */
  private Stream<String> listOrphans(TableDefinition dropped) {
    if (getCatalog().findTable(dropped.id()).isPresent()) {
      return Stream.empty();
    }
    return Stream.concat(
        viewGraph.listReaders(getCatalog(), dropped.name()).stream(),
        listCurrentViews(
            view -> view.listScans().stream().anyMatch(scan -> scan.tableId() == dropped.id())));
  }

  /** Returns the names of the readers of a dropped view, unless it has been created again. */
  private Stream<String> listOrphanedReaders(String droppedName) {
    return getCatalog().findViewSql(droppedName).isPresent()
        ? Stream.empty()
        : viewGraph.listReaders(getCatalog(), droppedName).stream();
  }

  /** Returns the names of the views whose plans are final, and satisfy {@code predicate}. */
  private Stream<String> listCurrentViews(Predicate<ViewDefinition> predicate) {
    List<String> names = views.stream().filter(predicate).map(ViewDefinition::name).toList();
    Set<String> outdatedNames = names.isEmpty() ? Set.of() : collectOutdatedViews();
    return names.stream().filter(name -> !outdatedNames.contains(name));
  }

  private Stream<String> listOrphans(FunctionDefinition dropped) {
    if (getCatalog().findFunction(dropped.name()).isPresent()) {
      return Stream.empty();
    }
    Predicate<FunctionDefinition> isDropped = other -> other.name().equals(dropped.name());
    Stream<String> tableNames =
        tables.stream()
            .filter(table -> listFunctions(table).anyMatch(isDropped))
            .map(TableDefinition::name);
    return Stream.of(
            tableNames,
            viewGraph.listCallers(getCatalog(), dropped.name()).stream(),
            listCurrentViews(view -> view.listFunctions().anyMatch(isDropped)))
        .flatMap(names -> names);
  }

  private <T> Optional<T> findDropped(
      SqlDropObject statement, String kind, Function<String, Optional<T>> lookup) {
    String name = String.join(".", statement.getFullName());
    Optional<T> definition = lookup.apply(name);
    if (definition.isEmpty() && !statement.getIfExists() && !isIdempotent) {
      throw new SqlException(
              statement, kind + " " + name + " does not exist; write DROP ... IF EXISTS")
          .withUnknownName(name);
    }
    return definition;
  }

  private static void checkUnused(SqlDropObject statement, Stream<String> dependents) {
    String names = dependents.distinct().collect(Collectors.joining(", "));
    if (!names.isEmpty()) {
      throw new SqlException(
          statement,
          "%s is used by %s; drop those first".formatted(statement.getFullName()[0], names));
    }
  }

  private static Stream<FunctionDefinition> listFunctions(TableDefinition table) {
    return table.computedColumns().stream().flatMap(column -> column.expression().listFunctions());
  }

  private static void checkNoConflict(SqlCreateObject statement, String kind, boolean isConflict) {
    if (isConflict) {
      throw new SqlException(
          statement.getName(),
          kind
              + " "
              + statement.getName()
              + " already exists; choose another name, or use CREATE OR REPLACE");
    }
  }

  private static String getSimpleName(SqlCreateObject statement) {
    SqlIdentifier name = statement.getName();
    if (!name.isSimple()) {
      throw new SqlException(
          name,
          "catalogs and databases are not supported; if the dot is part of the name, write `"
              + name
              + "`");
    }
    return name.getSimple();
  }

  private static String getStreamName(SqlCreateObject statement) {
    String name = getSimpleName(statement);
    if (SYSTEM_STREAMS.contains(name) || name.startsWith("__")) {
      throw new SqlException(
          statement.getName(), "the name " + name + " is reserved for a system stream");
    }
    if (!TOPIC_NAME.matcher(name).matches() || name.equals(".") || name.equals("..")) {
      throw new SqlException(
          statement.getName(),
          "`%s` is not a valid topic name: use 1 to 249 ASCII letters, digits, '.', '_' or '-'"
              .formatted(name));
    }
    return name;
  }
}
