package dev.spillway.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands of a cluster on one machine. */
@Command(
    name = "cluster",
    header = "Run a whole cluster on this machine.",
    mixinStandardHelpOptions = true,
    subcommands = ClusterStartCommand.class)
public final class ClusterCommand {}
