package dev.meander.server.home.write;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerCursor;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.ClusterTime;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.home.link.GroundCaller;
import dev.meander.server.home.state.HomeReads;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.LayerCounts;
import dev.meander.server.query.ReadQueue;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.server.range.state.RestoreFence;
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
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Says where items are, from a home's leader that has confirmed its lead since the request came. */
public final class LocateService {
    private static final int PAGE_ITEMS = 2000;
    /** Reached only where many names share one key, so that the table cannot divide them. */
    private static final int MAX_LISTED = 2 * PAGE_ITEMS;

    /** Of rows for one page, however many of them a drop has deleted. */
    private static final int MAX_READ = 4 * PAGE_ITEMS;

    /** Comparing a row with so many layers costs less than copying its name out. */
    private static final int FEW_LAYERS = 16;

    /** What it costs to pass over a page of rows that are all too old to be listed. */
    private static final int SKIPPED_PAGE_ROWS = 50;

    private static final int PAGE_LAYERS = 16_384;
    private static final int MAX_ARRIVING_BYTES = 4 << 20;

    /** About a tenth of a second's work for an SSD. */
    private static final int MAX_READING = 4096;

    private final Replicas replicas;
    private final ReadQueue queue;
    private final HomeReads reads;
    private final WriteService writes;
    private final GroundCaller ground;
    private final ClusterTime clock;

    /** Requests that wait for the disk. */
    private int reading;

    public LocateService(Replicas replicas, ReadQueue queue, HomeReads reads, WriteService writes, ClusterTime clock) {
        this.writes = writes;
        this.ground = writes.ground;
        this.reads = reads;
        this.clock = clock;
        this.replicas = replicas;
        this.queue = queue;
    }

    public void handle(LocateRequest request, Caller reply) {
        ItemName name = ItemName.isWellFormed(request.getName()) ? ItemName.of(request.getName()) : null;
        Key key = name != null ? name.homeKey() : new Key(request.getFrom().getCell(), 0);
        if (!Span.HOMES.contains(key)
                || (name == null && !request.getName().isEmpty())
                || !Iterables.all(request.getMoreNamesList(), ItemName::isWellFormed)) {
            reply.accept(Wire.failed(Failure.Code.INVALID, "malformed layer, id or home key"));
            return;
        }
        Replica home = replicas.owning(key);
        if (home == null || !leads(home, name)) {
            reply.accept(Message.newBuilder().setFailure(home == null ? replicas.notHere(key) : home.notLeader()));
            return;
        }
        Call call = new Call(home, key, name, request, reply);
        home.confirmLead(
                call::confirmed, () -> reply.accept(Message.newBuilder().setFailure(home.notLeader())));
    }

    /** A listing or a count also says which versions are final, and so needs a leader that has committed in its term. */
    private static boolean leads(Replica home, @Nullable ItemName name) {
        return name == null ? home.leadership().isPresent() : home.leadsReads();
    }

    private final class Call {
        final Replica home;
        final Key key;
        final @Nullable ItemName name;
        final LocateRequest request;
        final Caller reply;

        /** The answer, once it is made, and the entry that it is as of. */
        Message.@Nullable Builder made;

        long madeAt;

        /** What the disk has said, if {@link #needsCensus}. */
        OptionalLong lasting = OptionalLong.empty();

        Call(Replica home, Key key, @Nullable ItemName name, LocateRequest request, Caller reply) {
            this.home = home;
            this.key = key;
            this.name = name;
            this.request = request;
            this.reply = reply;
        }

