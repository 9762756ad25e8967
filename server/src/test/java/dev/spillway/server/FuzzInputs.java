package dev.spillway.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Runs a Jazzer target without Jazzer, on seeded mutations of valid inputs. */
public final class FuzzInputs {
  private static final int MUTATION_COUNT = 2_000;

  /** A {@code fuzzerTestOneInput} method. */
  @FunctionalInterface
  public interface Target {
    void accept(byte[] input) throws IOException;
  }

  private FuzzInputs() {}

  /** Also writes {@code seeds} to {@code target/corpus/CLASS}, where a Jazzer run can start. */
  public static void runMutations(Class<?> targetClass, List<byte[]> seeds, Target target)
      throws IOException {
    Path corpus = Files.createDirectories(Path.of("target/corpus", targetClass.getSimpleName()));
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(corpus.resolve("seed-" + index), seeds.get(index));
      target.accept(seeds.get(index).clone());
    }
    Random random = new Random(1);
    for (int round = 0; round < MUTATION_COUNT; round++) {
      byte[] seed = seeds.get(random.nextInt(seeds.size()));
      byte[] input = seed.clone();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        input[random.nextInt(input.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : seed[random.nextInt(seed.length)];
      }
      target.accept(round % 4 == 0 ? Arrays.copyOf(input, random.nextInt(input.length)) : input);
    }
  }
}
