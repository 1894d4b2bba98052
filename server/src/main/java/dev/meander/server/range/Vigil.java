package dev.meander.server.range;

import dev.meander.server.base.Services;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.StatusRequest;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the ground that a server leads from forgetting notes, and its lingering {@link Remnants} from being erased, from its start until it has seen the whole cluster serve. The
 * start may be a restore from snapshots. A recovery then needs the notes and the rows that they keep, however late it is run.
 * That is given up once writes have left too many of them.
 */
final class Vigil {
    private static final long ASK_NANOS = 2_000_000_000L;

    /** Of the room for notes. So no move is ever refused for the sake of this. */
    private static final int ROOM_SHARE = 4;

    private final Services services;
    private final Supplier<Stream<RangeState>> ground;
    private long askedNanos = Long.MIN_VALUE / 2;
    private boolean over;

    Vigil(Services services, Supplier<Stream<RangeState>> ground) {
        this.services = services;
        this.ground = ground;
    }

    /** First asked when a retention has passed, by when old disks have been found out. */
    boolean isOver() {
        long now = services.loop().nanos();
        if (!over && now - askedNanos >= ASK_NANOS) {
            askedNanos = now;
            over = ground.get()
                            .mapToLong(state -> state.noteBytes() + state.keptBytes())
                            .sum()
                    > services.settings().noteBytes() / ROOM_SHARE;
            askForStatus();
        }
        return over;
    }

    private void askForStatus() {
        String own = services.addressOf(services.node());
        if (own != null) {
            Message.Builder request = Message.newBuilder()
                    .setControl(ControlRequest.newBuilder()
                            .setStatus(StatusRequest.newBuilder().setWithoutRanges(true)));
            services.calls().call(own, request, ASK_NANOS, reply -> {
                ClusterStatus status = reply.getControlReply().getStatus();
                over |= status.getCurrent() && status.getServing();
            });
        }
    }
}
