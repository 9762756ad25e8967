package dev.spillway.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Errors that a node reports inside a stream, after status 200. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TailCommandTest {
  private final StringWriter errors = new StringWriter();

  @ParameterizedTest
  @CsvSource({"expired, 1", "unavailable, 3"})
  void persistentErrorEndsTheCommand(String code, int exitCode) throws IOException {
    assertThat(runTail(_ -> "id: 1:0\n\n" + formatError(code))).isEqualTo(exitCode);
    assertThat(errors.toString()).contains("error: the cause");
  }

  @Test
  void streamThatAlwaysBreaksInsideAWindowEndsTheCommand() throws IOException {
    assertThat(runTail(_ -> "id: 1:0\n\nid: 1:1\ndata: {\"rows\":[")).isEqualTo(3);
  }

  @Test
  void errorsBetweenWindowsDoNotAddUp() throws IOException {
    IntFunction<String> streams =
        index -> "id: 1:" + index + "\ndata: {\"rows\":[]}\n\n" + formatError("unavailable");

    assertThat(runTail(streams)).isZero();
  }

  private static String formatError(String code) {
    return "event: error\ndata: {\"error\":\"" + code + "\",\"message\":\"the cause\"}\n\n";
  }

  /** Returns the exit code. {@code streams} returns the body for the index of a request. */
  private int runTail(IntFunction<String> streams) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    var requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            String body = streams.apply(requestCount.getAndIncrement());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      return new CommandLine(new TailCommand())
          .setErr(new PrintWriter(errors))
          .execute("sales", "--url", url, "--timeout", "5", "--windows", "60");
    } finally {
      server.stop(0);
    }
  }
}
