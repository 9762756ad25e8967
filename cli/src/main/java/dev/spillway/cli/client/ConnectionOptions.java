package dev.spillway.cli.client;

import static dev.spillway.cli.client.CommandException.EXIT_INVALID_INPUT;

import dev.spillway.transport.security.TlsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to reach and authenticate to the cluster. */
final class ConnectionOptions {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      order = 100,
      defaultValue = "${env:SPILLWAY_URL:-http://127.0.0.1:8080}",
      description =
          "HTTP addresses of one or more nodes, tried in turn. Default: SPILLWAY_URL, or"
              + " http://127.0.0.1:8080.")
  private List<String> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      order = 101,
      description = "File that holds the bearer token. Default: the value of SPILLWAY_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      order = 102,
      defaultValue = "${env:SPILLWAY_CA_FILE}",
      description = "PEM certificates to trust for https. Default: SPILLWAY_CA_FILE, or the JDK's.")
  private @Nullable Path caFile;

  @Option(
      names = "--allow-plaintext",
      order = 103,
      description = "Send the token over http to an address other than loopback.")
  private boolean allowPlaintext;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      order = 104,
      defaultValue = "60",
      description = "How long to retry while the cluster is unavailable. Default: 60.")
  private int timeoutSeconds;

  ApiClient createClient(Consumer<String> diagnostics) throws CommandException {
    if (timeoutSeconds < 1) {
      throw new CommandException(
          EXIT_INVALID_INPUT, "--timeout must be at least 1, but is " + timeoutSeconds);
    }
    String token = readToken();
    List<URI> nodes = new ArrayList<>();
    for (String url : urls) {
      URI node = parseUrl(url.strip());
      if (token != null
          && !allowPlaintext
          && node.getScheme().equals("http")
          && !isLoopback(node)) {
        throw new CommandException(
            EXIT_INVALID_INPUT,
            "the token would be sent unencrypted to " + node + "; use https or --allow-plaintext");
      }
      nodes.add(node);
    }
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (caFile != null) {
      builder.sslContext(createSslContext(caFile));
    } else if (nodes.stream().allMatch(node -> node.getScheme().equals("http"))) {
      // The default context would load the JDK's certificates, which takes a fifth of the start.
      builder.sslContext(new SSLContext(null, null, "none") {}).sslParameters(new SSLParameters());
    }
    return new ApiClient(
        builder.build(), nodes, token, Duration.ofSeconds(timeoutSeconds), diagnostics);
  }

  private @Nullable String readToken() throws CommandException {
    String text =
        tokenFile == null ? System.getenv("SPILLWAY_TOKEN") : InputFiles.readText(tokenFile);
    if (text == null || text.isBlank()) {
      return null;
    }
    if (!text.strip().chars().allMatch(c -> c > ' ' && c < 127)) {
      throw new CommandException(
          EXIT_INVALID_INPUT, "the token must be one line of ASCII characters without spaces");
    }
    return text.strip();
  }

  private static URI parseUrl(String url) throws CommandException {
    String withScheme = url.contains("://") ? url : "http://" + url;
    try {
      URI uri = new URI(withScheme.replaceAll("/+$", ""));
      if (uri.getHost() == null || !List.of("http", "https").contains(uri.getScheme())) {
        throw new URISyntaxException(url, "expected http://HOST:PORT or https://HOST:PORT");
      }
      return uri;
    } catch (URISyntaxException e) {
      throw new CommandException(EXIT_INVALID_INPUT, "invalid --url: " + e.getMessage());
    }
  }

  private static boolean isLoopback(URI node) {
    try {
      return node.getHost().equalsIgnoreCase("localhost")
          || InetAddress.ofLiteral(node.getHost()).isLoopbackAddress();
    } catch (IllegalArgumentException notLiteral) {
      return false;
    }
  }

  private static SSLContext createSslContext(Path caFile) throws CommandException {
    try {
      return TlsSettings.createClientContext(caFile);
    } catch (IOException e) {
      throw InputFiles.createReadFailure(caFile, e);
    }
  }
}
