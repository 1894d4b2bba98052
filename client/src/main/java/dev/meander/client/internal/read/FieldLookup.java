package dev.meander.client.internal.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.LookupPage;
import dev.meander.client.MeanderException;
import dev.meander.client.ReadResult;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.EntryRead.From;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.IndexReply;
import dev.meander.wire.IndexRequest;
import dev.meander.wire.WireIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One page of a lookup by field. It reads entries, gets their items, and keeps those that meet its conditions. Beside the gets it asks a
 * home whether the index is still open, since its entries prove nothing otherwise.
 */
public final class FieldLookup {
    /** A page ends once its values take so much. */
    private static final int PAGE_BYTES = 8 << 20;

    /** The share of the timeout after which a page ends with the items that it has. */
    private static final int TIME_DIVISOR = 4;

    private final Scope scope;
    private final LookupSpec spec;
    private final Consumer<LookupPage> onPage;
    private final Map<String, Object> equalities;
    private final @Nullable LookupCursor cursor;
    private final Trace trace = new Trace();
    private final long enoughNanos;
    private final long maxMemory;

    public FieldLookup(Scope scope, LookupSpec spec, @Nullable LookupCursor cursor, Consumer<LookupPage> onPage) {
        this.scope = scope;
        this.spec = spec;
        this.cursor = cursor;
        this.onPage = onPage;
        this.equalities = spec.where().equalities();
        this.enoughNanos = scope.cluster.loop.nanos() + scope.options.timeout().toNanos() / TIME_DIVISOR;
        this.maxMemory = scope.options.maxAnswerBytes() / 4;
    }

    public void start() {
        List<WireIndex> known = scope.cluster.indexes.getIfPresent(spec.layer());
        WireIndex index = known == null ? null : choose(known, IndexEntries::isOpen);
        if (index == null) {
            askHome(anyHome(), this::begin);
        } else {
            new Attempt(index).read();
        }
    }

    private void begin(IndexReply reply) {
        List<WireIndex> indexes = reply.getTable().getIndexesList();
        WireIndex open = choose(indexes, IndexEntries::isOpen);
        WireIndex building = choose(indexes, IndexEntries::isWanted);
        if (open != null) {
            new Attempt(open).read();
        } else if (building != null) {
            fail(ErrorCode.UNAVAILABLE, "the index on " + building.getField() + " is being built");
        } else if (cursor != null && indexes.stream().anyMatch(index -> equalities.containsKey(index.getField()))) {
            fail(ErrorCode.CURSOR_EXPIRED, "the cursor's index has been removed or built anew; begin again without it");
        } else {
            fail(
                    ErrorCode.INVALID,
                    "a lookup needs an index on the field of one of its = conditions, and layer " + spec.layer()
                            + " has none on "
                            + (equalities.isEmpty() ? "any" : String.join(" or ", equalities.keySet())));
        }
    }

    private @Nullable WireIndex choose(List<WireIndex> indexes, Predicate<WireIndex> fit) {
        return equalities.keySet().stream()
                .flatMap(field ->
                        indexes.stream().filter(index -> index.getField().equals(field)))
                .filter(index -> fit.test(index) && (cursor == null || cursor.index() == index.getNumber()))
                .findFirst()
                .orElse(null);
    }

    private Key anyHome() {
        return Key.home(scope.cluster.loop.random().nextLong() >>> 1);
    }

    private void askHome(Key home, Consumer<IndexReply> then) {
        IndexCall.ask(scope, home, IndexRequest.newBuilder().setLayer(spec.layer()), trace, reply -> {
            scope.cluster.indexes.put(spec.layer(), reply.getTable().getIndexesList());
            if (reply.getRestoring()) {
                fail(ErrorCode.UNAVAILABLE, "the layer is being restored");
            } else {
                then.accept(reply);
            }
        });
    }

    private void fail(ErrorCode code, String message) {
        scope.fail(Errors.onLoop(code, message));
    }

    /** With an index that was open before it began. */
    private final class Attempt {
        final IndexEntries index;
        final long cell;
        final List<Item> items = new ArrayList<>();

        /** The page has dealt with every entry before this. */
        From done;

        /** The entries that have been read beyond that, and where the next ones start. */
        List<ItemName> entries = List.of();

