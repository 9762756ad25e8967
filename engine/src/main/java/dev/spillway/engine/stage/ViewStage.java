package dev.spillway.engine.stage;

import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;
import java.util.Optional;

/** The common part of each {@link Stage} whose table holds the groups of one view. */
abstract class ViewStage {
  final ViewDefinition view;
  private final String name;
  private final List<StageInput> inputs;

  ViewStage(String name, ViewDefinition view, StageInput... inputs) {
    this.name = name;
    this.view = view;
    this.inputs = List.of(inputs);
  }

  public String getName() {
    return name;
  }

  public Optional<ViewDefinition> findView() {
    return Optional.of(view);
  }

  public List<StageInput> listInputs() {
    return inputs;
  }
}
