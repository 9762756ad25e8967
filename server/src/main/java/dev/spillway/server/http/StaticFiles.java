package dev.spillway.server.http;

import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Response;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The dashboard and the OpenAPI file, from the class path. They hold no data and need no token. */
final class StaticFiles {
  private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
  private static final Map<String, String> LIBRARY_RESOURCES =
      Map.of(
          "uplot.js",
          UPLOT_DIRECTORY + "uPlot.esm.js",
          "uplot.css",
          UPLOT_DIRECTORY + "uPlot.min.css");
  private static final Pattern ASSET_NAME = Pattern.compile("[a-z-]+\\.(js|css|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of("js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  /** By resource name. All responses share one array, which none of them changes. */
  private static final Map<String, byte[]> CONTENTS = new ConcurrentHashMap<>();

  private StaticFiles() {}

  static Response getDashboard() {
    return loadResource("/dashboard/index.html", "text/html")
        .withHeader("content-security-policy", CONTENT_SECURITY_POLICY);
  }

  static Response getOpenApi() {
    return loadResource("/openapi.yaml", "text/yaml");
  }

  static Response getAsset(String name) {
    Matcher matcher = ASSET_NAME.matcher(name);
    if (!matcher.matches()) {
      throw createNotFound();
    }
    return loadResource(
        LIBRARY_RESOURCES.getOrDefault(name, "/dashboard/" + name),
        CONTENT_TYPES.getOrDefault(matcher.group(1), "text/plain"));
  }

  private static Response loadResource(String resource, String contentType) {
    return Response.ofBytes(
        contentType + "; charset=utf-8",
        CONTENTS.computeIfAbsent(resource, StaticFiles::readResource));
  }

  private static byte[] readResource(String resource) {
    try (InputStream input = StaticFiles.class.getResourceAsStream(resource)) {
      if (input == null) {
        throw createNotFound();
      }
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ApiException createNotFound() {
    return new ApiException(404, "not_found", "no such file");
  }
}
