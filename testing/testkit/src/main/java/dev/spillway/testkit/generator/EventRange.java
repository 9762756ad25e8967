package dev.spillway.testkit.generator;

import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.EventGenerator;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The events {@code firstIndex + i * stride} for {@code i} below {@code count}, where the stride is
 * the number of producers.
 */
public record EventRange(long firstIndex, int count) {
  public void generateEvents(EventGenerator generator, Consumer<Event> action) {
    long stride = generator.getSpec().producers().count();
    for (int offset = 0; offset < count; offset++) {
      action.accept(generator.generateEvent(firstIndex + offset * stride));
    }
  }

  static void writeList(List<EventRange> ranges, DataOutput output) throws IOException {
    output.writeInt(ranges.size());
    for (EventRange range : ranges) {
      output.writeLong(range.firstIndex);
      output.writeInt(range.count);
    }
  }

  static List<EventRange> readList(DataInput input) throws IOException {
    List<EventRange> ranges = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      ranges.add(new EventRange(input.readLong(), input.readInt()));
    }
    return ranges;
  }
}
