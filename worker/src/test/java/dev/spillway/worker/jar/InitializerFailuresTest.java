package dev.spillway.worker.jar;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InitializerFailuresTest {
  private final Error defect = new ExceptionInInitializerError(new IllegalStateException());
  private final AtomicLong nowNanos = new AtomicLong();
  private final InitializerFailures failures = new InitializerFailures(nowNanos::get);

  @Test
  void failureInAWarmUpEndsTheExecutor() {
    assertThatThrownBy(() -> failures.checkFailure("score", defect, false))
        .isInstanceOf(LinkageError.class);
  }

  @Test
  void functionThatNeverSucceedsEndsTheExecutorAfterAMinute() {
    failures.checkFailure("score", defect, true);
    nowNanos.set(TimeUnit.SECONDS.toNanos(61));

    assertThatThrownBy(() -> failures.checkFailure("score", defect, true))
        .isInstanceOf(LinkageError.class);
  }

  @Test
  void defectInARarelyUsedClassKeepsTheExecutor() {
    failures.checkFailure("score", defect, true);
    nowNanos.set(TimeUnit.DAYS.toNanos(1));
    failures.recordSuccess("score");

    assertThatNoException().isThrownBy(() -> failures.checkFailure("score", defect, true));
  }

  @Test
  void functionThatStopsSucceedingEndsTheExecutorAfterAMinute() {
    failures.checkFailure("score", defect, true);
    nowNanos.set(TimeUnit.SECONDS.toNanos(61));
    failures.recordSuccess("other");
    failures.checkFailure("other", defect, true);

    assertThatThrownBy(() -> failures.checkFailure("score", defect, true))
        .isInstanceOf(LinkageError.class);
  }

  @Test
  void wrappedOutOfMemoryErrorEndsTheExecutor() {
    Exception wrapped = new CompletionException(new OutOfMemoryError());

    assertThatThrownBy(() -> failures.checkFailure("score", wrapped, true))
        .isInstanceOf(OutOfMemoryError.class);
  }
}
