package dev.spillway.log.state.window;

import dev.spillway.engine.plan.ViewDefinition;

/**
 * The definition and the bounds of one step of a view with running state, whether or not it has a
 * {@link StepWindow}.
 *
 * @param stateStartMillis see {@link WindowStarts}
 * @param windowStartMillis the start of the window that ends with this step
 */
public record Step(
    ViewDefinition view,
    long stateStartMillis,
    long windowStartMillis,
    long startMillis,
    long endMillis) {}
