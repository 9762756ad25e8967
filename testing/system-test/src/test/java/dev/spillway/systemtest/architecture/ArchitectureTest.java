package dev.spillway.systemtest.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaConstructor;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.spillway.codec.Release;
import dev.spillway.engine.aggregate.KeyIndex;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.expression.EvaluationProgress;
import dev.spillway.engine.json.JsonCursor;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.json.KeyDecoder;
import dev.spillway.engine.json.RowText;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.TimeZones;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.log.state.ArchivePlanner;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.WaitingInput;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.membership.PlacementPolicy;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.WindowResults;
import dev.spillway.sql.SqlFile;
import dev.spillway.transport.Clock;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.FileDisk;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.PrintStream;
import java.io.RandomAccessFile;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the dependency rules of docs/architecture.md against the compiled classes. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.spillway");

  /** The code that the simulator replays from a seed. */
  private static final String[] DETERMINISTIC_PACKAGES =
      expandPackages("codec.. engine.. log.. dataflow.. worker.protocol");

  private static final DescribedPredicate<JavaClass> INPUT_OUTPUT =
      resideInAnyPackage(
              "java.net..",
              "javax.net..",
              "java.nio.channels..",
              "java.nio.file..",
              "io.netty..",
              "dev.spillway.transport.netty",
              "dev.spillway.transport.blocking")
          .or(
              belongToAnyOf(
                  File.class,
                  FileInputStream.class,
                  FileOutputStream.class,
                  RandomAccessFile.class,
                  PrintStream.class,
                  ProcessBuilder.class,
                  FileDisk.class));

  private static final DescribedPredicate<JavaClass> THREADS =
      belongToAnyOf(
          Thread.class,
          Timer.class,
          Executors.class,
          ExecutorService.class,
          ForkJoinPool.class,
          LockSupport.class,
          ExecutorScheduler.class);

  private static final Set<String> CLOCK_AND_RANDOM_MEMBERS =
      Set.of(
          "java.lang.System.nanoTime()",
          "java.lang.System.currentTimeMillis()",
          "java.lang.Math.random()",
          "java.util.Random.<init>()",
          "java.util.SplittableRandom.<init>()",
          "java.util.UUID.randomUUID()",
          Clock.class.getName() + ".SYSTEM");

  /**
   * Classes of other modules' internal packages, by the module that may use them. The planner
   * checks literals with the code that evaluates them, a worker aborts a task through its progress,
   * and the server converts the key and the row of a read.
   */
  private static final Map<String, List<Class<?>>> SHARED_CLASSES_BY_MODULE =
      Map.of(
          "sql",
          List.of(DataException.class, Decimals.class, Timestamps.class, TimeZones.class),
          "server",
          List.of(
              ByteArena.class,
              DataException.class,
              JsonOutput.class,
              KeyDecoder.class,
              RowText.class),
          "cli",
          List.of(ByteArena.class, JsonCursor.class, Release.class, SqlFile.class),
          "worker",
          List.of(BatchRange.class, EvaluationProgress.class));

  /** The names of methods that change nothing. A new mutator must not have such a name. */
  private static final Pattern QUERY_NAME =
      Pattern.compile(
          "(can|compute|contains|count|find|get(?!OrCreate)|has|is|list|stream)([A-Z].*)?"
              + "|(start|end)Millis|(output|table)Id|incarnation|plan|view|equals|hashCode|toString");

  /** Classes of the state machine that are immutable, or whose instances are no part of a state. */
  private static final DescribedPredicate<JavaClass> UNREPLICATED_CLASSES =
      resideInAnyPackage(expandPackages("log.state.collection log.state.command"))
          .or(describe("are records", JavaClass::isRecord))
          .or(
              belongToAnyOf(
                  ArchivePlanner.class,
                  ChunkTable.Scan.class,
                  PlacementPolicy.class,
                  WaitingInput.class));

  /** The other methods that leave the replicated content of a state as it is. */
  private static final Set<String> OBSERVER_METHODS =
      Set.of("ChunkTable.openScan", "ChunkTable.setListener", "ImportedDeadLetters.markRanges");

  @ParameterizedTest
  @CsvSource({
    "codec,     ''",
    "engine,    codec",
    "sql,       codec engine.plan engine.regex.. engine.stage",
    "transport, codec",
    "log,       codec transport engine.batch engine.eventtime engine.mirror engine.plan engine.stage",
    "worker,    codec transport.. engine engine.mirror engine.plan",
    "dataflow,  codec transport engine engine.batch engine.eventtime engine.mirror engine.plan engine.running engine.spill engine.stage log log.state.. worker.protocol",
    "server,    codec transport.. engine.batch engine.mirror engine.plan engine.regex engine.stage sql.. log log.backup log.config log.consensus.identity log.consensus.store log.state.. dataflow.. worker..",
    "testkit,   ''",
    "cli,       transport.. worker worker.launcher server.. testkit..",
  })
  void moduleUsesOnlyTheListedPackages(String module, String allowedPackages) {
    Class<?>[] sharedClasses =
        SHARED_CLASSES_BY_MODULE.getOrDefault(module, List.of()).toArray(Class<?>[]::new);
    classes()
        .that()
        .resideInAnyPackage(expandPackages(module + ".."))
        .should()
        .onlyDependOnClassesThat(
            DescribedPredicate.not(resideInAPackage("dev.spillway.."))
                .or(JavaClass.Predicates.belongToAnyOf(sharedClasses))
                .or(resideInAnyPackage(expandPackages(module + ".. " + allowedPackages))))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.spillway.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  /** A change by another route would happen on one node only, so the states would diverge. */
  @Test
  void replicatedStateChangesOnlyThroughSequencerState() {
    noClasses()
        .that()
        .resideOutsideOfPackage("dev.spillway.log.state..")
        .should()
        .accessTargetWhere(describe("it can change the state", ArchitectureTest::canChangeState))
        .orShould()
        .dependOnClassesThat(
            resideInAnyPackage(expandPackages("log.state.catalog log.state.migration"))
                .or(belongToAnyOf(OutputProgress.class, WindowResults.class)))
        .check(CLASSES);
  }

  @Test
  void stateRuleRecognizesAMutator() {
    assertThat(CLASSES.get(ChunkTable.class).getAccessesToSelf())
        .filteredOn(access -> access.getName().equals("release"))
        .isNotEmpty()
        .allMatch(ArchitectureTest::canChangeState);
  }

  @Test
  void endpointsReachTheNodeOnlyThroughItsInterfaces() {
    noClasses()
        .that()
        .resideInAnyPackage(expandPackages("server.kafka.. server.http.."))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            expandPackages(
                "server.node server.log server.catalog server.migration server.streams server.config dataflow.."))
        .check(CLASSES);
  }

  @Test
  void deterministicCodeUsesNoFileSocketOrThread() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat(INPUT_OUTPUT.or(THREADS))
        .check(CLASSES);
  }

  /** The seed of {@link KeyIndex} is exempt, because no output depends on it. */
  @Test
  void deterministicCodeUsesNoSystemClockOrUnseededRandom() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .and()
        .doNotBelongToAnyOf(KeyIndex.class)
        .should()
        .accessTargetWhere(describe("it is nondeterministic", ArchitectureTest::isNondeterministic))
        .check(CLASSES);
  }

  /** A rule that matches no access at all would pass without checking anything. */
  @Test
  void clockRuleRecognizesTheExemptAccess() {
    assertThat(CLASSES.get(KeyIndex.class).getAccessesFromSelf())
        .filteredOn(ArchitectureTest::isNondeterministic)
        .hasSize(1);
  }

  @Test
  void nothingUsesJavaSerialization() {
    noClasses()
        .should()
        .dependOnClassesThat(belongToAnyOf(ObjectInputStream.class, ObjectOutputStream.class))
        .check(CLASSES);
  }

  private static boolean canChangeState(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    if (!owner.getPackageName().startsWith("dev.spillway.log.state")
        || owner.isEquivalentTo(SequencerState.class)
        || owner.isEnum()
        || UNREPLICATED_CLASSES.test(owner)) {
      return false;
    }
    if (access instanceof JavaFieldAccess field) {
      return field.getAccessType() == JavaFieldAccess.AccessType.SET;
    }
    return !access.getName().equals(JavaConstructor.CONSTRUCTOR_NAME)
        && !QUERY_NAME.matcher(access.getName()).matches()
        && !OBSERVER_METHODS.contains(owner.getSimpleName() + "." + access.getName());
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    return CLOCK_AND_RANDOM_MEMBERS.contains(access.getTarget().getFullName())
        || (owner.getPackageName().equals("java.time") && access.getName().matches("now|system.*"))
        || Stream.of(ThreadLocalRandom.class, SecureRandom.class).anyMatch(owner::isEquivalentTo);
  }

  private static String[] expandPackages(String relativeNames) {
    return Arrays.stream(relativeNames.strip().split(" +", -1))
        .map(name -> "dev.spillway." + name)
        .toArray(String[]::new);
  }
}
