package dev.spillway.worker.process;

import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.transport.Address;
import dev.spillway.transport.Role;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.worker.StandaloneWorker;
import dev.spillway.worker.WarmUp;
import dev.spillway.worker.WorkerClassPath;
import dev.spillway.worker.WorkerMain;
import dev.spillway.worker.jar.ExecutorUdfLoader;
import dev.spillway.worker.jar.JarCache;
import dev.spillway.worker.jar.JarDownloader;
import dev.spillway.worker.table.ExecutorMirrors;
import dev.spillway.worker.table.MirrorKeeper;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts executor processes with the JVM that runs this one. Thread-safe. */
public final class WorkerCommand {
  /** Names extra JVM options for executors, separated by spaces. */
  public static final String JAVA_OPTIONS_VARIABLE = "SPILLWAY_WORKER_JAVA_OPTIONS";

  /** See journal/worker-start-up.md for what each option gains. */
  private static final List<String> JAVA_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-Xms64m",
          "-Xmx1g",
          "-XX:-UsePerfData",
          // The AOT cache holds copies of UDF classes, so a damaged one must not be used.
          "-XX:+VerifySharedSpaces",
          // For SystemClassLoader.
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--enable-native-access=ALL-UNNAMED");

  /** Reflection through method handles generates classes, which delays the first UDF call. */
  private static final List<String> SHORT_LIFE_OPTIONS =
      List.of("-Djdk.reflect.useNativeAccessorOnly=true");

  /**
   * Interpreted loops of several threads contend for the same counters, so they are compiled early,
   * however long the compiler's queue is. See journal/worker-threads.md.
   */
  private static final List<String> SHARED_PROCESS_OPTIONS =
      List.of(
          "-XX:Tier3BackEdgeThreshold=2000",
          "-XX:Tier3LoadFeedback=1000",
          "-XX:Tier4LoadFeedback=1000");

  /** Less compilation beside a node that restarts under load. See journal/restart-time.md. */
  private static final List<String> RESIDENT_OPTIONS =
      List.of("-XX:CICompilerCount=2", "-XX:InlineSmallCode=750", "-XX:FreqInlineSize=100");

  /** No launched worker has this id. */
  private static final WorkerIdentity TRAINING_IDENTITY = new WorkerIdentity(0, false);

  private final Path directory;
  private final JarCache jarCache;
  private volatile MirrorKeeper mirrors;
  private final UnpackedFiles files = new UnpackedFiles();
  private final List<String> configuredJarHashes;
  private final List<String> javaOptions = new ArrayList<>();
  private final List<String> udfOnlyC2Options;
  private final ClusterSecret secret;
  private final @Nullable Path tlsCaFile;
  private final long issuerId = new SecureRandom().nextLong();
  private volatile boolean hasUdfCalls;
  private final JavaRuntime runtime;
  private final ProcessSharing sharing;
  private final JavaOptionsFile standaloneOptions;

  /** A command up to its class path, and the AOT cache, which is valid for that class path only. */
  private record JavaRuntime(List<String> command, AotCache aotCache) {}

