package dev.spillway.benchmarks;

import dev.spillway.engine.vector.ByteArena;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Time per event to extract the four columns that curio.sql reads. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 2, time = 1)
@Measurement(iterations = 20, time = 50, timeUnit = TimeUnit.MILLISECONDS)
@Fork(3)
@SuppressWarnings("NullAway.Init") // JMH sets the parameters and calls the setup.
public class JsonBenchmark {
  private static final int EVENT_COUNT = 10_000;

  @Param public JsonLibrary library;

  @Param({"COUNTS", "REORDERED", "SHUFFLED"})
  public Scenario scenario;

  private final ByteArena events = new ByteArena(8 << 20);
  private final int[] offsets = new int[EVENT_COUNT + 1];

  @Setup
  public void createInput() {
    Supplier<byte[]> source = scenario.createEventSource();
    for (int index = 0; index < EVENT_COUNT; index++) {
      events.append(source.get());
      offsets[index + 1] = events.getSize();
    }
  }

  /** A parser that lives for the whole trial and has agreed with Jackson. */
  @State(Scope.Thread)
  @SuppressWarnings("NullAway.Init")
  public static class WarmParser {
    JsonLibrary.Extractor extractor;

    @Setup
    public void createParser(JsonBenchmark benchmark) throws IOException {
      extractor = benchmark.library.createExtractor(benchmark.events);
      long expected = benchmark.extractAll(JsonLibrary.JACKSON.createExtractor(benchmark.events));
      long actual = benchmark.extractAll(extractor);
      if (actual != expected) {
        throw new IllegalStateException("checksum is " + actual + ", expected " + expected);
      }
    }
  }

  @Benchmark
  @OperationsPerInvocation(EVENT_COUNT)
  public long parseWarm(WarmParser parser) throws IOException {
    return extractAll(parser.extractor);
  }

  /** Milliseconds to load the parser and read the first 10,000 events, in a new JVM. */
  @Benchmark
  @BenchmarkMode(Mode.SingleShotTime)
  @OutputTimeUnit(TimeUnit.MILLISECONDS)
  @Warmup(iterations = 0)
  @Measurement(iterations = 1)
  @Fork(5)
  public long parseCold() throws IOException {
    return extractAll(library.createExtractor(events));
  }

  private long extractAll(JsonLibrary.Extractor extractor) throws IOException {
    long checksum = 0;
    for (int index = 0; index < EVENT_COUNT; index++) {
      checksum += extractor.computeChecksum(offsets[index], offsets[index + 1] - offsets[index]);
    }
    return checksum;
  }
}
