package dev.spillway.worker.jar;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class FailedClassTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicBoolean canInitialize = new AtomicBoolean();
  private final AtomicInteger probeCount = new AtomicInteger();

  @TempDir private Path directory;

  @Test
  void missingFileIsNoticedAsSoonAsItExists() throws IOException {
    Path file = directory.resolve("model");
    FailedClass failed = createFailedClass(new NoSuchFileException(file.toString()));
    assertThat(failed.hasCauseEnded()).isFalse();

    Files.createFile(file);

    assertThat(failed.hasCauseEnded()).isTrue();
  }

  @Test
  void lastingDefectKeepsTheExecutorAndIsProbedOnceAMinute() {
    FailedClass failed = createFailedClass(new IllegalStateException());
    nowNanos.set(DAYS.toNanos(1));

    for (int second = 0; second < 600; second++) {
      assertThat(failed.hasCauseEnded()).isFalse();
      nowNanos.addAndGet(SECONDS.toNanos(1));
    }

    assertThat(probeCount.get()).isBetween(1, 10);
  }

  @Test
  void missingDependencyIsNeverProbed() {
    assertThat(createFailedClass(new ClassNotFoundException()).hasCauseEnded()).isFalse();
    assertThat(probeCount).hasValue(0);
  }

  @Test
  void classThatFailsOnlyInExecutorsEndsOneOfThem() {
    canInitialize.set(true);

    assertThat(createFailedClass(new IllegalStateException()).hasCauseEnded()).isTrue();
    assertThat(createFailedClass(new IllegalStateException()).hasCauseEnded()).isFalse();
  }

  @Test
  void slowProbeContinuesInTheBackground() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    FailedClass failed = createFailedClass(new IllegalStateException(), result::join);
    assertThat(failed.hasCauseEnded()).isFalse();

    result.complete(true);

    assertTimeoutPreemptively(
        Duration.ofSeconds(60),
        () -> {
          while (!failed.hasCauseEnded()) {
            Thread.onSpinWait();
          }
        });
  }

  @Test
  @ExpectedToFail(
      value =
          "N286: the end of a cause other than a missing file is noticed only by the next probe",
      withExceptions = AssertionError.class)
  void causeThatEndsBetweenTwoProbesCostsNoRecord() {
    FailedClass failed = createFailedClass(new IllegalStateException());
    nowNanos.set(SECONDS.toNanos(100));
    var _ = failed.hasCauseEnded();

    canInitialize.set(true);
    nowNanos.set(SECONDS.toNanos(101));

    assertThat(failed.hasCauseEnded()).isTrue();
  }

  private FailedClass createFailedClass(Exception cause) {
    return createFailedClass(
        cause,
        () -> {
          probeCount.incrementAndGet();
          return canInitialize.get();
        });
  }

  private FailedClass createFailedClass(Exception cause, BooleanSupplier probe) {
    return new FailedClass(List.of(cause), probe, directory.resolve("marker"), nowNanos::get);
  }
}
