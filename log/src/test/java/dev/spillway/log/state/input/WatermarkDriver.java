package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.WatermarkDefinition;

/** Applies entries to a {@link Watermark} by the rules of one feature level. */
final class WatermarkDriver {
  static final long DELAY_MILLIS = 2000;
  static final Availability AVAILABLE =
      new Availability(false, false, 0, Availability.Refusals.NONE, _ -> true);

  private static final WatermarkDefinition DEFINITION =
      new WatermarkDefinition(
          "time", new Expression.ColumnReference(DataType.TIMESTAMP, 0), DELAY_MILLIS, 10_000);

  int featureLevel;
  Watermark watermark = new Watermark();
  long previousMillis;

  WatermarkDriver(int featureLevel, long startMillis) {
    this.featureLevel = featureLevel;
    previousMillis = startMillis;
    update(startMillis, AVAILABLE, Long.MAX_VALUE);
  }

  void update(long nowMillis, Availability availability, long blockingStepEndMillis) {
    if (featureLevel == 1) {
      boolean isDisrupted =
          availability.isOutage()
              || availability.hasLostNode()
              || availability.refusals() != Availability.Refusals.NONE;
      watermark.updateAtLevel1(DEFINITION, previousMillis, nowMillis, isDisrupted, Long.MAX_VALUE);
    } else {
      watermark.update(
          DEFINITION,
          previousMillis,
          nowMillis,
          availability,
          new ViewDemands(Long.MAX_VALUE, true, blockingStepEndMillis));
    }
    previousMillis = nowMillis;
  }

  /** Returns the size of the snapshot. */
  int reloadSnapshot() {
    int version = 8 + featureLevel;
    WireWriter writer = new WireWriter().setVersion(version);
    watermark.writeTo(writer);
    watermark =
        new WireReader(writer.toBuffer())
            .readWithVersion(
                version,
                reader -> {
                  Watermark restored = new Watermark();
                  restored.restore(reader);
                  return restored;
                });
    return writer.toBuffer().remaining();
  }
}
