package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity.User;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Set;

/** Builds requests without a connection. */
public final class RoutedRequests {
  private RoutedRequests() {}

  /** Returns the request that a handler of {@code routes} receives for a GET of {@code uri}. */
  public static Request createGet(RouteMatcher routes, String uri) {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/").setUri(uri);
    RouteMatcher.Match match = routes.match(head);
    return new Request(
        new User("tester", Set.of()),
        match.pathParameter(),
        match.query(),
        head.headers(),
        new byte[0],
        Runnable::run,
        () -> true);
  }
}
