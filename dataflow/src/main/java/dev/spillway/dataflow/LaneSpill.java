package dev.spillway.dataflow;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.log.ScratchFiles;
import dev.spillway.log.ScratchFiles.Extent;
import dev.spillway.log.state.PendingWindow;
import dev.spillway.log.state.Slice;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps recomputed lanes on disk, in one file per slice, so that a merge that takes them late does
 * not cause another recomputation. A file is dropped after any error, and while the disk is full,
 * because results need the space.
 */
final class LaneSpill {
  private static final Logger LOG = LoggerFactory.getLogger(LaneSpill.class);

  /** The answer to one pull ends with the contribution that reaches this size. */
  private static final int MAX_ANSWER_BYTES = 4 << 20;

  /** Past this, lanes are not stored, so that a slow disk delays no task. */
  private static final int MAX_UNWRITTEN_BYTES = 16 << 20;

  private final NodeContext context;
  private final ScratchFiles scratchFiles;
  private final ComputeQueue.Sequence diskWork;
  private final Map<SliceId, SliceFile> files = new HashMap<>();

  /** The nodes whose pull is being read. A slow disk must not accumulate their retries. */
  private final Set<Integer> requesterIds = new HashSet<>();

  private long createdFileCount;
  private long unwrittenBytes;

  private record LaneId(String fileName, Source lane) {}

  private record SliceId(int tableId, long startMillis) {
    SliceId(Slice slice) {
      this(slice.tableId(), slice.startMillis());
    }
  }

  /** Holds each lane's contributions, followed by their index. */
  private static final class SliceFile {
    final String name;
    final Set<Source> lanes = new HashSet<>();

    /** Used by {@link LaneSpill#diskWork} only. */
    final Map<Source, Extent> indexes = new HashMap<>();

    volatile boolean hasFailed;

    SliceFile(String name) {
      this.name = name;
    }

    void recordFailure(IOException cause) {
      hasFailed = true;
      LOG.warn("The lanes of spill file {} will be recomputed: {}", name, cause.toString());
    }
  }

  private record IndexEntry(MergeTarget target, Extent extent) {
    static IndexEntry readFrom(WireReader reader) {
      return new IndexEntry(
          MergeTarget.readFrom(reader), new Extent(reader.readVarLong(), reader.readVarInt()));
    }

    void writeTo(WireWriter writer) {
      target.writeTo(writer);
      writer.writeVarLong(extent.position()).writeVarInt(extent.length());
    }
  }

  /** Deletes the files of earlier incarnations. */
  LaneSpill(NodeContext context) {
    this.context = context;
    Dataflow.Environment environment = context.environment();
    scratchFiles = new ScratchFiles(environment.spillDisk());
    diskWork =
        context.computeQueue().createSequence(environment.spillThread(), () -> TableSize.EMPTY);
    deleteUnusedFiles();
  }

  /** Stores the contributions of one lane to all pending targets. */
  void write(Slice slice, Source lane, List<Contribution> contributions) {
    if (unwrittenBytes > MAX_UNWRITTEN_BYTES || context.environment().log().isDiskFull()) {
      return;
    }
    SliceFile file =
        files.computeIfAbsent(
            new SliceId(slice),
            _ -> new SliceFile(context.incarnation() + "-" + createdFileCount++));
    file.lanes.add(lane);
    long byteCount = Contribution.sumRowBytes(contributions);
    context.metrics().spilledBytes.inc(byteCount);
    unwrittenBytes += byteCount;
    diskWork.submit(
        /* maxInlineBytes= */ 0,
        () -> {
          writeLane(file, lane, contributions);
          return byteCount;
        },
        writtenBytes -> unwrittenBytes -= writtenBytes);
  }

  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  boolean contains(ContributionId id) {
    return findFile(id).isPresent();
  }

