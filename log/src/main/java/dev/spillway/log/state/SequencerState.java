package dev.spillway.log.state;

import dev.spillway.codec.Format;
import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.FunctionDefinition;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.catalog.CatalogSwitch;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.chunk.JarTable;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.FieldCodecs;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.input.PoisonedRecords;
import dev.spillway.log.state.membership.FeatureLevels;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.state.membership.NodeTable;
import dev.spillway.log.state.membership.UnsupportedLevelException;
import dev.spillway.log.state.producer.Deduplication;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.time.ExpiryClock;
import dev.spillway.log.state.time.LostHistory;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.transport.Address;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The replicated state machine: order, time, deduplication, windows, membership and catalog. Every
 * node applies the same entries to its own copy, so applying must be deterministic. Not
 * thread-safe.
 *
 * <p>{@link #apply} takes an entry in four steps. It advances the time and closes the slices that
 * have ended, so no command can add to them. It applies each proposal of a live incarnation. It
 * publishes the windows that are then complete. Last, it deletes what has expired.
 */
public final class SequencerState {

  /** A dropped view or a lowered retention can free more chunks than one entry has time for. */
  private static final int MAX_RELEASED_CHUNKS_PER_ENTRY = 1_024;

  private static final long MAX_UNIT_WAIT_MILLIS = 10_000;

  private final NodeTable nodes = new NodeTable();
  private final ChunkTable chunks = new ChunkTable();
  private final ResultIndex results = new ResultIndex(chunks);
  private final FeatureLevels featureLevels = new FeatureLevels();
  private final WindowTable windows =
      new WindowTable(chunks, results, featureLevels, this::getKeyGroups);
  private final InputSequencer input = new InputSequencer(this);
  private final ExpiryClock expiry = new ExpiryClock();
  private final JarTable jars = new JarTable(chunks);
  private final Deduplication deduplication = new Deduplication();
  private final PoisonedRecords poisonedRecords = new PoisonedRecords();
  private final WaitingViews waitingViews = new WaitingViews(windows);
  private final ImportedDeadLetters importedDeadLetters = new ImportedDeadLetters();
  private final KeyValueStore values = new KeyValueStore();
  private final Map<String, Long> revisionsBySubject = new TreeMap<>();
  private ClusterSettings settings = ClusterSettings.forNodeCount(1);
  private KeyGroupOwners keyGroupOwners = KeyGroupOwners.EMPTY;
  private Catalog catalog = Catalog.EMPTY;
  private long catalogVersion;
  private long clusterId;
  private long entryCount;
  private long timeMillis;

  /** The version of the latest entry. Each entry is applied by the rules of its own version. */
  private int entryVersion = SequencerEntry.VERSION;

  private boolean isImportingDeadLetters;

  /** The greatest {@link Command.ReportInputDelay} of the current entry. */
  private long inputDelayMillis;

  /** The time of {@link #continueAsNewCluster} until the next entry, and otherwise 0. */
  private long resumeMillis;

  /** Returns 0 until the cluster is created. */
  public long getClusterId() {
    return clusterId;
  }

  /** Returns the number of entries applied, which is the same on all nodes in the same state. */
  public long getEntryCount() {
    return entryCount;
  }

  /** Returns the time of the latest entry. It never decreases. */
  public long getTimeMillis() {
    return timeMillis;
  }

  public long getExpiryMillis() {
    return expiry.getMillis();
  }

  /** Returns the number of events acknowledged in the cluster's life. */
  public long getEventCount() {
    return input.getEventCount();
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the number of catalog updates. */
  public long getCatalogVersion() {
    return catalogVersion;
  }

  /** See {@link Command.ApplyAtRevision}. */
  public long getRevision(String subject) {
    return revisionsBySubject.getOrDefault(subject, 0L);
  }

  /**
   * Returns whether input of an earlier release must still be aggregated, and the records that are
   * dead letters already have no marks yet. Meanwhile input is refused, and nothing may be
   * aggregated.
   */
  public boolean isImportingDeadLetters() {
    return isImportingDeadLetters;
  }

  public Membership getMembership() {
    return nodes.getMembership();
  }

  public KeyGroupOwners getKeyGroupOwners() {
    return keyGroupOwners;
  }

  /** Returns the key groups that a window gets if it has its first input now. */
  public KeyGroups getKeyGroups() {
    int partitionCount = settings.keyGroupCount();
    return new KeyGroups(partitionCount, Math.max(partitionCount, keyGroupOwners.getSlotCount()));
  }

  public FeatureLevels getFeatureLevels() {
    return featureLevels;
  }

  /** Returns whether a node of {@code release} can register. The first node always can. */
  public boolean admitsRelease(Release release) {
    return nodes.getLastIncarnation() == 0
        || release.supportsLevel(featureLevels.getCommittedLevel());
  }

  /**
   * Throws if the feature level is above those of {@code ownRelease}. That release may have applied
   * the latest entry by the wrong rules, so nothing of this state may be used, stored or sent.
   */
  public void checkLevelNotAbove(Release ownRelease) {
    int level = featureLevels.getCommittedLevel();
    if (level > ownRelease.maxLevel()) {
      throw new UnsupportedLevelException(ownRelease, level);
    }
  }

  public NodeTable getNodes() {
    return nodes;
  }

  public ChunkTable getChunks() {
    return chunks;
  }

  public WindowTable getWindows() {
    return windows;
  }

  public ResultIndex getResults() {
    return results;
  }

  public JarTable getJars() {
    return jars;
  }

  public Deduplication getDeduplication() {
    return deduplication;
  }

  public WaitingViews getWaitingViews() {
    return waitingViews;
  }

  public PoisonedRecords getPoisonedRecords() {
    return poisonedRecords;
  }

  public ImportedDeadLetters getImportedDeadLetters() {
    return importedDeadLetters;
  }

  public KeyValueStore getValues() {
    return values;
  }

  /** Returns whether a chunk may be deleted. That stays true, so a stale state is safe to ask. */
  public boolean isGarbage(long chunkId) {
    return !chunks.contains(chunkId) && nodes.isDecided(chunkId);
  }

  /**
   * Returns whether a live member has recently ingested input that a window still needs. Older
   * input can wait without a limit, as for a UDF, and other nodes can compute it from its replicas.
   */
  public boolean hasUnfinishedUnit(Member member) {
    long minEndMillis = entryVersion > 9 ? timeMillis - MAX_UNIT_WAIT_MILLIS : Long.MIN_VALUE;
    return member.isLive()
        && windows.getSlices().stream()
            .filter(slice -> slice.endMillis() >= minEndMillis)
            .anyMatch(slice -> slice.findUnit(member.incarnation()).isPresent());
  }

  /**
   * Returns whether a draining node holds no replica, no unfinished unit, and no running state that
   * no other node has loaded.
   */
  public boolean isRemovable(Member member) {
    return member.isDraining()
        && !hasUnfinishedUnit(member)
        && windows.getStateLogs().stream()
            .noneMatch(log -> log.getHolders().isSoleHolder(member.incarnation()))
        && !chunks.hasReplicaOn(member.nodeId());
  }

  /**
   * Makes this state, which no node is running, the first one of a cluster with {@code
   * newClusterId}. The numbers that the previous cluster may have issued later are skipped.
   *
   * @param nowMillis the wall time, by which the previous cluster has stopped
   */
  public void continueAsNewCluster(long newClusterId, long nowMillis) {
    clusterId = newClusterId;
    nodes.skipLostIds();
    resumeMillis = nowMillis;
  }

  /**
   * As {@link #continueAsNewCluster}, on other nodes. The replicas of the chunks depend only on the
   * number of {@code seeds}, so each seed can compute its share. Like any new cluster, it has the
   * highest feature level of this release.
   */
  public void startRestoredCluster(long newClusterId, Map<Integer, Address> seeds, long nowMillis) {
    for (Member old : getMembership().getMembers()) {
      deduplication.getMemory().removeNode(old.nodeId());
      featureLevels.removeNode(old.nodeId());
    }
    featureLevels.raiseLevel(Release.CURRENT.maxLevel());
    nodes.replaceMembers(seeds, nowMillis);
    chunks.assignReplicas(seeds.keySet().stream().sorted().toList());
    results.resetBudget(seeds.size());
    continueAsNewCluster(newClusterId, nowMillis);
  }

  /**
   * The previous cluster may have run until this entry, which is the first of the new one. Returns
   * the entry's time. Even with clocks that are behind, that is past every open slice and pane.
   */
  private long openGap(SequencerEntry entry) {
    long paneMillis = StageGraph.PANE_MILLIS;
    long endMillis = Math.max(entry.timeMillis(), (timeMillis / paneMillis + 1) * paneMillis);
    results.openGap(
        new LostHistory.Interval(timeMillis + 1, endMillis),
        Math.max(resumeMillis, endMillis),
        input.getEventCount(),
        viewId -> windows.findNextWindowStart(new OutputId.Rows(viewId)).orElseThrow());
    windows.applyLostHistory(entry.version());
    if (entry.version() > 9) {
      deduplication.recordRestore(catalog.nextId(), endMillis);
      results.getLostEvents().recordRestore(catalog, resumeMillis, endMillis);
    }
    resumeMillis = 0;
    return endMillis;
  }

  /** Applies an encoded entry to a copy of the state that nobody listens to. */
  public void applyEncoded(ByteBuffer entry) {
    apply(SequencerEntry.decode(entry), StateListener.NONE);
  }

  public void apply(SequencerEntry entry, StateListener listener) {
    entryCount++;
    long entryMillis = resumeMillis == 0 ? entry.timeMillis() : openGap(entry);
    if (entry.version() != entryVersion) {
      upgradeState(entry.version(), Math.max(timeMillis, entryMillis));
    }
    entryVersion = entry.version();
    if (entryVersion > 9) {
      results.findStream(ResultIndex.WINDOW_RECEIPTS).orElseThrow().recordReceiptViews();
    }
    WatermarkUpdater watermarks = new WatermarkUpdater(this);
    advanceTime(entryMillis);
    windows.slices.closeSlices(timeMillis);

    int membershipEpoch = getMembership().getEpoch();
    for (Proposal proposal : entry.proposals()) {
      long id = proposal.id();
      if (id == ProposalId.LEADER) {
        apply(proposal, listener);
      } else if (nodes
          .findLive(ProposalId.getIncarnation(id))
          .filter(live -> live.advance(id))
          .isPresent()) {
        listener.onProposalApplied(id, apply(proposal, listener));
      }
    }
    if (getMembership().getEpoch() != membershipEpoch) {
      windows.committer.releaseAbandonedChunks(nodes);
    }
    keyGroupOwners =
        entryVersion > 8
            ? keyGroupOwners.rebalance(settings.keyGroupCount(), getMembership())
            : KeyGroupOwners.EMPTY;
    windows.updatePlacements(keyGroupOwners, getMembership(), timeMillis);
    if (isReplayingVersion3()) {
      nodes.normalizeVersion3();
    } else {
      windows.committer.discardLostDeadLetters(this::isChunkLost);
    }
    watermarks.updateWatermarks(inputDelayMillis);
    inputDelayMillis = 0;
    windows.publisher.publishWindows(timeMillis, entryVersion, listener);
    if (entryVersion > 4) {
      results.updateBudget(settings, getMembership(), entryVersion);
    }
    chunks.releaseQueued(getMaxReleaseCount());
    chunks.expireHolds(timeMillis);
    waitingViews.update(nodes, timeMillis);
    jars.deleteUnused(timeMillis, this::listUsedFunctions);
    if (isReplayingVersion3()) {
      results.expireAsVersion3(settings, expiry.getMillis(), timeMillis);
    } else {
      results.expire(
          settings,
          getMembership(),
          expiry.getResultMillis(timeMillis),
          timeMillis,
          getMaxReleaseCount());
    }
    deduplication.expire(
        expiry.getMillis(),
        results.getTimeGaps(),
        id -> windows.findTable(id) != null,
        entryVersion);
    Iterator<Slice> slices = windows.getSlices().iterator();
    long oldestInputMillis =
        slices.hasNext() ? slices.next().startMillis() - 1_000 : Long.MAX_VALUE;
    poisonedRecords.removeBefore(oldestInputMillis);
    importedDeadLetters.removeBefore(oldestInputMillis);
  }

  /**
   * Runs before the first entry of {@code nextVersion}, whose time is {@code nextMillis}. A release
   * can reject other records than its predecessor, which matters for input that both process.
   */
  private void upgradeState(int nextVersion, long nextMillis) {
    boolean isUpgradeTo9 = entryVersion <= 8 && nextVersion > 8;
    if (isUpgradeTo9) {
      values.putWithoutLimit(UpgradedInput.createEntries(windows));
      deduplication.resetKeyHorizons(timeMillis);
    }
    if (entryVersion <= 5 && nextVersion > 7) {
      UnfinishedDeadLetters.markInput(windows, entryVersion, importedDeadLetters, timeMillis);
    }
    if (isReplayingVersion3() && nextVersion > 4) {
      isImportingDeadLetters = windows.migration.reopenDeadLetters();
    }
    if (isUpgradeTo9 || (entryVersion <= 5 && nextVersion > 5)) {
      for (FinalDeadLetters deadLetters : FinalDeadLetters.listGroups(windows)) {
        deadLetters.markInput(importedDeadLetters, nextMillis);
        isImportingDeadLetters |= !deadLetters.listChunkIds().isEmpty();
      }
    }
  }

  private boolean apply(Proposal proposal, StateListener listener) {
    return applyCommand(proposal.decodeCommand(entryVersion), listener);
  }

  private boolean applyCommand(Command decoded, StateListener listener) {
    return switch (decoded) {
      case Command.Initialize command -> initialize(command);
      case Command.Register command -> registerNode(command);
      case Command.SetFeatureLevel(int level) -> new LevelUpgrade(this).commitLevel(level);
      case Command.SkipLostIds() -> {
        nodes.skipLostIds();
        yield true;
      }
      case Command.Fence(int incarnation) -> nodes.fence(incarnation, timeMillis);
      case Command.SetRampStep command -> nodes.setRampStep(command);
      case Command.Report command -> nodes.report(command);
      case Command.Drain(int nodeId) -> nodes.drain(nodeId);
      case Command.Remove(int nodeId) -> removeNode(nodeId);
      case Command.Readmit(int nodeId) -> nodes.readmit(nodeId);
      case Command.CommitInput command -> input.commitInput(command, listener);
      case Command.CommitResult command ->
          command.chunk().filter(getMembership()::hasStaleReplica).isEmpty()
              && windows.committer.addResultChunk(command, nodes, timeMillis);
      case Command.MarkUnavailable(List<Long> chunkIds) -> {
        chunks.markUnavailable(chunkIds, timeMillis);
        yield true;
      }
      case Command.RemoveReplicas(int nodeId, List<Long> chunkIds) -> {
        chunkIds.forEach(chunkId -> chunks.removeReplica(chunkId, nodeId));
        yield true;
      }
      case Command.AbandonReplicas(int nodeId, List<Long> chunkIds) -> {
        chunkIds.forEach(chunkId -> chunks.abandonReplica(chunkId, nodeId, getMembership()));
        yield true;
      }
      case Command.AddReplica(long chunkId, int nodeId) ->
          chunks.addReplica(chunkId, nodeId, getMembership());
      case Command.UpdateCatalog command -> updateCatalog(command, listener);
      case Command.ApplyAtRevision command -> applyAtRevision(command, listener);
      case Command.MarkPoisonRecord command -> {
        poisonedRecords.add(command, timeMillis);
        yield true;
      }
      case Command.StoreJarChunk command ->
          !getMembership().hasStaleReplica(command.chunk()) && jars.addChunk(command, timeMillis);
      case Command.PutValues command -> values.putAll(command.values());
      case Command.PutValuesInEpoch command ->
          command.epoch() == getMembership().getEpoch() && values.putAll(command.values());
      case Command.SetHeapSize(int nodeId, long byteCount) -> {
        deduplication.getMemory().setHeapBytes(nodeId, byteCount);
        yield true;
      }
      case Command.PutSystemValues command -> {
        values.putWithoutLimit(command.values());
        yield true;
      }
      case Command.RestoreWindowVersion command ->
          windows.migration.restoreVersion(command, settings);
      case Command.ImportDeadLetters command -> {
        // A slower node may have read rows that were published after the import.
        if (isImportingDeadLetters) {
          importedDeadLetters.addRecords(command, timeMillis);
        }
        yield isImportingDeadLetters;
      }
      case Command.AppendDeadLetters command ->
          !getMembership().hasStaleReplica(command.chunk())
              && windows.migration.appendDeadLetters(command, timeMillis);
      case Command.FinishDeadLetterImport() -> {
        isImportingDeadLetters = false;
        yield true;
      }
      case Command.SkipWindows(int tableId) -> new LostInput(this).skipWindows(tableId);
      case Command.ReportLoadedState command -> {
        Optional<StateLog> log = windows.findStateLog(command.viewId());
        log.ifPresent(
            found -> found.getHolders().setLoadedRanges(command.incarnation(), command.ranges()));
        yield log.isPresent();
      }
      case Command.ReportEventTime(int tableId, long eventMillis) -> {
        windows.findWatermark(tableId).ifPresent(watermark -> watermark.addEventTime(eventMillis));
        yield true;
      }
      case Command.ReportSourceTimes(int tableId, Map<Long, Long> times) -> {
        windows
            .findWatermark(tableId)
            .ifPresent(watermark -> watermark.addSourceTimes(times, timeMillis));
        yield true;
      }
      case Command.ReportInputDelay(long delayMillis) -> {
        inputDelayMillis = Math.max(inputDelayMillis, delayMillis);
        yield true;
      }
      case Command.Barrier() -> true;
      case Command.StartBackup(long backupId) -> chunks.getHolds().startHold(backupId, timeMillis);
      case Command.RenewBackup(long backupId) -> chunks.getHolds().renewHold(backupId, timeMillis);
      case Command.EndBackup(long backupId) -> {
        chunks.getHolds().releaseHold(backupId);
        yield true;
      }
      case Command.ExtendArchive command ->
          !getMembership().hasStaleReplica(command.archive().chunk())
              && results.extendArchive(command);
      case Command.ArchiveResults command ->
          !getMembership().hasStaleReplica(command.chunk()) && results.archiveEntries(command);
      case Command.SetRetention command -> {
        if (entryVersion > 4
            && command.millis().filter(millis -> millis < settings.retentionMillis()).isPresent()) {
          expiry.setRetentionLowered(true);
        }
        settings = settings.withRetention(command);
        yield true;
      }
      case Command.SetDiskSize(int nodeId, long byteCount) -> {
        results.setDiskBytes(nodeId, byteCount);
        yield true;
      }
    };
  }

  private int getMaxReleaseCount() {
    return entryVersion > 8 ? MAX_RELEASED_CHUNKS_PER_ENTRY : Integer.MAX_VALUE;
  }

  int getEntryVersion() {
    return entryVersion;
  }

  /** Returns whether the current entry was written before an upgrade to entry version 4. */
  boolean isReplayingVersion3() {
    return entryVersion == 3;
  }

  /** Returns whether a committed chunk that is not deleted will never be readable again. */
  public boolean isChunkLost(long chunkId) {
    return entryVersion == 4
        ? chunks.mayBeLost(chunkId, getMembership())
        : chunks.isLost(
            chunkId,
            getMembership(),
            sinceMillis -> results.getTimeGaps().computeAgeMillis(sinceMillis, timeMillis));
  }

  private void advanceTime(long entryMillis) {
    if (expiry.advance(timeMillis, entryMillis) && entryVersion > 8) {
      results.addTimeGap(timeMillis, entryMillis);
    }
    timeMillis = Math.max(timeMillis, entryMillis);
  }

  private boolean initialize(Command.Initialize command) {
    if (clusterId != 0) {
      return false;
    }
    clusterId = command.clusterId();
    settings = command.settings();
    nodes.addSeeds(command.seeds(), timeMillis);
    return true;
  }

  private boolean registerNode(Command.Register command) {
    boolean isFirstNode = nodes.getLastIncarnation() == 0;
    boolean isRegistered =
        clusterId != 0
            && admitsRelease(command.release())
            && nodes.register(command, timeMillis, entryVersion);
    if (isRegistered) {
      chunks.revokeMarks(command.nodeId());
      if (entryVersion > 8) {
        featureLevels.addNode(command.nodeId(), command.release(), isFirstNode);
      }
    }
    return isRegistered;
  }

  private boolean removeNode(int nodeId) {
    Optional<Member> member = getMembership().findByNodeId(nodeId).filter(this::isRemovable);
    member.ifPresent(drained -> nodes.remove(drained, !isReplayingVersion3()));
    member.ifPresent(_ -> deduplication.getMemory().removeNode(nodeId));
    member.ifPresent(_ -> featureLevels.removeNode(nodeId));
    return member.isPresent();
  }

  private Stream<FunctionDefinition> listUsedFunctions() {
    return Stream.concat(
        catalog.functions().stream(),
        windows.listUnfinishedViews().flatMap(ViewDefinition::listFunctions));
  }

  /** Returns why {@code next} cannot replace the catalog. */
  public Optional<String> findCatalogRefusalReason(Catalog next) {
    return windows
        .lifecycle
        .findEventTimeRefusalReason(catalog, next)
        .or(() -> planSwitch(next).findRefusalReason());
  }

  private CatalogSwitch planSwitch(Catalog next) {
    return windows.lifecycle.planSwitch(catalog, next, settings, timeMillis, entryVersion);
  }

  private boolean updateCatalog(Command.UpdateCatalog command, StateListener listener) {
    if (command.expectedVersion() != catalogVersion) {
      return false;
    }
    Catalog next = command.change().applyTo(catalog);
    if (!next.functions().stream().allMatch(jars::containsJarsOf)
        || findCatalogRefusalReason(next).isPresent()) {
      return false;
    }
    values.putWithoutLimit(command.values());
    planSwitch(next).apply();
    catalogVersion++;
    Catalog previous = catalog;
    catalog = next;
    windows.lifecycle.applyCatalog(catalog, settings, timeMillis, entryVersion, listener);
    chunks.releaseQueued(getMaxReleaseCount());
    if (entryVersion >= 5) {
      InputPlans.recordChanges(this, previous);
    }
    return true;
  }

  private boolean applyAtRevision(Command.ApplyAtRevision command, StateListener listener) {
    if (command.expectedRevision() != getRevision(command.subject())) {
      return false;
    }
    for (Command inner : command.commands()) {
      if (!applyCommand(inner, listener)) {
        return false;
      }
    }
    revisionsBySubject.put(command.subject(), command.expectedRevision() + 1);
    return true;
  }

  public ByteBuffer encodeSnapshot() {
    int version = Format.SEQUENCER_SNAPSHOT.getVersion(featureLevels.getCommittedLevel());
    WireWriter writer = new WireWriter(1 << 12).writeByte(version);
    writer.setVersion(version - 1).writeByte(entryVersion).writeLong(clusterId);
    writer.writeVarLong(entryCount).writeVarLong(timeMillis).writeVarLong(input.getEventCount());
    expiry.writeTimes(writer);
    writer.writeVarLong(catalogVersion);
    settings.writeTo(writer);
    catalog.writeTo(writer);
    nodes.writeTo(writer);
    featureLevels.writeTo(writer);
    keyGroupOwners.writeTo(writer);
    chunks.writeTo(writer);
    jars.writeTo(writer);
    results.writeTo(writer);
    windows.writeTo(writer, catalog);
    deduplication.writeTo(writer);
    poisonedRecords.writeTo(writer);
    waitingViews.writeTo(writer);
    importedDeadLetters.writeTo(writer);
    values.writeTo(writer);
    writer.writeBoolean(isImportingDeadLetters);
    writer.writeBoolean(expiry.isRetentionLowered()).writeVarInt(revisionsBySubject.size());
    revisionsBySubject.forEach(
        (subject, revision) -> writer.writeString(subject).writeVarLong(revision));
    writer.writeVarLong(resumeMillis);
    return writer.toBuffer();
  }

  public static SequencerState decodeSnapshot(ByteBuffer snapshot) {
    WireReader reader = new WireReader(snapshot);
    int version = Format.SEQUENCER_SNAPSHOT.readVersion(reader);
    // Snapshots and entries share their encodings, so decoders see the matching entry version.
    return reader.readWithVersion(version - 1, SequencerState::readFrom);
  }

  private static SequencerState readFrom(WireReader reader) {
    SequencerState state = new SequencerState();
    state.entryVersion = reader.getVersion() == 3 ? 3 : reader.readByte();
    state.clusterId = reader.readLong();
    state.entryCount = reader.readVarLong();
    state.timeMillis = reader.readVarLong();
    state.input.restoreEventCount(reader.readVarLong());
    state.expiry.restoreTimes(reader);
    state.catalogVersion = reader.readVarLong();
    state.settings = ClusterSettings.readFrom(reader);
    state.catalog = Catalog.readFrom(reader);
    state.nodes.restore(reader);
    if (reader.getVersion() > 8) {
      state.featureLevels.restore(reader);
      state.keyGroupOwners =
          KeyGroupOwners.readFrom(reader, state.settings.keyGroupCount(), state.getMembership());
    }
    state.chunks.restore(reader);
    state.jars.restore(reader);
    state.results.restore(reader);
    state.windows.restore(reader, state.catalog, state.timeMillis);
    state.deduplication.restore(reader);
    state.poisonedRecords.restore(reader);
    if (reader.getVersion() > 8) {
      state.waitingViews.restore(reader);
    }
    if (reader.getVersion() > 5) {
      state.importedDeadLetters.restore(reader);
    }
    state.values.putWithoutLimit(FieldCodecs.readEntries(reader));
    if (reader.getVersion() > 4) {
      state.isImportingDeadLetters = reader.readBoolean();
      state.expiry.setRetentionLowered(reader.readBoolean());
      for (int count = reader.readCount(); count > 0; count--) {
        state.revisionsBySubject.put(reader.readString(), reader.readVarLong());
      }
    }
    state.resumeMillis = reader.getVersion() > 8 ? reader.readVarLong() : 0;
    return state;
  }
}
