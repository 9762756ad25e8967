package dev.spillway.log.state.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.time.LostHistory;
import dev.spillway.log.state.window.DerivedInput;
import dev.spillway.log.state.window.InnerRole;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import dev.spillway.log.state.window.WindowSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Starts, switches and restarts each <em>family</em>: a published view with its inner views at any
 * depth. Each member has an {@link OutputProgress} like any view.
 *
 * <p>The invariant: all members start, and switch to a new version, at one time, and their running
 * state is kept or begins again as a whole. So no window lacks an inner one, and both sides of a
 * join cover the same time.
 *
 * <p>For example, a join is replaced by a plain aggregation from 12:00:10. Its two inner views end
 * then, and are removed once they have finished their last windows.
 */
public final class InnerViewTable {
  private final Map<Integer, TableInput> tables;
  private final Map<Integer, OutputProgress> views;

  public InnerViewTable(Map<Integer, TableInput> tables, Map<Integer, OutputProgress> views) {
    this.tables = tables;
    this.views = views;
  }

  /** Returns {@code root} and the outputs of its inner views, also of replaced ones. */
  public List<OutputProgress> listFamily(OutputProgress root) {
    return root.findDerivedInput().isEmpty()
        ? List.of(root)
        : views.values().stream().filter(view -> listReaders(view).getLast().equals(root)).toList();
  }

  /** Returns the outputs of the latest version of the family of {@code output}, the root last. */
  public List<OutputProgress> listLatestMembers(OutputProgress output) {
    return getLatestView(listReaders(output).getLast()).listMembers().stream()
        .map(member -> getOutput(member.id()))
        .toList();
  }

  /** Returns all views, each inner one before its reader, and otherwise by id. */
  public List<OutputProgress> listInPublicationOrder() {
    return views.values().stream()
        .sorted(Comparator.comparingInt(view -> -listReaders(view).size()))
        .toList();
  }

  /** Returns the table of the latest version of the family of {@code viewId}, which exists. */
  public int getTableId(int viewId) {
    return getLatestView(listReaders(getOutput(viewId)).getLast()).tableId();
  }

  /** Returns {@code output}, its reader, and so on up to the view that publishes. */
  private List<OutputProgress> listReaders(OutputProgress output) {
    List<OutputProgress> readers = new ArrayList<>(List.of(output));
    while (readers.getLast().findInnerRole().isPresent()) {
      readers.add(getOutput(readers.getLast().findInnerRole().orElseThrow().readerId()));
    }
    return readers;
  }

  /** Hands over the next windows of an inner view, with the chunks of their {@code results}. */
  public void passToReader(
      OutputProgress inner, WindowSummary summary, List<List<Command.CommitResult>> results) {
    getOutput(inner.findInnerRole().orElseThrow().readerId())
        .findDerivedInput()
        .orElseThrow()
        .addWindows(
            inner.getId().definitionId(), summary, results.stream().flatMap(List::stream).toList());
  }

  /** Adds the outputs of a new view that is derived, from {@code minMillis} or later. */
  public void startFamily(
      ViewDefinition root,
      Catalog catalog,
      ClusterSettings settings,
      int entryVersion,
      LostHistory lost,
      long minMillis,
      long nowMillis) {
    long earliestMillis = minMillis;
    for (ViewDefinition scan : root.listScans()) {
      TableDefinition table = catalog.findTable(scan.tableId()).orElseThrow();
      earliestMillis =
          Math.max(
              earliestMillis,
              root.isByEventTime()
                  ? CollectorStart.getSafeStart(
                      table, Objects.requireNonNull(tables.get(table.id())))
                  : Objects.requireNonNull(tables.get(table.id())).getEarliestSwitchMillis());
    }
    long openMillis = root.isByEventTime() ? 0 : nowMillis;
    long startMillis =
        earliestMillis == 0 ? 0 : findCommonStart(root, settings, earliestMillis, openMillis);
    for (ViewDefinition member : root.listMembers()) {
      OutputVersion version =
          entryVersion > 9 && member.id() == root.id()
              ? OutputVersion.forView(member, settings).withKafkaKeyPartitions()
              : OutputVersion.forView(member, settings);
      // Without earlier input, each has its usual bounds. Events decide where event time begins.
      boolean hasOwnStart = startMillis == 0 && !root.isByEventTime();
      addOutput(
          version.withStateStart(startMillis),
          hasOwnStart ? version.alignStart(nowMillis) : startMillis,
          lost);
    }
    assignRoles(root);
  }