  /** Prepares {@code cacheDirectory}, which the processes of one host may share. */
  public WorkerCommand(
      List<Path> udfJars, Path cacheDirectory, ClusterSecret secret, @Nullable Path tlsCaFile)
      throws IOException {
    this.secret = secret;
    this.tlsCaFile = tlsCaFile;
    directory = Files.createDirectories(cacheDirectory.toAbsolutePath());
    jarCache = JarCache.createIn(cacheDirectory);
    mirrors = new MirrorKeeper(directory);
    configuredJarHashes = jarCache.importJars(udfJars);
    javaOptions.addAll(JAVA_OPTIONS);
    javaOptions.add("-D" + JarCache.DIRECTORY_PROPERTY + "=" + jarCache.directory());
    BundledFiles.unpackZstdLibrary(directory, files)
        .ifPresent(library -> javaOptions.add("-DZstdNativePath=" + library));
    javaOptions.addAll(BundledFiles.unpackSnappyLibrary(directory, files));
    String extraOptions = System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, "").strip();
    if (!extraOptions.isEmpty()) {
      javaOptions.addAll(List.of(extraOptions.split("\\s+", -1)));
    }
    runtime = createRuntime();
    standaloneOptions =
        new JavaOptionsFile(directory.resolve(runtime.aotCache.getFilePrefix() + ".options"));
    sharing = new ProcessSharing(javaOptions);
    udfOnlyC2Options =
        List.of(
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-DisplayVMOutput",
            // C2 would compile each loop of each worker's UDF before the method itself.
            "-XX:Tier4BackEdgeThreshold=20000000",
            "-XX:CompilerDirectivesFile="
                + files.addFile(() -> BundledFiles.unpackCompilerDirectives(directory)));
  }

  /** Returns the keeper of the tables that these executors join. */
  public MirrorKeeper getMirrorKeeper() {
    return mirrors;
  }

  /** Deletes the joined tables. Later executors read those of a new keeper, in a new directory. */
  public void replaceMirrorKeeper() {
    MirrorKeeper previous = mirrors;
    mirrors = new MirrorKeeper(directory);
    previous.stop();
  }

  /** Returns the id in the keys and tickets of these executors. */
  public long getIssuerId() {
    return issuerId;
  }

  public ProcessSharing getSharing() {
    return sharing;
  }

  /**
   * Starts a process for up to {@code capacity} short-lived workers, which has none yet.
   *
   * @param cpus a CPU list in the syntax of taskset, or null for no pinning
   * @param reportListener receives the ids of the ended workers, also as a heartbeat
   */
  public WorkerProcess startWorkerProcess(
      int capacity, @Nullable String cpus, Consumer<List<Long>> reportListener) throws IOException {
    List<String> options = listWorkerOptions();
    if (capacity > 1) {
      options.addAll(sharing.listHeapOptions(capacity));
      options.addAll(SHARED_PROCESS_OPTIONS);
    }
    // The JVM's own check would delay its start by 20 ms.
    options.add("-XX:-VerifySharedSpaces");
    Optional<Path> aotFile = runtime.aotCache.findFile();
    ProcessBuilder builder =
        createExecutor(
            getPinning(cpus), options, aotFile, List.of("workers", Integer.toString(capacity)));
    WorkerProcess process =
        new WorkerProcess(
            builder.redirectOutput(ProcessBuilder.Redirect.PIPE).start(),
            workerId -> createCredential(new WorkerIdentity(workerId, false)),
            sharing::recordFailedCall);
    process.start(() -> aotFile.map(AotCache::verifyFile).orElse(true), reportListener);
    if (capacity > 1) {
      process.sendWarmUp(sharing.getWarmUpMessages());
    }
    return process;
  }

  private List<String> listWorkerOptions() {
    List<String> options = new ArrayList<>(SHORT_LIFE_OPTIONS);
    // C2 spends over a CPU-second on the engine, at the onset of a burst, to save about 1 us per
    // record. That pays only if the engine is most of the cost. See journal/worker-start-up.md.
    if (hasUdfCalls) {
      options.addAll(udfOnlyC2Options);
    }
    return options;
  }

  /** Starts a resident executor at a lower priority than this process, with which it exits. */
  Process startResident(long workerId, Address node) throws IOException {
    List<String> options = new ArrayList<>(RESIDENT_OPTIONS);
    options.add(getCrashReport(workerId).getJavaOption());
    List<String> arguments = List.of("resident", Long.toString(workerId), node.toString());
    Process process =
        createExecutor(List.of("nice", "-n", "2"), options, runtime.aotCache.findFile(), arguments)
            .start();
    try {
      DataOutputStream input = new DataOutputStream(process.getOutputStream());
      input.writeUTF(createCredential(new WorkerIdentity(workerId, true)));
      input.flush();
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
    return process;
  }

  CrashReport getCrashReport(long residentId) {
    return new CrashReport(directory.resolve("hs_err_resident" + residentId + ".log"));
  }

  /** Selects the options of later workers for {@code plans}, and returns their jar version. */
  public int setPlans(List<TablePlan> plans) {
    hasUdfCalls = plans.stream().anyMatch(TablePlan::callsUdf);
    return sharing.setPlans(plans);
  }

  /**
   * Tunes later workers for {@code plans}: downloads their UDF jars, and builds the AOT cache
   * unless it exists. Returns whether it built one.
   */
  public boolean prepareWorkers(List<TablePlan> plans, Address node, @Nullable String cpus)
      throws IOException, InterruptedException {
    int jarVersion = setPlans(plans);
    downloadJars(plans, node);
    boolean isBuilt = buildAotCache(plans, node, cpus);
    runtime.aotCache.findConflict(plans).ifPresent(reason -> sharing.disable(jarVersion, reason));
    if (runtime.aotCache.hasFile(plans)) {
      TablePlan plan =
          plans.stream().filter(TablePlan::callsUdf).findFirst().orElse(plans.getFirst());
      sharing.setWarmUpMessages(jarVersion, WarmUp.createMessages(plan));
    }
    return isBuilt;
  }

  /**
   * As {@link #prepareWorkers}, for workers on a platform that can read this cache directory. The
   * training calls no UDF, because the platform may be there to keep user code off this host.
   */
  public boolean prepareStandaloneWorkers(List<TablePlan> plans, Address node)
      throws IOException, InterruptedException {
    setPlans(plans);
    downloadJars(plans, node);
    boolean isBuilt =
        buildAotCache(plans.stream().map(WorkerCommand::removeUdfViews).toList(), node, null);
    List<String> options = new ArrayList<>(runtime.command.subList(1, runtime.command.size()));
    options.addAll(listWorkerOptions());
    runtime.aotCache.findFile().ifPresent(file -> options.add("-XX:AOTCache=" + file));
    standaloneOptions.write(options);
    return isBuilt;
  }

  private static TablePlan removeUdfViews(TablePlan plan) {
    return plan.withViews(plan.views().stream().filter(view -> !view.callsUdf()).toList());
  }

  private void downloadJars(List<TablePlan> plans, Address node) throws IOException {
    List<String> jarHashes =
        plans.stream()
            .flatMap(plan -> plan.views().stream())
            .flatMap(ViewDefinition::listFunctions)
            .flatMap(function -> function.jarHashes().stream())
            .distinct()
            .toList();
    new JarDownloader(jarCache, List.of(node.toString()), _ -> connectAsLauncher(node))
        .downloadJars(jarHashes);
  }

  private boolean buildAotCache(List<TablePlan> plans, Address node, @Nullable String cpus)
      throws IOException, InterruptedException {
    return runtime.aotCache.build(
        plans,
        (planFile, outputFile) ->
            createProcess(
                Map.of(
                    WorkerMain.TRAINING_CREDENTIAL_VARIABLE, createCredential(TRAINING_IDENTITY)),
                getPinning(cpus),
                Stream.concat(
                        SHORT_LIFE_OPTIONS.stream(), Stream.of("-XX:AOTCacheOutput=" + outputFile))
                    .toList(),
                List.of("training", planFile.toString(), node.toString())));
  }

  /** Connects to {@code node} as the launcher of these workers. */
  public BlockingConnection connectAsLauncher(Address node) throws IOException {
    return BlockingConnection.connect(node, secret.getCredential(Role.LAUNCHER), tlsCaFile);
  }

  private JavaRuntime createRuntime() throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(javaOptions);
    command.add(
        "-D"
            + ExecutorUdfLoader.CONFIGURED_JARS_PROPERTY
            + "="
            + String.join(",", configuredJarHashes));
    command.add("-cp");
    List<Path> classPath = new ArrayList<>(WorkerClassPath.getEntries());
    classPath.addFirst(files.addFile(() -> ZstdBaseClasses.writeJar(directory)));
    command.add(
        classPath.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator)));
    return new JavaRuntime(command, new AotCache(directory, classPath, command));
  }

  private ProcessBuilder createExecutor(
      List<String> prefix,
      List<String> extraOptions,
      Optional<Path> aotFile,
      List<String> arguments)
      throws IOException {
    files.repairFiles();
    List<String> options = new ArrayList<>(extraOptions);
    options.add("-D" + ExecutorMirrors.DIRECTORY_PROPERTY + "=" + mirrors.getDirectory());
    aotFile.ifPresent(file -> options.add("-XX:AOTCache=" + file));
    return createProcess(Map.of(), prefix, options, arguments);
  }

  private String createCredential(WorkerIdentity identity) {
    return secret.createWorkerCredential(new WorkerKeyId(issuerId, identity)).encode();
  }

  private ProcessBuilder createProcess(
      Map<String, String> extraVariables,
      List<String> prefix,
      List<String> options,
      List<String> arguments) {
    List<String> command = new ArrayList<>(prefix);
    command.addAll(runtime.command);
    command.addAll(options);
    command.add(WorkerMain.class.getName());
    command.addAll(arguments);
    Map<String, String> variables = createTlsEnvironment();
    variables.putAll(extraVariables);
    return createChildProcess(command, variables);
  }

  /** Returns the variables that {@code spillway worker} needs, with a new ticket. */
  public Map<String, String> createStandaloneEnvironment(long workerId, List<Address> nodes)
      throws IOException {
    files.repairFiles();
    Map<String, String> variables = createTlsEnvironment();
    variables.put(JavaOptionsFile.VARIABLE, standaloneOptions.path().toString());
    variables.put(StandaloneWorker.ID_VARIABLE, Long.toString(workerId));
    variables.put(
        StandaloneWorker.NODES_VARIABLE,
        nodes.stream().map(Address::toString).collect(Collectors.joining(",")));
    WorkerKeyId keyId = new WorkerKeyId(issuerId, new WorkerIdentity(workerId, false));
    variables.put(StandaloneWorker.TICKET_VARIABLE, secret.createTicket(keyId).encode());
    return variables;
  }

  /** Prepares {@code command} with this process's output, and with none of its settings. */
  public static ProcessBuilder createChildProcess(
      List<String> command, Map<String, String> variables) {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.INHERIT)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    // The parent's settings may include the cluster secret, which user code must not see.
    builder.environment().keySet().removeIf(name -> name.startsWith("SPILLWAY_"));
    builder.environment().putAll(variables);
    return builder;
  }

  private Map<String, String> createTlsEnvironment() {
    Map<String, String> variables = new HashMap<>();
    if (tlsCaFile != null) {
      variables.put(WorkerMain.TLS_CA_FILE_VARIABLE, tlsCaFile.toString());
    }
    return variables;
  }

  private static List<String> getPinning(@Nullable String cpus) {
    return cpus == null ? List.of() : List.of("taskset", "-c", cpus);
  }
}
