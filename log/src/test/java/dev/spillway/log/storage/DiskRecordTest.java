package dev.spillway.log.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireWriter;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRecordTest {
  private final DiskRecord record =
      DiskRecord.create(
          42, List.of(ByteBuffer.wrap(new byte[] {1, 2}), ByteBuffer.wrap(new byte[] {3})));

  @Test
  void detectsEveryFlippedBitAndEveryTruncation() {
    assertThat(DiskRecord.parse(record.bytes(), 0)).contains(record);
    for (int bit = 0; bit < record.getSize() * 8; bit++) {
      byte[] damaged = new WireWriter().writeRaw(record.bytes()).toArray();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThat(DiskRecord.parse(ByteBuffer.wrap(damaged), 0)).isEmpty();
      assertThat(DiskRecord.parse(record.bytes().slice(0, bit / 8), 0)).isEmpty();
    }
  }

  @Test
  void readsFileUpToPreallocatedSpace(@TempDir Path directory) throws IOException {
    try (DiskFile file = new FileDisk(directory).open("records")) {
      file.write(0, ByteBuffer.allocate(500));
      file.write(0, record.bytes());
      file.write(record.getSize(), record.bytes());

      assertThat(DiskRecord.readAll(file)).containsExactly(record, record);
    }
  }

  @Test
  void findsRecordsBehindDamagedContentOnlyOnRequest(@TempDir Path directory) throws IOException {
    try (DiskFile file = new FileDisk(directory).open("records")) {
      file.write(0, record.bytes());
      file.write(record.getSize(), record.bytes());
      file.write(DiskRecord.HEADER_BYTES, ByteBuffer.wrap(new byte[] {9}));

      assertThat(DiskRecord.readAll(file)).isEmpty();
      assertThat(RecordScan.listKeysAfter(file, 0)).containsExactly(record.getKey());
      assertThat(DiskRecord.parse(file.read(record.getSize(), record.getSize()), 0)).isPresent();
    }
  }
}
