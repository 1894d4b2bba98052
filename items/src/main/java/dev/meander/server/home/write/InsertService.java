package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES_OVERLOADED;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Overload;
import dev.meander.server.base.Services;
import dev.meander.server.home.admission.WriteBudget;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.wire.Failure;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks and admits the requests of imports, and hands each to the leader of its home as a {@link BulkInsert}. */
public final class InsertService {
    /** Fewer bytes are checked sooner than another thread starts. */
    private static final int SMALL_BYTES = 32 << 10;

    private final Services services;
    private final Replicas replicas;
    private final WriteService writes;
    private final WriteBudget room;

    public InsertService(Services services, Replicas replicas, WriteService writes) {
        this.services = services;
        this.replicas = replicas;
        this.writes = writes;
        this.room = writes.ground.room;
    }

    public void handle(InsertRequest request, Consumer<Message.Builder> caller) {
        Failure refusal = refusal(request);
        if (refusal != null) {
            caller.accept(Message.newBuilder().setFailure(refusal));
            return;
        }
        int bytes = request.getSerializedSize();
        room.enter(bytes);
        Consumer<Message.Builder> reply = answer -> {
            room.leave(bytes);
            caller.accept(answer);
        };
        if (bytes < SMALL_BYTES) {
            check(request, reply).run();
        } else {
            services.loop().compute(() -> check(request, reply), Runnable::run);
        }
    }

    private @Nullable Failure refusal(InsertRequest request) {
        if (!Span.HOMES.contains(Wire.key(request.getHome()))) {
            return Wire.failure(Failure.Code.INVALID, "a bulk insert names a home");
        }
        // The client then writes the items one by one.
        if (services.version().current() < Protocol.SINCE_0_5
                || !services.clock().admitsStamp(request.getStamp())) {
            return Wire.failure(Failure.Code.STALE_STAMP, "the insert is ahead of the server's clock or version");
        }
        if (room.isHalfFull() || room.isFull()) {
            return Overload.refuse(
                    services.counters(), WRITES_OVERLOADED, "the server has too many writes in progress");
        }
        return request.getRestore() == 0 ? null : RestoreFence.whyUnfit(request.getRestore(), services);
    }

    /** On any thread. Gives what the loop is to do next. */
    private Runnable check(InsertRequest request, Consumer<Message.Builder> reply) {
        try {
            NewItems items = new NewItems(request);
            return () -> begin(items, reply);
        } catch (IllegalArgumentException e) {
            return () -> reply.accept(Wire.failed(Failure.Code.INVALID, String.valueOf(e.getMessage())));
        }
    }

    private void begin(NewItems items, Consumer<Message.Builder> reply) {
        Key key = Wire.key(items.request.getHome());
        Replica home = replicas.owning(key);
        HomeLeader leader = home == null ? null : writes.leaderOf(home);
        if (home == null || leader == null) {
            reply.accept(Message.newBuilder().setFailure(home == null ? replicas.notHere(key) : home.notLeader()));
        } else if (items.request.getHomeEpoch() != Ids.epochOf(home.descriptor().getGeneration())) {
            Failure stale =
                    Wire.failure(Failure.Code.STALE_STAMP, "the home has been recovered since the insert was sent");
            reply.accept(Message.newBuilder().setFailure(stale.toBuilder().addHints(home.hint())));
        } else {
            new BulkInsert(leader, items, reply).begin();
        }
    }
}
