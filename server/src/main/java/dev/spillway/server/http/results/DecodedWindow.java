package dev.spillway.server.http.results;

import dev.spillway.server.api.ResultStreams.Window;
import java.util.List;

/**
 * A whole window in memory, with the text that all its subscribers share.
 *
 * @param header the window's JSON object up to its first row
 * @param scopedHeader the same for a signed token
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and the arrays are never modified.
record DecodedWindow(Window window, List<RowSet> pages, byte[] header, byte[] scopedHeader) {
  static DecodedWindow create(String viewName, Window window, List<RowSet> pages) {
    return new DecodedWindow(
        window,
        pages,
        WindowWriter.encodeHeader(viewName, window, false),
        WindowWriter.encodeHeader(viewName, window, true));
  }
}
