package dev.spillway.cli.client;

import picocli.CommandLine.Command;

/** Groups the commands that give up input. */
@Command(
    name = "skip",
    header = "Give up input that a view waits for.",
    mixinStandardHelpOptions = true,
    subcommands = {SkipRecordCommand.class, SkipWindowsCommand.class})
public final class SkipCommand {}
