package dev.spillway.dataflow.running;

import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.DelayTrace;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.engine.plan.Window;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.log.state.window.Step;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.transport.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of one key group of a view's running state. It follows the view's {@link
 * StateLog}, and gives merges the groups of a step. The owner and the standby differ only in that
 * merges ask the owner first. Main loop only.
 *
 * <p>The invariant: the table holds exactly the committed input from the start of the current
 * step's window until {@link #inputEndMillis}. The <em>current step</em> is the first one whose
 * rows may still be needed from this node. The table cannot go back, so if a merge asks for an
 * earlier step after all, it is discarded and loaded again.
 *
 * <p>Each {@link #advance} does the first of these that is possible, and runs again afterwards:
 *
 * <ol>
 *   <li>It adds the next committed segments, up to the end of the current step.
 *   <li>It finishes that step for a merge, once only its closing pane is missing and this node has
 *       merged that pane itself, or nothing is missing.
 *   <li>It prepares that step, for example by expiring the oldest one.
 * </ol>
 *
 * <p>Unless a merge waits, it starts nothing in a {@link ClosingPeriod}.
 */
public final class StateReplica {
  /** The segments that are read at once. Later ones could be compacted before their turn. */
  private static final long MAX_BATCH_BYTES = 16 << 20;

  private static final long RETRY_DELAY_MILLIS = 500;

  /**
   * After a fence, the nodes recompute the failed node's input. A load that no step waits for
   * pauses until the fence's step is published, and at most this long. See
   * journal/harder-target.md.
   */
  private static final long FAILOVER_MILLIS = 4000;

  /** After a restart of all nodes, each loads on all its threads while others are still down. */
  private static final long START_UP_MILLIS = 30_000;

  private final NodeContext context;
  private final StateLog log;
  private final KeyGroups keyGroups;
  private final int group;
  private final VirtualGroupRange range;
  private final Scheduler thread;
  private final BooleanSupplier isAnyLoadAwaited;
  private final ComputeQueue.Sequence stepWork;
  private final ComputeQueue.Sequence loadWork;

  /** On a thread that all replicas share, so that a survivor's new standbys take one core. */
  private final ComputeQueue.Sequence failoverLoadWork;

  /** By the start of their step. */
  private final NavigableMap<Long, Request> requests = new TreeMap<>();

  /** The uncommitted closing panes that this node has merged. */
  private final List<LocalPane> localPanes = new ArrayList<>();

  /** It exists from the first input of the current window. */
  private @Nullable StateTable table;

  /** The step that the table was last used for. */
  private @Nullable Step tableStep;

  private @Nullable SegmentReader reader;

  /** The request whose rows are still in its merge's memory. No further step is finished before. */
  private @Nullable Request unreleasedRequest;

  /** The start of the current step, or an earlier time. */
  private long positionMillis;

  private long inputEndMillis;
  private long preparedMillis;
  private long retryMillis = Long.MIN_VALUE;
  private boolean isBusy;
  private boolean isLoaded;
  private boolean isClosed;

  /** A merge's wait for one step. */
  public final class Request {
    private final StepWindow window;
    private final StepListener listener;
    private boolean isReleased;

    private Request(StepWindow window, StepListener listener) {
      this.window = window;
      this.listener = listener;
    }

    /** Cancels the request, or reports that its rows are encoded. Idempotent. */
    public void release() {
      isReleased = true;
      requests.remove(window.startMillis(), this);
      if (equals(unreleasedRequest)) {
        unreleasedRequest = null;
        context.mainLoop().execute(StateReplica.this::advance);
      }
    }
  }

  /**
   * {@code thread} does the work of the steps, and {@code loadThread} that of catching up.
   *
   * @param isAnyLoadAwaited whether {@link #isLoadAwaited} holds for a replica of this node
   */
  StateReplica(
      NodeContext context,
      StateLog log,
      KeyGroups keyGroups,
      int group,
      Scheduler thread,
      Scheduler loadThread,
      BooleanSupplier isAnyLoadAwaited) {
    this.isAnyLoadAwaited = isAnyLoadAwaited;
    this.context = context;
    this.log = log;
    this.keyGroups = keyGroups;
    this.group = group;
    this.thread = thread;
    range = keyGroups.getRange(group);
    stepWork = context.computeQueue().createSequence(thread, () -> Long.MAX_VALUE);
    loadWork = context.computeQueue().createSequence(loadThread, () -> Long.MAX_VALUE);
    failoverLoadWork =
        context
            .computeQueue()
            .createSequence(context.threads().background().getLast(), () -> Long.MAX_VALUE);
  }

  /** Returns the thread on which a {@link StepListener} gets its rows. */
  public Scheduler getThread() {
    return thread;
  }

  /** Asks for the groups of {@code window}, which must be closed and unpublished. */
  public Request requestStep(StepWindow window, StepListener listener) {
    Request request = new Request(window, listener);
    requests.put(window.startMillis(), request);
    advance();
    return request;
  }

  /** Takes over the table in which this node has merged a closing pane. */
  void addLocalPane(LocalPane local) {
    if (isLoaded) {
      localPanes.add(local);
      advance();
    }
  }

  VirtualGroupRange getRange() {
    return range;
  }

  /** Returns whether it has caught up with the log since it was created or had to start again. */
  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns whether this node owns a step that waits for it, as opposed to hedging that step. */
  private boolean isAwaited() {
    if (requests.isEmpty()) {
      return false;
    }
    StepWindow window = requests.firstEntry().getValue().window;
    KeyGroupOwners owners = context.getState().getKeyGroupOwners();
    Member owner = owners.getOwner(window.getStages().getFirst(), getGroup(window));
    return owner.incarnation() == context.incarnation();
  }

  private boolean isFailoverRecent() {
    return context.getMembership().getMembers().stream()
        .anyMatch(
            member ->
                !member.isLive()
                    && log.getUnpublishedMillis() <= member.sinceMillis()
                    && context.getState().getTimeMillis() - member.sinceMillis() < FAILOVER_MILLIS);
  }

  private int getGroup(StepWindow window) {
    return window.getKeyGroups().getKeyGroup(range.first());
  }

  /** Returns whether it is loading, and a step that this node owns waits for that. */
  boolean isLoadAwaited() {
    return !isLoaded && reader != null && table != null && !table.isBlocked() && isAwaited();
  }

  boolean hasRequests() {
    return !requests.isEmpty();
  }

  Optional<StateTable> findTable() {
    return Optional.ofNullable(table);
  }

  void close() {
    isClosed = true;
    if (reader != null) {
      reader.cancel();
    }
    discardTable();
  }

  /** Starts the next piece of work, unless one is running. */
  void advance() {
    localPanes.removeIf(local -> !local.isValid());
    if (reader != null) {
      reader.resume();
    }
    if (isBusy
        || isClosed
        || context.computeQueue().isClosed()
        || context.getMonotonicMillis() < retryMillis) {
      return;
    }
    Step step = findCurrentStep().orElse(null);
    // A view without group keys has all its state in the first key group.
    if (step == null || (step.view().groupKeys().isEmpty() && group > 0)) {
      discardTable();
      isLoaded = true;
      return;
    }
    moveToStep(step);
    if (canPostponeWork(step.view().window())) {
      return;
    }
    long paneStartMillis = log.getFirstPaneStart();
    List<StateSegment> segments = listNextSegments(Math.min(paneStartMillis, step.endMillis()));
    if (!segments.isEmpty()) {
      startReading(step, segments);
      return;
    }
    if (!isLoaded && table != null) {
      context.metrics().loadedStateGroups.inc(table.getGroupCount());
    }
    isLoaded = true;
    if (paneStartMillis >= step.startMillis() && !tryFinishStep(step, paneStartMillis)) {
      prepareStep(step);
    }
  }

  /** A replica that lacks more than the latest pane has no time to spare. */
  private boolean canPostponeWork(Window window) {
    long nowMillis = context.getTimeMillis();
    return isLoaded
        && requests.isEmpty()
        && ClosingPeriod.contains(window, nowMillis)
        && inputEndMillis >= ClosingPeriod.getPreviousPaneStart(window, nowMillis);
  }

  private Optional<Step> findCurrentStep() {
    if (!requests.isEmpty()) {
      positionMillis = Math.min(positionMillis, requests.firstKey());
    }
    Optional<Step> step = log.findStepFrom(positionMillis);
    while (step.isPresent() && isUnneeded(step.get())) {
      positionMillis = step.get().endMillis();
      step = log.findStepFrom(positionMillis);
    }
    return step;
  }

  /** Returns whether the step has the rows of this key group, or has other key groups. */
  private boolean isUnneeded(Step step) {
    StepWindow window = log.findWindow(step).orElse(null);
    if (window == null
        || requests.containsKey(step.startMillis())
        || !window.isClosed(context.getState().getTimeMillis())) {
      return false;
    }
    int ownGroup = getGroup(window);
    return !window.getKeyGroups().getRange(ownGroup).equals(range)
        || !window.getStages().getFirst().isPending(ownGroup);
  }

  /** Keeps the table only if it can reach {@code step} by adding input and expiring steps. */
  private void moveToStep(Step step) {
    Step previous = tableStep;
    if (previous != null && step.stateStartMillis() < previous.stateStartMillis()) {
      // The view has taken over the past of its upstream view, which can be large.
      startAgain();
    } else if (previous != null && !isContinued(previous, step)) {
      discardTable();
    } else if (previous != null && step.startMillis() < previous.startMillis()) {
      startAgain();
    }
    if (tableStep == null) {
      inputEndMillis = step.windowStartMillis();
    }
    tableStep = step;
  }

  /** Versions of a view whose states have the same start have the same aggregate. */
  private boolean isContinued(Step previous, Step step) {
    return previous.stateStartMillis() == step.stateStartMillis()
        && (previous.windowStartMillis() == step.windowStartMillis()
            || (step.view().window().kind() == Window.Kind.HOP
                && inputEndMillis > step.windowStartMillis()));
  }

  private void startAgain() {
    context.metrics().reloadedStates.inc();
    isLoaded = false;
    discardTable();
  }

  private void discardTable() {
    if (table != null) {
      table.close();
    }
    table = null;
    tableStep = null;
    preparedMillis = 0;
  }

  private StateTable getOrCreateTable(Step step) {
    if (table == null) {
      boolean hasKeys = !step.view().groupKeys().isEmpty();
      table =
          new StateTable(
              context,
              step,
              hasKeys ? keyGroups : KeyGroups.SINGLE,
              group,
              task -> getWork().execute(task),
              thread);
    }
    return table;
  }

  private ComputeQueue.Sequence getWork() {
    if (isLoaded) {
      return stepWork;
    }
    boolean isSurvivor =
        context.getMembership().getLiveMembers().size()
                < context.getMembership().getMembers().size()
            && !context.hasRegisteredWithin(START_UP_MILLIS);
    return isSurvivor && !isAwaited() ? failoverLoadWork : loadWork;
  }

  private List<StateSegment> listNextSegments(long endMillis) {
    List<StateSegment> segments = new ArrayList<>();
    long byteCount = 0;
    for (StateSegment segment : log.getSegmentsAfter(inputEndMillis)) {
      if (segment.startMillis() >= endMillis || byteCount > MAX_BATCH_BYTES) {
        break;
      }
      segments.add(segment);
      byteCount += segment.getByteCount() / segment.keyGroups().count();
    }
    return segments;
  }

  private void startReading(Step step, List<StateSegment> segments) {
    StateTable target = getOrCreateTable(step);
    long fromMillis = inputEndMillis;
    isBusy = true;
    SegmentReader.Listener listener =
        new SegmentReader.Listener() {
          @Override
          public boolean canAcceptBlocks() {
            // After a restart of all nodes, the standbys leave the cores and the disk to the
            // owners.
            return !target.isBlocked()
                && (isLoaded
                    || isAwaited()
                    || !(isAnyLoadAwaited.getAsBoolean() || isFailoverRecent()));
          }

          @Override
          public void onBlock(PaneBlock block) {
            target.addBlock(block, fromMillis, step);
          }

          @Override
          public void onEnd(long endMillis, boolean isInsideSegment) {
            reader = null;
            inputEndMillis = Math.max(inputEndMillis, endMillis);
            if (isInsideSegment) {
              startAgain();
            }
            finishWork(target);
          }
        };
    // Reads that a step waits for must not queue behind those of a replica that is loading.
    int budgetOwnerId = isLoaded ? log.getViewId() : StateRegistry.BACKGROUND_BUDGET_ID;
    VirtualGroupRange keys =
        step.view().groupKeys().isEmpty() ? KeyGroups.SINGLE.getRange(0) : range;
    reader = new SegmentReader(context, budgetOwnerId, segments, keys, getWork(), listener);
    reader.resume();
  }

  /** {@code paneStartMillis} is that of the view's first incomplete pane. */
  private boolean tryFinishStep(Step step, long paneStartMillis) {
    Request request = requests.get(step.startMillis());
    if (request == null || unreleasedRequest != null) {
      return false;
    }
    Optional<LocalPane> closingPane = takeLocalPane(request.window, paneStartMillis);
    if (closingPane.isEmpty() && paneStartMillis < step.endMillis()) {
      return false;
    }
    StateTable source = getOrCreateTable(step);
    long closingDigest = request.window.getClosingDigest();
    isBusy = true;
    stepWork.submit(
        0,
        () -> {
          source.finishStep(
              step, closingPane.map(LocalPane::table), closingDigest, request.listener);
          return !source.hasFailed();
        },
        isComplete -> {
          if (!request.isReleased) {
            deliverStep(step, request, isComplete, closingPane.map(LocalPane::trace));
          }
          finishWork(source);
        });
    return true;
  }

  private void deliverStep(
      Step step, Request request, boolean isComplete, Optional<DelayTrace> paneTrace) {
    unreleasedRequest = request;
    if (request.listener.onRowsEnd(isComplete, paneTrace) && isComplete) {
      requests.remove(step.startMillis(), request);
      positionMillis = step.endMillis();
    } else {
      unreleasedRequest = null;
      retryMillis = context.getMonotonicMillis() + RETRY_DELAY_MILLIS;
    }
  }

  /** A step whose rows were discarded waits for the committed pane, which settles the dispute. */
  private Optional<LocalPane> takeLocalPane(StepWindow window, long paneStartMillis) {
    for (LocalPane local : localPanes) {
      if (window.getGeneration() == 0
          && local.pane().startMillis() == paneStartMillis
          && window.findClosingPane().equals(Optional.of(local.pane()))) {
        localPanes.remove(local);
        return Optional.of(local);
      }
    }
    return Optional.empty();
  }

  private void prepareStep(Step step) {
    StateTable target = table;
    long timeMillis = Math.max(step.startMillis(), inputEndMillis);
    if (target != null && preparedMillis < timeMillis && timeMillis < step.endMillis()) {
      preparedMillis = timeMillis;
      isBusy = true;
      stepWork.submit(
          0,
          () -> {
            target.prepareStep(step, timeMillis);
            return target;
          },
          this::finishWork);
    }
  }

  private void finishWork(StateTable used) {
    isBusy = false;
    if (used.hasFailed()) {
      // The disk may be full, and loading again at once would only fail again.
      retryMillis = context.getMonotonicMillis() + RETRY_DELAY_MILLIS;
      startAgain();
    }
    advance();
  }
}
