package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.NAME;
import static dev.spillway.engine.Plans.createCall;
import static dev.spillway.engine.Plans.createLiteral;
import static dev.spillway.engine.Plans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatternCacheTest {
  private static final int EVENT_COUNT = 4_000;

  @Test
  void cachesShareOneLimitAndCountAsIdleMemory() {
    Expression[] matches =
        IntStream.range(0, 200)
            .mapToObj(
                index ->
                    createCall(
                        DataType.BOOLEAN, ScalarFunction.REGEXP, NAME, createLiteral("^x" + index)))
            .toArray(Expression[]::new);
    Expression filter = createCall(DataType.BOOLEAN, ScalarFunction.OR, matches);
    TaskExecutor executor =
        new TaskExecutor(
            createPlan(new ViewBuilder(List.of(), COUNT_ALL).setFilter(filter)), Pipeline.UDFS);
    List<String> events =
        IntStream.range(0, EVENT_COUNT)
            .mapToObj(id -> "{\"name\":\"%0400d\"}".formatted(id))
            .toList();
    BatchRange batch = Pipeline.createRange(0, 0, events);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialIdleBytes = executor.estimateIdleBytes();
    long initialAllocatedBytes = threads.getCurrentThreadAllocatedBytes();

    executor.execute(List.of(batch));

    // Each match decodes its input of 400 bytes. Caches of all inputs would allocate twice that
    // again.
    assertThat(threads.getCurrentThreadAllocatedBytes() - initialAllocatedBytes)
        .isLessThan(800L * EVENT_COUNT * matches.length);
    assertThat(executor.estimateIdleBytes() - initialIdleBytes).isBetween(8L << 20, 36L << 20);
  }
}
