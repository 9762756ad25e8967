package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The committed batches of one table in one chunk. Duplicates that the chunk holds are left out.
 *
 * @param encodedBatches kept encoded, because only one node in the cluster usually needs them
 * @param watermarkMillis that of its slice, which stores it
 */
public record InputChunk(
    long chunkId,
    long arrivalMillis,
    long recordCount,
    ByteBuffer encodedBatches,
    long watermarkMillis) {
  public static InputChunk create(long chunkId, long arrivalMillis, List<InputBatch> batches) {
    long recordCount = 0;
    for (InputBatch batch : batches) {
      recordCount += batch.recordCount();
    }
    WireWriter writer = new WireWriter(16 + 14 * batches.size());
    writer.writeList(batches, InputBatch::writeTo);
    return new InputChunk(chunkId, arrivalMillis, recordCount, writer.toBuffer(), 0);
  }

  public InputChunk withWatermark(long millis) {
    return new InputChunk(chunkId, arrivalMillis, recordCount, encodedBatches, millis);
  }

  /** Decodes the batches, in chunk order. */
  public List<InputBatch> getBatches() {
    return new WireReader(encodedBatches).readList(InputBatch::readFrom);
  }

  public static InputChunk readFrom(WireReader reader) {
    return new InputChunk(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        ByteBuffer.wrap(reader.readBytes()),
        0);
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarLong(chunkId).writeVarLong(arrivalMillis).writeVarLong(recordCount);
    writer.writeBytes(encodedBatches);
  }
}
