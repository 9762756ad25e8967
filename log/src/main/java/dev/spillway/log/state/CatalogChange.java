package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A catalog as its difference from the previous one, so that a log entry does not grow with the
 * catalog.
 *
 * @param changed the new catalog without the tables and views of {@code keptIds}
 * @param keptIds the tables and views that stay as they are
 */
public record CatalogChange(Catalog changed, List<Integer> keptIds) {
  public static CatalogChange between(Catalog base, Catalog next) {
    List<Integer> keptIds = new ArrayList<>();
    List<TableDefinition> tables = new ArrayList<>();
    List<ViewDefinition> views = new ArrayList<>();
    for (TableDefinition table : next.tables()) {
      if (base.findTable(table.id()).equals(Optional.of(table))) {
        keptIds.add(table.id());
      } else {
        tables.add(table);
      }
    }
    for (ViewDefinition view : next.views()) {
      if (base.findView(view.id()).equals(Optional.of(view))) {
        keptIds.add(view.id());
      } else {
        views.add(view);
      }
    }
    return new CatalogChange(new Catalog(next.nextId(), tables, views, next.functions()), keptIds);
  }

  public Catalog applyTo(Catalog base) {
    return new Catalog(
        changed.nextId(),
        mergeDefinitions(base.tables(), changed.tables(), TableDefinition::id),
        mergeDefinitions(base.views(), changed.views(), ViewDefinition::id),
        changed.functions());
  }

  private <T> List<T> mergeDefinitions(List<T> base, List<T> added, ToIntFunction<T> getId) {
    Set<Integer> ids = Set.copyOf(keptIds);
    return Stream.concat(
            base.stream().filter(definition -> ids.contains(getId.applyAsInt(definition))),
            added.stream())
        .sorted(Comparator.comparingInt(getId))
        .toList();
  }

  static CatalogChange readFrom(WireReader reader) {
    return new CatalogChange(Catalog.readFrom(reader), reader.readList(WireReader::readVarInt));
  }

  void writeTo(WireWriter writer) {
    changed.writeTo(writer);
    writer.writeList(keptIds, (id, output) -> output.writeVarInt(id));
  }
}
