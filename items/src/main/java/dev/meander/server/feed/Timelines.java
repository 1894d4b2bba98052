package dev.meander.server.feed;

import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.server.base.Services;
import dev.meander.server.range.history.Lineage;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Timeline;
import dev.meander.wire.TimelineOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * This process's copy of the control range's timelines, which tell a cursor that a restore of disks has undone.
 *
 * <p>A cursor carries the random id of a timeline. A server gives history only under one that the control range made
 * after some range had come as far through the barriers and recoveries as those that it answers for. All good snapshots
 * of a barrier are taken before it ends in any range, and no item changes there until then. So a cursor that has seen a
 * change which they lack has an id which they lack, and a restored cluster makes another.
 *
 * <p>A timeline lasts for half a day, or an hour in a barrier. If any copies of the disks have it, the restored clocks leap to a day
 * after its start. So no time of its cursors comes again, and the ranges' {@code Silences} tell the rest.
 */
final class Timelines {
    private final Services services;
    private final BiConsumer<ControlRequest, Consumer<Message>> control;

    private Lineage known = Lineage.NONE;
    private long knownEpoch;

    private Timeline.Builder wanted = Timeline.newBuilder();
    private List<Consumer<Boolean>> waiting = new ArrayList<>();
    private boolean asking;

    Timelines(Services services, BiConsumer<ControlRequest, Consumer<Message>> control) {
        this.services = services;
        this.control = control;
    }

    /** It may lack the latest. A recovery of the control range forgets them all. */
    Lineage known() {
        return knownEpoch == controlEpoch() ? known : Lineage.NONE;
    }

    /** Learns all that there are by now, and one that has come so far. {@code done} is told whether it has. */
    void fetch(TimelineOrBuilder reached, Consumer<Boolean> done) {
        wanted = Lineage.furthest(wanted, reached);
        waiting.add(done);
        ask();
    }

    private void ask() {
        if (asking || waiting.isEmpty()) {
            return;
        }
        asking = true;
        List<Consumer<Boolean>> askers = waiting;
        waiting = new ArrayList<>();
        long epoch = controlEpoch();
        control.accept(
                ControlRequest.newBuilder().setTimeline(wanted).build(),
                reply -> services.loop().execute(() -> {
                    if (reply.hasControlReply()) {
                        known = new Lineage(
                                reply.getControlReply().getTimelines().getTimelinesList());
                        knownEpoch = epoch;
                    }
                    askers.forEach(asker -> asker.accept(reply.hasControlReply()));
                    asking = false;
                    ask();
                }));
        wanted.clear();
    }

    private long controlEpoch() {
        ClusterMap.Route route = services.map().route(Key.CONTROL);
        return route == null ? 0 : Ids.epochOf(route.generation());
    }
}
