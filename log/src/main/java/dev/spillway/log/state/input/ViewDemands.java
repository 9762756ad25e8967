package dev.spillway.log.state.input;

/**
 * What the views by event time of one table demand of its {@link Watermark}.
 *
 * @param maxMillis the highest value that they allow now. It delays the first watermark instead of
 *     lowering it
 * @param hasCollector whether there is such a view, which reports the event times of the input
 * @param blockingStepEndMillis if open steps or their running state cause a refusal of the table,
 *     the end of the first step that frees any of it. Otherwise the highest long
 */
public record ViewDemands(long maxMillis, boolean hasCollector, long blockingStepEndMillis) {}
