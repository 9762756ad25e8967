package dev.spillway.simulator;

import dev.spillway.simulator.checker.InvariantViolation;
import dev.spillway.simulator.cluster.World;
import dev.spillway.simulator.environment.SimulatedProcess;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * The logging back end of the simulator. It prefixes each line with the virtual time and the
 * process, and fails the run when production code or MicroRaft logs an unexpected exception and
 * carries on.
 */
public final class SimulationLog implements SLF4JServiceProvider {
  private static final ScopedValue<Target> TARGET = ScopedValue.newInstance();

  /** Without an {@code output}, lines are not even formatted. */
  private record Target(World world, @Nullable Consumer<String> output) {}

  /** Runs {@code task} with the log of the calling thread directed to {@code output}. */
  static void capture(World world, @Nullable Consumer<String> output, Runnable task) {
    ScopedValue.where(TARGET, new Target(world, output)).run(task);
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return VirtualTimeLogger::new;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class VirtualTimeLogger extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    private final boolean isVerbose;

    VirtualTimeLogger(String name) {
      this.name = name;
      isVerbose = name.startsWith("dev.spillway") || Boolean.getBoolean("simulator.logRaft");
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return isVerbose && TARGET.isBound() && TARGET.get().output != null;
    }

    @Override
    public boolean isWarnEnabled() {
      return isInfoEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return TARGET.isBound();
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String pattern,
        Object @Nullable [] arguments,
        @Nullable Throwable cause) {
      Target target = TARGET.get();
      SimulatedProcess process = target.world.time().getRunningProcess();
      String message = MessageFormatter.basicArrayFormat(pattern, arguments);
      if (target.output != null) {
        double millis = target.world.time().getNowNanos() / 1e6;
        target.output.accept(
            "%9.1f %-8s %s".formatted(millis, process == null ? "*" : process, message));
      }
      // Only errors are logged in every run, and a replay must end as its run did.
      if (level == Level.ERROR
          && cause != null
          && process != null
          && process.isAlive()
          && !isDiskFailure(cause)) {
        InvariantViolation violation =
            new InvariantViolation("Logged exception", "%s: %s", message, cause);
        violation.initCause(cause);
        target.world.history().recordViolation(violation);
      }
    }

    private static boolean isDiskFailure(@Nullable Throwable failure) {
      return failure != null
          && (failure instanceof IOException || isDiskFailure(failure.getCause()));
    }
  }
}
