package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.PrimaryKey;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.ClusterView;
import dev.spillway.server.api.NodeService.SqlResult;
import dev.spillway.server.http.protocol.Json;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;

/** The JSON form of the catalog. */
final class CatalogJson {
  private CatalogJson() {}

  static ObjectNode describeCatalog(ClusterView cluster, User user) {
    Catalog catalog = cluster.catalog();
    ObjectNode json = Json.createObject();
    json.putArray("tables")
        .addAll(
            catalog.tables().stream()
                .filter(table -> user.canDescribe(table.name()))
                .map(CatalogJson::describeTable)
                .toList());
    json.putArray("views")
        .addAll(
            catalog.views().stream()
                .filter(view -> user.canDescribe(view.name()))
                .map(view -> describeView(cluster, view))
                .toList());
    json.putArray("queries")
        .addAll(
            catalog.queries().stream()
                .filter(query -> user.canDescribe(query.name()))
                .map(CatalogJson::describeQuery)
                .toList());
    ArrayNode functions = json.putArray("functions");
    for (FunctionDefinition function :
        user.hasRight(Right.READ) ? catalog.functions() : List.<FunctionDefinition>of()) {
      ArrayNode jars =
          functions
              .addObject()
              .put("name", function.name())
              .put("method", function.className() + "." + function.methodName())
              .putArray("jars");
      function.jarHashes().forEach(jars::add);
    }
    return json;
  }

  static ObjectNode describeTable(TableDefinition table) {
    ObjectNode json =
        Json.createObject()
            .put("name", table.name())
            .put("delivery", table.atLeastOnce() ? "at-least-once" : "exactly-once")
            .put(
                "format",
                table
                    .primaryKey()
                    .map(PrimaryKey::format)
                    .orElse(PrimaryKey.Format.JSON)
                    .getOptionValue())
            .put("sql", table.sql());
    ArrayNode keyColumns = json.putArray("primary_key");
    table.primaryKey().ifPresent(key -> key.columnNames().forEach(keyColumns::add));
    return addColumns(json, table.columns());
  }

  private static ObjectNode describeQuery(NamedQuery query) {
    return addColumns(
        Json.createObject().put("name", query.name()).put("sql", query.sql()), query.columns());
  }

  private static ObjectNode addColumns(ObjectNode json, List<Column> definitions) {
    ArrayNode columns = json.putArray("columns");
    for (Column column : definitions) {
      columns.addObject().put("name", column.getName()).put("type", column.type().toString());
    }
    return json;
  }

  private static ObjectNode describeView(ClusterView cluster, ViewDefinition view) {
    ObjectNode json =
        Json.createObject()
            .put("id", view.id())
            .put("name", view.name())
            .put("table", cluster.catalog().findTable(view.tableId()).orElseThrow().name())
            .put("window_ms", view.window().stepMillis())
            .put("window_kind", view.window().kind().name().toLowerCase(Locale.ROOT))
            .put("window_size_ms", view.window().sizeMillis())
            .put("window_time", view.isByEventTime() ? "event" : "arrival")
            .put("sql", view.sql())
            .put(
                "effective_time",
                Json.formatTime(cluster.definitionStarts().getOrDefault(view.id(), 0L)))
            .put("row_stream", view.isRowStream())
            .put("ranked", view.topK().isPresent())
            .putNull("rank_column");
    ArrayNode keyColumns = json.putArray("key_columns");
    ArrayNode columns = json.putArray("columns");
    for (NamedExpression output : view.outputs()) {
      Expression expression = output.expression();
      columns.addObject().put("name", output.name()).put("type", expression.type().toString());
      if (expression instanceof Expression.GroupKeyReference && !view.isRowStream()) {
        keyColumns.add(output.name());
      } else if (expression == Expression.Variable.ROW_NUMBER) {
        json.put("rank_column", output.name());
      }
    }
    return json;
  }

  /** Lists the drops, and then the creations and replacements, in a valid order. */
  static void describeChanges(SqlResult result, ArrayNode changes) {
    Catalog before = result.before();
    Catalog after = result.after();
    for (ViewDefinition view : before.views()) {
      if (after.findView(view.id()).isEmpty()) {
        ObjectNode change = addChange(changes, "dropped", "view", view.name());
        DiscardedWindows discarded = result.discardedWindows().get(view.id());
        if (discarded != null) {
          change
              .put("discarded_from", Json.formatTime(discarded.startMillis()))
              .put("discarded_window_count", discarded.windowCount())
              .put("discarded_event_count", discarded.recordCount());
        }
      }
    }
    before.queries().stream()
        .filter(query -> after.findQuery(query.name()).isEmpty())
        .forEach(query -> addChange(changes, "dropped", "query", query.name()));
    before.tables().stream()
        .filter(table -> after.findTable(table.id()).isEmpty())
        .forEach(table -> addChange(changes, "dropped", "table", table.name()));
    before.functions().stream()
        .filter(function -> after.findFunction(function.name()).isEmpty())
        .forEach(function -> addChange(changes, "dropped", "function", function.name()));
    addCreations(
        changes, "function", after.functions(), FunctionDefinition::name, before::findFunction);
    addCreations(changes, "table", after.tables(), TableDefinition::name, before::findTable);
    addCreations(changes, "query", after.queries(), NamedQuery::name, before::findQuery);
    for (ViewDefinition view : after.views()) {
      addCreations(changes, "view", List.of(view), ViewDefinition::name, before::findView);
      Long startMillis = result.laterStarts().get(view.id());
      if (startMillis != null) {
        ((ObjectNode) changes.get(changes.size() - 1))
            .put("start_time", Json.formatTime(startMillis));
      }
      Long stateStartMillis = result.stateStarts().get(view.id());
      if (stateStartMillis != null) {
        // A view can keep its plan and its text, although it now reads other columns.
        ObjectNode change =
            before.views().contains(view)
                ? addChange(changes, "replaced", "view", view.name())
                : (ObjectNode) changes.get(changes.size() - 1);
        change.put("state_start_time", Json.formatTime(stateStartMillis));
      }
    }
  }

  private static <T> void addCreations(
      ArrayNode changes,
      String type,
      List<T> definitions,
      Function<T, String> getName,
      Function<String, Optional<T>> findPrevious) {
    for (T definition : definitions) {
      String name = getName.apply(definition);
      Optional<T> previous = findPrevious.apply(name);
      if (!previous.equals(Optional.of(definition))) {
        addChange(changes, previous.isEmpty() ? "created" : "replaced", type, name);
      }
    }
  }

  private static ObjectNode addChange(ArrayNode changes, String action, String type, String name) {
    return changes.addObject().put("action", action).put("type", type).put("name", name);
  }
}
