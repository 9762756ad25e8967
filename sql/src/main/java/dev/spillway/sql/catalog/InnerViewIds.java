package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;

/** Numbers the inner views of a compiled view, which have the id 0 until then. */
public final class InnerViewIds {
  private InnerViewIds() {}

  /**
   * An inner view keeps the id of the one in its position in {@code previous}, so that it can keep
   * that one's running state. Each id thus always has the same reader.
   */
  public static ViewDefinition assignIds(
      ViewDefinition view, Optional<ViewDefinition> previous, IntSupplier newIds) {
    List<ViewDefinition> previousInputs =
        previous.map(ViewDefinition::listInputs).orElse(List.of());
    List<ViewDefinition> inputs = new ArrayList<>();
    for (ViewDefinition input : view.listInputs()) {
      Optional<ViewDefinition> replaced = previousInputs.stream().skip(inputs.size()).findFirst();
      int id =
          input.id() != 0
              ? input.id()
              : replaced.map(ViewDefinition::id).orElseGet(newIds::getAsInt);
      inputs.add(assignIds(input.withIdentity(id, input.sql()), replaced, newIds));
    }
    return view.withInputs(inputs);
  }
}
