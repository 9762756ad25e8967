package dev.spillway.server.kafka;

import static dev.spillway.server.kafka.FakeCluster.TIMEOUT;
import static dev.spillway.server.kafka.FakeCluster.VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumer groups and admin requests, with the stock Java clients. */
@Timeout(60)
class GroupTest {
  private static final String GROUP = "sellers/north 1";
  private static final TopicPartition PARTITION = new TopicPartition(VIEW, 0);

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void startNodes() throws IOException {
    cluster.startNode(0);
    cluster.startNode(1);
    cluster.streams.publishRows(0, 999, "a", "b");
  }

  @ParameterizedTest
  @ValueSource(classes = {RangeAssignor.class, CooperativeStickyAssignor.class})
  void membersSharePartitionsAndTakeOverWhenOneLeaves(Class<?> assignor) {
    try (var first = subscribe(assignor)) {
      try (var second = subscribe(assignor)) {
        while (first.assignment().size() != 1 || second.assignment().size() != 1) {
          first.poll(Duration.ofMillis(10));
          second.poll(Duration.ofMillis(10));
        }
        assertThat(first.assignment()).doesNotContainAnyElementsOf(second.assignment());
      }
      while (first.assignment().size() != 2) {
        first.poll(Duration.ofMillis(10));
      }
    }
  }

