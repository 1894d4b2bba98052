package dev.meander.cli;

import dev.meander.launch.ClusterOptions;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster. */
abstract class ClientCommand extends Subcommand {
    @Mixin
    ClusterOptions cluster = new ClusterOptions();
}
