package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.TABLE;
import static dev.spillway.server.kafka.FakeCluster.TIMEOUT;
import static dev.spillway.server.kafka.FakeCluster.VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InconsistentGroupProtocolException;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The stock Java consumer with {@code group.protocol=consumer}. */
@Timeout(30)
class ConsumerProtocolTest {
  private static final String GROUP = "sellers";

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void startNodes() throws IOException {
    cluster.startNode(0);
    cluster.startNode(1);
    cluster.streams.publishRows(0, 999, "a", "b");
  }

  @Test
  void membersSharePartitionsAndTakeOverWhenOneLeaves() throws Exception {
    try (var first = subscribe("consumer");
        var admin = Admin.create(cluster.createConfig(Map.of()))) {
      pollUntil(() -> first.assignment().size() == 2, List.of(first));
      try (var second = subscribe("consumer")) {
        pollUntil(() -> second.assignment().size() == 1, List.of(first, second));
        assertThat(first.assignment()).hasSize(1).doesNotContainAnyElementsOf(second.assignment());
        assertThat(admin.listGroups().all().get())
            .map(group -> group.type().orElseThrow())
            .containsExactly(GroupType.CONSUMER);
        assertThat(admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP).members())
            .map(member -> member.assignment().topicPartitions())
            .containsExactlyInAnyOrder(first.assignment(), second.assignment());
      }
      pollUntil(() -> first.assignment().size() == 2, List.of(first));
    }
  }

  @Test
  void epochAndOffsetsSurviveTheLossOfTheCoordinator() {
    try (var consumer = subscribe("consumer")) {
      assertThat(consumer.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("a", "b");
      cluster.stopNode((GROUP.hashCode() & Integer.MAX_VALUE) % 2);
      consumer.commitSync();
    }
    cluster.streams.publishRows(0, 1999, "c");
    try (var consumer = subscribe("consumer")) {
      assertThat(consumer.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("c");
    }
  }

  @Test
  void groupMovesFromTheClassicProtocolInARollingRestart() {
    try (var upgraded = createConsumer("consumer")) {
      try (var classic = subscribe("classic")) {
        assertThat(classic.poll(TIMEOUT)).hasSize(2);
        classic.commitSync();
        upgraded.subscribe(List.of(VIEW));
        pollUntil(() -> upgraded.groupMetadata().generationId() > 0, List.of(upgraded));
        assertThat(upgraded.assignment()).isEmpty();
      }
      cluster.streams.publishRows(0, 1999, "c");
      assertThat(upgraded.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("c");
      try (var classic = subscribe("classic")) {
        assertThatThrownBy(() -> classic.poll(TIMEOUT))
            .isInstanceOf(InconsistentGroupProtocolException.class);
      }
    }
  }

  @Test
  void patternSelectsViewsButNoTable() {
    try (var consumer = createConsumer("consumer")) {
      consumer.subscribe(new SubscriptionPattern("tot.*|events|dead"));
      assertThat(consumer.poll(TIMEOUT)).hasSize(2);
      assertThat(consumer.assignment()).map(TopicPartition::topic).containsOnly(VIEW);
    }
  }

  @Test
  void invalidSubscriptionsAreErrors() {
    try (var consumer = createConsumer("consumer")) {
      consumer.subscribe(List.of(TABLE));
      assertThatThrownBy(() -> consumer.poll(TIMEOUT))
          .isInstanceOf(TopicAuthorizationException.class);
    }
    try (var consumer = createConsumer("consumer")) {
      consumer.subscribe(new SubscriptionPattern("a)(b"));
      assertThatThrownBy(() -> consumer.poll(TIMEOUT)).isInstanceOf(InvalidRegularExpression.class);
    }
  }

  @Test
  void adminClientGetsOffsetsOfATableAndNoWaitForOffsetSyncs() throws Exception {
    var table = new TopicPartition(TABLE, 1);
    var view = new TopicPartition(VIEW, 0);
    try (var admin = Admin.create(cluster.createConfig(Map.of()))) {
      var offsets =
          admin.listOffsets(Map.of(table, OffsetSpec.latest(), view, OffsetSpec.latest())).all();
      assertThat(offsets.get().get(table).offset()).isZero();
      assertThat(offsets.get().get(view).offset()).isEqualTo(2);
      assertThatThrownBy(
              () ->
                  admin
                      .describeTopics(List.of("mm2-offset-syncs.a.internal"))
                      .allTopicNames()
                      .get())
          .hasCauseInstanceOf(InvalidTopicException.class);
    }
  }

  private static void pollUntil(
      BooleanSupplier condition, List<KafkaConsumer<String, String>> consumers) {
    while (!condition.getAsBoolean()) {
      consumers.forEach(consumer -> consumer.poll(Duration.ofMillis(10)));
    }
  }

  private KafkaConsumer<String, String> subscribe(String protocol) {
    var consumer = createConsumer(protocol);
    consumer.subscribe(List.of(VIEW));
    return consumer;
  }

  private KafkaConsumer<String, String> createConsumer(String protocol) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("group.id", GROUP);
    settings.put("group.protocol", protocol);
    settings.put("auto.offset.reset", "earliest");
    settings.put("enable.auto.commit", false);
    settings.put("fetch.max.wait.ms", 20);
    return cluster.createConsumer(settings);
  }
}
