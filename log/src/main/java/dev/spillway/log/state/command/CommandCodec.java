package dev.spillway.log.state.command;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.PlanEncoding;
import dev.spillway.engine.plan.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The encoding of {@link Command}: a tag and the fields. Its version is the enclosing entry's. */
public final class CommandCodec {
  static final int COMMIT_RESULT_TAG = 8;

  private CommandCodec() {}

  public static void write(Command command, WireWriter writer) {
    switch (command) {
      case Command.Initialize(long clusterId, ClusterSettings settings, List<Member> seeds) -> {
        settings.writeTo(writer.writeByte(1).writeLong(clusterId));
        writer.writeList(seeds, Member::writeTo);
      }
      case Command.Register register -> {
        writer.writeByte(120).writeVarInt(register.nodeId());
        writer.writeLong(register.token()).writeVarInt(register.previousIncarnation());
        register.addresses().writeTo(writer);
        register.release().writeTo(writer.writeBoolean(register.isClusterCold()));
      }
      case Command.SetFeatureLevel(int level) -> writer.writeByte(121).writeVarInt(level);
      case Command.SkipLostIds() -> writer.writeByte(90);
      case Command.Fence(int incarnation) -> writer.writeByte(3).writeVarInt(incarnation);
      case Command.Report(int incarnation, NodeReport report, boolean isDiskFull) -> {
        report.writeTo(writer.writeByte(4).writeVarInt(incarnation));
        writer.writeBoolean(isDiskFull);
      }
      case Command.SetRampStep(int incarnation, int step) ->
          writer.writeByte(45).writeVarInt(incarnation).writeVarInt(step);
      case Command.SkipWindows(int tableId) -> writer.writeByte(73).writeVarInt(tableId);
      case Command.Drain(int nodeId) -> writer.writeByte(5).writeVarInt(nodeId);
      case Command.Remove(int nodeId) -> writer.writeByte(6).writeVarInt(nodeId);
      case Command.CommitInput(
              ChunkDescriptor chunk,
              List<BatchDescriptor> batches,
              long catalogVersion) -> {
        chunk.writeTo(writer.writeByte(7));
        writer.writeList(batches, BatchDescriptor::writeTo).writeVarLong(catalogVersion);
        batches.forEach(batch -> writer.writeBoolean(batch.isPathChange()));
      }
      case Command.CommitResult(ResultHeader header, Optional<ChunkDescriptor> chunk) -> {
        header.writeTo(writer.writeByte(COMMIT_RESULT_TAG));
        writer.writeOptional(chunk, ChunkDescriptor::writeTo);
      }
      case Command.MarkUnavailable(List<Long> chunkIds) ->
          writer.writeByte(70).writeList(chunkIds, (id, target) -> target.writeVarLong(id));
      case Command.AbandonReplicas(int nodeId, List<Long> chunkIds) ->
          writer
              .writeByte(77)
              .writeVarInt(nodeId)
              .writeList(chunkIds, (id, target) -> target.writeVarLong(id));
      case Command.RemoveReplicas(int nodeId, List<Long> chunkIds) ->
          writer
              .writeByte(72)
              .writeVarInt(nodeId)
              .writeList(chunkIds, (id, target) -> target.writeVarLong(id));
      case Command.AddReplica(long chunkId, int nodeId) ->
          writer.writeByte(9).writeVarLong(chunkId).writeVarInt(nodeId);
      case Command.UpdateCatalog update -> {
        update.change().writeTo(writer.writeByte(80).writeVarLong(update.expectedVersion()));
        FieldCodecs.writeEntries(update.values(), writer);
      }
      case Command.ApplyAtRevision(String subject, long revision, List<Command> commands) -> {
        writer.writeByte(81).writeString(subject).writeVarLong(revision);
        writer.writeList(commands, CommandCodec::write);
      }
      case Command.MarkPoisonRecord(
              int tableId,
              int partition,
              long offset,
              String reason,
              List<Integer> outputIds) -> {
        writer.writeByte(50).writeVarInt(tableId).writeVarInt(partition);
        writer.writeVarLong(offset).writeString(reason);
        writer.writeList(outputIds, (id, target) -> target.writeInt(id));
      }
      case Command.StoreJarChunk(String hash, int index, int count, ChunkDescriptor chunk) ->
          chunk.writeTo(
              writer.writeByte(30).writeString(hash).writeVarInt(index).writeVarInt(count));
      case Command.PutValues(Map<String, String> values) ->
          FieldCodecs.writeEntries(values, writer.writeByte(12));
      case Command.PutValuesInEpoch(int epoch, Map<String, String> values) ->
          FieldCodecs.writeEntries(values, writer.writeByte(60).writeVarInt(epoch));
      case Command.SetHeapSize(int nodeId, long byteCount) ->
          writer.writeByte(62).writeVarInt(nodeId).writeVarLong(byteCount);
      case Command.PutSystemValues(Map<String, String> values) ->
          FieldCodecs.writeEntries(values, writer.writeByte(82));
      case Command.RestoreWindowVersion(ViewDefinition view, long start, long inputEnd) -> {
        view.writeTo(writer.writeByte(83).writeByte(PlanEncoding.VERSION));
        writer.writeVarLong(start).writeVarLong(inputEnd);
      }
      case Command.ImportDeadLetters records -> {
        writer.writeByte(85).writeVarInt(records.tableId()).writeVarInt(records.partition());
        writer
            .writeInt(records.outputId())
            .writeList(
                records.runs(),
                (run, target) -> target.writeVarLong(run.firstOffset()).writeVarInt(run.count()));
      }
      case Command.AppendDeadLetters rows -> {
        writer.writeByte(86).writeVarInt(rows.tableId()).writeVarInt(rows.rowCount());
        rows.chunk().writeTo(writer.writeVarLong(rows.recordCount()));
      }
      case Command.FinishDeadLetterImport() -> writer.writeByte(84);
      case Command.StartBackup(long backupId) -> writer.writeByte(110).writeLong(backupId);
      case Command.RenewBackup(long backupId) -> writer.writeByte(111).writeLong(backupId);
      case Command.EndBackup(long backupId) -> writer.writeByte(112).writeLong(backupId);
      case Command.ReportLoadedState report ->
          FieldCodecs.writeRanges(
              report.ranges(),
              writer.writeByte(100).writeVarInt(report.incarnation()).writeVarInt(report.viewId()));
      case Command.ReportEventTime(int tableId, long timeMillis) ->
          writer.writeByte(104).writeVarInt(tableId).writeVarLong(timeMillis);
      case Command.ReportInputDelay(long delayMillis) ->
          writer.writeByte(106).writeVarLong(delayMillis);
      case Command.ReportSourceTimes(int tableId, Map<Long, Long> times) ->
          writer
              .writeByte(105)
              .writeVarInt(tableId)
              .writeList(
                  times.entrySet(),
                  (entry, target) ->
                      target.writeLong(entry.getKey()).writeVarLong(entry.getValue()));
      case Command.Barrier() -> writer.writeByte(13);
      case Command.ArchiveResults archive -> {
        writer
            .writeByte(archive.isLinked() ? 74 : 20)
            .writeVarInt(archive.streamId())
            .writeVarInt(archive.historyId());
        archive
            .chunk()
            .writeTo(
                writer.writeVarLong(archive.firstEntryKey()).writeVarInt(archive.entryCount()));
      }
      case Command.ExtendArchive(long previousChunkId, Command.ArchiveResults archive) ->
          write(archive, writer.writeByte(71).writeVarLong(previousChunkId));
      case Command.SetRetention(Optional<Long> millis, Optional<Long> bytes) ->
          writer
              .writeByte(21)
              .writeOptional(millis, (value, target) -> target.writeVarLong(value))
              .writeOptional(bytes, (value, target) -> target.writeVarLong(value));
      case Command.Readmit(int nodeId) -> writer.writeByte(23).writeVarInt(nodeId);
      case Command.SetDiskSize(int nodeId, long byteCount) ->
          writer.writeByte(22).writeVarInt(nodeId).writeVarLong(byteCount);
    }
  }

