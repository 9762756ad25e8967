package dev.spillway.promisecheck.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.promisecheck.history.Entry;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.utils.Utils;

/** Reads whole partitions from one node. A stock consumer would go to each partition's leader. */
final class NodeReader {
  private static final int READ_TIMEOUT_MILLIS = 30_000;
  private static final int FETCH_BYTES = 1 << 20;

  private final Session session;
  private final String name;
  private final Socket socket;
  private int correlationId;

  private NodeReader(Session session, String name, Socket socket) {
    this.session = session;
    this.name = name;
    this.socket = socket;
  }

  /** Records every row of {@code partitions} and returns their end offsets. */
  static Map<TopicPartition, Long> readPartitions(
      Session session, String address, List<TopicPartition> partitions) throws IOException {
    try (var socket = new Socket(Utils.getHost(address), Utils.getPort(address))) {
      socket.setSoTimeout(READ_TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
      var reader = new NodeReader(session, "reread-" + address, socket);
      session.record(new Entry.Reader(reader.name, Entry.ReaderKind.REREAD));
      reader.authenticate();
      var endOffsets = new HashMap<TopicPartition, Long>();
      for (TopicPartition partition : partitions) {
        endOffsets.put(partition, reader.readPartition(partition));
      }
      return endOffsets;
    }
  }

  private void authenticate() throws IOException {
    var software =
        new ApiVersionsRequestData()
            .setClientSoftwareName("promise-check")
            .setClientSoftwareVersion("1");
    exchange(new ApiVersionsRequest(software, (short) 3));
    if (!session.options.user.isEmpty()) {
      byte[] credentials =
          ("\0" + session.options.user + "\0" + session.options.getToken()).getBytes(UTF_8);
      exchange(
          new SaslHandshakeRequest(
              new SaslHandshakeRequestData().setMechanism("PLAIN"), (short) 1));
      exchange(
          new SaslAuthenticateRequest(
              new SaslAuthenticateRequestData().setAuthBytes(credentials), (short) 1));
    }
  }

  private long readPartition(TopicPartition partition) throws IOException {
    long offset = 0;
    while (true) {
      var position =
          new FetchRequest.PartitionData(Uuid.ZERO_UUID, offset, -1, FETCH_BYTES, Optional.empty());
      var response =
          (FetchResponse)
              exchange(
                  FetchRequest.Builder.forConsumer((short) 11, 100, 1, Map.of(partition, position))
                      .build());
      var data = response.data().responses().getFirst().partitions().getFirst();
      var rows = new ArrayList<Entry.Row>();
      for (var batch : FetchResponse.recordsOrFail(data).batches()) {
        batch.ensureValid();
        batch.forEach(
            record ->
                rows.add(
                    new Entry.Row(
                        record.offset(), record.timestamp(), Utils.utf8(record.value()))));
      }
      if (!rows.isEmpty()) {
        session.record(
            new Entry.Fetch(
                name, partition.topic(), partition.partition(), rows, System.currentTimeMillis()));
        offset = rows.getLast().offset() + 1;
      }
      if (offset >= data.highWatermark()) {
        return offset;
      }
    }
  }

  private AbstractResponse exchange(AbstractRequest request) throws IOException {
    var header = new RequestHeader(request.apiKey(), request.version(), name, correlationId++);
    ByteBuffer body = request.serializeWithHeader(header);
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Integer.BYTES + body.remaining())
                .putInt(body.remaining())
                .put(body)
                .array());
    var input = new DataInputStream(socket.getInputStream());
    byte[] frame = new byte[input.readInt()];
    input.readFully(frame);
    AbstractResponse response = AbstractResponse.parseResponse(ByteBuffer.wrap(frame), header);
    if (response.errorCounts().keySet().stream().anyMatch(error -> error != Errors.NONE)) {
      throw new IOException(request.apiKey() + " failed with " + response.errorCounts());
    }
    return response;
  }
}
