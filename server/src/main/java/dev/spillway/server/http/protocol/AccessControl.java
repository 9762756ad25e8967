package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.util.Locale;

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

  void authorize(HttpHeaders headers, Right right) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
    User user = authorization == null ? admitAnonymous(headers) : authenticate(authorization);
    if (!user.hasRight(right)) {
      throw new ApiException(
          403,
          "forbidden",
          "user " + user.name() + " lacks the " + right.name().toLowerCase(Locale.ROOT) + " right");
    }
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
