package dev.spillway.dataflow;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.admission.AdmissionController;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.memory.NodeMemory;
import dev.spillway.dataflow.memory.SpillArea;
import dev.spillway.dataflow.routing.JobRunner;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.ComputeThreads;
import dev.spillway.dataflow.runtime.DataflowMetrics;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.dataflow.runtime.WindowTimeline;
import dev.spillway.dataflow.table.JoinStalls;
import dev.spillway.dataflow.table.MirrorFeed;
import dev.spillway.dataflow.table.TableReader;
import dev.spillway.log.LogListener;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.window.Slice;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Disk;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in turning committed input into committed results, and its admission control.
 *
 * <p>An exception that escapes a task on any scheduler is a broken invariant. The process must
 * stop, so that its work moves to other nodes.
 */
public final class Dataflow {
  private static final Logger LOG = LoggerFactory.getLogger(Dataflow.class);
  private static final long MAINTENANCE_INTERVAL_MILLIS = 50;
  private static final long START_TIMEOUT_MILLIS = 5000;

  /** The chunks of keyed tables that stay in memory take this share of the limit for state. */
  private static final int ROW_CACHE_DIVISOR = 3;

  /** A chunk of a keyed table with at most this share of a full result chunk is always fetched. */
  private static final int SMALL_ROW_CHUNK_DIVISOR = 16;

  /** With later windows, as after a restart of all nodes, real work is the better warm-up. */
  private static final long MAX_WARM_UP_WINDOW_DELAY_MILLIS = 2000;

  private final DataflowConfig config;
  private final Environment environment;
  private final ReplicatedLog log;
  private final DataflowMetrics metrics;
  private final AdmissionController admission;
  private final WarmUp warmUp;
  private final SpillArea spillArea;
  private final Exchange exchange;
  private final TableReader tables;
  private final MirrorFeed mirrors;
  private final JoinStalls joinStalls;

  private @Nullable Pipeline pipeline;

  private long startDeadlineMillis = Long.MAX_VALUE;

  /**
   * The components that the dataflow runs on.
   *
   * @param mainLoop the scheduler of {@code log} and {@code jobRunner}
   * @param spillDisk holds only temporary files. It shares the space of the log's disk, whose
   *     reserve is {@code reservedDiskBytes}
   */
  public record Environment(
      ReplicatedLog log,
      JobRunner jobRunner,
      PeerNetwork network,
      Clock clock,
      Scheduler mainLoop,
      ComputeThreads compute,
      Disk spillDisk,
      long reservedDiskBytes) {}

  public Dataflow(DataflowConfig config, Environment environment, PrometheusRegistry registry) {
    this.config = config;
    this.environment = environment;
    log = environment.log();
    metrics = new DataflowMetrics(registry);
    spillArea =
        new SpillArea(
            environment.spillDisk(), environment.reservedDiskBytes(), metrics.spilledBytes);
    admission =
        new AdmissionController(
            config.getAdmissionLimits(),
            log,
            environment.jobRunner(),
            environment.clock(),
            this::speculate,
            registry);
    warmUp = new WarmUp(environment.compute().merge().getFirst(), config.warmUpRoundCount());
    exchange =
        new Exchange(
            (nodeId, parts) -> environment.network().send(nodeId, PeerChannel.EXCHANGE, parts),
            config.maxMessageBytes(),
            () -> log.getState().getFeatureLevels().getCommittedLevel());
    long loadBytes = NodeMemory.getLoadBytes(config.flowControlBytes());
    tables =
        new TableReader(
            log,
            environment.mainLoop(),
            environment.compute().merge().getLast(),
            exchange::sendTableMessage,
            config.maxStateBytes() / ROW_CACHE_DIVISOR,
            loadBytes,
            config.resultChunkBytes() / SMALL_ROW_CHUNK_DIVISOR);
    mirrors =
        new MirrorFeed(log, environment.mainLoop(), environment.compute().mirror(), loadBytes);
    joinStalls = new JoinStalls(tables, mirrors);
  }

  public MirrorFeed getMirrorFeed() {
    return mirrors;
  }

  public TableReader getTableReader() {
    return tables;
  }

  public WindowTimeline getTimeline() {
    return metrics.timeline;
  }

