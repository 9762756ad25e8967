package dev.spillway.log.state.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LatestReceiptsTest {
  private final LatestReceipts receipts = new LatestReceipts();

  @Test
  void readerOfALongWindowIsCompleteFromItsLastDeletedReceiptAlsoAfterASnapshot() {
    receipts.startAt(0);
    receipts.add("daily", 0, 1);
    receipts.add("seconds", 1, 90);
    receipts.add("daily", 90, 91);
    WireWriter writer = new WireWriter();
    receipts.writeTo(writer);
    LatestReceipts restored = new LatestReceipts();
    restored.restore(new WireReader(writer.toBuffer()));

    assertThat(restored.getCompleteOffset(50, "daily"::equals)).isEqualTo(1);
    assertThat(restored.getCompleteOffset(91, "daily"::equals)).isEqualTo(91);
    assertThat(restored.getCompleteOffset(50, _ -> true)).isEqualTo(50);
  }

  @Test
  void receiptsBeforeTheStartConcernAllReaders() {
    receipts.add("seconds", 0, 30);
    assertThat(receipts.getCompleteOffset(20, "daily"::equals)).isEqualTo(20);

    receipts.startAt(30);
    receipts.add("seconds", 30, 60);
    receipts.startAt(60);
    assertThat(receipts.getCompleteOffset(50, "daily"::equals)).isEqualTo(30);
  }

  @Test
  void neverHidesADeletedReceiptOfManyViews() {
    Random random = new Random(1);
    List<String> viewByOffset = new ArrayList<>();
    receipts.startAt(0);
    for (int step = 0; step < 5_000; step++) {
      String published = "view" + random.nextInt(1 + step / 2);
      int baseOffset = viewByOffset.size();
      for (int count = random.nextInt(3); count >= 0; count--) {
        viewByOffset.add(published);
      }
      receipts.add(published, baseOffset, viewByOffset.size());

      int startOffset = random.nextInt(viewByOffset.size() + 1);
      String read = viewByOffset.get(random.nextInt(viewByOffset.size()));
      long lastDeletedOffset = viewByOffset.subList(0, startOffset).lastIndexOf(read);
      assertThat(receipts.getCompleteOffset(startOffset, read::equals))
          .isBetween(lastDeletedOffset + 1, (long) startOffset);
      assertThat(receipts.getCompleteOffset(startOffset, _ -> true)).isEqualTo(startOffset);
    }
  }
}
