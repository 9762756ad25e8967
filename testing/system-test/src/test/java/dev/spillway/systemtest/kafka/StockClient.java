package dev.spillway.systemtest.kafka;

import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.CommandProcess;
import java.io.File;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The command lines of the programs and settings in {@code examples/clients}. */
enum StockClient {
  JAVA_4,
  JAVA_3,
  KCAT,
  KAFKAJS;

  private static final Path EXAMPLES =
      CommandProcess.INSTALLATION.home().resolve("examples/clients");

  /** Sends each line of standard input to {@link EventTable#TABLE}. */
  List<String> createProduceCommand(String brokers, String... extraArguments) throws Exception {
    List<String> command = new ArrayList<>(createLaunchCommand());
    if (this == KCAT) {
      String settings = EXAMPLES.resolve("kcat-producer.conf").toString();
      command.addAll(List.of("-P", "-E", "-F", settings, "-b", brokers, "-t", EventTable.TABLE));
    } else {
      command.addAll(List.of("produce", brokers, EventTable.TABLE));
    }
    command.addAll(List.of(extraArguments));
    return command;
  }

  /** Prints the rows of {@link EventTable#VIEW}, as a member of {@code group}, until killed. */
  List<String> createConsumeCommand(String brokers, String group) throws Exception {
    List<String> arguments =
        this == KCAT
            ? List.of(
                "-u",
                "-E",
                "-X",
                "auto.offset.reset=earliest",
                "-b",
                brokers,
                "-G",
                group,
                EventTable.VIEW)
            : List.of("consume", brokers, EventTable.VIEW, group);
    return Stream.concat(createLaunchCommand().stream(), arguments.stream()).toList();
  }

  private List<String> createLaunchCommand() throws Exception {
    String libraries = CommandProcess.INSTALLATION.libraryDirectory() + "/*";
    return switch (this) {
      case JAVA_4 -> createJavaCommand(libraries);
      case JAVA_3 -> createJavaCommand("target/kafka-3/*" + File.pathSeparator + libraries);
      case KCAT -> List.of("kcat");
      case KAFKAJS -> {
        installKafkaJs();
        yield List.of("node", EXAMPLES.resolve("kafkajs-client.mjs").toString());
      }
    };
  }

  /** Returns the directory of the module. Tests in other JVMs may call it at the same time. */
  static Path installKafkaJs() throws Exception {
    Path module = EXAMPLES.resolve("node_modules/kafkajs").toAbsolutePath();
    try (FileChannel lockFile =
            FileChannel.open(
                Path.of("target/npm.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      if (!Files.isDirectory(module)) {
        ClientProcess.run(
            Path.of("target"), List.of("npm", "ci", "--prefix", EXAMPLES.toString()), List.of());
      }
    }
    return module;
  }

  private static List<String> createJavaCommand(String classPath) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:TieredStopAtLevel=1",
        "-cp",
        classPath,
        EXAMPLES.resolve("JavaClient.java").toString());
  }
}
