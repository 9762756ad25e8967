package dev.spillway.worker;

import dev.spillway.transport.Address;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.Credential;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.jar.JarDownloader;
import dev.spillway.worker.protocol.ExecutorRole;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage.Hello;
import dev.spillway.worker.table.ExecutorMirrors;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The executor process. It avoids loggers and option parsers, because its start-up time is part of
 * the reaction to a burst. Arguments:
 *
 * <pre>
 * worker   WORKER_ID ADDRESS...   belongs to the first node, and to another if the connection breaks
 * resident WORKER_ID ADDRESS      serves one node, and exits at the end of standard input
 * training PLAN_FILE ADDRESS      exercises a worker's code for the AOT cache
 * </pre>
 *
 * <p>Standard input starts with the credential, which other processes could read in the
 * environment. Each further line lists the live nodes. A worker leaves a node that is missing.
 */
public final class WorkerMain {
  /** The credential of a training run passes the handshake, but no node admits it. */
  public static final String TRAINING_CREDENTIAL_VARIABLE = "SPILLWAY_TRAINING_CREDENTIAL";

  public static final String TLS_CA_FILE_VARIABLE = "SPILLWAY_WORKER_TLS_CA_FILE";

  private static volatile @Nullable Credential processCredential;

  private final Watchdog watchdog;

  private WorkerMain(List<String> nodes, boolean isTraining) {
    JarCache cache = new JarCache(Path.of(System.getProperty(JarCache.DIRECTORY_PROPERTY)));
    watchdog =
        new Watchdog(
            new JarDownloader(cache, nodes, WorkerMain::connect),
            new ExecutorMirrors(nodes, WorkerMain::connect, isTraining),
            isTraining);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String credential = System.getenv(TRAINING_CREDENTIAL_VARIABLE);
    if (credential == null) {
      credential = new DataInputStream(System.in).readUTF();
    }
    runExecutor(arguments, Credential.decode(credential));
  }

  static void runExecutor(String[] arguments, Credential credential)
      throws IOException, InterruptedException {
    processCredential = credential;
    if (arguments.length < 3) {
      throw new IllegalArgumentException("expected a mode, an id or file, and a node address");
    }
    List<String> nodes = List.of(Arrays.copyOfRange(arguments, 2, arguments.length));
    WorkerMain process = new WorkerMain(nodes, arguments[0].equals("training"));
    process.watchdog.start();
    switch (arguments[0]) {
      case "worker" -> process.runWorker(Long.parseLong(arguments[1]), nodes);
      case "resident" -> process.runResident(Long.parseLong(arguments[1]), nodes.getFirst());
      case "training" -> process.runTraining(Path.of(arguments[1]), nodes.getFirst());
      default -> throw new IllegalArgumentException("unknown mode '" + arguments[0] + "'");
    }
    // User code may have started threads that would keep the process alive.
    System.exit(0);
  }

  private void runWorker(long workerId, List<String> nodes) throws InterruptedException {
    NodeSelector selector = new NodeSelector(workerId, nodes);
    followLiveNodes(selector);
    new SharedWorker(workerId, selector, watchdog).run();
  }

  private void runResident(long workerId, String node) {
    Thread.ofPlatform().daemon().name("parent-monitor").start(WorkerMain::haltAtEndOfInput);
    try (BlockingConnection socket = connect(node)) {
      WorkerSession session =
          watchdog.createSession(
              new Hello(workerId, ExecutorRole.RESIDENT),
              new WorkerLease(),
              new SocketConnection(socket));
      session.start();
      ByteBuffer message;
      while (!session.isFinished() && (message = socket.receive()) != null) {
        watchdog.deliverMessage(session, RouterMessage.decode(message), System.nanoTime());
      }
    } catch (IOException e) {
      System.err.println("Executor " + workerId + " has no connection to " + node + ": " + e);
    } catch (RuntimeException | Error e) {
      System.err.println("Executor " + workerId + " failed outside an evaluation:");
      e.printStackTrace();
    } finally {
      // Any other exit code is evidence against the record of the current task.
      System.exit(ExitCodes.SESSION_ENDED);
    }
  }

  private void runTraining(Path planFile, String node) throws IOException, InterruptedException {
    // With no node to dial, a worker loads its classes and returns.
    NodeSelector selector = new NodeSelector(0, List.of(node));
    selector.setLiveNodes(List.of());
    followLiveNodes(selector);
    new SharedWorker(0, selector, watchdog).run();
    try (BlockingConnection socket = connect(node)) {
      socket.setReceiveTimeout(SharedWorker.ROUTER_TIMEOUT_MILLIS);
      new SocketConnection(socket).close();
    }
    TrainingRun.run(planFile, watchdog);
  }

  private static void followLiveNodes(NodeSelector selector) {
    Thread.ofPlatform().daemon().name("live-nodes").start(() -> readLiveNodes(selector));
  }

  /** The input ends with the launcher. The worker then relies on its router's heartbeats. */
  private static void readLiveNodes(NodeSelector selector) {
    try {
      BufferedReader input =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        selector.setLiveNodes(List.of(line.split(" ", -1)));
      }
    } catch (IOException e) {
      System.err.println("Cannot read standard input: " + e);
    }
  }

  static BlockingConnection connect(String node) throws IOException {
    return connect(node, Objects.requireNonNull(processCredential), new byte[0]);
  }

  static BlockingConnection connect(String node, Credential credential, byte[] attachment)
      throws IOException {
    String caFile = System.getenv(TLS_CA_FILE_VARIABLE);
    return BlockingConnection.connect(
        Address.parse(node), credential, attachment, caFile == null ? null : Path.of(caFile));
  }

  /** The parent holds the other end of standard input, so the stream ends when the parent does. */
  private static void haltAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("Cannot read standard input: " + e);
    }
    Runtime.getRuntime().halt(ExitCodes.SESSION_ENDED);
  }
}
