package dev.spillway.log.state.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.Command;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackupHoldsTest {
  private static final int VIEW_ID = 5;

  private final SequencerFixture fixture =
      new SequencerFixture(SequencerFixture.createView(VIEW_ID, 1000));

  @Test
  void keepsWhatWasReferencedBetweenTheStartAndTheFirstRenewal() {
    long before = publishWindow();
    fixture.applyAsLeader(new Command.StartBackup(1));
    long whileOpen = publishWindow();
    fixture.applyAsLeader(new Command.RenewBackup(1));
    long afterSeal = publishWindow();

    fixture.setViews();

    assertThat(fixture.state.isGarbage(before)).isFalse();
    assertThat(fixture.state.isGarbage(whileOpen)).isFalse();
    assertThat(fixture.state.isGarbage(afterSeal)).isTrue();
    assertThat(fixture.state.getChunks().listReferenced())
        .noneMatch(chunk -> chunk.chunkId() == before);

    fixture.applyAsLeader(new Command.EndBackup(1));

    assertThat(fixture.state.isGarbage(before)).isTrue();
    assertThat(fixture.state.isGarbage(whileOpen)).isTrue();
  }

  @Test
  void anAbandonedBackupHoldsItsChunksOnlyForItsLease() {
    long chunkId = publishWindow();
    startSealedBackup(1);
    fixture.setViews();
    long expiryMillis = fixture.timeMillis + BackupHolds.LEASE_MILLIS;

    fixture.advanceTo(expiryMillis - 1);
    assertThat(fixture.state.isGarbage(chunkId)).isFalse();
    fixture.advanceTo(expiryMillis);
    assertThat(fixture.state.isGarbage(chunkId)).isTrue();

    fixture.applyAsLeader(new Command.RenewBackup(1));
    assertThat(getHolds().findExpiryMillis(1)).isEmpty();
  }

  @Test
  void aHoldThatIsNeverSealedEndsSooner() {
    fixture.applyAsLeader(new Command.StartBackup(1));

    fixture.advanceTo(fixture.timeMillis + BackupHolds.OPEN_LEASE_MILLIS);

    assertThat(getHolds().findExpiryMillis(1)).isEmpty();
  }

  @Test
  void aChunkLastsAsLongAsTheBackupsThatStartedBeforeItsRelease() {
    long chunkId = publishWindow();
    startSealedBackup(1);
    startSealedBackup(2);
    fixture.setViews();
    startSealedBackup(3);

    fixture.applyAsLeader(new Command.EndBackup(1));
    assertThat(fixture.state.isGarbage(chunkId)).isFalse();
    fixture.applyAsLeader(new Command.EndBackup(2));
    assertThat(fixture.state.isGarbage(chunkId)).isTrue();
  }

  @Test
  void limitsTheNumberOfBackups() {
    LongStream.rangeClosed(0, BackupHolds.MAX_HOLD_COUNT).forEach(this::startSealedBackup);

    assertThat(getHolds().findExpiryMillis(BackupHolds.MAX_HOLD_COUNT - 1)).isPresent();
    assertThat(getHolds().findExpiryMillis(BackupHolds.MAX_HOLD_COUNT)).isEmpty();
  }

  private BackupHolds getHolds() {
    return fixture.state.getChunks().getHolds();
  }

  private void startSealedBackup(long backupId) {
    fixture.applyAsLeader(new Command.StartBackup(backupId));
    fixture.applyAsLeader(new Command.RenewBackup(backupId));
  }

  private long publishWindow() {
    return fixture.publishWindow(VIEW_ID, 1);
  }
}