  public static Command read(WireReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 1 ->
          new Command.Initialize(
              reader.readLong(),
              ClusterSettings.readFrom(reader),
              reader.readList(Member::readFrom));
      case 2, 61 ->
          new Command.Register(
              reader.readVarInt(),
              reader.readLong(),
              reader.readVarInt(),
              NodeAddresses.readFrom(reader),
              tag == 61,
              Release.WITHOUT_LEVELS);
      case 120 ->
          new Command.Register(
              reader.readVarInt(),
              reader.readLong(),
              reader.readVarInt(),
              NodeAddresses.readFrom(reader),
              reader.readBoolean(),
              Release.readFrom(reader));
      case 121 -> new Command.SetFeatureLevel(reader.readVarInt());
      case 90 -> new Command.SkipLostIds();
      case 3 -> new Command.Fence(reader.readVarInt());
      case 4 ->
          new Command.Report(
              reader.readVarInt(), NodeReport.readFrom(reader), reader.readBoolean());
      case 5 -> new Command.Drain(reader.readVarInt());
      case 6 -> new Command.Remove(reader.readVarInt());
      case 7 -> readCommitInput(reader);
      case COMMIT_RESULT_TAG ->
          new Command.CommitResult(
              ResultHeader.readFrom(reader), reader.readOptional(ChunkDescriptor::readFrom));
      case 73 -> new Command.SkipWindows(reader.readVarInt());
      case 70 -> new Command.MarkUnavailable(reader.readList(WireReader::readVarLong));
      case 77 ->
          new Command.AbandonReplicas(
              reader.readVarInt(), reader.readList(WireReader::readVarLong));
      case 72 ->
          new Command.RemoveReplicas(reader.readVarInt(), reader.readList(WireReader::readVarLong));
      case 9 -> new Command.AddReplica(reader.readVarLong(), reader.readVarInt());
      case 10 -> new Command.UpdateCatalog(reader.readVarLong(), Catalog.readFrom(reader));
      case 80 ->
          new Command.UpdateCatalog(
              reader.readVarLong(),
              CatalogChange.readFrom(reader),
              FieldCodecs.readEntries(reader));
      case 81 ->
          new Command.ApplyAtRevision(
              reader.readString(), reader.readVarLong(), reader.readList(CommandCodec::read));
      case 82 -> new Command.PutSystemValues(FieldCodecs.readEntries(reader));
      case 83 ->
          new Command.RestoreWindowVersion(
              PlanEncoding.readVersioned(reader, ViewDefinition::readFrom),
              reader.readVarLong(),
              reader.readVarLong());
      case 85 ->
          new Command.ImportDeadLetters(
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readInt(),
              reader.readList(
                  input -> new Command.OffsetRun(input.readVarLong(), input.readVarInt())));
      case 86 ->
          new Command.AppendDeadLetters(
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readVarLong(),
              ChunkDescriptor.readFrom(reader));
      case 84 -> new Command.FinishDeadLetterImport();
      case 11 -> {
        // Up to entry version 3, a mark applied to all views.
        int tableId = reader.readVarInt();
        yield new Command.MarkPoisonRecord(
            tableId,
            reader.readVarInt(),
            reader.readVarLong(),
            reader.readString(),
            List.of(OutputId.encodeDeadLetters(tableId)));
      }
      case 50 ->
          new Command.MarkPoisonRecord(
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readString(),
              reader.readList(WireReader::readInt));
      case 30 ->
          new Command.StoreJarChunk(
              reader.readString(),
              reader.readVarInt(),
              reader.readVarInt(),
              ChunkDescriptor.readFrom(reader));
      case 12 -> new Command.PutValues(FieldCodecs.readEntries(reader));
      case 60 -> new Command.PutValuesInEpoch(reader.readVarInt(), FieldCodecs.readEntries(reader));
      case 62 -> new Command.SetHeapSize(reader.readVarInt(), reader.readVarLong());
      case 110 -> new Command.StartBackup(reader.readLong());
      case 111 -> new Command.RenewBackup(reader.readLong());
      case 112 -> new Command.EndBackup(reader.readLong());
      case 100 ->
          new Command.ReportLoadedState(
              reader.readVarInt(), reader.readVarInt(), FieldCodecs.readRanges(reader));
      case 104 -> new Command.ReportEventTime(reader.readVarInt(), reader.readVarLong());
      case 106 -> new Command.ReportInputDelay(reader.readVarLong());
      case 105 ->
          new Command.ReportSourceTimes(
              reader.readVarInt(),
              reader.readList(input -> Map.entry(input.readLong(), input.readVarLong())).stream()
                  .collect(
                      Collectors.toMap(
                          Map.Entry::getKey, Map.Entry::getValue, Math::max, TreeMap::new)));
      case 13 -> new Command.Barrier();
      case 20, 74 ->
          new Command.ArchiveResults(
              reader.readVarInt(),
              reader.readVarInt(),
              reader.readVarLong(),
              reader.readVarInt(),
              ChunkDescriptor.readFrom(reader),
              tag == 74);
      case 71 ->
          new Command.ExtendArchive(reader.readVarLong(), (Command.ArchiveResults) read(reader));
      case 21 ->
          new Command.SetRetention(
              reader.readOptional(WireReader::readVarLong),
              reader.readOptional(WireReader::readVarLong));
      case 22 -> new Command.SetDiskSize(reader.readVarInt(), reader.readVarLong());
      case 45 -> new Command.SetRampStep(reader.readVarInt(), reader.readVarInt());
      case 23 -> new Command.Readmit(reader.readVarInt());
      default -> throw new FormatException("unknown sequencer command " + tag);
    };
  }

  /** Entry versions 5 and 9 each append a field, so the encoding of version 4 is a prefix. */
  private static Command.CommitInput readCommitInput(WireReader reader) {
    ChunkDescriptor chunk = ChunkDescriptor.readFrom(reader);
    List<BatchDescriptor> batches = new ArrayList<>(reader.readList(BatchDescriptor::readFrom));
    long catalogVersion = reader.getVersion() < 5 ? Long.MAX_VALUE : reader.readVarLong();
    if (reader.getVersion() > 8) {
      batches.replaceAll(batch -> reader.readBoolean() ? batch.toPathChange() : batch);
    }
    return new Command.CommitInput(chunk, batches, catalogVersion);
  }
}