  /** Each outer step consists of inner ones, so the start of the outermost ends the search. */
  private static long findCommonStart(
      ViewDefinition root, ClusterSettings settings, long earliestMillis, long openMillis) {
    List<ViewDefinition> members =
        root.listMembers().stream().filter(member -> !member.window().isInherited()).toList();
    long startMillis = earliestMillis;
    for (ViewDefinition member : root.isByEventTime() ? List.<ViewDefinition>of() : members) {
      OutputVersion version = OutputVersion.forView(member, settings);
      startMillis = Math.max(startMillis, version.getFirstWindowStart(earliestMillis, openMillis));
    }
    for (long previousMillis = 0; previousMillis != startMillis; ) {
      previousMillis = startMillis;
      for (ViewDefinition member : members) {
        startMillis = CollectorStart.alignFirstStart(member.window(), startMillis);
      }
    }
    return startMillis;
  }

  private void addOutput(OutputVersion version, long startMillis, LostHistory lost) {
    ViewDefinition view = version.view().orElseThrow();
    OutputProgress output =
        new OutputProgress(view.getOutputId(), view.name(), version, startMillis);
    output.setLostHistory(lost);
    views.put(view.id(), output);
  }

  private void assignRoles(ViewDefinition root) {
    for (ViewDefinition reader : root.listMembers()) {
      for (ViewDefinition input : reader.listInputs()) {
        getOutput(input.id()).setInnerRole(new InnerRole(reader.id(), Long.MAX_VALUE));
      }
    }
  }

  /**
   * Schedules {@code root} from {@code switchMillis}, before which all versions so far start.
   *
   * @param keptStarts the start of each running state that continues, by the id of its member
   */
  void switchFamily(
      ViewDefinition root,
      long switchMillis,
      ClusterSettings settings,
      int entryVersion,
      Map<Integer, Long> keptStarts) {
    OutputProgress rootOutput = getOutput(root.id());
    for (OutputProgress output : listFamily(rootOutput)) {
      output
          .findInnerRole()
          .ifPresent(
              role ->
                  output.setInnerRole(
                      new InnerRole(role.readerId(), Math.min(role.endMillis(), switchMillis))));
    }
    for (ViewDefinition member : root.listMembers()) {
      OutputProgress output = views.get(member.id());
      if (output == null) {
        addOutput(
            OutputVersion.forView(member, settings).withStateStart(switchMillis),
            switchMillis,
            rootOutput.getLostHistory());
        continue;
      }
      long stateStartMillis = keptStarts.getOrDefault(member.id(), switchMillis);
      if (!keptStarts.containsKey(member.id())) {
        output.findStateLog().ifPresent(log -> log.cancelCopy(switchMillis));
      }
      output.switchVersion(
          switchMillis,
          switchMillis,
          output
              .getVersion(switchMillis - 1)
              .createSuccessor(member, settings, entryVersion)
              .withStateStart(stateStartMillis));
    }
    assignRoles(root);
  }

  /** Makes the running state of the inner views of {@code join} begin again, and returns when. */
  public long restartState(
      ViewDefinition join, Consumer<List<Command.CommitResult>> releaseChunks) {
    List<OutputProgress> outputs =
        join.listMembers().stream()
            .map(member -> views.get(member.id()))
            .filter(Objects::nonNull)
            .toList();
    long freeMillis = outputs.stream().mapToLong(InnerViewTable::getFreeMillis).max().orElseThrow();
    Window window = join.window();
    long restartMillis = window.getStepEnd(freeMillis - 1);
    outputs.stream()
        .flatMap(output -> output.findStateLog().stream())
        .forEach(log -> releaseChunks.accept(log.skipInput(restartMillis, restartMillis)));
    return restartMillis;
  }

  /** Returns a time after all windows of {@code output} that have input or are finished. */
  static long getFreeMillis(OutputProgress output) {
    long freeMillis =
        Math.max(
            output.getNextWindowStart(),
            output.findDerivedInput().map(DerivedInput::getReadMillis).orElse(0L));
    return output.getPendingWindows().isEmpty()
        ? freeMillis
        : Math.max(freeMillis, output.getPendingWindows().lastEntry().getValue().endMillis());
  }

  private OutputProgress getOutput(int viewId) {
    return Objects.requireNonNull(views.get(viewId));
  }

  private static ViewDefinition getLatestView(OutputProgress output) {
    return output.getLatestVersion().getValue().view().orElseThrow();
  }
}
