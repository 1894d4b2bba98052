package dev.meander.sim.cluster;

import static dev.meander.sim.world.World.MILLIS;
import static dev.meander.sim.world.World.SECONDS;

import dev.meander.client.AsyncClient;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.Hit;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.sim.check.Read;
import dev.meander.sim.check.Read.Question;
import dev.meander.sim.load.SimClient;
import dev.meander.sim.world.Computer;
import dev.meander.sim.world.SimLoop;
import dev.meander.sim.world.SimNetwork;
import dev.meander.sim.world.Violation;
import dev.meander.sim.world.World;
import dev.meander.transfer.mirror.Mirror;
import dev.meander.transfer.mirror.Standby;
import dev.meander.transfer.stream.PatientCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A standby of a cluster, on a network of its own, and the processes of its mirror. What the standby answers enters the source's history,
 * as a read that began at the time up to which the standby said that it was complete.
 */
public final class StandbyRegion {
    private static final int LINK_BUFFER_BYTES = 1 << 20;

    /** That time is in whole milliseconds. */
    private static final long SLACK_NANOS = 2 * MILLIS;

    private static final long PATIENCE_SECONDS = 180;

    public final SimCluster cluster;
    public final SimClient client;

    /** What the mirrors have told their operator. */
    public final List<String> notes = new ArrayList<>();

    private final SimCluster source;
    private final World world;

    /** All mirrors run on it. Its clock is right, as the times that they give rest on that. */
    private final Computer computer;

    private final List<PatientCalls> mirrors = new ArrayList<>();
    private final List<SimLoop> processes = new ArrayList<>();

    /** It has no mirror yet. */
    public StandbyRegion(SimCluster source) {
        this(source, _ -> {});
    }

    /** @param equipment for each of its machines, before that starts */
    public StandbyRegion(SimCluster source, Consumer<Machine> equipment) {
        this.source = source;
        this.world = source.world;
        this.cluster = new SimCluster(world, new SimNetwork(world, LINK_BUFFER_BYTES), source.settings, 3);
        this.computer = cluster.network.add("mirror", 0);
        source.network.lag(computer, world.pick(List.of(0L, 40 * MILLIS)));
        cluster.equip(equipment);
        cluster.startServers(3);
        this.client = cluster.addClient(options -> options);
        world.runFor(SECONDS);
    }

    /** Any earlier one goes on until it notices. Gives its end. */
    public CompletableFuture<Void> startMirror() {
        return startMirror(0);
    }

    public CompletableFuture<Void> startMirror(long acceptedRecovery) {
        SimLoop loop = new SimLoop(computer);
        PatientCalls calls = new PatientCalls(loop, note -> {
            notes.add(note);
            world.trace(() -> "the mirror says: " + note);
        });
        mirrors.add(calls);
        processes.add(loop);
        new Mirror(calls, connect(source, loop), connect(cluster, loop), acceptedRecovery).start();
        return calls.ended();
    }

    /** A recovery of the source ends its mirrors. This starts another, as an operator would who accepts the loss. */
    public void acceptRecoveryOfSource() {
        long epoch = source.running().stream()
                .mapToLong(machine -> machine.host().map().lastRecovery())
                .max()
                .orElse(0);
        if (epoch != 0) {
            var _ = startMirror(epoch);
        }
    }

    private AsyncClient connect(SimCluster to, SimLoop loop) {
        ClientOptions options = ClientOptions.of(
                to.machines.stream().map(machine -> machine.computer.address()).toList());
        return AsyncClient.on(
                loop,
                to.network.attach(loop),
                world.chance(0.5) ? options : options.withPageBytes((int) world.between(200, 5000)));
    }

    public void killMirrors() {
        for (SimLoop loop : processes) {
            source.network.kill(loop, false);
            cluster.network.kill(loop, false);
        }
        processes.clear();
        mirrors.clear();
    }

    /** Kills the mirror, starts a second beside it, or cuts it off from either cluster for a while. */
    public void disturbMirror(long longestNanos) {
        switch (world.random().nextInt(4)) {
            case 0 -> {
                killMirrors();
                world.runFor(world.between(MILLIS, longestNanos));
                var _ = startMirror();
            }
            case 1 -> {
                var _ = startMirror();
            }
            default -> {
                SimCluster far = world.pick(List.of(source, cluster));
                world.after(
                        world.between(MILLIS, longestNanos), far.network.separate(List.of(computer), far.computers()));
            }
        }
    }

    /** Runs the world until the standby has every change so far. */
    public void catchUp() {
        long now = world.now();
        while (completeUntil() < now) {
            checkMirrors();
            if (world.now() - now > PATIENCE_SECONDS * SECONDS) {
                throw new Violation("liveness", "the standby does not catch up: " + notes + cluster.describe());
            }
            world.runFor(200 * MILLIS);
        }
    }

    /** Only another's taking over, or a promotion, may end a mirror. And the last to take over must go on. */
    private void checkMirrors() {
        for (PatientCalls mirror : mirrors) {
            Throwable end =
                    mirror.ended().isCompletedExceptionally() ? mirror.ended().exceptionNow() : null;
            if (end != null && !(end instanceof MeanderException error && error.code() == ErrorCode.CONFLICT)) {
                throw new IllegalStateException("a mirror has ended: " + notes, end);
            }
        }
    }

