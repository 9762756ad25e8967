package dev.spillway.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.IntervalId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExchangeTest implements Exchange.Sender, Exchange.Receiver {
  private static final int MAX_MESSAGE_BYTES = 1000;

  private final List<ByteBuffer> messages = new ArrayList<>();
  private final List<Contribution> pushed = new ArrayList<>();
  private final List<Contribution> backups = new ArrayList<>();
  private final List<ContributionId> requested = new ArrayList<>();
  private final Exchange exchange =
      new Exchange(this, MAX_MESSAGE_BYTES, Release.CURRENT::maxLevel);

  @Test
  void smallContributionsShareOneMessage() {
    List<Contribution> contributions = createContributions(10, 50);

    exchange.push(0, 1, contributions);
    messages.forEach(this::receive);

    assertThat(messages).hasSize(1);
    assertThat(pushed).isEqualTo(contributions);
  }

  @Test
  void pushIsSplitAtTheSizeLimit() {
    List<Contribution> contributions = createContributions(10, 400);

    exchange.push(0, 1, contributions);
    messages.forEach(this::receive);

    assertThat(messages).hasSize(5).allMatch(message -> message.remaining() <= MAX_MESSAGE_BYTES);
    assertThat(pushed).isEqualTo(contributions);
  }

  @Test
  void oversizedContributionGoesAlone() {
    List<Contribution> contributions = createContributions(2, 3500);

    exchange.push(0, 1, contributions);
    messages.forEach(this::receive);

    assertThat(messages).hasSize(2);
    assertThat(pushed).isEqualTo(contributions);
  }

  @Test
  void backupsAreNotDeliveredAsPushes() {
    List<Contribution> contributions = createContributions(3, 400);

    exchange.pushBackups(0, 1, contributions);
    messages.forEach(this::receive);

    assertThat(backups).isEqualTo(contributions);
    assertThat(pushed).isEmpty();
  }

  @Test
  void requestCarriesEveryKindOfId() {
    List<ContributionId> ids =
        List.of(
            new ContributionId(
                new MergeTarget(
                    new IntervalId.Pane(
                        new IntervalId.Window(new OutputId.DeadLetters(3), 5000), 6000),
                    1,
                    0,
                    0),
                new Source.UnitPart(5000, 9, -1)),
            new ContributionId(
                new MergeTarget(new IntervalId.Window(new OutputId.Rows(4), 5000), 0, 1, 1),
                new Source.StageOutput(0, 6)));

    exchange.request(0, ids);
    messages.forEach(this::receive);

    assertThat(requested).isEqualTo(ids);
  }

  @Test
  void unknownVersionIsRefused() {
    assertThatThrownBy(() -> receive(ByteBuffer.wrap(new byte[] {99, 0})))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("exchange message");
  }

  private void receive(ByteBuffer message) {
    exchange.receive(0, message, this);
  }

  private static List<Contribution> createContributions(int count, int rowBytes) {
    return IntStream.range(0, count)
        .mapToObj(
            group -> {
              byte[] rows = new byte[rowBytes];
              new Random(group).nextBytes(rows);
              ContributionId id =
                  new ContributionId(
                      new MergeTarget(new IntervalId.Window(new OutputId.Rows(2), 0), 0, 0, group),
                      new Source.UnitPart(0, 1, 3));
              return new Contribution(id, 1000, DelayTrace.startAt(1000), ByteBuffer.wrap(rows));
            })
        .toList();
  }

  @Override
  public void onPush(int senderId, int epoch, List<Contribution> contributions) {
    pushed.addAll(contributions);
  }

  @Override
  public void onBackup(int senderId, int epoch, List<Contribution> contributions) {
    backups.addAll(contributions);
  }

  @Override
  public void onAcknowledgement(int senderId, List<ContributionId> ids) {}

  @Override
  public void onHeartbeat(int senderId, long timeMillis) {}

  @Override
  public void onBlockRequest(int senderId, BlockId id) {}

  @Override
  public void onBlock(int senderId, BlockId id, ByteBuffer rows) {}

  @Override
  public void onTableMessage(int senderId, WireReader message) {}

  @Override
  public void onRequest(int senderId, List<ContributionId> ids) {
    requested.addAll(ids);
  }

  @Override
  public void send(int nodeId, ByteBuffer... parts) {
    WireWriter writer = new WireWriter();
    List.of(parts).forEach(writer::writeRaw);
    messages.add(writer.toBuffer());
  }
}
