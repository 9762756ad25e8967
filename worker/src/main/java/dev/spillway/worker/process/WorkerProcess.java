package dev.spillway.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.transport.Address;
import dev.spillway.worker.protocol.MessageParts;
import dev.spillway.worker.protocol.ProcessControl;
import dev.spillway.worker.protocol.RouterMessage;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The launcher's side of {@link ProcessControl}. No method blocks, although the pipe of a paused
 * process can be full. Thread-safe.
 */
public final class WorkerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);

  private final Process process;
  private final LongFunction<String> createCredential;
  private final Runnable failedCallListener;

  /** Bounded by the process's workers and the membership changes during its life. */
  private final BlockingQueue<String> commands = new LinkedBlockingQueue<>();

  WorkerProcess(
      Process process, LongFunction<String> createCredential, Runnable failedCallListener) {
    this.failedCallListener = failedCallListener;
    this.process = process;
    this.createCredential = createCredential;
  }

  /**
   * Starts the exchange.
   *
   * @param isIntact runs while the JVM starts. Unless it holds, the process is killed before it has
   *     a key
   * @param reportListener receives the ids of each report
   */
  void start(BooleanSupplier isIntact, Consumer<List<Long>> reportListener) {
    Thread writer =
        Thread.ofPlatform().daemon().name("worker-input").start(() -> writeCommands(isIntact));
    Thread.ofPlatform().daemon().name("worker-output").start(() -> readOutput(reportListener));
    var _ = process.onExit().thenRun(writer::interrupt);
  }

  public Process getProcess() {
    return process;
  }

  void sendWarmUp(List<RouterMessage> messages) {
    StringBuilder line = new StringBuilder(ProcessControl.WARM_UP);
    for (RouterMessage message : messages) {
      ByteBuffer bytes = MessageParts.concatenate(message.encode());
      line.append(' ').append(UTF_8.decode(Base64.getEncoder().encode(bytes)));
    }
    commands.add(line.toString());
  }

  /** Adds a worker that dials the first of {@code nodes}. */
  public void startWorker(long workerId, List<Address> nodes) {
    commands.add(
        ProcessControl.START + " " + createCredential.apply(workerId) + formatNodes(nodes));
  }

  public void stopWorker(long workerId) {
    commands.add(ProcessControl.STOP + " " + workerId);
  }

  /** Makes each worker leave its node, unless that is among {@code liveNodes}. */
  public void sendLiveNodes(List<Address> liveNodes) {
    commands.add(ProcessControl.LIVE_NODES + formatNodes(liveNodes));
  }

  private static String formatNodes(List<Address> nodes) {
    return nodes.stream().map(node -> " " + node).collect(Collectors.joining());
  }

  private void writeCommands(BooleanSupplier isIntact) {
    if (!isIntact.getAsBoolean()) {
      process.destroyForcibly();
      return;
    }
    try {
      OutputStream input = process.getOutputStream();
      while (true) {
        input.write((commands.take() + "\n").getBytes(UTF_8));
        input.flush();
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("Worker process {} has exited: {}", process.pid(), e.toString());
    }
  }

  private void readOutput(Consumer<List<Long>> reportListener) {
    try (BufferedReader output = process.inputReader(UTF_8)) {
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.endsWith(ProcessControl.FAILED_CALL)) {
          failedCallListener.run();
          continue;
        }
        String[] parts = line.split(ProcessControl.ENDED_WORKERS, 2);
        if (parts.length == 1 || !parts[0].isEmpty()) {
          System.out.println(parts[0]);
        }
        if (parts.length == 2) {
          reportListener.accept(
              Stream.of(parts[1].split(" ", -1)).skip(1).map(Long::valueOf).toList());
        }
      }
    } catch (IOException | NumberFormatException e) {
      LOG.debug("Cannot read the output of worker process {}: {}", process.pid(), e.toString());
      process.destroyForcibly();
    }
  }
}
