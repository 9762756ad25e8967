package dev.spillway.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.AggregateFunction;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WarmUpMemoryTest {
  private static final TableDefinition TABLE =
      new TableDefinition(
          1, "t", "", false, List.of(new Column(List.of("amount"), DataType.DOUBLE)), List.of());

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Scheduler compute =
      new Scheduler() {
        @Override
        public Cancellable schedule(long delayNanos, Runnable task) {
          tasks.add(task);
          return () -> tasks.remove(task);
        }

        @Override
        public void execute(Runnable task) {
          tasks.add(task);
        }
      };

  @Test
  void memoryGrowsWithNeitherTheViewsNorTheCatalogVersions() {
    WarmUp warmUp = new WarmUp(compute, 1);
    for (int viewCount = 100; viewCount <= 900; viewCount += 100) {
      List<ViewDefinition> views =
          IntStream.range(2, 2 + viewCount).mapToObj(WarmUpMemoryTest::createView).toList();
      warmUp.includeCatalog(new Catalog(2 + viewCount, List.of(TABLE), views, List.of()));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(warmUp.isFinished()).isFalse();

    while (!tasks.isEmpty()) {
      tasks.remove().run();
      assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(1 << 30);
    }

    assertThat(warmUp.isFinished()).isTrue();
  }

  private static ViewDefinition createView(int id) {
    Expression amount = new Expression.ColumnReference(DataType.DOUBLE, 0);
    Expression always = Expression.Literal.TRUE;
    Expression filter =
        new Expression.Call(
            DataType.BOOLEAN,
            ScalarFunction.NOT_EQUAL,
            List.of(amount, new Expression.Literal(DataType.DOUBLE, (double) id)));
    Aggregate sum = new Aggregate(AggregateFunction.SUM, amount, always, DataType.DOUBLE);
    return new ViewDefinition(
        id,
        "v" + id,
        "",
        TABLE.id(),
        1_000,
        Optional.empty(),
        filter,
        List.of(amount),
        List.of(sum),
        always,
        Optional.empty(),
        List.of());
  }
}