  /**
   * Passes the most urgent of {@code ids} that are stored to {@code callback}, on the main loop.
   */
  void read(int requesterId, List<ContributionId> ids, Consumer<List<Contribution>> callback) {
    Map<ContributionId, SliceFile> filesById = new LinkedHashMap<>();
    ids.stream()
        .filter(this::contains)
        .sorted(Comparator.comparingLong(this::getWindowEndMillis))
        .forEachOrdered(id -> filesById.put(id, findFile(id).orElseThrow()));
    if (filesById.isEmpty() || !requesterIds.add(requesterId)) {
      return;
    }
    diskWork.submit(
        /* maxInlineBytes= */ 0,
        () -> readContributions(filesById),
        contributions -> {
          requesterIds.remove(requesterId);

          callback.accept(contributions);
        });
  }

  private long getWindowEndMillis(ContributionId id) {
    return Objects.requireNonNull(context.getAssignment().findPendingWindow(id.target()))
        .endMillis();
  }

  void removeUnneededFiles() {
    if (files.isEmpty()) {
      return;
    }
    boolean isDiskFull = context.environment().log().isDiskFull();
    Set<SliceId> pendingIds =
        context.getState().getWindows().getSlices().stream()
            .map(SliceId::new)
            .collect(Collectors.toSet());
    if (files
        .entrySet()
        .removeIf(
            entry ->
                isDiskFull || entry.getValue().hasFailed || !pendingIds.contains(entry.getKey()))) {
      deleteUnusedFiles();
    }
  }

  private Optional<SliceFile> findFile(ContributionId id) {
    PendingWindow window = context.getAssignment().findPendingWindow(id.target());
    if (window == null || !(id.source() instanceof Source.UnitPart part)) {
      return Optional.empty();
    }
    SliceId sliceId = new SliceId(window.getSlices().getFirst().tableId(), part.sliceStartMillis());
    return Optional.ofNullable(files.get(sliceId)).filter(file -> file.lanes.contains(part));
  }

  private void deleteUnusedFiles() {
    Set<String> usedNames =
        files.values().stream().map(file -> file.name).collect(Collectors.toSet());
    diskWork.execute(
        () -> {
          try {
            scratchFiles.deleteFilesExcept(usedNames);
          } catch (IOException e) {
            LOG.warn("Cannot delete unused spill files: {}", e.toString());
          }
        });
  }

  private void writeLane(SliceFile file, Source lane, List<Contribution> contributions) {
    try {
      List<IndexEntry> index = new ArrayList<>();
      for (Contribution contribution : contributions) {
        Extent extent =
            scratchFiles.append(file.name, contribution.encodeHeader(), contribution.rows());
        index.add(new IndexEntry(contribution.id().target(), extent));
      }
      ByteBuffer indexBytes = new WireWriter().writeList(index, IndexEntry::writeTo).toBuffer();
      file.indexes.put(lane, scratchFiles.append(file.name, indexBytes));
    } catch (IOException e) {
      file.recordFailure(e);
    }
  }

  private List<Contribution> readContributions(Map<ContributionId, SliceFile> filesById) {
    List<Contribution> contributions = new ArrayList<>();
    Map<LaneId, List<IndexEntry>> indexes = new HashMap<>();
    long byteCount = 0;
    for (Map.Entry<ContributionId, SliceFile> entry : filesById.entrySet()) {
      SliceFile file = entry.getValue();
      try {
        if (byteCount < MAX_ANSWER_BYTES && !file.hasFailed) {
          contributions.add(readContribution(file, entry.getKey(), indexes));
          byteCount += contributions.getLast().rows().remaining();
        }
      } catch (IOException e) {
        file.recordFailure(e);
      }
    }
    return contributions;
  }

  private Contribution readContribution(
      SliceFile file, ContributionId id, Map<LaneId, List<IndexEntry>> indexes) throws IOException {
    LaneId laneId = new LaneId(file.name, id.source());
    List<IndexEntry> index = indexes.get(laneId);
    if (index == null) {
      Extent indexExtent = Objects.requireNonNull(file.indexes.get(id.source()));
      index =
          new WireReader(scratchFiles.read(file.name, indexExtent)).readList(IndexEntry::readFrom);
      indexes.put(laneId, index);
    }
    Extent extent =
        index.stream()
            .filter(entry -> entry.target.equals(id.target()))
            .findAny()
            .orElseThrow(() -> new IOException("the index lacks " + id))
            .extent();
    return Contribution.readFrom(new WireReader(scratchFiles.read(file.name, extent)));
  }
}
