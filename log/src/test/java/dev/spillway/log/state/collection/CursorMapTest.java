package dev.spillway.log.state.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CursorMapTest {
  @Test
  void cursorVisitsEachRemainingEntryOnceWhileTheMapChanges() {
    SplittableRandom random = new SplittableRandom(1);
    CursorMap<Integer, Integer> map = new CursorMap<>();
    CursorMap<Integer, Integer>.Cursor cursor = map.openCursor();
    Set<Integer> expectedKeys = new LinkedHashSet<>();
    int nextKey = 0;
    for (int round = 0; round < 200; round++) {
      List<Integer> visitedKeys = new ArrayList<>();
      do {
        for (int count = random.nextInt(4); count > 0; count--) {
          expectedKeys.add(nextKey);
          map.put(nextKey, nextKey++);
        }
        for (int key : List.copyOf(expectedKeys)) {
          if (random.nextInt(10) == 0) {
            expectedKeys.remove(key);
            assertThat(map.remove(key)).isEqualTo(key);
          }
        }
      } while (cursor.advance(
          3,
          (key, _) -> {
            assertThat(expectedKeys).contains(key);
            visitedKeys.add(key);
          }));

      assertThat(visitedKeys).doesNotHaveDuplicates().isSorted();
      assertThat(visitedKeys.containsAll(expectedKeys)).isTrue();
      assertThat(map.streamValues()).containsExactlyElementsOf(expectedKeys);
    }
  }
}