    /** False until a mirror has got through to both clusters. */
    public boolean isStandby() {
        return persist("the status", AsyncClient::status).hasMirror();
    }

    /** In the world's time, or below 0 if the standby does not say. */
    private long completeUntil() {
        CompletableFuture<Long> until = call(standby ->
                standby.status().thenApply(status -> status.getMirror().getCompleteUntilMs()));
        return until.isCompletedExceptionally() || until.join() == 0 ? -1 : worldTime(until.join());
    }

    private long worldTime(long wallMillis) {
        return Math.max(0, world.now() - (computer.wallMicros() - 1000 * wallMillis) * 1000 - SLACK_NANOS);
    }

    /** Asks the standby, if it is whole, for the source's history to judge. */
    public void read(Question question) {
        long since = completeUntil();
        if (since >= 0) {
            var _ = record(question, since);
        }
    }

    private SimClient.Result record(Question question, long since) {
        SimClient.Result result = client.readNow(question);
        if (result.error() == null) {
            world.count("standby.reads");
            source.history.add(new Read(
                    question,
                    "the standby",
                    since,
                    world.now(),
                    result.hits(),
                    result.hits().size(),
                    true));
        }
        return result;
    }

    /** Promotes it, whatever its mirrors are doing, and gives its items. They are judged if it has had a whole copy. */
    public List<Item> promote() {
        checkMirrors();
        long until = persist("the promotion", standby -> new Standby(standby).promote())
                .getCompleteUntilMs();
        world.count(until == 0 ? "standby.promoted-early" : "standby.promoted");
        for (long end = world.now() + PATIENCE_SECONDS * SECONDS; world.now() < end; ) {
            Question all = Question.export(List.of());
            SimClient.Result export = until == 0 ? client.readNow(all) : record(all, worldTime(until));
            if (export.error() == null) {
                return export.hits().stream().map(Hit::item).toList();
            }
        }
        throw new Violation("liveness", "the promoted cluster gives no export" + cluster.describe());
    }

    /** What a program finds that goes on with these items of the promoted cluster. */
    public void checkPromoted(List<Item> items) {
        long highest = source.running().stream()
                .mapToLong(machine -> machine.host().versionClock().now())
                .max()
                .orElse(0);
        for (Item item :
                items.stream().filter(each -> each.timeLeft() == null).limit(3).toList()) {
            Write patch = Write.patch(item.layer(), item.id()).value(new byte[0]);
            expect(item, ErrorCode.CONFLICT, patch.ifVersion(item.version() + 1));
            expect(item, ErrorCode.OUTCOME_UNKNOWN, patch.key("booking"));
            Outcome saved = call(standby -> standby.write(patch.ifVersion(item.version())))
                    .join();
            Item now = persist("a get", standby -> standby.get(item.layer(), item.id()))
                    .orElseThrow();
            if (now.version() != saved.version() || saved.version() <= Math.max(item.version(), highest)) {
                throw new Violation("versions rise", item + " became " + now + ", by " + saved + ", beside " + highest);
            }
            expect(item, ErrorCode.CONFLICT, patch.ifVersion(item.version()));
        }
        CompletableFuture<Void> late = startMirror();
        if (world.runUntil(late::isDone, 10 * SECONDS)
                && !late.exceptionNow().toString().contains("promoted")) {
            throw new IllegalStateException("a mirror of a promoted cluster", late.exceptionNow());
        }
    }

    private void expect(Item item, ErrorCode code, Write write) {
        CompletableFuture<Outcome> outcome = call(standby -> standby.write(write));
        if (!(outcome.isCompletedExceptionally()
                && outcome.exceptionNow() instanceof MeanderException error
                && error.code() == code)) {
            throw new Violation(
                    "a promoted cluster's conditions", write + " of " + item + " gave " + outcome + ", not " + code);
        }
    }

    /** Nothing of it runs from then on. */
    public void stop() {
        killMirrors();
        cluster.running().forEach(machine -> machine.stop(false));
    }

    /** Runs the world until the standby's client has ended the call. */
    public <T> CompletableFuture<T> call(Function<AsyncClient, CompletableFuture<T>> call) {
        CompletableFuture<T> result =
                CompletableFuture.completedFuture(client.client).thenComposeAsync(call, client.loop);
        cluster.await("a call of the standby", PATIENCE_SECONDS, result::isDone);
        return result;
    }

    private <T> T persist(String what, Function<AsyncClient, CompletableFuture<T>> call) {
        long end = world.now() + PATIENCE_SECONDS * SECONDS;
        CompletableFuture<T> result = call(call);
        while (result.isCompletedExceptionally()) {
            if (world.now() > end) {
                throw new Violation("liveness", what + " fails: " + result.exceptionNow() + cluster.describe());
            }
            world.runFor(100 * MILLIS);
            result = call(call);
        }
        return result.join();
    }
}
