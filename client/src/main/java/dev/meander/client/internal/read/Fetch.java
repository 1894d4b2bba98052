package dev.meander.client.internal.read;

import static dev.meander.protocol.RequestLimits.MAX_PLACES;

import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.routing.Replicas.Plan;
import dev.meander.client.internal.routing.Replicas.Routed;
import dev.meander.client.internal.routing.Replicas.Share;
import dev.meander.geo.Key;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.wire.FetchReply;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.RangeHint;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads single keys of the ground, for as long as any is unsettled. */
abstract class Fetch extends GroundRead<Fetch.Batch> {
    private static final int MAX_ASKS = 16;
    private static final int SMALL_PLACES = 16;

    static final class Want {
        final ItemName name;
        final Place place;
        final Key key;
        private boolean settled;
        private boolean claimed;

        private Want(ItemName name, Place place) {
            this.name = name;
            this.place = place;
            this.key = name.groundKey(place.getCell());
        }
    }

    record Batch(Route route, List<Want> wants) implements Routed {}

    private final List<Want> wants = new ArrayList<>();
    private boolean bulk;

    Fetch(Scope scope, Trace trace) {
        super(scope, trace);
    }

    /**
     * Takes what the key holds, and may {@link #want} more. False if the replica is behind, so another must be asked.
     */
    abstract boolean settle(Want want, Fetched fetched);

    abstract void finished();

    /** A long answer's timeout starts anew with each part. */
    void settledOne() {
        progressed(bulk);
    }

    boolean wantsValues() {
        return true;
    }

    /** Called once a reply's results have all been offered. */
    void replyDone(Message reply) {}

    /**
     * The item, if the result has it in the version wanted or a newer one.
     *
     * @param current whether that version is known to have been the item's latest at some time since the call began
     */
    static @Nullable WireItem itemOf(Want want, Fetched fetched, boolean current) {
        if (fetched.hasItem() && fetched.getItem().getVersion() >= want.place.getVersion()) {
            return fetched.getItem();
        }
        return current && fetched.hasDeparted() ? fetched.getDeparted() : null;
    }

    /** A server has answered, and the item had gone. If the time runs out soon after that, no range is to blame. */
    final void missed(ItemName name) {
        missed(() -> Errors.onLoop(ErrorCode.UNAVAILABLE, "the time ran out while " + name + " kept moving on"));
    }

    /** A server has answered without the item. That is the reason to give if the time runs out soon after. */
    final void missed(Supplier<MeanderException> reason) {
        long soonNanos = cluster.loop.nanos() + options.timeout().toNanos() / 2;
        scope.reword(
                error -> error.code() == ErrorCode.UNAVAILABLE && nanosLeft() <= 0 && cluster.loop.nanos() < soonNanos
                        ? reason.get()
                        : error);
    }

    final void want(ItemName name, Place place) {
        wants.add(new Want(name, place));
        bulk |= wants.size() > SMALL_PLACES;
    }

    @Override
    final void proceed() {
        wants.removeIf(want -> want.settled);
        if (wants.isEmpty()) {
            end();
            finished();
        } else if (!isPaused()) {
            Plan<Batch> plan = cluster.replicas.plan(unclaimed(), this::isUsable, trace.servers());
            if (!plan.stranded().isEmpty()) {
                stranded(plan.stranded().get(0).route());
            }
            for (Share<Batch> share : plan.shares()) {
                if (!hasEnded() && asks.stream().filter(ask -> !ask.overdue).count() < MAX_ASKS) {
                    send(share);
                }
            }
        }
    }

    private List<Batch> unclaimed() {
        wants.forEach(want -> want.claimed = false);
        for (Ask ask : asks) {
            if (!ask.overdue) {
                ask.work.forEach(batch -> batch.wants.forEach(want -> want.claimed = true));
            }
        }
        Map<Long, Batch> byRoute = new LinkedHashMap<>();
        boolean unmapped = false;
        for (Want want : wants) {
            Route route = want.claimed ? null : cluster.map.route(want.key);
            if (route != null) {
                byRoute.computeIfAbsent(route.position(), key -> new Batch(route, new ArrayList<>()))
                        .wants
                        .add(want);
            } else {
                unmapped |= !want.claimed;
            }
        }
        if (unmapped) {
            stranded(null);
        }
        return List.copyOf(byRoute.values());
    }

    private void send(Share<Batch> share) {
        FetchRequest.Builder request = FetchRequest.newBuilder().setWithoutValues(!wantsValues());
        List<Batch> sent = new ArrayList<>();
        for (Batch batch : share.work()) {
            int room = MAX_PLACES - request.getPlacesCount();
            if (room > 0) {
                List<Want> some = batch.wants.subList(0, Math.min(room, batch.wants.size()));
                some.forEach(want -> request.addPlaces(want.place));
                sent.add(new Batch(batch.route, some));
                trace.visited(batch.route);
            }
        }
        ask(share.peer(), sent, Message.newBuilder().setFetch(request), request.getPlacesCount() <= SMALL_PLACES);
    }

    @Override
    final void received(Ask ask, Message message) {
        FetchReply reply = message.getFetchReply();
        List<Want> asked =
                ask.work.stream().flatMap(batch -> batch.wants.stream()).toList();
        List<RangeHint> hints = new ArrayList<>();
        boolean refused = reply.getResultsCount() == 0;
        for (int i = 0; i < Math.min(asked.size(), reply.getResultsCount()) && !hasEnded(); i++) {
            Want want = asked.get(i);
            Fetched fetched = reply.getResults(i);
            if (want.settled) {
                continue;
            }
            if (fetched.hasFailure()) {
                noteRefusal(fetched.getFailure().getMessage());
                hints.addAll(fetched.getFailure().getHintsList());
            } else if (settle(want, fetched)) {
                want.settled = true;
                cluster.outages.served(want.key);
                settledOne();
            }
            refused |= !want.settled;
        }
        if (refused) {
            refusedBy(ask.peer, hints);
        }
        replyDone(message);
    }

    @Override
    final boolean isOpen(Batch batch) {
        return batch.wants.stream().anyMatch(want -> !want.settled);
    }

    @Override
    final boolean isBulk() {
        return bulk;
    }

    @Override
    boolean isPaused() {
        return false;
    }
}
