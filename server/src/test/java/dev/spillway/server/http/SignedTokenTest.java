package dev.spillway.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.PlainObject;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.NodeConfig;
import dev.spillway.server.http.protocol.HttpLimits;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Signed tokens and CORS, from the settings to the rows of a response. */
class SignedTokenTest extends EndpointFixture {
  private static final String SECRET = "0123456789abcdef".repeat(4);
  private static final String ORIGIN = "https://shop.example";
  private static final String LATEST = "/v1/views/sales/windows/latest";
  private static final String STREAM = "/v1/views/sales/stream";
  private static final String ALL_ROWS = "{'exp':4000000000,'views':['sales'],'all_rows':true}";

  /** The revenue identifies a row. */
  private static final List<String> ROWS =
      Stream.of(
              "{'product':7,'country':'US','revenue':1}",
              "{'product':7,'country':'DE','revenue':2,'_error':'overflow'}",
              "{'product':8,'country':'US','revenue':3}",
              "{'product':null,'country':'US','revenue':4}",
              "{'product':null,'country':'US','revenue':5,'_error':'the key is too long'}",
              "{'product':null,'country':null,'revenue':6,'_error':'x','_omitted_group_count':1}",
              "{'country':'US','revenue':7}",
              "{'product':9007199254740993,'country':'7','revenue':8}")
          .map(row -> row.replace('\'', '"'))
          .toList();

  @TempDir Path directory;
  private ClientSecurity security;

