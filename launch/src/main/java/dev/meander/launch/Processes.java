package dev.meander.launch;

import static dev.meander.launch.LocalCluster.GATEWAY;

import dev.meander.launch.ClusterFile.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Starts, finds and ends the processes of a local cluster. */
final class Processes {
    private static final Duration CLEAN_STOP = Duration.ofSeconds(20);

    private final Path dir;

    Processes(Path dir) {
        this.dir = dir;
    }

    Path log(String name) {
        return dir.resolve("logs").resolve(name + ".log");
    }

    static List<String> ports(ClusterFile file, String name) {
        if (name.equals(GATEWAY)) {
            return List.of(file.http.substring("http://".length()), file.resp);
        }
        Entry node = file.node(name);
        return node.metrics == null ? List.of(node.listen) : List.of(node.listen, node.metrics);
    }

    static void requireFree(String name, List<String> addresses, Duration patience) {
        for (String address : addresses) {
            if (!Starting.poll(patience, () -> Ports.isFree(address))) {
                throw new LaunchException(name + " needs " + address + ", which another program is using. Stop that"
                        + " program or, for a new cluster, choose other ports with --port");
            }
        }
    }

    private static String mark(ClusterFile file, String name) {
        return name + "@" + file.id;
    }

    /** A copy of a folder has its pids and marks too, so a process must also not run on another copy. */
    Optional<ProcessHandle> find(ClusterFile file, String name) {
        return Jvm.find(name.equals(GATEWAY) ? file.gatewayPid : file.node(name).pid, mark(file, name))
                .filter(process -> otherCopy(file, process).isEmpty());
    }

    /** Why this folder cannot be used now, if another copy of it runs at its addresses. Servers cannot tell the two apart. */
    Optional<String> clashWithCopy(ClusterFile file) {
        return Jvm.findAll(mark(file, ""))
                .flatMap(process -> otherCopy(file, process).stream())
                .filter(copy -> !Collections.disjoint(ClusterFile.read(copy).addresses(), file.addresses()))
                .findAny()
                .map(copy -> "another copy of this cluster runs in " + copy + ", at the same addresses. To stop that"
                        + " one: meander cluster stop --dir " + copy);
    }

    /** For repeated questions, from any thread. No copy starts beside a process of this folder, so none is sought while one lives. */
    Supplier<Optional<String>> watchForCopy(ClusterFile first) {
        return () -> {
            ClusterFile file = LocalCluster.exists(dir) ? ClusterFile.read(dir) : first;
            return file.names().stream().anyMatch(name -> find(file, name).isPresent())
                    ? Optional.empty()
                    : clashWithCopy(file);
        };
    }

    /** The folder that the process was started on, if that is not this one and still holds this cluster and that process. */
    private Optional<Path> otherCopy(ClusterFile file, ProcessHandle process) {
        return Jvm.log(process).map(Path::getParent).map(Path::getParent).filter(folder -> {
            try {
                ClusterFile other = ClusterFile.read(folder);
                Long pid = process.pid();
                return !Files.isSameFile(folder, dir)
                        && other.id.equals(file.id)
                        && (pid.equals(other.gatewayPid)
                                || other.nodes.stream().anyMatch(node -> pid.equals(node.pid)));
            } catch (IOException | LaunchException moved) {
                return false;
            }
        });
    }

    List<Starting> launch(Function<ClusterFile, List<String>> choose) {
        List<Starting> started = new ArrayList<>();
        ClusterFile.update(dir, file -> {
            clashWithCopy(file).ifPresent(why -> {
                throw new LaunchException(why);
            });
            List<String> stopped = choose.apply(file).stream()
                    .filter(name -> find(file, name).isEmpty())
                    .toList();
            // A process that was killed a moment ago may still hold its port.
            stopped.forEach(name -> requireFree(name, ports(file, name), Duration.ofSeconds(5)));
            stopped.forEach(name -> started.add(launch(file, name)));
        });
        return started;
    }

    private Starting launch(ClusterFile file, String name) {
        Path log = log(name);
        long logStart = log.toFile().length();
        String mark = mark(file, name);
        List<String> flags = new ArrayList<>(List.of(Jvm.heapFlag(file.nodes.size() + 1)));
        flags.addAll(Jvm.threadFlags(file.nodes.size()));
        flags.addAll(file.jvmFlags);
        Process process;
        if (name.equals(GATEWAY)) {
            List<String> args = new ArrayList<>(List.of(
                    "--join=" + String.join(",", file.addresses()),
                    "--http=" + ports(file, name).getFirst(),
                    "--resp=" + file.resp));
            long cluster = JoinedFile.clusterOfMost(dir, file.names());
            if (cluster != 0) {
                args.add("--cluster-id=" + Long.toHexString(cluster));
            }
            process = Jvm.start(
                    mark, !file.inStartersSession, file.gatewayPrefix, flags, GatewayProcess.class, args, log);
            file.gatewayPid = process.pid();
        } else {
            Entry node = file.node(name);
            process = Jvm.start(
                    mark,
                    !file.inStartersSession,
                    node.prefix,
                    flags,
                    ServerProcess.class,
                    serverArguments(file, node),
                    log);
            node.pid = process.pid();
        }
        return new Starting(name, process, log, logStart);
    }

    private List<String> serverArguments(ClusterFile file, Entry node) {
        List<String> args = new ArrayList<>(List.of(
                "--name=" + node.name,
                "--zone=" + node.zone,
                "--dir=" + dir.resolve(node.name),
                "--listen=" + node.listen,
                "--advertise=" + node.advertise));
        boolean founder = !file.founded && node.name.equals(file.names().getFirst());
        args.addAll(founder ? List.of("--init", "--at-once") : List.of("--join=" + String.join(",", file.addresses())));
        if (node.metrics != null) {
            args.add("--metrics=" + node.metrics);
        }
        file.settings.forEach((key, value) -> args.add("--set=" + key + "=" + value));
        return args;
    }

    void end(List<String> names, boolean atOnce) {
        ClusterFile file = ClusterFile.read(dir);
        List<String> running =
                names.stream().filter(name -> find(file, name).isPresent()).toList();
        if (!atOnce) {
            running.forEach(name -> find(file, name).ifPresent(ProcessHandle::destroy));
            Starting.poll(
                    CLEAN_STOP,
                    () -> running.stream().allMatch(name -> find(file, name).isEmpty()));
        }
        running.forEach(name -> find(file, name).ifPresent(ProcessHandle::destroyForcibly));
        // A dying process loses its command line first, and its ports and file locks last.
        for (String name : running) {
            if (!Starting.poll(
                    CLEAN_STOP,
                    () -> find(file, name).isEmpty()
                            && ports(file, name).stream().allMatch(Ports::isFree))) {
                throw new LaunchException(name + " was killed, but has not given up " + ports(file, name));
            }
        }
        ClusterFile.update(dir, latest -> {
            for (String name : names) {
                if (find(latest, name).isPresent()) {
                    continue;
                }
                if (name.equals(GATEWAY)) {
                    latest.gatewayPid = null;
                } else {
                    latest.node(name).pid = null;
                }
            }
        });
    }
}
