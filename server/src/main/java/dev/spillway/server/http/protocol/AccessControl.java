package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;

/** Decides from its headers, before any of its body is read, whether a request may run. */
public final class AccessControl {
  private static final String BEARER_PREFIX = "Bearer ";

  private final ClientSecurity security;
  private final boolean isEncrypted;
  private final String boundHost;

  public AccessControl(ClientSecurity security, boolean isEncrypted, String boundHost) {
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
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    User user = authorization == null ? admitAnonymous(headers) : authenticate(authorization);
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

  private User authenticate(String authorization) {
    if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
      throw new ApiException(401, "unauthenticated", "Authorization must be 'Bearer TOKEN'");
    }
    if (!isEncrypted && !security.isCleartextAllowed()) {
      throw new ApiException(403, "tls_required", "this node accepts tokens only over TLS");
    }
    return security
        .authenticateToken(authorization.substring(BEARER_PREFIX.length()).strip())
        .orElseThrow(
            () -> new ApiException(401, "unauthenticated", "the bearer token is not valid"));
  }

  /**
   * Any web page can make a browser send requests to loopback. A browser names a foreign page in
   * Origin; a page that rebinds its own DNS name to loopback is given away by Host.
   */
  private User admitAnonymous(HttpHeaders headers) {
    User user =
        security
            .getAnonymousUser()
            .orElseThrow(
                () -> new ApiException(401, "unauthenticated", "a bearer token is required"));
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
    if (origin != null && !origin.equalsIgnoreCase((isEncrypted ? "https://" : "http://") + host)) {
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
