package dev.spillway.server.http.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionTableTest {
  @Test
  void onlyTheNewestConnectionsPastTheLimitStayOpen() {
    var table = new ConnectionTable(new HttpLimits(1, 1, 1, 1 << 30, Duration.ofMinutes(1)), 1);
    List<EmbeddedChannel> channels =
        Stream.generate(() -> new EmbeddedChannel(new ChannelInboundHandlerAdapter()))
            .limit(300)
            .toList();
    table.addConnection(channels.getFirst()).markAuthenticated();
    channels.stream().skip(1).forEach(table::addConnection);

    assertThat(channels).filteredOn(Channel::isOpen).hasSize(1 + 128);
    assertThat(List.of(channels.getFirst(), channels.getLast())).allMatch(Channel::isOpen);
  }
}
