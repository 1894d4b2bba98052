package dev.meander.placement;

import dev.meander.wire.Hardware;
import dev.meander.wire.Order;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeLoad;
import dev.meander.wire.Server;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the planner knows of a cluster.
 *
 * @param ranges in key order
 * @param complete false while many ranges have yet to report, when only repairs are safe to plan
 * @param steady false just after a server has joined, when more are likely to follow
 * @param forecast the bulk import that is expected or running
 */
public record ClusterState(
        List<ServerState> servers,
        List<RangeState> ranges,
        boolean complete,
        boolean steady,
        @Nullable Forecast forecast) {

    /** What a server's disk has room for. */
    public enum Room {
        /** More replicas. */
        SPARE,
        /** The writes of the replicas that it has. */
        TIGHT,
        /** No writes. */
        FULL,
        /** No writes, and that for as long as a silent server is waited for. */
        LONG_FULL
    }

    /**
     * A server is up when it reports and has confirmed its disk.
     *
     * @param busy how near to saturation it has been for the last few seconds, from 0 to 1, or {@link #UNFIT}
     */
    public record ServerState(Server server, boolean up, Room room, long silentMillis, Hardware hardware, double busy) {
        /** It has lately given up its leads, as a straggler does. It then looks idle, but no move to it would end. */
        public static final double UNFIT = 2;

        /** One with room to spare, whose hardware is not known. */
        public ServerState(Server server, boolean up, long silentMillis) {
            this(server, up, Room.SPARE, silentMillis, Hardware.getDefaultInstance(), 0);
        }

        public boolean isFull() {
            return room == Room.FULL || room == Room.LONG_FULL;
        }

        public ServerState with(Room other) {
            return new ServerState(server, up, other, silentMillis, hardware, busy);
        }
    }

    /**
     * A range and its traffic.
     *
     * @param leader a node id, or 0 when no leader has reported lately
     * @param load as last reported
     * @param lasting the traffic that has kept up for the last few seconds
     * @param usual the traffic of the last minute or so
     * @param recentMoves its moves of the last minutes, made while it had traffic
     * @param pending an order that was sent and does not show in the descriptor yet
     * @param divisible false for a while after it was told to split by load and did not
     * @param ageMillis time since the range was made or split
     * @param coldMillis time since then, or since it was last {@link Policy#WARM}
     * @param movedMillis time since one of its replicas last moved
     */
    public record RangeState(
            RangeDescriptor range,
            long leader,
            RangeLoad load,
            Traffic lasting,
            Traffic usual,
            double recentMoves,
            @Nullable Order pending,
            boolean divisible,
            long ageMillis,
            long coldMillis,
            long movedMillis) {}
}
