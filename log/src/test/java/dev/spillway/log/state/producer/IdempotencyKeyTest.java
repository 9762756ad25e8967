package dev.spillway.log.state.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.producer.AppendResult.Status;
import dev.spillway.log.state.time.TimeGaps;
import java.time.Duration;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class IdempotencyKeyTest {
  private static final int CAPACITY = 10;
  private static final int TABLE_ID = 1;

  private final ProducerMemory memory = new ProducerMemory();
  private final ProducerTable keys =
      new ProducerTable(ProducerKey.Kind.KEYED, "keys", CAPACITY, memory);
  private long nowMillis = 1_900_000_000_000L;

  @Test
  void remembersAKeyForADayAfterItsLastUse() {
    appendKey("one");
    for (Duration delay : new Duration[] {Duration.ofMinutes(11), Duration.ofHours(24)}) {
      advanceTime(delay);
      assertThat(appendKey("one")).isEqualTo(Status.DUPLICATE);
    }
    advanceTime(Duration.ofHours(25));
    assertThat(keys.getHistoryCount(TABLE_ID)).isZero();
  }

  @Test
  void refusesAForgottenUuidAlsoFromAClockThatIsAhead() {
    String forgotten = createUuid(nowMillis + Duration.ofMinutes(5).toMillis());
    assertThat(appendKey(forgotten)).isEqualTo(Status.COMMITTED);
    advanceTime(Duration.ofMinutes(11));
    for (int index = 0; index < CAPACITY; index++) {
      assertThat(appendKey(createUuid(nowMillis - index))).isEqualTo(Status.COMMITTED);
    }

    assertThat(appendKey(forgotten)).isEqualTo(Status.EXPIRED_KEY);
    assertThat(appendKey(createUuid(nowMillis))).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void level1AcceptsAnUnknownUuidOnlyWithinADay() {
    String old = createUuid(nowMillis - Duration.ofHours(25).toMillis());

    assertThat(appendKey(old)).isEqualTo(Status.EXPIRED_KEY);
    assertThat(appendKey('"' + old.toUpperCase(Locale.ROOT) + '"')).isEqualTo(Status.EXPIRED_KEY);
    assertThat(appendKey("order-" + old)).isEqualTo(Status.COMMITTED);
    assertThat(appendKey(createUuid(nowMillis - Duration.ofHours(23).toMillis())))
        .isEqualTo(Status.COMMITTED);
  }

  @Test
  void acceptsAnOldUuidAfterARestoreUnlessTheTableHasForgottenALaterKey() {
    var sequencer = new SequencerFixture();
    sequencer.advanceTo(nowMillis);
    ProducerKey kept = ProducerKey.forIdempotencyKey(createUuid(nowMillis));
    sequencer.append(kept, 1, 1);
    sequencer.state.continueAsNewCluster(2, nowMillis);

    sequencer.advanceTo(nowMillis + Duration.ofHours(25).toMillis());

    assertThat(sequencer.append(kept, 1, 1).status()).isEqualTo(Status.DUPLICATE);
    assertThat(
            sequencer
                .append(ProducerKey.forIdempotencyKey(createUuid(nowMillis + 1)), 1, 1)
                .status())
        .isEqualTo(Status.COMMITTED);
  }

  @Test
  void oldKeysLeaveHalfOfTheMemoryToNewProducers() {
    memory.setHeapBytes(0, 10 * 8 * 224);
    String first = createUuid(nowMillis);
    appendKey(first);
    for (int index = 1; index < 8; index++) {
      appendKey("key" + index);
    }
    advanceTime(Duration.ofMinutes(10));
    assertThat(keys.getHistoryCount(TABLE_ID)).isEqualTo(8);
    assertThat(memory.findRefusal(ProducerKey.Kind.KEYED, TABLE_ID, true)).isPresent();

    advanceTime(Duration.ofMinutes(1));
    assertThat(keys.getHistoryCount(TABLE_ID)).isEqualTo(4);
    assertThat(appendKey(first)).isEqualTo(Status.EXPIRED_KEY);
  }

  @Test
  void upgradeRefusesAUuidThatOlderEntriesMayHaveForgotten() {
    var sequencer = new SequencerFixture();
    sequencer.entryVersion = 8;
    sequencer.advanceTo(nowMillis);
    sequencer.entryVersion = SequencerEntry.VERSION;

    String old = createUuid(nowMillis - Duration.ofMinutes(11).toMillis());
    assertThat(sequencer.append(ProducerKey.forIdempotencyKey(old), 1, 1).status())
        .isEqualTo(Status.EXPIRED_KEY);
    assertThat(
            sequencer.append(ProducerKey.forIdempotencyKey(createUuid(nowMillis)), 1, 1).status())
        .isEqualTo(Status.COMMITTED);
  }

  private static String createUuid(long millis) {
    return "%08x-%04x-7abc-9def-0123456789ab".formatted(millis >>> 16, millis & 0xFFFF);
  }

  private void advanceTime(Duration duration) {
    nowMillis += duration.toMillis();
    keys.expire(nowMillis, TimeGaps.NONE, _ -> true, SequencerEntry.VERSION);
  }

  private Status appendKey(String key) {
    var batch = new BatchDescriptor(TABLE_ID, 0, ProducerKey.forIdempotencyKey(key), 1, 7, 100);
    return keys.sequence(batch, 1, 0, nowMillis, SequencerEntry.VERSION).status();
  }
}
