package dev.spillway.server.http.protocol;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the route of a request. */
public final class RouteMatcher {
  private static final int MAX_QUERY_PARAMETERS = 256;

  record Match(Route route, String pathParameter, Map<String, List<String>> query) {}

  /** A route's path, split at its placeholder. */
  private record Entry(Route route, boolean hasPlaceholder, String prefix, String suffix) {
    static Entry of(Route route) {
      String path = route.path();
      int start = path.indexOf('{');
      return start < 0
          ? new Entry(route, false, path, "")
          : new Entry(route, true, path.substring(0, start), path.substring(path.indexOf('}') + 1));
    }

    boolean matches(String path) {
      if (!hasPlaceholder) {
        return path.equals(prefix);
      }
      return path.length() > prefix.length() + suffix.length()
          && path.startsWith(prefix)
          && path.endsWith(suffix)
          && getRawParameter(path).indexOf('/') < 0;
    }

    String getRawParameter(String path) {
      return path.substring(prefix.length(), path.length() - suffix.length());
    }
  }

  private final List<Entry> entries;

  public RouteMatcher(List<Route> routes) {
    entries = routes.stream().map(Entry::of).toList();
  }

  Match match(HttpRequest request) {
    QueryStringDecoder uri =
        QueryStringDecoder.builder()
            .maxParams(MAX_QUERY_PARAMETERS + 1)
            .semicolonIsNormalChar(true)
            .build(request.uri());
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    List<String> allowedMethods = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.matches(uri.rawPath())) {
        if (entry.route().method().equals(method)) {
          return decodeParameters(entry, uri);
        }
        allowedMethods.add(entry.route().method().name());
      }
    }
    if (!allowedMethods.isEmpty()) {
      throw new ApiException(
          405,
          "method_not_allowed",
          uri.rawPath() + " requires " + String.join(" or ", allowedMethods));
    }
    throw new ApiException(
        404, "not_found", "no such path: " + uri.rawPath() + "; see /openapi.yaml");
  }

  private static Match decodeParameters(Entry entry, QueryStringDecoder uri) {
    try {
      String rawParameter = entry.getRawParameter(uri.rawPath()).replace("+", "%2B");
      checkQuery(entry.route(), uri.parameters());
      return new Match(
          entry.route(), QueryStringDecoder.decodeComponent(rawParameter), uri.parameters());
    } catch (IllegalArgumentException e) {
      throw ApiException.forInvalidRequest("invalid URL: " + e.getMessage());
    }
  }

  /** An ignored parameter, such as a misspelled filter, would give a wrong answer silently. */
  private static void checkQuery(Route route, Map<String, List<String>> query) {
    int valueCount = 0;
    for (Map.Entry<String, List<String>> parameter : query.entrySet()) {
      valueCount += parameter.getValue().size();
      if (route.right() != null && !route.acceptsParameter(parameter.getKey())) {
        String accepted = String.join(", ", route.parameters()).replace(".", ".COLUMN");
        throw ApiException.forInvalidRequest(
            "unknown parameter '%s'; accepted: %s"
                .formatted(parameter.getKey(), accepted.isEmpty() ? "none" : accepted));
      }
    }
    if (valueCount > MAX_QUERY_PARAMETERS) {
      throw ApiException.forInvalidRequest(
          "more than " + MAX_QUERY_PARAMETERS + " query parameters");
    }
  }
}
