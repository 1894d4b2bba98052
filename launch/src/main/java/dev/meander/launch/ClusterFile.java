package dev.meander.launch;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.files.Presence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The contents of {@code cluster.json}: all that is known of a local cluster outside its servers' folders. */
final class ClusterFile {
    static final String NAME = "cluster.json";

    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    static final class Entry {
        public String name = "";
        public @Nullable Long pid;
        public String dir = "";
        public String zone = "";
        public String listen = "";
        public String advertise = "";
        public @Nullable String metrics;
        public List<String> prefix = List.of();
    }

    /** Marks this cluster's processes, to tell them from strangers that were given their pids later. */
    public String id = "";

    public String http = "";
    public String resp = "";
    public @Nullable Long gatewayPid;
    public List<String> gatewayPrefix = List.of();
    public List<Entry> nodes = new ArrayList<>();
    public Map<String, String> settings = new TreeMap<>();
    public List<String> jvmFlags = List.of();
    public boolean metrics;

    /** Left out unless it is set, so that the file of an ordinary cluster stays as earlier releases know it. */
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    public boolean inStartersSession;

    /** 0 when the operating system chooses the ports. */
    public int nextPort;

    /** Set once the cluster has served. From then on an empty server joins, and never founds. */
    public boolean founded;

    static ClusterFile read(Path dir) {
        Path file = dir.resolve(NAME);
        if (!Files.exists(file)) {
            throw new LaunchException(
                    "there is no cluster in " + dir + "; start one with: meander cluster start --dir " + dir);
        }
        try {
            return JSON.readValue(file, ClusterFile.class);
        } catch (JacksonException e) {
            throw new LaunchException("cannot read " + file + ": " + e.getOriginalMessage());
        }
    }

    /**
     * Changes the file, or makes it, shutting out other threads and commands meanwhile. It is saved even if the change
     * fails halfway, so that no process that was started is forgotten.
     */
    static synchronized void update(Path dir, Consumer<ClusterFile> change) {
        try (FileChannel lock = OwnerOnly.open(Durable.createDirectories(dir).resolve("cluster.lock"), CREATE, WRITE)) {
            lock.lock();
            ClusterFile file = Presence.exists(dir.resolve(NAME)) ? read(dir) : new ClusterFile();
            Set<String> ours = Sets.newHashSet(NAME, NAME + ".tmp", "cluster.lock", "logs");
            ours.addAll(file.names());
            OwnerOnly.restrict(dir, ours::contains);
            try {
                change.accept(file);
            } finally {
                if (!file.nodes.isEmpty()) {
                    // The folder may have been moved or copied.
                    file.nodes.forEach(node -> node.dir = dir.resolve(node.name).toString());
                    Durable.replace(dir.resolve(NAME), JSON.writeValueAsBytes(file));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Entry node(String name) {
        return nodes.stream()
                .filter(node -> node.name.equals(name))
                .findAny()
                .orElseThrow(() -> new LaunchException("there is no server " + name + "; the servers are " + names()));
    }

    List<String> names() {
        return nodes.stream().map(node -> node.name).toList();
    }

    List<String> addresses() {
        return nodes.stream().map(node -> node.advertise).toList();
    }

    /** Adds a server to the next of three zones. */
    Entry addNode() {
        Entry node = new Entry();
        node.name = "n" + (nodes.size() + 1);
        node.zone = "z" + (nodes.size() % 3 + 1);
        node.listen = takeAddress();
        node.advertise = node.listen;
        node.metrics = metrics ? takeAddress() : null;
        nodes.add(node);
        return node;
    }

    String takeAddress() {
        return nextPort == 0 ? Ports.anyFree() : Ports.loopback(nextPort++);
    }
}
