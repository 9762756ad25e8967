package dev.spillway.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.spillway.transport.security.Credential;
import dev.spillway.worker.jar.SharedProcess;
import dev.spillway.worker.protocol.ExitCodes;
import dev.spillway.worker.protocol.ProcessControl;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.table.ExecutorMirrors;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one process, which its launcher starts and stops as {@link ProcessControl}
 * describes. They share the JVM's start and the engine's compiled code. Each has its own task
 * thread, key, connections and UDF classes, so a router cannot tell it from a process. Thread-safe.
 */
final class WorkerGroup {
  /** Only the end of the process frees a stopped worker's thread from a long UDF call. */
  private static final long STOP_TIMEOUT_MILLIS = 3_000;

  private final int capacity;
  private final @Nullable SharedProcess sharedProcess;
  private final PrintStream launcher;
  private final Map<Long, Member> membersById = new HashMap<>();
  private final CountDownLatch end = new CountDownLatch(1);
  private volatile List<RouterMessage> warmUpMessages = List.of();
  private int startCount;
  private boolean hasInputEnded;

  /** {@code capacity} is the most workers that the process gets in its life. */
  WorkerGroup(int capacity, @Nullable SharedProcess sharedProcess, PrintStream launcher) {
    this.capacity = capacity;
    this.sharedProcess = sharedProcess;
    this.launcher = launcher;
  }

  /** Returns when no worker runs and no further one can be started. */
  void run(InputStream commands) throws InterruptedException {
    Thread.ofPlatform().daemon().name("launcher-reader").start(() -> readCommands(commands));
    while (!end.await(ProcessControl.HEARTBEAT_INTERVAL_MILLIS, MILLISECONDS)) {
      checkStoppedWorkers();
      launcher.println(ProcessControl.ENDED_WORKERS);
    }
  }

  private synchronized void checkStoppedWorkers() {
    for (Member member : membersById.values()) {
      if (member.isStopped
          && ++member.stoppedCheckCount * ProcessControl.HEARTBEAT_INTERVAL_MILLIS
              > STOP_TIMEOUT_MILLIS) {
        System.err.println("This process exits, because worker " + member.id + " does not stop");
        Runtime.getRuntime().halt(ExitCodes.FAILED);
      }
    }
  }

  private void checkForEnd() {
    if (membersById.isEmpty() && (hasInputEnded || startCount == capacity)) {
      end.countDown();
    }
  }

  /** The input ends with the launcher. The workers then rely on their routers' heartbeats. */
  private void readCommands(InputStream commands) {
    try {
      BufferedReader input = new BufferedReader(new InputStreamReader(commands, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        handleCommand(List.of(line.split(" ", -1)));
      }
    } catch (IOException e) {
      System.err.println("Cannot read standard input: " + e);
    } finally {
      recordEndOfInput();
    }
  }

  private synchronized void recordEndOfInput() {
    hasInputEnded = true;
    ExecutorMirrors.detachFromParent();
    checkForEnd();
  }

  private synchronized void handleCommand(List<String> words) throws IOException {
    switch (words.getFirst()) {
      case ProcessControl.WARM_UP -> {
        List<RouterMessage> messages = new ArrayList<>();
        for (String word : words.subList(1, words.size())) {
          messages.add(RouterMessage.decode(ByteBuffer.wrap(Base64.getDecoder().decode(word))));
        }
        warmUpMessages = messages;
      }
      case ProcessControl.START -> {
        Member member = new Member(Credential.decode(words.get(1)), words.subList(2, words.size()));
        membersById.put(member.id, member);
        startCount++;
        Thread.ofPlatform().daemon().name("worker").start(member);
      }
      case ProcessControl.STOP -> {
        Member member = membersById.get(Long.parseLong(words.get(1)));
        if (member != null) {
          member.isStopped = true;
          member.worker.stop();
        }
      }
      case ProcessControl.LIVE_NODES -> {
        for (Member member : membersById.values()) {
          member.worker.setLiveNodes(words.subList(1, words.size()));
        }
      }
      default -> throw new IOException("unknown command '" + words.getFirst() + "'");
    }
  }

  private synchronized void removeMember(Member member) {
    membersById.remove(member.id);
    checkForEnd();
  }

  private final class Member implements Runnable {
    final long id;
    final SharedWorker worker;
    boolean isStopped;
    int stoppedCheckCount;

    Member(Credential credential, List<String> nodes) throws IOException {
      id = credential.getWorkerId();
      worker = new SharedWorker(id, new NodeDialer(credential), nodes, sharedProcess);
    }

    /** After a failure of user code, the state of the whole process is in doubt. */
    @Override
    public void run() {
      try {
        if (worker.run(warmUpMessages)) {
          launcher.println(ProcessControl.ENDED_WORKERS + " " + id);
          removeMember(this);
          return;
        }
      } catch (InterruptedException | RuntimeException | Error e) {
        System.err.println("Worker " + id + " failed outside an evaluation:");
        e.printStackTrace();
      }
      Runtime.getRuntime().halt(ExitCodes.FAILED);
    }
  }
}
