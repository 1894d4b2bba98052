package dev.meander.client.internal.read;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Operation;
import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.ClusterMap.Route;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import dev.meander.wire.Fetched;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Asks an item's home where it is, and reads it there, or the row that it has left there. Starts again if neither is to be had. */
public final class Get extends Operation {
    private final ItemName name;
    private final Consumer<Optional<Item>> onItem;
    private final boolean values;
    private LongSupplier time;
    private boolean missedOnce;
    private Trace trace = new Trace();

    /**
     * The last place that was found to lack its version. If the home then still names it, that change was the latest
     * all along, and so had not been acknowledged when it was missed.
     */
    private @Nullable Place lacking;

    /**
     * The last change whose former place had only a dropped row, or none. If the change is then still found lacking, it
     * has not taken that row away, so a drop has.
     */
    private @Nullable Place afterDrop;

    public Get(Scope scope, ItemName name, boolean values, Consumer<Optional<Item>> onItem) {
        super(scope);
        this.name = name;
        this.values = values;
        this.onItem = onItem;
        this.time = scope.cluster.peers::timeMillis;
    }

    Get tracedBy(Trace own) {
        trace = own;
        return this;
    }

    /** Counts the time left from this, and not from the time of the last reply. */
    Get countingFrom(LongSupplier time) {
        this.time = time;
        return this;
    }

    static Item item(ItemName name, WireItem item, LongSupplier time) {
        byte[] attributes = item.getAttributes().toByteArray();
        if (Outlines.length(attributes, 0, attributes.length) != 0) {
            byte[] row = Rows.of(
                    name, item.getLat(), item.getLon(), item.getVersion(), item.getValue(), item.getAttributes());
            return Item.ofStored(name, row, time.getAsLong());
        }
        return new Item(
                name.layer(),
                name.id(),
                item.getLat(),
                item.getLon(),
                item.getValue().toByteArray(),
                KeptVersions.shown(attributes, 0, attributes.length, item.getVersion()),
                Attributes.fields(attributes, 0, attributes.length),
                Attributes.timeLeft(attributes, 0, attributes.length, time.getAsLong()));
    }

    @Override
    protected void advance() {
        if (nanosLeft() <= 0) {
            fail(Errors.onLoop(ErrorCode.UNAVAILABLE, "the time ran out before " + name + " was found"));
            return;
        }
        LocateRequest request =
                LocateRequest.newBuilder().setName(name.toWire()).build();
        new Locate(scope, name.homeKey(), request, this::located)
                .tracedBy(trace)
                .resume();
    }

    private void located(LocateReply reply) {
        if (reply.getArrivingCount() > 0) {
            fetched(
                    values
                            ? reply.getArriving(0)
                            : reply.getArriving(0).toBuilder().clearValue().build());
        } else if (reply.getPlacesCount() == 0) {
            onItem.accept(Optional.empty());
        } else if (!reply.hasFormer() || !reply.getPlaces(0).equals(lacking)) {
            fetch(reply.getPlaces(0), null);
        } else if (reply.getFormer().getName().isEmpty() || reply.getPlaces(0).equals(afterDrop)) {
            onItem.accept(Optional.empty());
        } else {
            lacking = null;
            fetch(reply.getFormer(), reply.getPlaces(0));
        }
    }

    /** @param successor the change that is to follow, if the place is a former one */
    private void fetch(Place place, @Nullable Place successor) {
        boolean former = successor != null;
        Fetch fetch = new Fetch(scope, trace) {
            private @Nullable WireItem found;

            @Override
            boolean settle(Want want, Fetched fetched) {
                found = itemOf(want, fetched, !former);
                if (found == null && fetched.hasNote()) {
                    missed(name);
                } else if (found == null && !former) {
                    lacking = place;
                    missed(() -> notArrived(want.key));
                } else if (found == null && place.getVersion() != 0) {
                    afterDrop = successor;
                }
                return true;
            }

            @Override
            boolean wantsValues() {
                return values;
            }

            @Override
            void settledOne() {
                // However often a get starts again, it has one timeout.
            }

            @Override
            void finished() {
                fetched(found);
            }
        };
        fetch.want(name, place);
        fetch.resume();
    }

    private MeanderException notArrived(Key key) {
        Route route = cluster.map.route(key);
        String ground =
                route == null ? "the ground" : "ground range " + route.range().getId();
        return Errors.onLoop(
                ErrorCode.UNAVAILABLE,
                "the time ran out while " + ground + " had yet to take the latest write of " + name);
    }

    private void fetched(@Nullable WireItem found) {
        if (found != null) {
            onItem.accept(Optional.of(item(name, found, time)));
        } else if (missedOnce) {
            wakeBy(backOff());
        } else {
            missedOnce = true;
            resume();
        }
    }
}
