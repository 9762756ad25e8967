package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity.Right;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the interface.
 *
 * @param path may contain one placeholder segment in braces
 * @param right required of the client, or null for a public route
 * @param isLimitable whether a right that is limited to names suffices. It must then cover the
 *     placeholder, and the handler must leave out what belongs to other names
 * @param parameters the accepted query parameters; one that ends in a dot is a prefix
 */
public record Route(
    HttpMethod method,
    String path,
    @Nullable Right right,
    boolean isLimitable,
    List<String> parameters,
    int maxBodyBytes,
    Handler handler) {

  /** Called on an event loop, so it must not block. */
  @FunctionalInterface
  public interface Handler {
    CompletableFuture<Response> handle(Request request);
  }

  public static Route forGet(
      String path, @Nullable Right right, Handler handler, String... parameters) {
    return new Route(HttpMethod.GET, path, right, false, List.of(parameters), 0, handler);
  }

  public static Route forPost(String path, Right right, int maxBodyBytes, Handler handler) {
    return new Route(HttpMethod.POST, path, right, false, List.of(), maxBodyBytes, handler);
  }

  public static Route forDelete(String path, Right right, Handler handler, String... parameters) {
    return new Route(HttpMethod.DELETE, path, right, false, List.of(parameters), 0, handler);
  }

  public Route allowLimitedRight() {
    return new Route(method, path, right, true, parameters, maxBodyBytes, handler);
  }

  public Route withHandler(Handler other) {
    return new Route(method, path, right, isLimitable, parameters, maxBodyBytes, other);
  }

  boolean acceptsParameter(String name) {
    return parameters.stream()
        .anyMatch(known -> known.endsWith(".") ? name.startsWith(known) : name.equals(known));
  }
}
