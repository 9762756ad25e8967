package dev.spillway.log.state.command;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.NamedQuery;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * A catalog as its difference from the previous one, so that a log entry does not grow with the
 * catalog.
 *
 * @param changed the new catalog without the definitions of {@code keptIds}
 * @param keptIds the tables, views and named queries that stay as they are
 */
public record CatalogChange(Catalog changed, List<Integer> keptIds) {
  public static CatalogChange between(Catalog base, Catalog next) {
    List<Integer> keptIds = new ArrayList<>();
    Catalog changed =
        new Catalog(
            next.nextId(),
            listChanged(base.tables(), next.tables(), TableDefinition::id, keptIds),
            listChanged(base.views(), next.views(), ViewDefinition::id, keptIds),
            next.functions(),
            listChanged(base.queries(), next.queries(), NamedQuery::id, keptIds));
    return new CatalogChange(changed, keptIds);
  }

  /** Returns the definitions that {@code base} lacks, and adds the others to {@code keptIds}. */
  private static <T> List<T> listChanged(
      List<T> base, List<T> next, ToIntFunction<T> getId, List<Integer> keptIds) {
    Map<Integer, T> baseById = new HashMap<>();
    base.forEach(definition -> baseById.put(getId.applyAsInt(definition), definition));
    List<T> changed = new ArrayList<>();
    for (T definition : next) {
      int id = getId.applyAsInt(definition);
      if (definition.equals(baseById.get(id))) {
        keptIds.add(id);
      } else {
        changed.add(definition);
      }
    }
    return changed;
  }

  public Catalog applyTo(Catalog base) {
    return new Catalog(
        changed.nextId(),
        mergeDefinitions(base.tables(), changed.tables(), TableDefinition::id),
        mergeDefinitions(base.views(), changed.views(), ViewDefinition::id),
        changed.functions(),
        mergeDefinitions(base.queries(), changed.queries(), NamedQuery::id));
  }

  private <T> List<T> mergeDefinitions(List<T> base, List<T> added, ToIntFunction<T> getId) {
    Set<Integer> ids = Set.copyOf(keptIds);
    return Stream.concat(
            base.stream().filter(definition -> ids.contains(getId.applyAsInt(definition))),
            added.stream())
        .sorted(Comparator.comparingInt(getId))
        .toList();
  }

  public static CatalogChange readFrom(WireReader reader) {
    return new CatalogChange(Catalog.readFrom(reader), reader.readList(WireReader::readVarInt));
  }

  public void writeTo(WireWriter writer) {
    changed.writeTo(writer);
    writer.writeList(keptIds, (id, output) -> output.writeVarInt(id));
  }
}
