package dev.spillway.log.state.window;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.NamedExpression;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The indexes of the group keys whose hash, in their order, selects the partition of a row. */
final class PartitionKeys {
  /** Stands for the keys of a version whose result groups all go to partition 0. */
  static final List<Integer> FIRST_PARTITION = List.of(-1);

  private PartitionKeys() {}

  /** Returns the keys for which a row's partition is its result group. */
  static List<Integer> listDefaultKeys(ViewDefinition view) {
    return view.getDistributionKeys().stream().sorted().toList();
  }

  /** Returns the indexes of {@code keys} in {@code next}, or none if its rows have other keys. */
  static List<Integer> translateKeys(
      List<Integer> keys, ViewDefinition current, ViewDefinition next) {
    if (next.listKeyOutputs().isEmpty()
        && Set.copyOf(current.groupKeys()).equals(Set.copyOf(next.groupKeys()))) {
      return keys.stream()
          .map(index -> next.groupKeys().indexOf(current.groupKeys().get(index)))
          .toList();
    }
    List<String> currentNames = listKeyNames(current);
    List<String> nextNames = listKeyNames(next);
    if (Set.copyOf(currentNames).equals(Set.copyOf(nextNames))) {
      return keys.stream().map(index -> nextNames.indexOf(currentNames.get(index))).toList();
    }
    return current.groupKeys().equals(next.groupKeys()) ? keys : List.of();
  }

  static boolean hasSameKeys(ViewDefinition current, ViewDefinition next) {
    return !current.groupKeys().isEmpty() && !translateKeys(List.of(0), current, next).isEmpty();
  }

  static List<DataType> listTypes(List<Integer> keys, ViewDefinition view) {
    return keys.stream().map(index -> view.groupKeys().get(index).type()).toList();
  }

  /**
   * Returns the types as which {@code next} must hash its {@code keys}, so that an exact number
   * keeps the hash that it had with {@code currentTypes}. It is empty if their own types do that.
   */
  static List<DataType> listRetainedTypes(
      List<DataType> currentTypes, List<Integer> keys, ViewDefinition next) {
    List<DataType> types = new ArrayList<>(listTypes(keys, next));
    boolean changesHash = false;
    for (int index = 0; index < types.size(); index++) {
      DataType current = currentTypes.get(index);
      DataType type = types.get(index);
      if (current.kind().isExactNumber() && type.kind().isExactNumber()) {
        changesHash |=
            current.scale() != type.scale()
                || (next.groupKeys().size() == 1 && current.canBeWide() != type.canBeWide());
        types.set(index, current);
      }
    }
    return changesHash ? List.copyOf(types) : List.of();
  }

  /** A key that is no output is named by its index. */
  private static List<String> listKeyNames(ViewDefinition view) {
    String[] names = new String[view.groupKeys().size()];
    Arrays.setAll(names, index -> "key " + index);
    for (NamedExpression output : view.outputs().reversed()) {
      if (output.expression() instanceof Expression.GroupKeyReference key) {
        names[key.index()] = "output " + output.name();
      }
    }
    return List.of(names);
  }
}