        From unread;
        int examined;
        long valueBytes;
        long memory;

        /** The answers that it waits for. */
        int awaited;

        /** Set if a home has said that the index is no longer open. */
        @Nullable
        IndexReply closed;

        Attempt(WireIndex open) {
            this.index = new IndexEntries(open);
            this.cell = index.cellOf(requireNonNull(equalities.get(open.getField())));
            this.done = cursor == null ? new From(new Key(cell, 0), ByteString.EMPTY) : cursor.from(index);
            this.unread = done;
        }

        void read() {
            if (cursor != null && cursor.key().cell() != cell) {
                fail(ErrorCode.INVALID, "the cursor is of a lookup of another value");
                return;
            }
            // One more shows whether there is a next page. Where further conditions match few, each read doubles.
            int wanted = Math.min(Math.max(spec.limit() + 1 - items.size(), examined), RequestLimits.MAX_READS);
            new EntryRead(scope, trace, index, unread, wanted, (read, next) -> {
                        entries = read;
                        unread = next;
                        awaited = 2;
                        askHome(read.isEmpty() ? anyHome() : itemOf(read.get(0)).homeKey(), reply -> {
                            boolean open = reply.getTable().getIndexesList().stream()
                                    .anyMatch(now ->
                                            now.getNumber() == index.index.getNumber() && IndexEntries.isOpen(now));
                            closed = open ? null : reply;
                            answered();
                        });
                        getItems();
                    })
                    .resume();
        }

        ItemName itemOf(ItemName entry) {
            return ItemName.of(
                    spec.layer().getBytes(UTF_8),
                    Arrays.copyOfRange(entry.bytes(), entry.idOffset(), entry.bytes().length));
        }

        /** As many as are likely to fit. If they turn out too large, an eighth of those. */
        void getItems() {
            double share = examined == 0 ? 1 : (double) examined / Math.max(1, items.size());
            getItems((int) Math.min(entries.size(), Math.ceil(share * (spec.limit() - items.size()))));
        }

        void getItems(int count) {
            Scope part = scope.part(scope::fail);
            scope.onRelease(() -> part.end(() -> {}));
            long[] held = {0};
            List<ItemName> names =
                    entries.subList(0, count).stream().map(this::itemOf).toList();
            new MultiGet(
                            part,
                            trace,
                            names,
                            spec.values(),
                            item -> {
                                held[0] += item.memory();
                                if (held[0] > maxMemory && count > 1) {
                                    part.end(() -> scope.cluster.loop.execute(() -> getItems(Math.max(1, count / 8))));
                                }
                                return item;
                            },
                            results -> part.end(() -> take(results)))
                    .start();
        }

        void take(List<ReadResult<Optional<Item>>> results) {
            int taken = 0;
            for (; taken < results.size() && !isFull(); taken++) {
                MeanderException error = results.get(taken).error();
                if (error != null) {
                    scope.fail(error);
                    return;
                }
                results.get(taken).get().filter(this::matches).ifPresent(item -> {
                    items.add(item);
                    valueBytes += item.value().length;
                    memory += item.memory();
                });
            }
            examined += taken;
            done = taken == entries.size() ? unread : From.after(entries.get(taken - 1), cell);
            entries = entries.subList(taken, entries.size());
            scope.holdInAll(memory);
            answered();
        }

        boolean matches(Item item) {
            byte[] fields = Attributes.of(item.fields(), false);
            return spec.where().matches(fields, 0, fields.length);
        }

        boolean isFull() {
            return items.size() == spec.limit() || valueBytes >= PAGE_BYTES || memory >= maxMemory;
        }

        void answered() {
            if (--awaited > 0 || scope.hasEnded()) {
                return;
            }
            boolean last = done.key().cell() > cell;
            if (closed != null) {
                begin(closed);
            } else if (last || isFull() || scope.cluster.loop.nanos() > enoughNanos) {
                Optional<String> next = last ? Optional.empty() : Optional.of(LookupCursor.text(index, done));
                Trace.Snapshot ran = trace.snapshot();
                onPage.accept(new LookupPage(items, next, () -> ran.explain(EntryRead.pointOf(cell))));
            } else if (entries.isEmpty()) {
                read();
            } else {
                awaited = 1;
                getItems();
            }
        }
    }
}
