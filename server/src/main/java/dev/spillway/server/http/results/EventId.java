package dev.spillway.server.http.results;

import dev.spillway.server.http.protocol.ApiException;
import dev.spillway.server.http.protocol.Request;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a subscription continues; valid on every node. The stream id tells a view from an earlier
 * one of the same name.
 *
 * @param position the next window's start in a view, or the next row's offset in a system stream
 * @param sinceMillis in a view, its {@link StreamGaps#getHistoryId}. In a system stream, the rows
 *     past {@code position} that were deleted by this time were not part of the subscription, or 0
 *     if there are none
 */
record EventId(int streamId, long position, long sinceMillis) {
  static final String PARAMETER = "last_event_id";

  private static final Pattern SYNTAX =
      Pattern.compile("(-?[0-9]{1,9}):([0-9]{1,18})(?::([0-9]{1,18}))?");

  /**
   * Returns the request's {@code Last-Event-ID}, or else its {@link #PARAMETER}. An {@code
   * EventSource} that reconnects repeats its first URL, so the header is the later position.
   */
  static Optional<EventId> findResumePosition(Request request, int streamId) {
    return Optional.ofNullable(request.getHeader("Last-Event-ID"))
        .filter(header -> !header.isEmpty())
        .or(() -> request.findParameter(PARAMETER))
        .map(text -> parse(text, streamId));
  }

  private static EventId parse(String text, int streamId) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw ApiException.forInvalidRequest(
          "Last-Event-ID '" + text + "' is not the id of an event");
    }
    if (Integer.parseInt(matcher.group(1)) != streamId) {
      throw new ApiException(
          410,
          "view_dropped",
          "Last-Event-ID '" + text + "' belongs to another view, or to a dropped one of this name");
    }
    return new EventId(
        streamId,
        Long.parseLong(matcher.group(2)),
        matcher.group(3) == null ? 0 : Long.parseLong(matcher.group(3)));
  }

  /** Returns the event's {@code id} line. */
  String formatField() {
    return "id: " + streamId + ":" + position + (sinceMillis == 0 ? "" : ":" + sinceMillis) + "\n";
  }
}
