package dev.spillway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;

class AccessTest extends EndpointFixture {
  private static final String EVENTS = "/v1/tables/logs/events";

  @Test
  void eachOperationNeedsItsOwnRight() throws Exception {
    restartEndpoint(SETTINGS, new TokenSecurity(false, true));
    assertError(sendGet("/v1/status"), 401, "unauthenticated", "required");
    assertError(
        sendGet("/metrics", "Authorization", "Bearer wrong"), 401, "unauthenticated", "not valid");
    assertError(
        sendGet("/v1/views/sales/stream", "Authorization", "Bearer PRODUCE"),
        403,
        "forbidden",
        "read");
    assertError(
        sendPost(EVENTS, "{}", "Authorization", "Bearer ADMIN"), 403, "forbidden", "produce");
    assertError(
        sendPost("/v1/sql", "DROP VIEW sales", "Authorization", "Bearer READ"),
        403,
        "forbidden",
        "admin");
    assertThat(node.appended).isEmpty();

    parseSuccess(sendGet("/v1/status", "Authorization", "bearer READ"));
    parseSuccess(sendPost(EVENTS, "{}", "Authorization", "Bearer PRODUCE"));
    parseSuccess(sendPost("/v1/sql", "DROP VIEW sales", "Authorization", "Bearer ADMIN"));
    for (String path : List.of("/", "/healthz", "/readyz", "/openapi.yaml", "/assets/uplot.js")) {
      assertThat(sendGet(path).statusCode()).as(path).isEqualTo(200);
    }
  }

  @Test
  void foreignPageCannotUseAnUnauthenticatedNode() throws Exception {
    for (String origin : List.of("http://shop.example", "null", "http://127.0.0.1:1")) {
      assertError(
          sendPost("/v1/sql", "DROP VIEW sales", "Origin", origin), 403, "foreign_origin", origin);
      assertError(sendPost(EVENTS, "{}", "Origin", origin), 403, "foreign_origin", origin);
    }
    assertThat(node.appended).isEmpty();
    assertThat(node.catalog.views()).hasSize(1);
    parseSuccess(sendPost(EVENTS, "{}", "Origin", "http://127.0.0.1:" + endpoint.getPort()));
  }

  @Test
  void reboundHostNameCannotReadAnUnauthenticatedNode() throws Exception {
    String request = "GET /v1/status HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n";
    assertThat(exchangeRaw(request.formatted("127.0.0.1.shop.example:80")))
        .startsWith("HTTP/1.1 403");
    for (String host : List.of("localhost:8080", "[::1]:8080", "[::1]", "127.0.0.1")) {
      assertThat(exchangeRaw(request.formatted(host))).as(host).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void tokenIsAcceptedOnlyOverTlsUnlessCleartextIsAllowed() throws Exception {
    restartEndpoint(SETTINGS, new TokenSecurity(false, false));
    assertError(sendGet("/v1/status", "Authorization", "Bearer READ"), 403, "tls_required", "TLS");

    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=node")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    restartEndpoint(
        SETTINGS.withTls(SslContextBuilder.forServer(certificate.toKeyManagerFactory()).build()),
        new TokenSecurity(false, false));
    SSLContext trust = SSLContext.getInstance("TLS");
    trust.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
    node.results.publishWindow(List.of("{\"product\":1}"));
    URI uri =
        URI.create("https://127.0.0.1:" + endpoint.getPort() + "/v1/views/sales/windows/latest");
    try (HttpClient tlsClient = HttpClient.newBuilder().sslContext(trust).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer READ").build();
      assertThat(
              parseSuccess(tlsClient.send(request, HttpResponse.BodyHandlers.ofString()))
                  .path("rows"))
          .hasSize(1);
    }
  }

  @Test
  void assetsAreLimitedToTheDashboard() throws Exception {
    assertThat(sendGet("/assets/..%2Fopenapi.yaml").statusCode()).isEqualTo(404);
    assertThat(sendGet("/").headers().firstValue("Content-Security-Policy").orElseThrow())
        .contains("default-src 'self'");
  }
}