  /** Attaches to the log and the network. Call once, on the main loop. */
  public void start() {
    spillArea.deleteStaleFiles();
    log.addListener(new StateObserver());
    tables.start();
    log.addListener(mirrors);
    log.setAdmission(admission);
    log.setReport(admission::getReport);
    log.setStartCondition(this::isReadyForWork);
    environment.network().listen(PeerChannel.EXCHANGE, environment.mainLoop(), this::receive);
    environment.mainLoop().repeat(MAINTENANCE_INTERVAL_MILLIS, this::runMaintenance);
  }

  /**
   * Returns a condition that holds once the plans that are deployed now have warmed up. Later
   * changes of the catalog do not delay it. Both are for the main loop only.
   */
  public BooleanSupplier createWarmUpCondition() {
    warmUp.includeCatalog(log.getState().getWindows().getScanCatalog());
    return warmUp.createFinishCondition();
  }

  private boolean isWarmedUp() {
    warmUp.includeCatalog(log.getState().getWindows().getScanCatalog());
    return warmUp.isFinished();
  }

  /** A cold node that took over key groups at once would delay every window of the cluster. */
  private boolean isReadyForWork() {
    if (log.getState().getClusterId() == 0) {
      return false;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    startDeadlineMillis = Math.min(startDeadlineMillis, nowMillis + START_TIMEOUT_MILLIS);
    return nowMillis >= startDeadlineMillis
        || (isWarmedUp()
            && hasMirrorsOrLateWindows()
            && environment.jobRunner().getStatus().readyResidentCount() > 0);
  }

  /** After a restart of all nodes, the views without a join must not wait for a large mirror. */
  private boolean hasMirrorsOrLateWindows() {
    return mirrors.isCaughtUp()
        || admission.getOldestWindowDelayMillis() > MAX_WARM_UP_WINDOW_DELAY_MILLIS;
  }

  /** Returns the pipeline of the current incarnation, or null while the node has none. */
  private @Nullable Pipeline getOrCreatePipeline() {
    int incarnation = log.getIncarnation();
    if (pipeline != null && pipeline.getIncarnation() != incarnation) {
      closePipeline();
    }
    if (pipeline == null && incarnation != 0 && !log.getState().isImportingDeadLetters()) {
      ComputeQueue queue = new ComputeQueue(environment.mainLoop(), config.getMaxQueuedBytes());
      NodeContext context =
          new NodeContext(
              log,
              environment.clock(),
              environment.mainLoop(),
              environment.compute(),
              queue,
              NodeMemory.create(
                  config.spillBytes(),
                  config.maxStateBytes(),
                  config.flowControlBytes(),
                  spillArea,
                  environment.mainLoop()),
              tables,
              mirrors,
              metrics,
              incarnation);
      pipeline = new Pipeline(context, environment, exchange, config);
      pipeline.applyState();
    }
    return pipeline;
  }

  private void closePipeline() {
    if (pipeline != null) {
      pipeline.close();
      pipeline = null;
    }
  }

  private void receive(int senderId, ByteBuffer message) {
    Pipeline current = getOrCreatePipeline();
    try {
      if (current != null) {
        current.receive(senderId, message);
      }
    } catch (FormatException e) {
      LOG.error("Dropped an exchange message from node {}: {}", senderId, e.getMessage());
    }
  }

  private void runMaintenance() {
    warmUp.includeCatalog(log.getState().getWindows().getScanCatalog());
    if (admission.getOldestWindowDelayMillis() > MAX_WARM_UP_WINDOW_DELAY_MILLIS) {
      warmUp.cancel();
    }
    Pipeline current = getOrCreatePipeline();
    MemoryUsage usage = new MemoryUsage();
    if (current != null) {
      current.runMaintenance();
      current.addMemoryUsage(usage);
    }
    spillArea.deleteUnneededFiles();
    spillArea.addUsage(usage);
    admission.update(
        usage, joinStalls.listStalls(log.getState(), environment.clock().getMonotonicMillis()));
  }

  private void speculate(long chunkId, List<BatchDescriptor> batches) {
    if (pipeline != null) {
      pipeline.speculate(chunkId, batches);
    }
  }

  private final class StateObserver implements LogListener {
    @Override
    public void onReset() {
      closePipeline();
    }

    @Override
    public void onInputCommitted(Slice slice, SliceInput unit, InputChunk chunk) {
      Pipeline current = getOrCreatePipeline();
      if (current != null) {
        current.addInput(slice, unit, chunk);
      }
    }

    @Override
    public void onEntryApplied() {
      Pipeline current = getOrCreatePipeline();
      if (current != null) {
        current.applyState();
      }
    }
  }
}
