package dev.spillway.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowChunkMergerTest {
  private static final int TABLE_ID = 3;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLatestSegmentDecidesEachKey(boolean keepsDeletions) {
    for (int seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Map<String, String> expected = new TreeMap<>();
      List<Deque<ByteBuffer>> segments = new ArrayList<>();
      for (int index = 0, count = 1 + random.nextInt(6); index < count; index++) {
        Map<String, String> changes = new TreeMap<>();
        for (int remaining = random.nextInt(1 + seed); remaining > 0; remaining--) {
          changes.put(
              "k" + random.nextInt(100),
              random.nextBoolean() ? "" : index + "r".repeat(random.nextInt(300)));
        }
        expected.putAll(changes);
        segments.add(encodeSegment(changes, index, 1 + random.nextInt(20)));
      }
      expected.values().removeIf(row -> row.isEmpty() && !keepsDeletions);

      assertThat(mergeSegments(segments, keepsDeletions, 1 + random.nextInt(2000)))
          .containsExactlyElementsOf(expected.entrySet());
    }
  }

  private static List<Map.Entry<String, String>> mergeSegments(
      List<Deque<ByteBuffer>> segments, boolean keepsDeletions, int targetBytes) {
    RowChunkMerger merger =
        new RowChunkMerger(
            TABLE_ID, segments.stream().map(Deque::size).toList(), keepsDeletions, targetBytes);
    List<Map.Entry<String, String>> changes = new ArrayList<>();
    while (true) {
      RowChunkMerger.Output output = merger.tryMergeChunk().orElse(null);
      if (output == null) {
        merger.addChunk(segments.get(merger.findMissingSegment().orElseThrow()).removeFirst());
        continue;
      }
      if (output.changeCount() == 0) {
        assertThat(changes).as("the changes before an empty chunk").isEmpty();
      }
      for (int index = 0; index < output.changeCount(); index++) {
        ValueVector texts = new ValueVector(DataType.STRING, new ByteArena(0), 2);
        new RowChunk(output.content()).decodeChange(index, texts);
        changes.add(Map.entry(texts.getString(0), texts.getString(1)));
      }
      if (output.isLast()) {
        return changes;
      }
    }
  }

  private static Deque<ByteBuffer> encodeSegment(
      Map<String, String> changes, long offset, int chunkSize) {
    List<Map.Entry<String, String>> entries = List.copyOf(changes.entrySet());
    Deque<ByteBuffer> chunks = new ArrayDeque<>();
    for (int start = 0; start < entries.size(); start += chunkSize) {
      var part = entries.subList(start, Math.min(entries.size(), start + chunkSize));
      WireWriter groups = new WireWriter().writeVarInt(part.size());
      ByteArena keys = new ByteArena(0);
      for (var entry : part) {
        int keyStart = keys.getSize();
        appendText(keys, entry.getKey());
        groups.writeVarInt(keys.getSize() - keyStart);
      }
      groups.writeBytes(keys.toArray());
      for (var entry : part) {
        ValueVector offsets = new ValueVector(DataType.BIGINT, new ByteArena(0), 1);
        offsets.setLong(0, offset);
        ByteArena change = new ByteArena(0);
        KeyEncoding.append(change, offsets, 0);
        appendText(change, entry.getValue());
        groups.writeBytes(change.toArray());
      }
      chunks.add(new EncodedState(TABLE_ID, 0, 0, 0, 0, groups.toBuffer()).encode());
    }
    return chunks;
  }

  private static void appendText(ByteArena output, String text) {
    ValueVector vector = new ValueVector(DataType.STRING, new ByteArena(0), 1);
    vector.setString(0, text);
    KeyEncoding.append(output, vector, 0);
  }
}
