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

  /**
   * As {@link #translateKeys}, by the names in the Kafka key. A join has further group keys, which
   * no consumer sees.
   */
  static List<Integer> translateKafkaKeys(
      List<Integer> keys, ViewDefinition current, ViewDefinition next) {
    List<Integer> currentKeys = listKafkaKeys(current);
    if (!hasSameKafkaKey(current, next) || !currentKeys.containsAll(keys)) {
      return List.of();
    }
    List<String> currentNames = listKafkaKeyNames(current);
    List<String> nextNames = listKafkaKeyNames(next);
    return keys.stream()
        .map(key -> nextNames.indexOf(currentNames.get(currentKeys.indexOf(key))))
        .map(listKafkaKeys(next)::get)
        .toList();
  }

  static boolean hasSameKafkaKey(ViewDefinition current, ViewDefinition next) {
    List<String> names = listKafkaKeyNames(current);
    return !names.isEmpty() && Set.copyOf(names).equals(Set.copyOf(listKafkaKeyNames(next)));
  }

  /** Returns the indexes of the group keys that form the Kafka key, in its order. */
  static List<Integer> listKafkaKeys(ViewDefinition view) {
    return view.listKeyOutputs().stream()
        .map(output -> ((Expression.GroupKeyReference) output.expression()).index())
        .toList();
  }

  private static List<String> listKafkaKeyNames(ViewDefinition view) {
    return view.listKeyOutputs().stream().map(NamedExpression::name).toList();
  }

  /** Returns whether {@code keys} is one key, from which all other group keys of a join follow. */
  static boolean isOnlyKeyOfJoin(List<Integer> keys, ViewDefinition view) {
    return view.findFanOut().isPresent() && keys.size() == 1 && keys.equals(listKafkaKeys(view));
  }

  static boolean hasSameKeys(ViewDefinition current, ViewDefinition next) {
    return !current.groupKeys().isEmpty() && !translateKeys(List.of(0), current, next).isEmpty();
  }

  static List<DataType> listTypes(List<Integer> keys, ViewDefinition view) {
    return keys.stream().map(index -> view.groupKeys().get(index).type()).toList();
  }

  /**
   * Returns the types as which {@code next} must hash its {@code keys}, so that an exact number
   * keeps the hash that it had with {@code currentTypes}. Unless {@code isRequired}, it is empty if
   * their own types do that.
   */
  static List<DataType> listRetainedTypes(
      List<DataType> currentTypes, List<Integer> keys, ViewDefinition next, boolean isRequired) {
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
    return changesHash || isRequired ? List.copyOf(types) : List.of();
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
