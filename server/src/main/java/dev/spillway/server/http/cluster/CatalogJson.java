package dev.spillway.server.http.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.http.protocol.Json;
import java.util.List;
import java.util.function.Function;

/** The JSON form of the catalog. */
final class CatalogJson {
  private CatalogJson() {}

  static ObjectNode describeCatalog(Catalog catalog, User user) {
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
                .map(view -> describeView(catalog, view))
                .toList());
    ArrayNode functions = json.putArray("functions");
    for (FunctionDefinition function :
        user.hasRight(Right.READ) ? catalog.functions() : List.<FunctionDefinition>of()) {
      functions
          .addObject()
          .put("name", function.name())
          .put("method", function.className() + "." + function.methodName());
    }
    return json;
  }

  static ObjectNode describeTable(TableDefinition table) {
    ObjectNode json =
        Json.createObject()
            .put("name", table.name())
            .put("delivery", table.atLeastOnce() ? "at-least-once" : "exactly-once")
            .put("sql", table.sql());
    ArrayNode columns = json.putArray("columns");
    for (Column column : table.columns()) {
      columns.addObject().put("name", column.getName()).put("type", column.type().toString());
    }
    return json;
  }

  private static ObjectNode describeView(Catalog catalog, ViewDefinition view) {
    ObjectNode json =
        Json.createObject()
            .put("name", view.name())
            .put("table", catalog.findTable(view.tableId()).orElseThrow().name())
            .put("window_ms", view.windowMillis())
            .put("sql", view.sql())
            .putNull("rank_column");
    ArrayNode keyColumns = json.putArray("key_columns");
    ArrayNode columns = json.putArray("columns");
    for (NamedExpression output : view.outputs()) {
      Expression expression = output.expression();
      columns.addObject().put("name", output.name()).put("type", expression.type().toString());
      if (expression instanceof Expression.GroupKeyReference) {
        keyColumns.add(output.name());
      } else if (expression == Expression.Variable.ROW_NUMBER) {
        json.put("rank_column", output.name());
      }
    }
    return json;
  }

  /** Lists the drops and creations that lead from one catalog to the other, in a valid order. */
  static void describeChanges(Catalog before, Catalog after, ArrayNode changes) {
    addChanges(changes, "dropped", "view", before.views(), after.views(), ViewDefinition::name);
    addChanges(changes, "dropped", "table", before.tables(), after.tables(), TableDefinition::name);
    addChanges(
        changes,
        "dropped",
        "function",
        before.functions(),
        after.functions(),
        FunctionDefinition::name);
    addChanges(
        changes,
        "created",
        "function",
        after.functions(),
        before.functions(),
        FunctionDefinition::name);
    addChanges(changes, "created", "table", after.tables(), before.tables(), TableDefinition::name);
    addChanges(changes, "created", "view", after.views(), before.views(), ViewDefinition::name);
  }

  private static <T> void addChanges(
      ArrayNode changes,
      String action,
      String type,
      List<T> definitions,
      List<T> excluded,
      Function<T, String> getName) {
    for (T definition : definitions) {
      if (!excluded.contains(definition)) {
        changes
            .addObject()
            .put("action", action)
            .put("type", type)
            .put("name", getName.apply(definition));
      }
    }
  }
}
