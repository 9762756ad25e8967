package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.InvalidTokenException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Decides from its headers, before any of its body is read, whether a request may run. */
public final class AccessControl {
  /** A route that accepts this query parameter is meant for browsers, and accepts signed tokens. */
  public static final String TOKEN_PARAMETER = "access_token";

  private static final String BEARER_PREFIX = "Bearer ";

  final CorsPolicy cors;

  private final ClientSecurity security;
  private final boolean isEncrypted;
  private final String boundHost;

  public AccessControl(
      ClientSecurity security, boolean isEncrypted, String boundHost, CorsPolicy cors) {
    this.cors = cors;
    this.security = security;
    this.isEncrypted = isEncrypted;
    this.boundHost = boundHost;
  }

  /** Returns the user, who has the right that the route requires. */
  User authorize(HttpHeaders headers, RouteMatcher.Match match) {
    Right right = match.route().right();
    if (right == null) {
      return User.UNAUTHENTICATED;
    }
    boolean isBrowserRoute = match.route().acceptsParameter(TOKEN_PARAMETER);
    User user =
        findToken(headers, match)
            .map(this::authenticate)
            .orElseGet(() -> admitAnonymous(headers, isBrowserRoute));
    if (user.rowScope() != null && !isBrowserRoute) {
      throw new ApiException(
          403, "forbidden", "a signed token can only read the windows of its views");
    }
    String name = match.pathParameter();
    if (right == Right.READ) {
      right = Right.forStream(name);
    }
    boolean isLimitable = match.route().isLimitable();
    if (user.hasRight(right)
        || (isLimitable
            && (name.isEmpty() ? user.hasRightForAnyName(right) : user.hasRight(right, name)))) {
      return user;
    }
    String scope =
        !user.hasRightForAnyName(right) ? "" : isLimitable ? " for " + name : " for all names";
    throw new ApiException(
        403,
        "forbidden",
        "user %s lacks the %s right%s".formatted(user.name(), right.getName(), scope));
  }

  private static Optional<String> findToken(HttpHeaders headers, RouteMatcher.Match match) {
    List<String> tokens = new ArrayList<>(match.query().getOrDefault(TOKEN_PARAMETER, List.of()));
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    if (authorization != null) {
      if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
        throw ApiException.forInvalidCredentials("Authorization must be 'Bearer TOKEN'");
      }
      tokens.add(authorization.substring(BEARER_PREFIX.length()));
    }
    if (tokens.size() > 1) {
      throw ApiException.forInvalidRequest(
          "send one token, in Authorization or in " + TOKEN_PARAMETER + ", not " + tokens.size());
    }
    return tokens.stream().map(String::strip).findFirst();
  }

  private User authenticate(String token) {
    if (!isEncrypted && !security.isCleartextAllowed()) {
      throw new ApiException(403, "tls_required", "this node accepts tokens only over TLS");
    }
    try {
      return security
          .authenticateToken(token)
          .orElseThrow(() -> ApiException.forInvalidCredentials("the bearer token is not valid"));
    } catch (InvalidTokenException e) {
      throw ApiException.forInvalidCredentials(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Any web page can make a browser send requests to loopback. A browser names a foreign page in
   * Origin; a page that rebinds its own DNS name to loopback is given away by Host. A listed origin
   * may read results without a token, unless its readers are meant to have signed ones.
   */
  private User admitAnonymous(HttpHeaders headers, boolean isBrowserRoute) {
    User user =
        security
            .getAnonymousUser()
            .orElseThrow(() -> ApiException.forInvalidCredentials("a bearer token is required"));
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    if (!isOwnHost(host)) {
      throw new ApiException(
          403,
          "foreign_origin",
          "Host is '"
              + host
              + "'; without a token, address the node as localhost or by IP address");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null
        && !origin.equalsIgnoreCase((isEncrypted ? "https://" : "http://") + host)
        && !(isBrowserRoute && cors.isListed(origin) && !security.acceptsSignedTokens())) {
      throw new ApiException(
          403, "foreign_origin", "requests from the web origin '" + origin + "' require a token");
    }
    return user;
  }

  private boolean isOwnHost(String hostHeader) {
    int portSeparator = hostHeader.lastIndexOf(':');
    String name =
        portSeparator > hostHeader.lastIndexOf(']')
            ? hostHeader.substring(0, portSeparator)
            : hostHeader;
    return NetUtil.isValidIpV4Address(name)
        || NetUtil.isValidIpV6Address(name)
        || name.equalsIgnoreCase("localhost")
        || name.equalsIgnoreCase(boundHost);
  }
}