  @BeforeEach
  void enableTokens() throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), SECRET + "\r\n");
    configureEndpoint(Map.of("security.jwt-secret-file", secretFile.toString()));
    node.results.publishWindow(ROWS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'product':7}                  |                      | 1 2
          {'product':7.0}                |                      | 1 2
          {'product':'7'}                |                      |
          {'product':7,'country':'DE'}   |                      | 2
          {'product':[7,8]}              |                      | 1 2 3
          {'product':[]}                 |                      |
          {'product':null}               |                      | 4
          {'product':9007199254740993}   |                      | 8
          {'product':9007199254740992.0} |                      |
          {},'all_rows':true             |                      | 1 2 3 4 5 6 7 8
          {'product':7}                  | &key.product=8       |
          {'product':7}                  | &key.country=US      | 1
          {'product':7}                  | &order_by=-revenue   | 2 1
          """)
  void readsOnlyTheRowsOfItsKeys(String keys, String query, String revenues) throws Exception {
    JsonNode window =
        getJson(LATEST + "?access_token=" + signKeys(keys) + (query == null ? "" : query));

    List<String> expected = revenues == null ? List.of() : List.of(revenues.split(" "));
    assertThat(window.path("rows").findValuesAsText("revenue")).isEqualTo(expected);
    assertThat(window.path("row_count").asInt()).isEqualTo(expected.size());
    assertThat(window.propertyStream().map(Map.Entry::getKey))
        .containsExactlyInAnyOrder("view", "window_start", "window_end", "rows", "row_count");
  }

  @Test
  void countsOnlyItsRowsBeyondALimit() throws Exception {
    JsonNode page =
        getJson("/v1/views/sales/windows?limit=0&access_token=" + signKeys("{'product':7}"));

    assertThat(page.at("/windows/0/row_count").asInt()).isEqualTo(2);
    assertThat(page.toString()).doesNotContain("acknowledged_count");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/views/other/stream",
        "/v1/views/window_receipts/stream",
        "/v1/views/dead_letters/stream",
        "/v1/receipts",
        "/v1/dead-letters",
        "/v1/catalog",
        "/v1/status",
        "/v1/tables/events",
        "/metrics"
      })
  void opensNothingElse(String path) throws Exception {
    String token =
        sign(
            "{'exp':4000000000,'views':['sales','window_receipts','dead_letters'],'all_rows':true}");

    assertError(sendGet(path, "Authorization", "Bearer " + token), 403, "forbidden", "token");
  }

  @Test
  void refusesAViewWithoutAClaimedColumn() throws Exception {
    assertError(sendToken(signKeys("{'seller':7}")), 403, "forbidden", "column 'seller'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'exp':1000,'views':['sales'],'keys':{'a':1}}                   | xpired
          {'views':['sales'],'keys':{'a':1}}                              | claim exp
          {'exp':4000000000000,'views':['sales'],'keys':{'a':1}}          | claim exp
          {'exp':4000000000,'nbf':3900000000,'views':['sales'],'keys':{}} | before use
          {'exp':4000000000,'keys':{'a':1}}                               | claim views
          {'exp':4000000000,'views':['*'],'keys':{'a':1}}                 | claim views
          {'exp':4000000000,'views':['sales']}                            | claim keys
          {'exp':4000000000,'views':['sales'],'keys':{}}                  | claim keys
          {'exp':4000000000,'views':['sales'],'all_rows':'true'}          | claim keys
          {'exp':4000000000,'views':['sales'],'all_rows':true,'keys':{'a':1}} | claim keys
          {'exp':4000000000,'views':['sales'],'keys':null}                | claim keys
          {'exp':4000000000,'views':['sales'],'keys':{'product':{}}}      | claim keys.product
          """)
  void refusesInvalidClaims(String claims, String cause) throws Exception {
    assertError(sendToken(sign(claims)), 401, "unauthenticated", cause);
  }

  @Test
  void refusesUnsignedAndAlteredTokens() throws Exception {
    String token = signKeys("{'product':7}");
    Payload claims = createPayload(ALL_ROWS);
    assertThat(sendToken(new PlainObject(claims).serialize()).statusCode()).isEqualTo(401);
    assertThat(sendToken(token + "A").statusCode()).isEqualTo(401);
    assertThat(sendGet(LATEST).statusCode()).isEqualTo(401);
    for (int index = 0; index < token.length(); index++) {
      StringBuilder altered = new StringBuilder(token);
      altered.setCharAt(index, (char) (token.charAt(index) ^ 1));

      HttpResponse<String> response = sendToken(altered.toString());

      assertThat(response.statusCode()).as("character %d", index).isEqualTo(401);
      assertThat(response.body()).doesNotContain(token.substring(token.lastIndexOf('.')));
    }
  }

  @Test
  void verifiesWithPublicKeys() throws Exception {
    RSAKey rsaKey = new RSAKeyGenerator(2048).generate();
    ECKey ecKey = new ECKeyGenerator(Curve.P_256).generate();
    Path file = directory.resolve("keys.json");
    Files.writeString(file, new JWKSet(List.of(rsaKey, ecKey)).toString());
    configureEndpoint(Map.of("security.jwt-public-keys-file", file.toString()));
    String claims = ALL_ROWS;

    assertThat(
            Stream.of(
                    sendToken(sign(claims, JWSAlgorithm.RS256, new RSASSASigner(rsaKey))),
                    sendToken(sign(claims, JWSAlgorithm.ES256, new ECDSASigner(ecKey))),
                    sendToken(
                        sign(
                            claims,
                            JWSAlgorithm.ES256,
                            new ECDSASigner(new ECKeyGenerator(Curve.P_256).generate()))),
                    sendToken(
                        sign(
                            claims,
                            JWSAlgorithm.HS256,
                            new MACSigner(rsaKey.toPublicKey().getEncoded()))))
                .map(HttpResponse::statusCode))
        .containsExactly(200, 200, 401, 401);
  }

  @Test
  void streamEndsAtTheExpiryAndResumesWithANewToken() throws Exception {
    long expirySeconds = Instant.now().getEpochSecond() + 4;
    String token = sign("{'exp':%d,'views':['sales'],'all_rows':true}".formatted(expirySeconds));
    List<String> lines =
        sendGet(STREAM + "?from=earliest&access_token=" + token).body().lines().toList();
    assertThat(Instant.now().getEpochSecond()).isGreaterThanOrEqualTo(expirySeconds);
    assertThat(lines.get(lines.size() - 2)).contains("unauthenticated", "expired");
    String lastId = lines.stream().filter(line -> line.startsWith("id: ")).toList().getLast();
    node.results.publishWindow(ROWS.subList(2, 3));

    Iterator<String> events =
        openEvents(
            STREAM + "?access_token=" + sign(ALL_ROWS) + "&last_event_id=" + lastId.substring(4));

    assertThat(JSON.readTree(events.next()).findValuesAsText("revenue")).containsExactly("3");
  }

  /** The first window can precede the stream's entry into the broadcast. */
  @ParameterizedTest
  @ValueSource(strings = {"{'product':7}", "{'product':null}", "{'product':[7,8],'country':'US'}"})
  void currentStreamShowsOnlyWhatAReadShows(String keys) throws Exception {
    Iterator<String> events = openEvents(STREAM + "?access_token=" + signKeys(keys));
    for (int index = 0; index < 3; index++) {
      node.results.publishWindow(ROWS);
      assertThat(JSON.readTree(events.next())).isEqualTo(parseSuccess(sendToken(signKeys(keys))));
    }
  }

  @Test
  void keyedStreamEndsAtTheExpiry() throws Exception {
    long expirySeconds = Instant.now().getEpochSecond() + 2;
    String token =
        sign("{'exp':%d,'views':['sales'],'keys':{'product':7}}".formatted(expirySeconds));
    assertThat(sendGet(STREAM + "?access_token=" + token).body()).contains("expired");
  }

  @Test
  void streamEndsWhenAReplacementRemovesAClaimedColumn() throws Exception {
    Iterator<String> events = openEvents(STREAM + "?access_token=" + signKeys("{'product':7}"));

    replaceView("country, SUM(amount) AS revenue");
    node.results.publishWindow(List.of("{\"country\":\"US\",\"revenue\":1}"));

    assertThat(events.next()).contains("forbidden");
    assertThat(events.hasNext()).isFalse();
  }

  @Test
  void tokensOfOneCustomerLeaveConnectionsForOthers() throws Exception {
    restartEndpoint(
        SETTINGS.withLimits(new HttpLimits(8, 8, 1000, 1 << 20, Duration.ofMinutes(1))), security);
    List<Socket> streams = new ArrayList<>();
    List<String> statusLines = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      String token =
          sign("{'exp':400000000%d,'views':['sales'],'keys':{'product':7}}".formatted(index));
      streams.add(sendRaw("GET %s?access_token=%s HTTP/1.1\r\n\r\n".formatted(STREAM, token)));
      statusLines.add(new String(streams.getLast().getInputStream().readNBytes(12), UTF_8));
    }

    assertThat(statusLines).filteredOn("HTTP/1.1 200"::equals).hasSize(4);
    assertThat(statusLines).filteredOn("HTTP/1.1 429"::equals).hasSize(4);
    assertError(sendToken(signKeys("{'product':7}")), 429, "overloaded", "4 of the node's 8");
    parseSuccess(sendToken(signKeys("{'product':8}")));
    parseSuccess(sendToken(signKeys("{'product':7},'sub':'another'")));
    for (Socket stream : streams) {
      stream.close();
    }
    await().until(() -> sendToken(signKeys("{'product':7}")).statusCode() == 200);
  }

  @Test
  void onlyAllowedOriginsCanReadResponses() throws Exception {
    String path = LATEST + "?access_token=" + sign(ALL_ROWS);
    HttpResponse<String> preflight =
        send(
            createRequest(STREAM, "Origin", ORIGIN, "Access-Control-Request-Method", "GET")
                .header("Access-Control-Request-Headers", "authorization,last-event-id")
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody()));

    assertThat(preflight.statusCode()).isEqualTo(200);
    assertThat(preflight.headers().allValues("Access-Control-Allow-Headers"))
        .containsExactly("authorization,last-event-id");
    assertThat(listAllowedOrigins(preflight)).containsExactly(ORIGIN);
    assertThat(listAllowedOrigins(sendGet(path, "Origin", ORIGIN))).containsExactly(ORIGIN);
    assertThat(listAllowedOrigins(sendGet(LATEST, "Origin", ORIGIN))).containsExactly(ORIGIN);
    assertThat(listAllowedOrigins(sendGet(path, "Origin", ORIGIN + ".evil.example"))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "https://shop.example, false, 200",
    "https://shop.example, true, 403",
    "*, false, 403"
  })
  void listedOriginNeedsNoTokenOnlyToReadAnOpenCluster(
      String origins, boolean hasSecret, int expectedStatus) throws Exception {
    Map<String, String> settings = new HashMap<>(Map.of("http.allowed-origins", origins));
    if (hasSecret) {
      settings.put("security.jwt-secret-file", directory.resolve("secret").toString());
      settings.put("security.allow-anonymous", "true");
    }
    applySettings(settings);

    assertThat(sendGet(LATEST, "Origin", ORIGIN).statusCode()).isEqualTo(expectedStatus);
    assertError(
        sendPost("/v1/sql", "DROP VIEW sales", "Origin", ORIGIN), 403, "foreign_origin", ORIGIN);
  }

  private void configureEndpoint(Map<String, String> keySettings) throws IOException {
    Map<String, String> settings = new HashMap<>(keySettings);
    settings.put("user.operator.token", "0123456789abcdef0123");
    settings.put("user.operator.rights", "read");
    settings.put("http.allowed-origins", "http://localhost:3000, HTTPS://Shop.example:443/");
    applySettings(settings);
  }

  private void applySettings(Map<String, String> settings) throws IOException {
    settings.put("node.data-dir", directory.resolve("data").toString());
    NodeConfig config = NodeConfig.read(Configuration.load(null, settings), false);
    security = config.security();
    restartEndpoint(SETTINGS.withAllowedOrigins(config.listeners().allowedOrigins()), security);
  }

  private Iterator<String> openEvents(String path) throws Exception {
    return client
        .send(createRequest(path).build(), HttpResponse.BodyHandlers.ofLines())
        .body()
        .filter(line -> line.startsWith("data: "))
        .map(line -> line.substring("data: ".length()))
        .iterator();
  }

  private HttpResponse<String> sendToken(String token) throws Exception {
    return sendGet(LATEST, "Authorization", "Bearer " + token);
  }

  private static List<String> listAllowedOrigins(HttpResponse<String> response) {
    return response.headers().allValues("Access-Control-Allow-Origin");
  }

  private static String signKeys(String keys) throws JOSEException {
    return sign("{'exp':4000000000,'views':['sales'],'keys':%s}".formatted(keys));
  }

  private static String sign(String claims) throws JOSEException {
    return sign(claims, JWSAlgorithm.HS256, new MACSigner(SECRET));
  }

  private static String sign(String claims, JWSAlgorithm algorithm, JWSSigner signer)
      throws JOSEException {
    JWSObject token = new JWSObject(new JWSHeader(algorithm), createPayload(claims));
    token.sign(signer);
    return token.serialize();
  }

  private static Payload createPayload(String claims) {
    return new Payload(claims.replace('\'', '"'));
  }
}
