package dev.spillway.dataflow.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.spillway.codec.BatchFormat;
import dev.spillway.dataflow.DataflowConfig;
import dev.spillway.dataflow.routing.Job;
import dev.spillway.dataflow.routing.JobListener;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.routing.RouterStatus;
import dev.spillway.engine.BatchSize;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.InputChunk;
import dev.spillway.log.state.ProducerKey;
import dev.spillway.sql.SqlPlanner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
            DataflowConfig.DEFAULT.withMaxMemoryBytes(1 << 30).getAdmissionLimits(),
            null,
            _ -> List.of(catalog.getTablePlan(catalog.tables().getFirst())));

    assertThat(
            sizer
                .computeSize(
                    batch,
                    new BatchSizer.Cluster(catalog, nodeCount, keyGroupCount, 0, Long.MAX_VALUE))
                .resultNow()
                .state()
                .totalBytes())
        .isEqualTo(
            expectedFactor
                * sizer
                    .computeSize(batch, new BatchSizer.Cluster(catalog, 1, 1, 0, Long.MAX_VALUE))
                    .resultNow()
                    .state()
                    .totalBytes());
  }

  @Test
  void aDryRunIsCancelledOnceItsViewTakesNoMoreInput() {
    Catalog catalog = createPaddedCatalog();
    TablePlan oldPlan = catalog.getTablePlan(catalog.tables().getFirst());
    var plans = new ArrayList<>(List.of(oldPlan, new TablePlan(oldPlan.table(), List.of())));
    StalledRunner runner = new StalledRunner();
    BatchSizer sizer =
        new BatchSizer(DataflowConfig.DEFAULT.getAdmissionLimits(), runner, _ -> plans);
    ProducerBatch batch = createLargeBatch(oldPlan);
    var cluster = new BatchSizer.Cluster(catalog, 1, 1, 0, Long.MAX_VALUE);
    var measurement = sizer.computeSize(batch, cluster);
    assertThat(measurement).isNotDone();

    plans.remove(oldPlan);
    sizer.refreshPlans(catalog, 1_000);

    assertThat(runner.isCancelled).isTrue();
    assertThat(measurement).isDone();
    assertThat(sizer.computeSize(batch, cluster)).isDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchWithMoreRecordsThanBytesCountsEachRecord(boolean hasLines) {
    String script =
        """
        CREATE TABLE events (n BIGINT, arrival AS PROCTIME());
        CREATE VIEW totals AS SELECT n, SUM(n + 1) AS total
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start, n;
        """;
    Catalog catalog = new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
    TablePlan plan = catalog.getTablePlan(catalog.tables().getFirst());
    int recordCount = ProducerBatch.MAX_RECORD_COUNT;
    // A Kafka record of 16 bytes, whose offset delta no node checks.
    String record = hasLines ? "{\"n\":\"x\"}\n" : "\036\0\0\0\1\022{\"n\":\"x\"}\0";
    byte[] payload = Zstd.compress(record.repeat(recordCount).getBytes(UTF_8));
    ByteBuffer bytes = ByteBuffer.allocate(BatchFormat.HEADER_BYTES + payload.length);
    int attributes = BatchFormat.CODEC_ZSTD | (hasLines ? BatchFormat.LINES_FLAG : 0);
    bytes
        .putShort(BatchFormat.ATTRIBUTES, (short) attributes)
        .put(BatchFormat.HEADER_BYTES, payload);
    var batch =
        new ProducerBatch(plan.table().id(), 0, ProducerKey.ANONYMOUS, recordCount, 0, bytes);
    BatchSizer sizer =
        new BatchSizer(
            DataflowConfig.DEFAULT.withMaxMemoryBytes(1 << 30).getAdmissionLimits(),
            null,
            _ -> List.of(plan));

    BatchSize size =
        sizer
            .computeSize(batch, new BatchSizer.Cluster(catalog, 1, 1, 0, Long.MAX_VALUE))
            .resultNow();

    assertThat(size.state().totalBytes()).isGreaterThan(2L * Long.BYTES * recordCount);
  }

  private Catalog createPaddedCatalog() {
    String script =
        """
        CREATE TABLE events (name STRING, arrival AS PROCTIME());
        CREATE VIEW padded AS SELECT MAX(RPAD(name, 1000000, '.')) AS last_name
        FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
        GROUP BY window_start;
        """;
    return new SqlPlanner(getClass().getClassLoader()).apply(Catalog.EMPTY, script);
  }

  private static ProducerBatch createLargeBatch(TablePlan plan) {
    return new ProducerBatch(
        plan.table().id(), 0, ProducerKey.ANONYMOUS, 10_000, 0, ByteBuffer.allocate(400_000));
  }

  private static final class StalledRunner implements JobRunner, Job {
    final List<JobListener> listeners = new ArrayList<>();
    boolean isCancelled;

    @Override
    public Job openJob(TablePlan plan, long endMillis, JobListener listener) {
      listeners.add(listener);
      return this;
    }

    @Override
    public RouterStatus getStatus() {
      throw new UnsupportedOperationException();
    }

    @Override
    public double getNanosPerRecord(TablePlan plan) {
      return 0;
    }

    @Override
    public boolean isSlow(TablePlan plan) {
      return false;
    }

    @Override
    public void addChunk(InputChunk chunk) {}

    @Override
    public void addUnstoredChunk(InputChunk chunk, ByteBuffer content) {}

    @Override
    public void flush() {}

    @Override
    public void close() {}

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }
}
