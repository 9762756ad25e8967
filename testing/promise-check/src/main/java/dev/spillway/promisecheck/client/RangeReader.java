package dev.spillway.promisecheck.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import java.io.IOException;
import java.net.http.HttpResponse;

/** Reads the windows of a view before {@code horizonMillis}, each page from a random node. */
record RangeReader(Session session, View view, String name, long horizonMillis)
    implements Session.Client {
  private static final int WINDOWS_PER_PAGE = 25;

  @Override
  public void run() throws InterruptedException {
    session.record(new Entry.Reader(name, Entry.ReaderKind.RANGE));
    for (String from = "0"; from != null; ) {
      JsonNode page = fetchPage(from);
      for (JsonNode window : page.required("windows")) {
        session.record(new Entry.Window(name, view, window.toString(), System.currentTimeMillis()));
      }
      from = page.required("next_from").textValue();
    }
  }

  private JsonNode fetchPage(String from) throws InterruptedException {
    String path =
        "/v1/views/%s/windows?from=%s&to=%d&max_windows=%d"
            .formatted(view.getTopic(), from, horizonMillis, WINDOWS_PER_PAGE);
    while (true) {
      try {
        HttpResponse<String> response =
            session.send(session.createRequest(session.chooseHttpAddress(), path));
        int status = response.statusCode();
        if (status == 200) {
          return Json.parse(response.body());
        }
        if (status != 429 && status != 503) {
          throw new IllegalStateException(path + " got status " + status + ": " + response.body());
        }
      } catch (IOException _) {
        // Retriable, like status 503.
      }
      Thread.sleep(Session.RETRY_DELAY_MILLIS);
    }
  }
}
