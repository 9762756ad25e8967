package dev.spillway.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.ProducerKey;
import dev.spillway.sql.SqlPlanner;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSizerTest {

  @ParameterizedTest(name = "top {0} on {1} nodes with {2} key groups counts {3} times")
  @CsvSource({"10, 8, 8, 1", "10, 8, 24, 1", "10, 48, 8, 6", "100000, 8, 8, 8"})
  void aBatchCountsOnceForEachNodeWhoseStateOneOwnerCanReceive(
      int limit, int nodeCount, int keyGroupCount, int expectedFactor) {
    String script =
        """
      CREATE TABLE events (category STRING, name STRING, arrival AS PROCTIME());
      CREATE VIEW top_names AS SELECT category, name
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      GROUP BY window_start, category, name
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, category ORDER BY COUNT(*)) <= %d;
      """
            .formatted(limit);
    Catalog catalog = new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
    ProducerBatch batch =
        new ProducerBatch(
            catalog.tables().getFirst().id(),
            0,
            ProducerKey.ANONYMOUS,
            100,
            0,
            ByteBuffer.allocate(40_000));
    BatchSizer sizer =
        new BatchSizer(
            DataflowConfig.DEFAULT.withMaxMemoryBytes(1 << 30).getAdmissionLimits(), null);

    assertThat(
            sizer
                .computeSize(
                    batch,
                    new BatchSizer.Cluster(catalog, nodeCount, keyGroupCount, 0, Long.MAX_VALUE))
                .resultNow()
                .totalBytes())
        .isEqualTo(
            expectedFactor
                * sizer
                    .computeSize(batch, new BatchSizer.Cluster(catalog, 1, 1, 0, Long.MAX_VALUE))
                    .resultNow()
                    .totalBytes());
  }
}
