package dev.meander.server.query;

import static dev.meander.server.base.Counters.Event.FETCHES;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.base.Services;
import dev.meander.server.ground.GroundState;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.Failure;
import dev.meander.wire.FetchReply;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads single items at the places that a client names: for gets, and for the chases of searches. For one thread. */
final class Fetches {
    private static final int MAX_FETCH_BYTES = 1 << 20;

    /** That one fetch has read from the disk at a time. */
    private static final int MAX_FETCH_KEYS = 64;

    private final Services services;
    private final Replicas replicas;
    private final Function<Key, Failure> notHere;

    Fetches(Services services, Replicas replicas, Function<Key, Failure> notHere) {
        this.services = services;
        this.replicas = replicas;
        this.notHere = notHere;
    }

    /** Null if it must wait for the leases or the keys that it has asked the ranges for. */
    Message.@Nullable Builder read(FetchRequest request, HeldRanges ranges, boolean mayWait) {
        FetchReply.Builder reply = FetchReply.newBuilder();
        LocalChase chase = new LocalChase(replicas, ranges, request.getPlacesList());
        int bytes = 0;
        long wantedBytes = 0;
        for (Place place : request.getPlacesList()) {
            ItemName name = ItemName.of(place.getName());
            Key key = name.groundKey(place.getCell());
            Replica replica = chase.leased(name, place.getCell());
            GroundState state = replica == null ? null : ranges.hold(replica);
            Fetched.Builder fetched;
            if (replica != null && state != null && state.partAt(key).index() == null && mayWait) {
                ranges.want(replica, Span.of(key));
                wantedBytes += replicas.guide().bytesIn(replicas.guide().blocksAround(Span.of(key)));
                // Later keys must not push the first out of memory. If they have been read before, they did.
                if (ranges.wanted().size() == MAX_FETCH_KEYS
                        || wantedBytes >= ColdPlan.mostRoundBytes(services.settings())
                        || ranges.rounds() > 0) {
                    break;
                }
                continue;
            } else if (!ranges.wanted().isEmpty()) {
                continue;
            } else if (state != null && state.partAt(key).index() != null) {
                fetched = chase.read(state, name, place);
            } else if (replica != null && mayWait) {
                break;
            } else {
                fetched = Fetched.newBuilder().setFailure(notHere.apply(key));
            }
            if (request.getWithoutValues() && fetched.hasItem()) {
                fetched.getItemBuilder().clearValue();
            }
            if (request.getWithoutValues() && fetched.hasDeparted()) {
                fetched.getDepartedBuilder().clearValue();
            }

            Fetched result = fetched.build();
            reply.addResults(result);
            bytes += result.getSerializedSize();
            if (bytes > MAX_FETCH_BYTES) {
                break;
            }
        }
        // The client asks again for the places after the last result.
        boolean cutShort = reply.getResultsCount() < request.getPlacesCount();
        if (cutShort
                && (reply.getResultsCount() == 0
                        || (ranges.rounds() == 0 && !ranges.wanted().isEmpty()))) {
            return null;
        }
        services.counters().count(FETCHES);
        return services.clusterTime().tell(Message.newBuilder()).setFetchReply(reply);
    }
}
