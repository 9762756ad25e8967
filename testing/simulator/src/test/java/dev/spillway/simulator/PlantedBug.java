package dev.spillway.simulator;

import dev.spillway.simulator.cluster.Scenario;
import dev.spillway.simulator.cluster.Schema;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;

/** A defect that {@link MutatingClassLoader} writes into the bytecode of one production method. */
enum PlantedBug {
  /** Chunks count as durable without an fsync. */
  ACKNOWLEDGEMENT_BEFORE_FSYNC(
      "log.storage.SegmentLog",
      "writeAndSync",
      replaceCall("sync", CodeBuilder::pop),
      "DurableAcknowledgement"),

  /** The sequencer forgets which batches it has stored. */
  NO_DEDUPLICATION(
      "log.state.producer.ProducerHistory",
      "classifyBatch",
      prepend(code -> code.aconst_null().areturn()),
      "SingleCommit: .* committed twice"),

  /** A feature level is committed whatever the members support. */
  LEVEL_COMMITTED_UNCHECKED(
      "log.state.LevelUpgrade",
      "commitLevel",
      appendToCall("isEmpty", code -> code.pop().iconst_1()),
      "PinnedLevels: .* live without",
      Scenario.FIRST_UPGRADE_SEED),
  /** The router takes the partials of both attempts at a hedged task. */
  PARTIAL_ACCEPTED_TWICE(
      "dataflow.routing.task.TaskTracker",
      "cover",
      appendToCall("remove", code -> code.pop().iconst_1()),
      "ExactResults"),

  /** An owner merges a contribution that it already has. */
  CONTRIBUTION_ACCEPTED_TWICE(
      "dataflow.merge.SourceTracker",
      "isMissing",
      prepend(code -> code.iconst_1().ireturn()),
      "records, but its manifest has"),

  /** Windows are published 50 ms before their end. */
  WINDOW_CLOSED_EARLY(
      "log.state.WindowPublisher",
      "publishWindows",
      prependToCall("getWindowStart", code -> code.loadConstant(50L).ladd()),
      "ExactResults|OrderedWindows"),

  /** Virtual groups are dealt to the key groups in turn, whatever their partitions. */
  KEY_CHANGES_PARTITION(
      "engine.plan.KeyGroups",
      "getKeyGroup",
      prepend(PlantedBug::returnModulusOfCount),
      "OrderedWindows: the key of"),

  /** Every decided chunk is garbage, whether or not a window still needs it. */
  INPUT_DELETED_EARLY(
      "log.state.SequencerState",
      "isGarbage",
      replaceCall("contains", code -> code.pop2().pop().iconst_0()),
      "RetainedInput"),

  /** A window has no panes, so a fault discards all its aggregation. */
  NO_PANES(
      "log.state.window.ViewWindow",
      "getOrCreateInterval",
      prepend(code -> code.aload(0).areturn()),
      "KeptProgress"),

  /** Panes are merged only when their window ends. */
  PANES_COMMITTED_LATE(
      "dataflow.merge.GroupMerge",
      "applyState",
      prependToCall("isClosed", PlantedBug::replaceIntervalByWindow),
      "KeptProgress: a long view has not committed"),

  /** A pane's result is released together with its input. */
  PANE_DELETED_EARLY(
      "log.state.IntervalCommitter",
      "addResultChunk",
      redirectCall("releaseSlices", "discard"),
      "RetainedInput: pane"),

  /** A long view retains the input of its committed panes. */
  INPUT_RETAINED_AFTER_PANE(
      "log.state.IntervalCommitter",
      "addResultChunk",
      replaceCall("releaseSlices", CodeBuilder::pop2),
      "IsolatedViews"),

  /** Each table is charged with the keys and memory of the table with many keys. */
  SHARED_TABLE_LIMITS(
      "dataflow.memory.MemoryUsage",
      "getTableUsage",
      prepend(code -> code.loadConstant(Schema.TABLE_ID).istore(1)),
      "IsolatedRefusal"),

  /** Work before a commit counts although its chunk has arrived in the next second. */
  SPECULATION_JOINS_EARLIER_VERSION(
      "dataflow.combine.SpeculativeJob",
      "matches",
      appendToCall("occursIn", code -> code.pop().iconst_0()),
      "ExactResults: .* of surcharged",
      Scenario.FIRST_JOINED_EVENTS_SEED),

  /** A replica answers that its chunk lacks each requested key. */
  EXCERPT_LACKS_ROWS(
      "dataflow.table.ChunkExcerpt",
      "create",
      appendToCall(
          "findChange",
          code ->
              code.pop()
                  .invokestatic(
                      ClassDesc.of("java.util.Optional"),
                      "empty",
                      MethodTypeDesc.of(ClassDesc.of("java.util.Optional")))),
      "CurrentRows|ExactResults",
      Scenario.FIRST_KEYED_TABLE_SEED),