  @Test
  void generationAndOffsetsSurviveTheLossOfTheCoordinator() {
    try (var consumer = subscribe(RangeAssignor.class)) {
      assertThat(consumer.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("a", "b");
      int generation = consumer.groupMetadata().generationId();
      cluster.stopNode((GROUP.hashCode() & Integer.MAX_VALUE) % 2);
      consumer.commitSync();
      assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
    }
    cluster.streams.publishRows(0, 1999, "c");
    try (var consumer = subscribe(RangeAssignor.class)) {
      assertThat(consumer.poll(TIMEOUT)).map(ConsumerRecord::value).containsExactly("c");
    }
  }

  @Test
  void memberCommitsTheOffsetsOfADroppedViewWithoutStoringThem() {
    try (var consumer = subscribe(RangeAssignor.class)) {
      assertThat(consumer.poll(TIMEOUT)).hasSize(2);
      cluster.dropView();

      consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(2, "dropped")), TIMEOUT);

      assertThat(cluster.values.values()).isNotEmpty().noneMatch(text -> text.endsWith("dropped"));
    }
  }

  @Test
  void adminClientListsDescribesResetsAndDeletesGroups() throws Exception {
    try (var admin = Admin.create(cluster.createConfig(Map.of()))) {
      try (var consumer = subscribe(RangeAssignor.class)) {
        assertThat(consumer.poll(TIMEOUT)).hasSize(2);
        assertThat(admin.listGroups().all().get())
            .map(GroupListing::groupId)
            .containsExactly(GROUP);
        var description = admin.describeConsumerGroups(List.of(GROUP)).all().get().get(GROUP);
        assertThat(description.groupState()).isEqualTo(GroupState.STABLE);
        assertThat(description.members().iterator().next().assignment().topicPartitions())
            .hasSize(2);
        assertThatThrownBy(() -> admin.deleteConsumerGroups(List.of(GROUP)).all().get())
            .hasCauseInstanceOf(GroupNotEmptyException.class);
      }
      var offsets = Map.of(PARTITION, new OffsetAndMetadata(1, "a,b"));
      admin.alterConsumerGroupOffsets(GROUP, offsets).all().get();
      assertThat(admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata().get())
          .isEqualTo(offsets);
      admin.deleteConsumerGroups(List.of(GROUP)).all().get();
      assertThat(cluster.values).isEmpty();
    }
  }

  /** Each commit but the first two arrives on an older connection than its predecessor. */
  @Test
  void adminClientAndAssignedConsumerTakeTurnsToCommit() throws Exception {
    try (var admin = Admin.create(cluster.createConfig(Map.of()));
        var consumer = cluster.createConsumer(Map.of("group.id", GROUP))) {
      consumer.assign(List.of(PARTITION));
      for (long offset = 0; offset < 4; offset++) {
        var offsets = Map.of(PARTITION, new OffsetAndMetadata(offset));
        if (offset % 2 == 0) {
          admin.alterConsumerGroupOffsets(GROUP, offsets).all().get();
        } else {
          consumer.commitSync(offsets);
        }
        assertThat(admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata().get())
            .isEqualTo(offsets);
      }
    }
  }

  @Test
  void deletesOnlyGroupsWithoutRecentMembersAndCommits() throws Exception {
    cluster.stopNode(1);
    try (var consumer = subscribe(RangeAssignor.class);
        var coordinator = cluster.createCoordinator(0)) {
      assertThat(consumer.poll(TIMEOUT)).hasSize(2);
      consumer.commitSync();
      long oldMillis = cluster.clusterTimeMillis;
      long nowMillis = oldMillis + Duration.ofDays(8).toMillis();
      storeEmptyGroup("recent-commit", nowMillis, oldMillis);
      storeEmptyGroup("recent-member", oldMillis, nowMillis);
      cluster.values.put("kafka/v1/unknown-departure/3/0", "1," + oldMillis + ",");
      var expected = new HashMap<>(cluster.values);
      expected.put("kafka/v1/unknown-departure/empty-since", Long.toString(nowMillis));
      storeEmptyGroup("expired", oldMillis, oldMillis);
      cluster.clusterTimeMillis = nowMillis;
      coordinator.deleteExpiredGroups();
      FakeCluster.waitUntil(() -> cluster.values.equals(expected));
      assertThat(consumer.committed(Set.of(PARTITION)).get(PARTITION).offset()).isEqualTo(2);

      consumer.unsubscribe();
      FakeCluster.waitUntil(
          () ->
              cluster.values.keySet().stream()
                  .anyMatch(key -> key.endsWith("/empty-since") && !expected.containsKey(key)));
    }
  }

  private void storeEmptyGroup(String groupId, long commitMillis, long emptySinceMillis) {
    cluster.values.put("kafka/v1/" + groupId + "/3/0", "1," + commitMillis + ",");
    cluster.values.put("kafka/v1/" + groupId + "/empty-since", Long.toString(emptySinceMillis));
  }

  @Test
  void adminClientDescribesTheClusterAndItsTopics() throws Exception {
    try (var admin = Admin.create(cluster.createConfig(Map.of()))) {
      assertThat(admin.describeCluster().nodes().get()).hasSize(2);
      var topic = admin.describeTopics(List.of(VIEW)).allTopicNames().get().get(VIEW);
      assertThat(topic.partitions())
          .map(partition -> partition.leader().id())
          .containsExactly(0, 0);
      var byId = admin.describeTopics(TopicCollection.ofTopicIds(List.of(topic.topicId())));
      assertThat(byId.allTopicIds().get().get(topic.topicId()).name()).isEqualTo(VIEW);
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, VIEW);
      var config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
      assertThat(config.get("retention.ms").value()).isEqualTo("60000");
      var created =
          admin.createTopics(
              List.of(new NewTopic(VIEW, 1, (short) 1), new NewTopic("other", 1, (short) 1)));
      assertThatThrownBy(created.values().get(VIEW)::get)
          .hasCauseInstanceOf(TopicExistsException.class);
      assertThatThrownBy(created.values().get("other")::get).hasMessageContaining("CREATE TABLE");
    }
  }

  private KafkaConsumer<String, String> subscribe(Class<?> assignor) {
    var consumer =
        cluster.createConsumer(
            Map.of(
                "group.id",
                GROUP,
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false,
                "heartbeat.interval.ms",
                50,
                "fetch.max.wait.ms",
                20,
                "partition.assignment.strategy",
                assignor.getName()));
    consumer.subscribe(List.of(VIEW));
    return consumer;
  }
}
