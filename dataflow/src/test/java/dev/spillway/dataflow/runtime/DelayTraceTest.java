package dev.spillway.dataflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.dataflow.runtime.DelayTrace.Span;
import dev.spillway.dataflow.runtime.DelayTrace.Step;
import org.junit.jupiter.api.Test;

class DelayTraceTest {
  @Test
  void keepsEachStepAndItsNodeOnTheWire() {
    DelayTrace trace =
        DelayTrace.startAt(1000)
            .append(Step.CLOSING_ENTRY, 1, 1010)
            .append(Step.LAST_TASKS, 2, 1400)
            .append(Step.MERGE, 3, 1450);

    WireWriter writer = new WireWriter();
    trace.append(Step.RESULT_COMMIT, DelayTrace.UNKNOWN_NODE_ID, 1455).writeTo(writer);
    DelayTrace received = DelayTrace.readFrom(new WireReader(writer.toArray()));

    assertThat(received.spans()).extracting(Span::millis).containsExactly(10L, 390L, 50L, 5L);
    assertThat(received.getDelayMillis()).isEqualTo(455);
    assertThat(received.getLongestSpan()).isEqualTo(new Span(Step.LAST_TASKS, 2, 390));
  }

  @Test
  void timeDoesNotGoBackOnANodeWhoseEstimateIsBehind() {
    DelayTrace trace = DelayTrace.startAt(1000).append(Step.EXCHANGE, 1, 990);

    assertThat(trace).isEqualTo(DelayTrace.startAt(1000));
  }
}
