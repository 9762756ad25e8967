package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The past of a long window, which a new reader takes from its upstream view. Both have the same
 * aggregate, so the reader's {@link StateLog} can share the upstream view's segments.
 *
 * <p>The reader aggregates the input from {@code startMillis} itself. The copy is <em>pending</em>
 * until the upstream view has committed all earlier panes, and no step of the reader ends before.
 * For example, a reader of the day's totals is created at 14:30:04.5. It takes the segments up to
 * 14:30:05 about 50 ms after that time, and its first window starts at midnight.
 *
 * @param sourceStartMillis the {@link OutputVersion#stateStartMillis} of the upstream view, which
 *     identifies its aggregate
 * @param originMillis when the copied state began; empty while the copy is pending
 */
public record StateCopy(
    int sourceId, long sourceStartMillis, long startMillis, Optional<Long> originMillis) {

  /**
   * Lets the new {@code view} continue the long windows of the views that it reads. The sides of a
   * join must cover the same time, so either all of its scans do, or none.
   */
  public static void planCopies(
      ViewDefinition view,
      Catalog catalog,
      Map<Integer, OutputProgress> outputs,
      int entryVersion) {
    List<StateCopy> copies = new ArrayList<>();
    List<Long> windowStarts = new ArrayList<>();
    for (ViewDefinition scan : view.listScans()) {
      long startMillis = Objects.requireNonNull(outputs.get(scan.id())).getNextWindowStart();
      Optional<OutputProgress> source =
          findSource(scan, catalog, outputs, startMillis, entryVersion);
      if (source.isEmpty()) {
        return;
      }
      copies.add(
          new StateCopy(
              source.get().getId().definitionId(),
              source.get().getVersion(startMillis - 1).stateStartMillis(),
              startMillis,
              Optional.empty()));
      windowStarts.add(
          source.get().findWindowStarts(startMillis - 1).orElseThrow().getStart(startMillis));
    }
    for (int index = 0;
        windowStarts.stream().distinct().count() == 1 && index < copies.size();
        index++) {
      Objects.requireNonNull(outputs.get(view.listScans().get(index).id()))
          .findStateLog()
          .orElseThrow()
          .setCopy(copies.get(index));
    }
  }

  /**
   * Returns when the latest of the states begins that the new {@code view} reads, or 0. A reader
   * that started before it would have rows of a time that its upstream view lacks.
   */
  public static long getUpstreamStart(
      ViewDefinition view, Catalog catalog, Map<Integer, OutputProgress> outputs) {
    return view.listScans().stream()
        .filter(scan -> scan.window().hasRunningState() || scan.window().isLong())
        .flatMap(scan -> catalog.listUpstreamScans(scan).stream())
        .flatMap(upstream -> Stream.ofNullable(outputs.get(upstream.id())))
        .mapToLong(source -> source.getLatestVersion().getValue().stateStartMillis())
        .max()
        .orElse(0);
  }

  /** The upstream view must have the aggregate of the catalog before {@code startMillis} too. */
  private static Optional<OutputProgress> findSource(
      ViewDefinition scan,
      Catalog catalog,
      Map<Integer, OutputProgress> outputs,
      long startMillis,
      int entryVersion) {
    if (scan.isByEventTime() || !scan.window().hasRunningState()) {
      return Optional.empty();
    }
    return catalog.listUpstreamScans(scan).stream()
        .filter(upstream -> entryVersion > 9 || scan.hasSameAggregate(upstream))
        .map(upstream -> Objects.requireNonNull(outputs.get(upstream.id())))
        .filter(
            source -> {
              long stateStartMillis = source.getLatestVersion().getValue().stateStartMillis();
              return stateStartMillis < startMillis
                  && hasState(source, stateStartMillis, startMillis);
            })
        .findFirst();
  }

  private static boolean hasState(OutputProgress source, long stateStartMillis, long endMillis) {
    OutputVersion version = source.getVersion(endMillis - 1);
    return version.hasRunningState() && version.stateStartMillis() == stateStartMillis;
  }

  boolean isPending() {
    return originMillis.isEmpty();
  }

  /**
   * Takes the segments once they are all committed, before the upstream view can publish a later
   * step, and so delete or compact them. Returns the results that {@code log} discards.
   */
  public List<Command.CommitResult> tryComplete(
      StateLog log, Optional<OutputProgress> upstream, ChunkTable chunks, long nowMillis) {
    OutputProgress source =
        upstream.filter(output -> hasState(output, sourceStartMillis, startMillis)).orElse(null);
    if (source == null) {
      return log.completeCopy(withOrigin(startMillis), List.of(), chunks);
    }
    StateLog sourceLog = source.findStateLog().orElseThrow();
    if (nowMillis < startMillis || sourceLog.getFirstPaneStart() < startMillis) {
      return List.of();
    }
    long sourceOriginMillis =
        Math.max(
            source.findWindowStarts(startMillis - 1).orElseThrow().stateStartMillis(),
            sourceLog.getRestartBefore(startMillis + 1));
    List<StateSegment> segments =
        sourceLog.getSegmentsAfter(0).stream()
            .filter(segment -> segment.endMillis() <= startMillis)
            .toList();
    return log.completeCopy(withOrigin(sourceOriginMillis), segments, chunks);
  }

  private StateCopy withOrigin(long timeMillis) {
    return new StateCopy(sourceId, sourceStartMillis, startMillis, Optional.of(timeMillis));
  }

  static StateCopy readFrom(WireReader reader) {
    return new StateCopy(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readOptional(WireReader::readVarLong));
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(sourceId).writeVarLong(sourceStartMillis).writeVarLong(startMillis);
    writer.writeOptional(originMillis, (millis, output) -> output.writeVarLong(millis));
  }
}
