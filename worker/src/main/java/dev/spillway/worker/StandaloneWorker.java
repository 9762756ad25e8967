package dev.spillway.worker;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.Credential;
import dev.spillway.transport.security.TicketExchange;
import dev.spillway.worker.jar.JarCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * {@code spillway worker}: a worker on a host without a launcher. It exchanges a single-use ticket
 * for its credential, so the platform's records of its environment hold no lasting secret.
 */
public final class StandaloneWorker {
  public static final String ID_VARIABLE = "SPILLWAY_WORKER_ID";
  public static final String NODES_VARIABLE = "SPILLWAY_WORKER_NODES";
  public static final String TICKET_VARIABLE = "SPILLWAY_WORKER_TICKET";

  private StandaloneWorker() {}

  /** Does not return. */
  public static void main() throws InterruptedException {
    try {
      runWorker(List.of(getVariable(NODES_VARIABLE).split("[,\\s]+", -1)), readTicket());
    } catch (IllegalArgumentException | IOException e) {
      System.err.println("error: " + e.getMessage());
      System.exit(e instanceof IOException ? 1 : 2);
    }
  }

  private static void runWorker(List<String> nodes, Credential ticket)
      throws IOException, InterruptedException {
    Credential credential = redeemTicket(nodes.getFirst(), ticket);
    if (System.getProperty(JarCache.DIRECTORY_PROPERTY) == null) {
      Path directory = JarCache.createIn(JarCache.getDefaultCacheDirectory()).directory();
      System.setProperty(JarCache.DIRECTORY_PROPERTY, directory.toString());
    }
    var _ =
        new SharedWorker(credential.getWorkerId(), new NodeDialer(credential), nodes, null)
            .run(List.of());
    // User code may have started threads that would keep the process alive.
    System.exit(0);
  }

  /** Exchanges {@code credential} with itself, so that the AOT cache has the classes for that. */
  static void train(Credential credential) throws IOException {
    TicketExchange exchange = new TicketExchange(credential);
    WireReader request = new WireReader(exchange.createRequest());
    var _ = exchange.readResponse(exchange.createResponse(request, credential));
  }

  private static Credential redeemTicket(String node, Credential ticket) throws IOException {
    TicketExchange exchange = new TicketExchange(ticket);
    try (BlockingConnection socket =
        new NodeDialer(ticket).connect(node, exchange.createRequest())) {
      socket.setReceiveTimeout(SharedWorker.ROUTER_TIMEOUT_MILLIS);
      ByteBuffer response = socket.receive();
      if (response == null) {
        throw new IOException("it has been used, or its launch was cancelled or has timed out");
      }
      return exchange.readResponse(response);
    } catch (IOException e) {
      throw new IOException("cannot redeem the ticket at " + node + ": " + e.getMessage(), e);
    }
  }

  private static Credential readTicket() {
    String text = getVariable(TICKET_VARIABLE);
    try {
      return Credential.decode(text);
    } catch (FormatException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          TICKET_VARIABLE + " is malformed, or comes from a launcher of another release", e);
    }
  }

  private static String getVariable(String name) {
    String value = System.getenv().getOrDefault(name, "").strip();
    if (value.isEmpty()) {
      throw new IllegalArgumentException(name + " is not set; see 'spillway worker --help'");
    }
    return value;
  }
}
