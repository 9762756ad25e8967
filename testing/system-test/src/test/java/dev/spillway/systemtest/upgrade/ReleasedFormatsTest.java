package dev.spillway.systemtest.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new tag changes no version, so nothing else shows that the previous release cannot read it. */
class ReleasedFormatsTest {
  @ParameterizedTest
  @CsvSource({
    "engine.plan.ScalarFunction, 72",
    "engine.plan.AggregateFunction, 14",
    "engine.plan.RankFunction, 3",
    "engine.plan.TypeKind, 12",
    "engine.plan.Expression, 8",
    "engine.plan.Window$Kind, 4",
    "log.state.command.Command, 41",
    "log.state.command.Refusal$Cause, 9",
    "log.consensus.message.ConsensusMessage, 9",
    "transport.PeerChannel, 11",
    "worker.protocol.RouterMessage, 6",
    "worker.protocol.WorkerMessage, 10",
    "worker.protocol.LauncherRequest, 6"
  })
  void encodedTypeHasNoNewVariant(String className, int expectedCount)
      throws ClassNotFoundException {
    Class<?> type = Class.forName("dev.spillway." + className);

    assertThat(
            type.isEnum() ? type.getEnumConstants().length : type.getPermittedSubclasses().length)
        .as(
            "variants of %s; follow 'Add a feature level' in docs/development.md, then update this count",
            className)
        .isEqualTo(expectedCount);
  }
}
