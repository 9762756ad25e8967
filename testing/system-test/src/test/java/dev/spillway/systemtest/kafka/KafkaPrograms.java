package dev.spillway.systemtest.kafka;

import dev.spillway.systemtest.ClientProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;

/** Apache Kafka's broker and Connect, from the class path of the tests. */
final class KafkaPrograms {
  /** The partitions of a topic that the broker creates on demand. */
  static final int PARTITION_COUNT = 12;

  private KafkaPrograms() {}

  static ClientProcess startBroker(Path directory, int port, int controllerPort)
      throws IOException {
    String settings =
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        log.dirs=%3$s/kafka
        num.partitions=%4$d
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        group.initial.rebalance.delay.ms=0
        """
            .formatted(port, controllerPort, directory, PARTITION_COUNT);
    String file = Files.writeString(directory.resolve("broker.properties"), settings).toString();
    ClientProcess.run(
        directory,
        createJavaCommand(
            "kafka.tools.StorageTool",
            "format",
            "--config=" + file,
            "--cluster-id=" + Uuid.randomUuid()),
        List.of());
    return ClientProcess.start(directory, createJavaCommand("kafka.Kafka", file), List.of());
  }

  static List<String> createJavaCommand(String... arguments) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(List.of(java, "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return command;
  }
}
