package dev.meander.server.range.state;

import dev.meander.server.base.Services;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import dev.meander.wire.StatusRequest;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Lasts from a server's start until it has seen the whole cluster serve. Disks may have been lost or restored while it was
 * down, and a recovery then needs what this server has, however late it is run.
 */
public final class PostRestartRetention {
    private static final long ASK_NANOS = 2_000_000_000L;

    /** Of the room for notes. So no move is refused for the sake of this, unless a disk has gone back. */
    private static final int ROOM_SHARE = 4;

    private final Services services;
    private final Supplier<Stream<RangeState>> ground;
    private long askedNanos = Long.MIN_VALUE / 2;
    private boolean allServed;
    private boolean answered;
    private boolean sawOldDisk;
    /** Without a control range each server knows only its own disk, so all are asked in turn. */
    private int unanswered;

    private long weighedNanos = Long.MIN_VALUE / 2;
    private boolean outOfRoom;

    public PostRestartRetention(Services services, Supplier<Stream<RangeState>> ground) {
        this.services = services;
        this.ground = ground;
    }

    /** If not, it asks again from time to time. */
    public boolean hasSeenAllServe() {
        long now = services.loop().nanos();
        if (!allServed && now - askedNanos >= ASK_NANOS) {
            askedNanos = now;
            askForStatus();
        }
        return allServed;
    }

    /**
     * Whether the ground may forget notes, and the rows that they keep. It also may once writes have left too many of them,
     * if no disk is known to have gone back.
     * First asked when a retention has passed, by when old disks have been found out.
     */
    public boolean isOver() {
        long now = services.loop().nanos();
        if (!allServed && !outOfRoom && now - weighedNanos >= ASK_NANOS) {
            weighedNanos = now;
            outOfRoom = ground.get()
                            .mapToLong(state -> state.noteBytes() + state.keptBytes())
                            .sum()
                    > services.settings().noteBytes() / ROOM_SHARE;
        }
        return hasSeenAllServe() || (outOfRoom && answered && !sawOldDisk);
    }

    /** What counts against the room for notes. Rows that are kept without end do, or they would fill the disk. */
    public long chargedBytes(RangeState state) {
        return state.noteBytes() + (sawOldDisk && !hasSeenAllServe() ? state.keptBytes() : 0);
    }

    private void askForStatus() {
        List<Server> servers = services.map().servers();
        String address = services.addressOf(
                unanswered == 0
                        ? services.node()
                        : servers.get(unanswered++ % servers.size()).getId());
        if (address != null) {
            Message.Builder request = Message.newBuilder()
                    .setControl(ControlRequest.newBuilder()
                            .setStatus(StatusRequest.newBuilder()
                                    .setWithoutRanges(true)
                                    .setOnlyServing(true)));
            services.calls().call(address, request, ASK_NANOS, reply -> {
                ClusterStatus status = reply.getControlReply().getStatus();
                allServed |= status.getCurrent() && status.getServing();
                answered = true;
                sawOldDisk |= status.getHasOldDisk();
                unanswered = status.getCurrent() ? 0 : Math.max(1, unanswered);
            });
        }
    }
}
