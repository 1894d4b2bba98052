package dev.meander.launch;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.meander.net.NettyRuntime;
import dev.meander.net.Security;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.StageTimes;
import dev.meander.server.Node;
import dev.meander.server.base.CallMonitor;
import dev.meander.server.base.ServerStage;
import dev.meander.server.config.NodeConfig;
import dev.meander.server.recovery.SetAside;
import dev.meander.storage.DamagedDiskException;
import dev.meander.storage.FileDisk;
import dev.meander.wire.Footprint;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a node on real sockets and a real disk: from its start until it is stopped, refused or rebuilt. */
final class RunningNode implements Node.Owner, AutoCloseable {
    enum Fate {
        STOPPED,
        REFUSED,
        REBUILD
    }

    record End(Fate fate, String reason) {}

    private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);
    private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(15);
    private static final long HAND_OVER_SECONDS = 10;

    final NettyRuntime runtime;
    final CompletableFuture<End> ended = new CompletableFuture<>();

    /** Once it has ended in a rebuild: the addresses of its cluster's servers. */
    volatile List<String> lastKnownServers = List.of();

    private final ServerMetrics metrics;
    private final Consumer<Throwable> crash;
    private @Nullable FileDisk disk;
    private @Nullable String damage;
    private @Nullable StallWatch watch;
    private volatile @Nullable FootprintWatch footprint;
    private SetAside setAside = SetAside.NONE;
    private volatile String name = "";
    private volatile @Nullable Node node;
    private @Nullable PeerProbe probe;

    RunningNode(Security security, ServerMetrics metrics, Consumer<Throwable> crash) {
        this.metrics = metrics;
        this.crash = crash;
        runtime = NettyRuntime.start("server", security, Protocol.SERVERS, this::failed);
    }

    /** It halts and touches nothing, since the cause may strike every replica. A bad block is no such failure. */
    private void failed(Throwable failure) {
        if (!ended.isDone()) {
            crash.accept(failure);
        }
    }

    /** False if its life ended before it could listen. See {@link Node#foundIfAlone}. */
    boolean start(NodeConfig config, Path dir, boolean foundIfAlone) throws IOException {
        try {
            FileDisk opened = openDisk(dir);
            disk = opened;
            metrics.disk.watch(opened);
            footprint = new FootprintWatch(dir);
            setAside = new SetAsideFolders(dir, runtime);
            CompletableFuture<Void> started = CompletableFuture.runAsync(
                    () -> {
                        Node fresh = new Node(config, runtime, runtime, opened, this);
                        if (damage != null && fresh.host().cluster() == 0) {
                            rebuild(damage);
                            return;
                        }
                        fresh.start();
                        if (foundIfAlone) {
                            fresh.foundIfAlone();
                        }
                        probe = new PeerProbe(fresh.host(), runtime);
                        name = fresh.host().self().getName();
                        node = fresh;
                        metrics.memory = fresh::memoryUse;
                        metrics.history = fresh::historyUse;
                    },
                    runtime);
            CompletableFuture.anyOf(started, ended).join();
            // The first hash of a message would load all their descriptors on the loop, and on all servers at once.
            Thread.ofPlatform().name("descriptors").daemon().start(() -> {
                var _ = Message.getDescriptor();
            });
            watch = new StallWatch(runtime, metrics::loopWasLate, stall -> LOG.warn("{}", stall));
        } catch (DamagedDiskException e) {
            // Without its manifest, nothing in the folder is a copy of anything.
            rebuild(Messages.of(e));
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(e.getCause() == null ? e : e.getCause());
            throw e;
        } catch (RejectedExecutionException e) {
            if (!ended.isDone()) {
                throw e;
            }
        }
        return !ended.isDone();
    }

    /** With a hole in its log, no replica knows what it has promised. The disk is then an old copy of itself. */
    private FileDisk openDisk(Path dir) throws IOException {
        try {
            return FileDisk.open(dir, runtime, this::failed);
        } catch (DamagedDiskException e) {
            FileDisk left = FileDisk.openDamaged(dir, runtime, this::failed);
            damage = Messages.of(e);
            LOG.warn(
                    "This disk serves nothing, and is set aside once its ranges have a majority without it: {}",
                    damage);
            return left;
        }
    }

    /** Once it has started. */
    String name() {
        return name;
    }

    boolean isStarted() {
        return node != null;
    }

    /** For any thread. Empty until it has started. */
    Map<String, Long> counters() {
        Node started = node;
        return started == null ? Map.of() : started.counters();
    }

    /** Empty if it is ready. For a question to {@link #ask}. */
    Optional<String> whyNotReady(Node running) {
        if (running.host().cluster() == 0) {
            return Optional.of("not in a cluster yet");
        }
        if (running.host().diskHangs()) {
            return Optional.of("its disk hangs");
        }
        return requireNonNull(probe)
                .whyIsolated()
                .or(() -> running.host().confirmed()
                        ? Optional.empty()
                        : Optional.of("other servers have yet to confirm that this disk is current"))
                .or(() -> running.host().hasCaughtUp()
                        ? Optional.empty()
                        : Optional.of("its ranges have yet to catch up, or have no leader"))
                .or(() -> running.isLoading() ? Optional.of("it is loading its ranges") : Optional.empty());
    }

    /** Runs the question on the loop. Empty if there is no node yet, or it does not answer soon. */
    <T> Optional<T> ask(Function<Node, T> question) {
        Node asked = node;
        if (asked == null) {
            return Optional.empty();
        }
        try {
            return CompletableFuture.supplyAsync(() -> Optional.of(question.apply(asked)), runtime)
                    .completeOnTimeout(Optional.empty(), 2, TimeUnit.SECONDS)
                    .join();
        } catch (RejectedExecutionException closed) {
            return Optional.empty();
        }
    }

    /** Logs the complaint now and then while it waits. False if its life ended first. */
    boolean await(Predicate<Node> condition, String complaint) {
        while (!Starting.poll(
                COMPLAIN_EVERY, () -> ended.isDone() || ask(condition::test).orElse(false))) {
            LOG.warn("{}", complaint);
        }
        return !ended.isDone();
    }

    /** Hands leaders and leases to other servers, and then ends. */
    void stop() {
        End stopped = new End(Fate.STOPPED, "");
        var _ = ended.completeOnTimeout(stopped, HAND_OVER_SECONDS, TimeUnit.SECONDS);
        Optional<Boolean> begun = ask(running -> {
            running.handOver(() -> end(stopped));
            return true;
        });
        if (begun.isEmpty()) {
            ended.complete(stopped);
        }
    }

    @Override
    public void rebuild(String reason) {
        Node known = node;
        if (known != null) {
            lastKnownServers = known.host().map().servers().stream()
                    .map(Server::getAddress)
                    .toList();
        }
        end(new End(Fate.REBUILD, reason));
    }

    @Override
    public void refuse(String reason) {
        end(new End(Fate.REFUSED, reason));
    }

    @Override
    public SetAside setAside() {
        return setAside;
    }

    @Override
    public void prepareQueryThread(Loop thread) {
        var _ = TimeSlice.shorten(thread);
    }

    @Override
    public CallMonitor callMonitor() {
        return metrics.calls.monitor(runtime::nanos);
    }

    @Override
    public Optional<Footprint> footprint() {
        return Optional.ofNullable(footprint).flatMap(FootprintWatch::latest);
    }

    @Override
    public StageTimes<ServerStage> stageTimes() {
        return metrics.stages;
    }

    private void end(End end) {
        ended.complete(end);
        if (runtime.inLoop()) {
            runtime.close();
        }
    }

    @Override
    public void close() {
        if (watch != null) {
            watch.close();
        }
        Optional.ofNullable(footprint).ifPresent(FootprintWatch::close);
        runtime.close();
        if (disk != null) {
            disk.close();
        }
    }
}
