package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.spillway.engine.TaskExecutor;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.ScalarFunction;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompiledPlansTest {
  @Test
  void largePlanCompilesToShortVectors() {
    TablePlan plan = createPlan(100_000);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    TaskExecutor executor = compilePlan(plan);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(256 << 20);
    assertThat(executor.estimateIdleBytes()).isLessThan(192 << 20);
  }

  @Test
  void leastRecentlyUsedPlanIsCompiledAgain() {
    CompiledPlans plans = new CompiledPlans(CompiledPlansTest::compilePlan);
    TablePlan plan = createPlan(1_000);
    TaskExecutor executor = compilePlan(plan);
    for (int planId = 0; planId < 20; planId++) {
      plans.addPlan(planId, plan, executor);
      assertThat(plans.findExecutor(0)).isSameAs(executor);
    }

    assertThat(plans.findExecutor(1)).isNotNull().isNotSameAs(executor);
  }

  private static TaskExecutor compilePlan(TablePlan plan) {
    return new TaskExecutor(plan, ClassLoader.getPlatformClassLoader());
  }

  private static TablePlan createPlan(int comparisonCount) {
    Expression id = new Expression.ColumnReference(DataType.BIGINT, 0);
    List<Expression> comparisons =
        LongStream.range(0, comparisonCount)
            .<Expression>mapToObj(
                value ->
                    new Expression.Call(
                        DataType.BOOLEAN,
                        ScalarFunction.EQUAL,
                        List.of(id, new Expression.Literal(DataType.BIGINT, value))))
            .toList();
    Expression filter = new Expression.Call(DataType.BOOLEAN, ScalarFunction.OR, comparisons);
    return new TablePlan(
        new TableDefinition(
            1, "t", "", false, List.of(new Column(List.of("id"), DataType.BIGINT)), List.of()),
        List.of(
            new ViewDefinition(
                2,
                "v",
                "",
                1,
                1_000,
                Optional.empty(),
                filter,
                List.of(),
                List.of(),
                Expression.Literal.TRUE,
                Optional.empty(),
                List.of())));
  }
}
