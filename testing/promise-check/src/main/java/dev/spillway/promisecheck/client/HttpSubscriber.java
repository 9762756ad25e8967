package dev.spillway.promisecheck.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.http.HttpRequest;
import java.util.HashMap;
import java.util.Map;

/** Follows a view as server-sent events, and resumes on a random node every few seconds. */
final class HttpSubscriber implements Session.Client {
  private static final int READ_TIMEOUT_MILLIS = 5000;
  private static final long CONNECTION_LIFETIME_MILLIS = 7000;

  private final Session session;
  private final View view;
  private final String name;
  private String lastEventId = "";
  private volatile long lastWindowEndMillis;

  HttpSubscriber(Session session, View view, String name) {
    this.session = session;
    this.view = view;
    this.name = name;
  }

  boolean hasReached(long horizonMillis) {
    return lastWindowEndMillis >= horizonMillis;
  }

  @Override
  public void run() throws InterruptedException {
    session.record(new Entry.Reader(name, Entry.ReaderKind.STREAM));
    while (session.isRunning()) {
      try {
        readConnection();
      } catch (IOException _) {
        Thread.sleep(Session.RETRY_DELAY_MILLIS);
      }
    }
  }

  /** Uses HttpURLConnection because HttpClient has no read timeout. */
  private void readConnection() throws IOException {
    HttpRequest request =
        session
            .createRequest(
                session.chooseHttpAddress(),
                "/v1/views/" + view.getTopic() + "/stream?from=earliest")
            .build();
    var connection = (HttpURLConnection) request.uri().toURL().openConnection();
    request
        .headers()
        .map()
        .forEach((header, values) -> connection.setRequestProperty(header, values.getFirst()));
    if (!lastEventId.isEmpty()) {
      connection.setRequestProperty("Last-Event-ID", lastEventId);
    }
    connection.setConnectTimeout(Session.HTTP_TIMEOUT_MILLIS);
    connection.setReadTimeout(READ_TIMEOUT_MILLIS);
    try {
      int status = connection.getResponseCode();
      if (status != 200 && status != 503) {
        session.record(new Entry.ClientError(name, "status " + status + " for id " + lastEventId));
      }
      readEvents(new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8)));
    } finally {
      connection.disconnect();
    }
  }

  private void readEvents(BufferedReader reader) throws IOException {
    long endMillis = System.currentTimeMillis() + CONNECTION_LIFETIME_MILLIS;
    var fields = new HashMap<String, String>();
    for (String line;
        System.currentTimeMillis() < endMillis && (line = reader.readLine()) != null; ) {
      if (line.isEmpty()) {
        dispatchEvent(fields);
        fields.clear();
      } else {
        String[] field = line.split(": ?", 2);
        fields.merge(
            field[0], field.length == 2 ? field[1] : "", (first, next) -> first + "\n" + next);
      }
    }
  }

  private void dispatchEvent(Map<String, String> fields) throws IOException {
    lastEventId = fields.getOrDefault("id", lastEventId);
    String data = fields.get("data");
    if (data == null) {
      return;
    }
    if ("error".equals(fields.get("event"))) {
      if (!Json.parse(data).path("error").asText().equals("unavailable")) {
        session.record(new Entry.ClientError(name, data));
      }
      throw new IOException(data);
    }
    session.record(new Entry.Window(name, view, data, System.currentTimeMillis()));
    lastWindowEndMillis = Json.getMillis(Json.parse(data), "window_end");
  }
}
