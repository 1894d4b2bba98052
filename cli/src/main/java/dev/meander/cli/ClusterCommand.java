package dev.meander.cli;

import dev.meander.launch.LaunchException;
import dev.meander.launch.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "Start, stop and grow a cluster on this machine.",
        subcommands = {
            ClusterCommand.Start.class,
            ClusterCommand.Stop.class,
            ClusterCommand.StartNode.class,
            ClusterCommand.StopNode.class,
            ClusterCommand.Add.class
        })
final class ClusterCommand {
    /** With {@code --json}, the result of each is the new {@code cluster.json}. */
    abstract static class InFolder extends Subcommand {
        @Option(
                names = {"--dir", "--cluster"},
                required = true,
                paramLabel = "DIR",
                description = "The folder of the cluster's data and logs.")
        Path dir = Path.of("");

        /** Gives the result in words. */
        abstract String act();

        @Override
        public final Integer call() throws IOException {
            String result = act();
            terminal().print(json ? Files.readString(dir.resolve("cluster.json")) : result);
            return Exit.OK;
        }
    }

    @Command(name = "start", description = "Start a new cluster in three zones with a gateway, or the same one again.")
    static final class Start extends InFolder {
        @Option(names = "--nodes", paramLabel = "N", description = "Servers in a new cluster. Default: 3.")
        private @Nullable Integer nodes;

        @Option(
                names = "--port",
                paramLabel = "P",
                description = "The first port of a new cluster: HTTP, then Redis, then one a server."
                        + " 0 takes any free ones. Default: 7400.")
        private @Nullable Integer port;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of every server; it is remembered.")
        private Map<String, String> settings = new LinkedHashMap<>();

        @Option(names = "--metrics", description = "Give each server of a new cluster a second port, for metrics.")
        private boolean metrics;

        @Override
        String act() {
            LocalCluster cluster = LocalCluster.exists(dir)
                    ? reopen()
                    : LocalCluster.create(
                            dir, nodes == null ? 3 : nodes, port == null ? 7400 : port, settings, metrics);
            int count = cluster.names().size();
            terminal().say("Starting " + count + (count == 1 ? " server" : " servers") + " and a gateway...");
            cluster.start();
            return """
                    The cluster in %s serves.
                      Map and HTTP  %s
                      Redis         %s
                      Servers       %s""".formatted(dir, cluster.http(), cluster.resp(), String.join(",", cluster.addresses()));
        }

        private LocalCluster reopen() {
            LocalCluster cluster = LocalCluster.open(dir);
            if (nodes != null && nodes != cluster.names().size()) {
                terminal().say("This cluster keeps its " + cluster.names().size() + " servers; cluster add adds more.");
            }
            if (port != null && port != 0 && !cluster.http().endsWith(":" + port)) {
                terminal().say("This cluster keeps its ports.");
            }
            cluster.configure(settings);
            if (!settings.isEmpty()
                    && cluster.names().stream()
                            .anyMatch(name -> cluster.process(name).isPresent())) {
                terminal().say("Servers that are running take new settings at their next start.");
            }
            return cluster;
        }
    }

    @Command(name = "stop", description = "Stop every process. The data stays.")
    static final class Stop extends InFolder {
        @Override
        String act() {
            LocalCluster.open(dir).stop();
            return "The cluster in " + dir + " is stopped.";
        }
    }

    @Command(name = "start-node", description = "Start one stopped server, with whatever its folder holds.")
    static final class StartNode extends InFolder {
        @Parameters(paramLabel = "NAME")
        private String name = "";

        @Override
        String act() {
            LocalCluster cluster = LocalCluster.open(dir);
            cluster.startNode(name);
            try {
                cluster.awaitServing(List.of(name), Duration.ofSeconds(10));
                return name + " is up.";
            } catch (LaunchException e) {
                // Others may have to be started first, which is no failure of this one.
                return name + " runs as process " + cluster.pid(name) + ", but " + e.getMessage();
            }
        }
    }

    @Command(name = "stop-node", description = "Stop one server, once it has handed over its work.")
    static final class StopNode extends InFolder {
        @Parameters(paramLabel = "NAME")
        private String name = "";

        @Override
        String act() {
            LocalCluster.open(dir).stopNode(name);
            return name + " is stopped.";
        }
    }

    @Command(name = "add", description = "Add servers. Data moves to them in the background.")
    static final class Add extends InFolder {
        @Option(names = "--nodes", paramLabel = "K", description = "How many. Default: 1.")
        private int nodes = 1;

        @Override
        String act() {
            return "Added " + String.join(", ", LocalCluster.open(dir).add(nodes)) + ".";
        }
    }
}