  /** A restarted voter resumes without hearing from enough other disks. */
  STALE_VOTER(
      "log.consensus.LogComparison",
      "isSufficient",
      prepend(code -> code.iconst_1().ireturn()),
      "NoStaleState"),
  /** A step closes while slices with an earlier watermark can still add to it. */
  STEP_CLOSED_BEFORE_ITS_INPUT(
      "log.state.window.CollectedLog",
      "getPendingWatermark",
      prepend(code -> code.loadConstant(Long.MAX_VALUE).lreturn()),
      "EventTimeResults",
      Scenario.FIRST_EVENT_TIME_SEED),
  /** Executors do not get the watermark, so a late event is in no window and is no dead letter. */
  LATE_EVENT_ACCEPTED(
      "engine.StepAssigner",
      "startTask",
      prepend(code -> code.lconst_0().lstore(1)),
      "EventTimeResults",
      Scenario.FIRST_EVENT_TIME_SEED),
  /** The watermark follows an event from the future, instead of the arrival time. */
  FUTURE_EVENT_CLOSES_STEPS(
      "log.state.input.Watermark",
      "getGreatestUntil",
      prependToCall("min", code -> code.pop2().loadConstant(Long.MAX_VALUE)),
      "EventTimeResults",
      Scenario.FIRST_EVENT_TIME_SEED),
  /** The watermark does not wait for the events that a fault has delayed. */
  DISRUPTION_IGNORED(
      "log.state.input.ProducerBacklog",
      "addDisruption",
      prepend(CodeBuilder::return_),
      "EventTimeResults: .* late event",
      Scenario.FIRST_EVENT_TIME_SEED),
  /** A new or replaced view ignores the times of the events that arrived before it. */
  START_BEFORE_EARLIER_EVENTS(
      "log.state.input.Watermark",
      "getInputBoundMillis",
      prepend(code -> code.lconst_0().lreturn()),
      "EventTimeResults",
      Scenario.FIRST_EVENT_TIME_SEED);

  final String className;
  final String methodName;

  /** Matches the failure that must expose the defect. */
  final String expectedFailurePattern;

  @SuppressWarnings("ImmutableEnumChecker") // The transforms have no state.
  final CodeTransform transform;

  /** The first of the seeds whose schema can expose the defect. */
  final long firstSeed;

  PlantedBug(
      String className, String methodName, CodeTransform transform, String expectedFailurePattern) {
    this(className, methodName, transform, expectedFailurePattern, 0);
  }

  PlantedBug(
      String className,
      String methodName,
      CodeTransform transform,
      String expectedFailurePattern,
      long firstSeed) {
    this.firstSeed = firstSeed;
    this.className = "dev.spillway." + className;
    this.methodName = methodName;
    this.transform = transform;
    this.expectedFailurePattern = expectedFailurePattern;
  }

  private static CodeTransform prepend(Consumer<CodeBuilder> prefix) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        prefix.accept(code);
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        code.with(element);
      }
    };
  }

  private static CodeTransform replaceCall(String calleeName, Consumer<CodeBuilder> replacement) {
    return (code, element) -> {
      if (isCall(element, calleeName)) {
        replacement.accept(code);
      } else {
        code.with(element);
      }
    };
  }

  private static CodeTransform redirectCall(String calleeName, String replacementName) {
    return (code, element) -> {
      if (element instanceof InvokeInstruction call && isCall(call, calleeName)) {
        code.invokevirtual(call.owner().asSymbol(), replacementName, call.typeSymbol());
      } else {
        code.with(element);
      }
    };
  }

  private static void returnModulusOfCount(CodeBuilder code) {
    ClassDesc keyGroups = ClassDesc.of("dev.spillway.engine.plan.KeyGroups");
    code.iload(1).aload(0).getfield(keyGroups, "count", ConstantDescs.CD_int).irem().ireturn();
  }

  /** The interval is below a long on the stack. */
  private static void replaceIntervalByWindow(CodeBuilder code) {
    int slot = code.allocateLocal(TypeKind.LONG);
    code.lstore(slot);
    String packageName = "dev.spillway.log.state.window";
    code.invokevirtual(
        ClassDesc.of(packageName, "PendingInterval"),
        "getWindow",
        MethodTypeDesc.of(ClassDesc.of(packageName, "PendingWindow")));
    code.lload(slot);
  }

  private static CodeTransform prependToCall(String calleeName, Consumer<CodeBuilder> prefix) {
    return (code, element) -> {
      if (isCall(element, calleeName)) {
        prefix.accept(code);
      }
      code.with(element);
    };
  }

  private static CodeTransform appendToCall(String calleeName, Consumer<CodeBuilder> suffix) {
    return (code, element) -> {
      code.with(element);
      if (isCall(element, calleeName)) {
        suffix.accept(code);
      }
    };
  }

  private static boolean isCall(CodeElement element, String calleeName) {
    return element instanceof InvokeInstruction call && call.name().equalsString(calleeName);
  }
}
