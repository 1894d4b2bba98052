package dev.meander.server.home;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.WallClock;
import dev.meander.server.query.ReadQueue;
import dev.meander.server.range.Leadership;
import dev.meander.server.range.Replica;
import dev.meander.server.range.Replicas;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.LayerTotal;
import dev.meander.wire.LocateReply;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says where items are, from a home's leader that has confirmed its lead since the request came. */
public final class LocateService {
    private static final int PAGE_ITEMS = 2000;
    /** Reached only where many names share one key, so that the table cannot divide them. */
    private static final int MAX_LISTED = 2 * PAGE_ITEMS;

    /** Of rows for one page, however many of them a drop has deleted. */
    private static final int MAX_READ = 4 * PAGE_ITEMS;

    /** What it costs to pass over a page of rows that are all too old to be listed. */
    private static final int SKIPPED_PAGE_ROWS = 50;

    private static final int MAX_ARRIVING_BYTES = 4 << 20;

    private final Replicas replicas;
    private final ReadQueue queue;
    private final WallClock clock;

    public LocateService(Replicas replicas, ReadQueue queue, WallClock clock) {
        this.clock = clock;
        this.replicas = replicas;
        this.queue = queue;
    }

    public void handle(LocateRequest request, Caller reply) {
        ItemName name = ItemName.isWellFormed(request.getName()) ? ItemName.of(request.getName()) : null;
        Key key = name != null ? name.homeKey() : new Key(request.getFrom().getCell(), 0);
        if (!Span.HOMES.contains(key) || (name == null && !request.getName().isEmpty())) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "malformed layer, id or home key"));
            return;
        }
        Replica home = replicas.owning(key);
        Leadership leader = home == null ? null : home.leadership().orElse(null);
        if (home == null || leader == null) {
            reply.accept(Message.newBuilder().setFailure(home == null ? replicas.notHere(key) : home.notLeader()));
            return;
        }
        leader.confirm(
                () -> queue.submit(
                        home.id(), (now, waited, mayWait) -> read(home, key, name, request, now, mayWait), reply),
                () -> reply.accept(Message.newBuilder().setFailure(home.notLeader())));
    }

    private Message.@Nullable Builder read(
            Replica home, Key key, @Nullable ItemName name, LocateRequest request, long nowNanos, boolean mayWait) {
        if (!home.span().contains(key) || home.leadership().isEmpty() || !home.replicated()) {
            return Message.newBuilder().setFailure(replicas.notHere(key));
        }
        if (!home.use(nowNanos)) {
            return mayWait ? null : Message.newBuilder().setFailure(replicas.notHere(key));
        }
        HomeState state = (HomeState) home.state();
        LocateReply.Builder reply = LocateReply.newBuilder();
        if (name != null) {
            add(state, name, state.table().get(name), reply);
        } else if (request.getCountItems()
                || request.getCountLayers()
                || !request.getCountLayer().isEmpty()) {
            if (!home.span().start().equals(key)) {
                return Wire.failed(Failure.Code.INVALID, "no home starts at this key");
            }
            if (request.getCountLayers()) {
                state.counts()
                        .forEach((layer, count) -> reply.addLayers(
                                LayerTotal.newBuilder().setLayer(layer).setCount(count)));
            }
            reply.setCount(
                            request.getCountLayer().isEmpty()
                                    ? 0
                                    : state.counts().of(request.getCountLayer()))
                    .setItems(state.items())
                    .setSettled(state.settledVersion())
                    .setNext(Wire.of(home.span().end()));
        } else if (request.getSince() != 0 && state.highestVersion() <= request.getSince()) {
            reply.setNext(Wire.of(home.span().end()));
        } else {
            list(state, key.cell(), request, home.span().end().cell(), reply);
        }
        return Message.newBuilder().setLocateReply(reply).setTimeMs(clock.estimateMillis());
    }

    private record Listed(ItemName name, HomeRow row) {}

    private static void list(HomeState state, long from, LocateRequest request, long end, LocateReply.Builder reply) {
        ItemName last = ItemName.of(request.getAfter());
        long next = from;
        // Items on their way carry their values, so those end a page early.
        for (int read = 0;
                next < end
                        && read < MAX_READ
                        && reply.getPlacesCount() < PAGE_ITEMS
                        && reply.getArrivingCount() < 4
                        && !reply.hasNext(); ) {
            List<Listed> some = new ArrayList<>();
            next = state.table()
                    .list(next, request.getSince(), (name, row) -> some.add(new Listed(new ItemName(name), row)));
            read += Math.max(some.size(), SKIPPED_PAGE_ROWS);
            some.removeIf(listed -> listed.name.homeKey().cell() == from && listed.name.compareTo(last) <= 0);
            if (some.size() > MAX_LISTED) {
                some.sort(Comparator.comparing((Listed listed) -> listed.name.homeKey())
                        .thenComparing(Listed::name));
                some.subList(MAX_LISTED, some.size()).clear();
                reply.setNext(Wire.of(some.getLast().name.homeKey()))
                        .setAfter(some.getLast().name.toWire());
            }
            for (Listed listed : some) {
                add(state, listed.name, listed.row, reply);
            }
        }
        if (!reply.hasNext()) {
            reply.setNext(Wire.of(new Key(next, 0)));
        }
    }

    private static void add(HomeState state, ItemName name, HomeRow row, LocateReply.Builder reply) {
        if (!state.isItem(name, row)) {
            return;
        }
        Change pending = state.arrived(name, row);
        if (pending == null
                || reply.getArrivingList().stream()
                                .mapToInt(WireItem::getSerializedSize)
                                .sum()
                        > MAX_ARRIVING_BYTES) {
            reply.addPlaces(Place.newBuilder()
                    .setName(name.toWire())
                    .setCell(row.cell())
                    .setVersion(row.version()));
        } else {
            reply.addArriving(WireItem.newBuilder()
                    .setName(pending.getName())
                    .setLat(pending.getLat())
                    .setLon(pending.getLon())
                    .setValue(pending.getValue())
                    .setAttributes(pending.getAttributes())
                    .setVersion(pending.getVersion()));
        }
    }
}