        /** Rows that are read from the disk are used at once, as they might not outlast a wait in the queue. */
        void confirmed() {
            HomeState state = (HomeState) home.state();
            if (state.resident() && isAnswerable(state, key)) {
                queue.submit(home.id(), (_, _, mayWait) -> release(key, mayWait), reply);
            } else if (reading >= MAX_READING) {
                reply.accept(Wire.failed(
                        Failure.Code.OVERLOADED, "the server has too many reads of homes waiting for its disk"));
            } else {
                reading++;
                replicas.beforeFlush(() -> read(readUpTo -> {
                    reading--;
                    Message.Builder answer = release(readUpTo, true);
                    if (answer != null) {
                        reply.accept(answer);
                    } else {
                        queue.submit(home.id(), (_, _, mayWait) -> release(readUpTo, mayWait), reply);
                    }
                }));
            }
        }

        /** The answer, or null while it waits for the pair gate. An item that a get finds need not, as the ground bears it out. */
        Message.@Nullable Builder release(Key readUpTo, boolean mayWait) {
            if (made == null) {
                made = answer(readUpTo);
                madeAt = home.applied();
            }
            LocateReply found = made.getLocateReply();
            if (made.hasFailure()
                    || (name != null && found.getPlacesCount() + found.getArrivingCount() > request.getMoreNamesCount())
                    || (isLed() && home.pairGate.mayShow(madeAt))) {
                return made;
            }
            return mayWait && isLed() ? null : Message.newBuilder().setFailure(home.notLeader());
        }

        void read(Consumer<Key> done) {
            HomeState state = (HomeState) home.state();
            if (!isLed() || isClosed() || isAnswerable(state, key)) {
                done.accept(key);
            } else if (name != null) {
                reads.fetch(home, name, _ -> done.accept(key));
            } else if (needsCensus(state)) {
                reads.countLasting(home, request.getCountLayer(), count -> {
                    lasting = count;
                    done.accept(key);
                });
            } else if (countsLayers()) {
                reads.count(home, () -> done.accept(key));
            } else {
                reads.search(home, key, row -> row.exists() && row.version() > request.getSince(), PAGE_ITEMS, done);
            }
        }

        /** Memory has the rows that a listing wants from its first key up to this one. */
        Message.Builder answer(Key readUpTo) {
            HomeState state = (HomeState) home.state();
            if (isLed() && isClosed()) {
                return state.cuts().underWay(LayerNames.RESTORE) != null
                        ? Wire.failed(Failure.Code.UNAVAILABLE, "a restore is in its last step")
                        : Message.newBuilder().setFailure(state.restoreFence().noReads());
            }
            if (!isLed() || !isAnswerable(state, readUpTo)) {
                return Message.newBuilder().setFailure(replicas.notHere(key));
            }
            OptionalLong time = state.hasExpiring() ? writes.exportMillis(home) : OptionalLong.of(0);
            // An export begins with this question, and must not go by a guess for its items' time left.
            if (request.getCountItems() && time.isEmpty()) {
                return Wire.failed(
                        Failure.Code.UNAVAILABLE, "the home has items that expire, and has yet to learn its time");
            }
            Key end = home.span().end();
            LocateReply.Builder found = LocateReply.newBuilder().setTimeMs(time.orElse(0));
            if (name == null) {
                found.setEpoch(Ids.epochOf(home.descriptor().getGeneration()))
                        .setHighest(state.highestVersion())
                        .setBoot(replicas.rollback.boot());
            }
            if (name != null) {
                HomeRow row = state.table().get(name);
                add(state, name, row, found);
                addFormer(state, name, row, found);
                request.getMoreNamesList().forEach(other -> addIfKnown(state, ItemName.of(other), found));
            } else if (request.getCountItems() || countsLayers()) {
                if (!home.span().start().equals(key)) {
                    return Wire.failed(Failure.Code.INVALID, "no home starts at this key");
                }
                count(state, request, found.setNext(Wire.of(end)));
                if (!request.getCountLayer().isEmpty()) {
                    found.setCount(lasting.orElseGet(() -> state.counts().of(request.getCountLayer())));
                }
                if (request.getSurvey()) {
                    found.setStandby(state.restoreFence().isMirror())
                            .addAllProtectedLayers(state.cuts().policies.protectedLayers())
                            .setClock(writes.versionClock());
                    state.cuts().underWay().stream()
                            .filter(cut -> cut.getRun() != 0 && cut.getVersion() != 0)
                            .map(cut -> cut.getDrop().getLayer())
                            .forEach(layer -> found.putCuts(layer, state.cuts().upTo(layer)));
                }
                if (request.getLogDone()) {
                    writes.logDone(home);
                }
            } else if (hasNothingToList(state)) {
                found.setNext(Wire.of(end));
            } else {
                list(state, key.cell(), request, (state.resident() ? end : Key.min(end, readUpTo)).cell(), found);
            }
            return clock.tell(Message.newBuilder()).setLocateReply(found);
        }

