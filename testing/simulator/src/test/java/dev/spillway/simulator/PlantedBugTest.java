package dev.spillway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the ordinary seeds and checkers expose each planted bug. */
class PlantedBugTest {
  private static final int MAX_SEED_COUNT = 3000;

  @ParameterizedTest
  @EnumSource
  void simulatorFinds(PlantedBug bug) throws ReflectiveOperationException {
    Method runSeed =
        new MutatingClassLoader(bug)
            .loadClass(Simulation.class.getName())
            .getMethod("runSeed", long.class);
    Pattern expectedFailure = Pattern.compile(bug.expectedFailurePattern);

    AtomicLong nextSeed = new AtomicLong();
    Optional<String> failure =
        LongStream.range(0, MAX_SEED_COUNT)
            .parallel()
            .map(_ -> nextSeed.getAndIncrement())
            .filter(seed -> seed < MAX_SEED_COUNT)
            .mapToObj(seed -> describeOutcome(runSeed, bug.firstSeed + seed))
            .filter(outcome -> expectedFailure.matcher(outcome).find())
            // The stream alone would let each thread finish its share of the seeds.
            .peek(_ -> nextSeed.set(MAX_SEED_COUNT))
            .findAny();

    assertThat(failure).as("a failure that matches %s", expectedFailure).isPresent();
    System.out.println(bug + ": " + failure.orElseThrow());
  }

  private static String describeOutcome(Method runSeed, long seed) {
    try {
      runSeed.invoke(null, seed);
      return "passed";
    } catch (InvocationTargetException e) {
      return "seed " + seed + ": " + e.getCause().getMessage();
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }
}
