package dev.meander.server.drop;

import com.google.common.base.Utf8;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.HomeState;
import dev.meander.server.range.Leadership;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Drop;
import dev.meander.wire.DropReply;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Runs the drops of the layers whose keys this server's homes lead, and keeps those of its homes' cuts going. */
public final class DropService {
    private static final int MAX_RUNS = 1024;
    private static final long REMIND_NANOS = 1_000_000_000L;

    private final Services services;
    private final Replicas replicas;
    private final DropSteps steps;
    private final OwnerCalls calls;
    private final Reservations reservations;
    private final Map<Drop, DropRun> runs = new LinkedHashMap<>();
    private long remindedNanos;
    private int reminders;

    /** {@code logDone} has the home of that id log its finished changes now. */
    public DropService(Services services, Replicas replicas, LongConsumer logDone) {
        this.services = services;
        this.replicas = replicas;
        this.steps = new DropSteps(services, replicas, logDone);
        this.calls = new OwnerCalls(services, this::handle);
        this.reservations = new Reservations(services.loop());
        this.remindedNanos = services.loop().nanos();
    }

    /** For a drop, or a step of one. */
    public void handle(Message request, Consumer<Message.Builder> reply) {
        if (request.hasDropStep()) {
            steps.handle(request.getDropStep(), reply);
            return;
        }
        long restore = request.getDrop().getRestore();
        Drop drop = request.getDrop().toBuilder().clearRestore().build();
        if (drop.getLayer().isEmpty() || Utf8.encodedLength(drop.getLayer()) > ItemName.MAX_LAYER_BYTES) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "a layer is 1 to 128 bytes of UTF-8"));
            return;
        }
        Key key = LayerNames.homeKey(drop.getLayer());
        Replica home = replicas.owning(key);
        Leadership leader = home == null ? null : home.leadership().orElse(null);
        if (home == null || leader == null || !home.replicated()) {
            reply.accept(Message.newBuilder().setFailure(home == null ? replicas.notHere(key) : home.notLeader()));
            return;
        }
        LayerHome own = new LayerHome(services, replicas.rollback, home, leader, reservations, drop.getLayer());
        if (restore != 0 && own.comesAfterRestore(drop, restore)) {
            awaitOthers(drop, (HomeState) home.state(), own, reply);
        } else if (drop.getStamp() == 0) {
            reply.accept(
                    Message.newBuilder().setDropReply(DropReply.newBuilder().setDrop(own.name())));
        } else if (!own.admits(drop)) {
            reply.accept(Wire.failed(Failure.Code.STALE_STAMP, "the drop's stamp is ahead of the server's clock"));
        } else {
            join(drop, own, reply);
        }
    }

    /** In place of a drop whose work another has taken on. */
    private void awaitOthers(Drop drop, HomeState state, LayerHome home, Consumer<Message.Builder> reply) {
        runs.values().removeIf(DropRun::hasEnded);
        Stream.concat(state.unfinishedDrops(), runs.keySet().stream())
                .filter(other -> other.getLayer().equals(drop.getLayer()))
                .findFirst()
                .ifPresentOrElse(
                        other -> join(other, home, reply),
                        () -> reply.accept(Message.newBuilder()
                                .setDropReply(
                                        DropReply.newBuilder().setDrop(drop).setDone(true))));
    }

    private void join(Drop drop, LayerHome home, Consumer<Message.Builder> reply) {
        runs.values().removeIf(DropRun::hasEnded);
        DropRun run = runs.get(drop);
        if (run == null && runs.size() >= MAX_RUNS) {
            reply.accept(Wire.failed(Failure.Code.OVERLOADED, "the server has too many drops in progress"));
            return;
        }
        if (run == null) {
            run = new DropRun(services, calls, drop, home);
            runs.put(drop, run);
        }
        run.watch(reply);
    }

    public void tick(long nowNanos) {
        if (nowNanos - remindedNanos < REMIND_NANOS) {
            return;
        }
        remindedNanos = nowNanos;
        runs.values().removeIf(DropRun::hasEnded);
        List<Drop> unfinished = replicas.overlapping(Span.HOMES).stream()
                .filter(home -> home.leadership().isPresent())
                .flatMap(home -> ((HomeState) home.state()).unfinishedDrops())
                .distinct()
                .toList();
        for (Drop drop : unfinished) {
            calls.call(
                    LayerNames.homeKey(drop.getLayer()),
                    reminders,
                    Message.newBuilder().setDrop(drop),
                    _ -> {});
        }
        reminders++;
    }
}
