package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.server.FuzzInputs;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Request;
import dev.spillway.server.http.protocol.Route;
import dev.spillway.server.http.protocol.RouteMatcher;
import dev.spillway.server.http.protocol.RoutedRequests;
import dev.spillway.sql.SqlPlanner;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Any URL gives a query within its limits, or an error response. Also a Jazzer target. */
public final class QueryFuzzTest {
  private static final String SCRIPT =
      """
      CREATE TABLE events (s STRING, b BOOLEAN, d DECIMAL(10, 2), t AS PROCTIME());
      CREATE VIEW totals AS SELECT window_start AS w, s, b, SUM(d) AS d, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, s, b;
      """;
  private static final ViewDefinition VIEW =
      new SqlPlanner(QueryFuzzTest.class.getClassLoader())
          .apply(Catalog.EMPTY, SCRIPT)
          .views()
          .getFirst();
  private static final RouteMatcher ROUTES =
      new RouteMatcher(
          List.of(
              Route.forGet(
                  "/v/{view}/w",
                  Right.READ,
                  _ -> new CompletableFuture<>(),
                  RowQuery.FILTER_PREFIX,
                  RowQuery.JSON_FILTER_PREFIX,
                  "order_by",
                  "limit",
                  "from")));

  @Test
  void parsesOrRejectsMutatedUrls() throws IOException {
    List<byte[]> seeds =
        Stream.of(
                "/v/a%20b/w?key.s=x&key.s=null&key.b=TRUE&order_by=-n&limit=10&from=1700000000000",
                "/v/a/w?key_json.s=%22x%22&key_json.d=1.50e3&key_json.b=null",
                "/v/a/w?key.d=1.50e3&key.n=-7&key.w=2030-01-31T12:00:00Z",
                "/v/a/w?key.w=%2B292278993-01-31T12:00:00Z&from=2030-01-31T12:00:00+01:00")
            .map(url -> url.getBytes(ISO_8859_1))
            .toList();
    FuzzInputs.runMutations(getClass(), seeds, QueryFuzzTest::fuzzerTestOneInput);
  }

  public static void fuzzerTestOneInput(byte[] input) {
    // Netty's decoder rejects a request line with these characters.
    String uri = new String(input, ISO_8859_1).replaceAll("[\\x00-\\x20\\x7F]", "");
    try {
      Request request = RoutedRequests.createGet(ROUTES, uri);
      assertThat(request.getPathParameter()).isNotEmpty();
      assertThat(request.findTimeParameter("from").orElse(0L)).isNotNegative();
      RowQuery query = RowQuery.parse(request, VIEW);
      assertThat(query.limit()).isNotNegative();
      assertThat(query.filters().keySet()).isSubsetOf("w", "s", "b", "d", "n");
    } catch (ApiException e) {
      assertThat(e.getMessage()).isNotBlank();
    }
  }
}
