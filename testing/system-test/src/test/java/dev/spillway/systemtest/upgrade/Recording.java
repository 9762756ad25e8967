package dev.spillway.systemtest.upgrade;

import java.util.List;
import java.util.Map;

/**
 * What the clients of the released build received before it was killed.
 *
 * @param rows the published rows of each stream
 * @param groupOffsets the committed offset of each group and partition of {@code per_second}
 * @param pendingRows rows of the open window, which the released build published after a restart
 * @param statements the SQL text of each definition in the catalog
 */
record Recording(
    List<Acknowledgement> acknowledgements,
    Map<String, List<Row>> rows,
    Map<String, Map<Integer, Long>> groupOffsets,
    Map<String, List<Row>> pendingRows,
    List<String> statements) {

  /** How a request identifies itself for deduplication. */
  enum Protocol {
    KAFKA,
    KAFKA_WITHOUT_API_VERSIONS,
    HTTP_SEQUENCE,
    HTTP_KEY
  }

  /** The answer to the request with one order that {@code protocol} sent at {@code sequence}. */
  record Acknowledgement(Protocol protocol, int sequence, long offset, long arrivalMillis) {}

  record Row(int partition, long offset, String json) {}
}
