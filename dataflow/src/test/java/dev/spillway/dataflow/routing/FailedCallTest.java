package dev.spillway.dataflow.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.transport.Connection;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.MessageParts;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** A launcher learns before a burst that a UDF throws. All times are virtual. */
class FailedCallTest implements Connection {
  private int reportCount;

  @Test
  void launcherGetsOneReportPerSecond() {
    RouterFixture fixture = new RouterFixture(RouterFixture.CONFIG, 1);
    fixture.router.acceptLauncher(this);
    fixture.runLoad(RouterFixture.NORMAL_RATE, 5_000);
    assertThat(reportCount).isZero();

    fixture.doCallsThrow = true;
    fixture.runLoad(RouterFixture.NORMAL_RATE, 5_000);

    assertThat(reportCount).isBetween(4, 5);
  }

  @Override
  public void send(ByteBuffer... parts) {
    LauncherRequest request = LauncherRequest.decode(MessageParts.concatenate(parts));
    reportCount += request instanceof LauncherRequest.CallFailed ? 1 : 0;
  }

  @Override
  public void close() {}
}
