package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.SyntheticInput;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.transport.Address;
import dev.spillway.worker.protocol.CpuSet;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.LauncherReport;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.StartTimeouts;
import dev.spillway.worker.protocol.TaskTimes;
import dev.spillway.worker.protocol.WorkerMessage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Each decoder of worker and launcher messages throws {@link FormatException}, or returns a message
 * that survives a round trip. Also a Jazzer target.
 */
public final class ProtocolFuzzTest {
  /** Also writes its seeds to {@code target/corpus}, where a Jazzer run can start. */
  @Test
  void decodesOrRejectsMutatedMessages() throws IOException {
    TablePlan plan = WorkerProcessTest.PLAN;
    var ranges = SyntheticInput.generate(plan, 2, 1);
    List<byte[]> seeds =
        List.of(
            join(new RouterMessage.LoadPlan(1, 10, plan).encode()),
            join(new RouterMessage.RunTask(1, 1, 100, false, 1 << 20, ranges).encode()),
            join(new WorkerMessage.Hello(7, ExecutorRole.RESIDENT).encode()),
            join(new WorkerMessage.PlanFailed(1, true, "reason").encode()),
            join(
                new WorkerMessage.TaskCompleted(
                        1, new TaskTimes(1, 3, 2, 1, 1), 0, List.of(1), ByteBuffer.allocate(4))
                    .encode()),
            join(
                new LauncherRequest.Configure(7, 1, List.of(new Address("a", 1)), List.of(plan))
                    .encode()),
            join(
                new LauncherReport(
                        1,
                        2,
                        3,
                        List.of(1L, 2L),
                        "a",
                        StartTimeouts.DEFAULT,
                        true,
                        new CpuSet("host", List.of(0, 1)))
                    .encode()));
    Path corpus = Files.createDirectories(Path.of("target/corpus/ProtocolFuzzTest"));
    Random random = new Random(1);
    for (int index = 0; index < seeds.size(); index++) {
      Files.write(corpus.resolve("seed-" + index), seeds.get(index));
      for (int round = 0; round < 2_000; round++) {
        byte[] input = seeds.get(index).clone();
        input[random.nextInt(input.length)] = (byte) random.nextInt(round % 2 == 0 ? 8 : 256);
        fuzzerTestOneInput(input);
      }
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    checkDecoder(input, WorkerMessage::decode, message -> join(message.encode()));
    checkDecoder(input, RouterMessage::decode, message -> join(message.encode()));
    checkDecoder(input, LauncherRequest::decode, message -> join(message.encode()));
    checkDecoder(input, LauncherReport::decode, message -> join(message.encode()));
  }

  private static <T> void checkDecoder(
      byte[] input, Function<ByteBuffer, T> decoder, Function<T, byte[]> encoder) {
    T message;
    try {
      message = decoder.apply(ByteBuffer.wrap(input));
    } catch (FormatException e) {
      assertThat(e.getMessage()).isNotBlank();
      return;
    }
    assertThat(decoder.apply(ByteBuffer.wrap(encoder.apply(message)))).isEqualTo(message);
  }

  private static byte[] join(ByteBuffer... parts) {
    var output = new ByteArrayOutputStream();
    for (ByteBuffer part : parts) {
      output.write(part.array(), part.arrayOffset() + part.position(), part.remaining());
    }
    return output.toByteArray();
  }
}