        void addIfKnown(HomeState state, ItemName other, LocateReply.Builder found) {
            if (home.span().contains(other.homeKey())
                    && state.rows().knows(other)
                    && !state.restoreFence().closes(other.layer())) {
                add(state, other, state.table().get(other), found);
            } else {
                found.addUnanswered(other.toWire());
            }
        }

        boolean isLed() {
            return home.span().contains(key) && leads(home, name) && home.replicated();
        }

        /** A restore reads its own layer, and counts what it has loaded by asking for all items together. */
        boolean isClosed() {
            RestoreFence fence = home.state().restoreFence();
            if (!fence.isRaised()) {
                return false;
            }
            if (name != null) {
                return fence.closes(name.layer());
            }
            if (fence.onlyLayer().isEmpty()) {
                return countsLayers() || !request.getCountItems();
            }
            return !request.getCountItems()
                    && (countsLayers()
                            ? fence.closes(request.getCountLayer())
                            : fence.closesAny(request.getOnlyLayersList()));
        }

        boolean isAnswerable(HomeState state, Key readUpTo) {
            if (name != null) {
                return state.rows().knows(name);
            }
            if (countsLayers()) {
                return lasting.isPresent() || (state.knowsCounts() && !needsCensus(state));
            }
            return state.resident() || request.getCountItems() || hasNothingToList(state) || key.isBefore(readUpTo);
        }

        /** No home keeps count of each layer's deadlines, as only a restore asks for that. */
        boolean needsCensus(HomeState state) {
            return request.getOnlyLasting() && !request.getCountLayers() && countsLayers() && state.hasExpiring();
        }

        boolean countsLayers() {
            return request.getCountLayers() || !request.getCountLayer().isEmpty();
        }

        boolean hasNothingToList(HomeState state) {
            return request.getSince() != 0
                    ? state.highestVersion() <= request.getSince()
                    : request.getOnlyLayersCount() == 1
                            && state.knowsCounts()
                            && state.counts().of(request.getOnlyLayers(0)) == 0;
        }
    }

    /**
     * A range whose disks are full answers reads, and may keep a logged change out for any time. Other changes are
     * waited for: replicas take them at different moments, so one get could see the new state and the next the old.
     */
    private void addFormer(HomeState state, ItemName name, HomeRow row, LocateReply.Builder reply) {
        ChangeRecord change = reply.getPlacesCount() == 0 ? null : state.yetToArrive(name, row);
        if (change == null) {
            return;
        }
        long origin = change.hasOrigin() ? change.origin() : change.cell();
        if (ground.isRefusing(name.groundKey(change.cell()))
                || (change.isPatch() && ground.isRefusing(name.groundKey(origin)))) {
            if (change.isFresh()) {
                reply.setFormer(Place.getDefaultInstance());
            } else {
                long cut = state.lastCut(name.layer());
                reply.setFormer(Place.newBuilder()
                        .setName(name.toWire())
                        .setCell(origin)
                        .setVersion(cut == 0 ? 0 : cut + 1));
            }
        }
    }

