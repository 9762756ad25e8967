package dev.spillway.cli;

import dev.spillway.cli.client.AutoscaleCommand;
import dev.spillway.cli.client.BackupCommand;
import dev.spillway.cli.client.DrainCommand;
import dev.spillway.cli.client.ExplainCommand;
import dev.spillway.cli.client.HttpLoadCommand;
import dev.spillway.cli.client.InitCommand;
import dev.spillway.cli.client.ProduceCommand;
import dev.spillway.cli.client.RowCommand;
import dev.spillway.cli.client.SkipCommand;
import dev.spillway.cli.client.SqlCommand;
import dev.spillway.cli.client.StatusCommand;
import dev.spillway.cli.client.TailCommand;
import dev.spillway.cli.client.UpgradeCommand;
import dev.spillway.cli.client.WaitCommand;
import dev.spillway.cli.cluster.ClusterCommand;
import dev.spillway.cli.cluster.RestoreCommand;
import dev.spillway.cli.load.DemoCommand;
import dev.spillway.cli.load.LoadCommand;
import dev.spillway.cli.node.LauncherCommand;
import dev.spillway.cli.node.NodeCommand;
import dev.spillway.cli.node.StandaloneWorkerCommand;
import dev.spillway.server.config.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of {@code bin/spillway}. */
@Command(
    name = "spillway",
    header = "Exact windowed SQL over event streams that stays fast through bursts.",
    mixinStandardHelpOptions = true,
    versionProvider = SpillwayCommand.VersionProvider.class,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      InitCommand.class,
      LauncherCommand.class,
      StandaloneWorkerCommand.class,
      AutoscaleCommand.class,
      DrainCommand.class,
      WaitCommand.class,
      UpgradeCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      LoadCommand.class,
      SqlCommand.class,
      ExplainCommand.class,
      StatusCommand.class,
      SkipCommand.class,
      ProduceCommand.class,
      TailCommand.class,
      RowCommand.class,
      HttpLoadCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class SpillwayCommand {
  private SpillwayCommand() {}

  public static void main(String[] arguments) {
    // The reflection over all other commands would lengthen the start by a tenth of a second.
    Class<?> commandClass = arguments.length == 0 ? null : findCommandClass(arguments[0]);
    if (commandClass != null) {
      CommandLine command =
          new CommandLine(commandClass).setCommandName("spillway " + arguments[0]);
      System.exit(configure(command).execute(Arrays.copyOfRange(arguments, 1, arguments.length)));
    }
    System.exit(configure(new CommandLine(new SpillwayCommand())).execute(arguments));
  }

  /** Returns null for {@code help}, which needs the other commands, and for an unknown name. */
  private static @Nullable Class<?> findCommandClass(String name) {
    for (Class<?> commandClass : SpillwayCommand.class.getAnnotation(Command.class).subcommands()) {
      if (commandClass != CommandLine.HelpCommand.class
          && commandClass.getAnnotation(Command.class).name().equals(name)) {
        return commandClass;
      }
    }
    return null;
  }

  private static CommandLine configure(CommandLine commandLine) {
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((error, _) -> reportUsageError(error))
        .setExecutionExceptionHandler(SpillwayCommand::reportFailure);
  }

  private static int reportUsageError(ParameterException error) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("error: " + error.getMessage());
    if (command.getSubcommands().isEmpty()) {
      UnmatchedArgumentException.printSuggestions(error, command.getErr());
      command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(command.getErr());
    }
    return ExitCode.USAGE;
  }

  /** Failures of the environment get one line. Anything else is a bug and keeps its stack trace. */
  private static int reportFailure(Exception error, CommandLine command, ParseResult parsed)
      throws Exception {
    Exception cause =
        error instanceof UncheckedIOException unchecked ? unchecked.getCause() : error;
    if (cause instanceof ConfigurationException) {
      command.getErr().println("error: " + cause.getMessage());
      return ExitCode.USAGE;
    }
    if (cause instanceof IOException) {
      // The message of a FileSystemException is often only a path.
      command
          .getErr()
          .println("error: " + (cause instanceof FileSystemException ? cause : cause.getMessage()));
      return ExitCode.SOFTWARE;
    }
    throw error;
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = SpillwayCommand.class.getPackage().getImplementationVersion();
      return new String[] {"spillway " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
