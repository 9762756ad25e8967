package dev.spillway.simulator.workload;

import dev.spillway.log.state.command.Command;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Reads random rows of the keyed table from random nodes, and all rows after the last change. */
public final class RowReader implements Client {
  private static final int MAX_INTERVAL_MILLIS = 200;

  private final World world;
  private final Cluster cluster;
  private final BooleanSupplier areProducersIdle;

  /** The products that have not been read since the last change. */
  private final NavigableSet<Integer> unreadProducts = new TreeSet<>();

  private int readCount;
  private boolean isStopped;

  public RowReader(World world, Cluster cluster, BooleanSupplier areProducersIdle) {
    this.world = world;
    this.cluster = cluster;
    this.areProducersIdle = areProducersIdle;
    IntStream.range(0, Batch.KEY_COUNT).forEach(unreadProducts::add);
  }

  @Override
  public void start() {
    if (isStopped && areProducersIdle.getAsBoolean()) {
      unreadProducts.forEach(product -> readRow(product, true));
    } else {
      readRow(world.random().nextInt(Batch.KEY_COUNT / (1 + world.random().nextInt(4))), false);
    }
    if (!isIdle()) {
      world.runAfter(MAX_INTERVAL_MILLIS / 10, MAX_INTERVAL_MILLIS, this::start);
    }
  }

  private void readRow(int product, boolean isFinal) {
    int readId = readCount++;
    world.history().record(checker -> checker.onRowRequested(readId));
    world
        .pick(cluster.getMachines())
        .findNode()
        .ifPresent(
            node ->
                node.call(
                    log ->
                        log.submit(new Command.Barrier())
                            .thenCompose(
                                _ ->
                                    node.getTableReader()
                                        .readRow(
                                            Schema.KEYED_TABLE_ID,
                                            Integer.toString(product),
                                            _ -> true)),
                    row -> {
                      world.history().record(checker -> checker.onRowRead(readId, product, row));
                      if (isFinal) {
                        unreadProducts.remove(product);
                      }
                    }));
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isIdle() {
    return unreadProducts.isEmpty();
  }
}