    private static void count(HomeState state, LocateRequest request, LocateReply.Builder reply) {
        if (request.getCountLayers() && request.getOnlyLayersCount() > 0) {
            request.getOnlyLayersList().stream()
                    .sorted()
                    .distinct()
                    .map(layer -> LayerTotal.newBuilder()
                            .setLayer(layer)
                            .setCount(state.counts().of(layer)))
                    .filter(total -> total.getCount() > 0)
                    .forEach(reply::addLayers);
        } else if (request.getCountLayers()) {
            listLayers(state.counts(), request.getAfter(), reply);
        }
        for (int i = reply.getLayersCount() - 1; i >= 0 && state.isInRestore() && !request.getCountItems(); i--) {
            if (state.restoreFence().closes(reply.getLayers(i).getLayer())) {
                reply.removeLayers(i);
            }
        }
        reply.setItems(state.items())
                .setLasting(state.lasting())
                .setSettled(state.settledVersion())
                .setHighest(state.highestVersion());
    }

    /** A caller that takes no pages gets all layers, unless they are too many for one reply. */
    private static void listLayers(LayerCounts counts, ByteString after, LocateReply.Builder reply) {
        BiConsumer<String, Long> add = (layer, count) ->
                reply.addLayers(LayerTotal.newBuilder().setLayer(layer).setCount(count));
        if (after.isEmpty()) {
            counts.forEach(add);
            return;
        }
        counts.after(LayerCursor.layerOf(after), PAGE_LAYERS)
                .forEach(layer -> add.accept(layer.getKey(), layer.getValue()));
        if (reply.getLayersCount() == PAGE_LAYERS) {
            reply.setAfter(LayerCursor.after(reply.getLayers(PAGE_LAYERS - 1).getLayer()));
        }
    }

    private record Listed(ItemName name, HomeRow row) {}

    private static void list(HomeState state, long from, LocateRequest request, long end, LocateReply.Builder reply) {
        ItemName last = ItemName.of(request.getAfter());
        Set<String> layers = Set.copyOf(request.getOnlyLayersList());
        List<byte[]> prefixes = layers.size() > FEW_LAYERS
                ? List.of()
                : layers.stream().map(LayerNames::prefix).toList();
        int most = request.getLimit() > 0 ? Math.min(request.getLimit(), MAX_LISTED) : MAX_LISTED;
        long next = from;
        // Items on their way carry their values, so those end a page early.
        for (int read = 0;
                next < end
                        && read < MAX_READ
                        && reply.getPlacesCount() < Math.min(most, PAGE_ITEMS)
                        && reply.getArrivingCount() < 4
                        && !reply.hasNext(); ) {
            List<Listed> some = new ArrayList<>();
            next = state.table()
                    .list(
                            next,
                            request.getSince(),
                            prefixes,
                            (name, row) -> some.add(new Listed(new ItemName(name), row)));
            read += Math.max(some.size(), SKIPPED_PAGE_ROWS);
            some.removeIf(listed -> (!layers.isEmpty() && !layers.contains(listed.name.layer()))
                    || listed.name.homeKey().cell() >= end
                    || (listed.name.homeKey().cell() == from && listed.name.compareTo(last) <= 0));
            if (some.size() > most) {
                some.sort(Comparator.comparing((Listed listed) -> listed.name.homeKey())
                        .thenComparing(Listed::name));
                some.subList(most, some.size()).clear();
                reply.setNext(Wire.of(some.getLast().name.homeKey()))
                        .setAfter(some.getLast().name.toWire());
            }
            for (Listed listed : some) {
                add(state, listed.name, listed.row, reply);
            }
        }
        if (!reply.hasNext()) {
            reply.setNext(Wire.of(new Key(Math.min(next, end), 0)));
        }
    }

    private static void add(HomeState state, ItemName name, HomeRow row, LocateReply.Builder reply) {
        if (!state.isItem(name, row)) {
            return;
        }
        ChangeRecord pending = state.arrived(name, row);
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
            reply.addArriving(GroundRows.item(name, pending.row()));
        }
    }
}
