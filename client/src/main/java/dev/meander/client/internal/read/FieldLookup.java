package dev.meander.client.internal.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.LookupPage;
import dev.meander.client.MeanderException;
import dev.meander.client.ReadResult;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.EntryRead.Entry;
import dev.meander.client.internal.read.EntryRead.From;
import dev.meander.client.internal.routing.KnownIndex;
import dev.meander.geo.Key;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.IndexRequest;
import dev.meander.wire.WireIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One page of a lookup by field. It reads entries, gets their items, and keeps those that meet its conditions. */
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
        KnownIndex known = choose(requireNonNullElse(scope.cluster.indexes.getIfPresent(spec.layer()), List.of()));
        if (known == null) {
            askForIndexes(0);
        } else {
            new Attempt(known).read();
        }
    }

    /** @param refused the number of an index that the ground has just refused, or 0 */
    private void askForIndexes(long refused) {
        IndexCall.ask(scope, IndexRequest.newBuilder().setLayer(spec.layer()), trace, reply -> {
            List<WireIndex> all = reply.getTable().getIndexesList();
            List<KnownIndex> open = all.stream()
                    .filter(index -> index.getPhase() == WireIndex.Phase.OPEN && index.getNumber() != refused)
                    .map(KnownIndex::new)
                    .toList();
            scope.cluster.indexes.put(spec.layer(), open);
            KnownIndex known = choose(open);
            if (known == null) {
                refuse(all.stream()
                        .filter(index -> IndexEntries.isWanted(index) && equalities.containsKey(index.getField()))
                        .toList());
            } else {
                new Attempt(known).read();
            }
        });
    }

    private @Nullable KnownIndex choose(List<KnownIndex> open) {
        for (String field : equalities.keySet()) {
            for (KnownIndex known : open) {
                if (known.entries.index.getField().equals(field) && suitsCursor(known.entries.index)) {
                    return known;
                }
            }
        }
        return null;
    }

    private boolean suitsCursor(WireIndex index) {
        return cursor == null || cursor.index() == index.getNumber();
    }

    /** @param fitting the indexes on the fields of its conditions */
    private void refuse(List<WireIndex> fitting) {
        if (fitting.isEmpty()) {
            fail(
                    ErrorCode.INVALID,
                    "a lookup needs an index on the field of one of its = conditions"
                            + (equalities.isEmpty()
                                    ? ", and this one has no such condition"
                                    : ", and layer " + spec.layer() + " has none on "
                                            + String.join(" or ", equalities.keySet())));
        } else if (fitting.stream().anyMatch(this::suitsCursor)) {
            fail(ErrorCode.UNAVAILABLE, "the index on " + fitting.get(0).getField() + " is being built");
        } else {
            fail(ErrorCode.CURSOR_EXPIRED, "the cursor's index has been removed or built anew; begin again without it");
        }
    }

    private void fail(ErrorCode code, String message) {
        scope.fail(Errors.onLoop(code, message));
    }

    /** With one index. */
    private final class Attempt {
        final KnownIndex known;
        final IndexEntries index;
        final long cell;
        final List<Item> items = new ArrayList<>();

        /** The page has dealt with every entry before this. */
        From done;

        /** The entries that have been read beyond that, and where the next ones start. */
        List<Entry> entries = List.of();

        From unread;
        int examined;
        long valueBytes;
        long memory;

        Attempt(KnownIndex known) {
            this.known = known;
            this.index = known.entries;
            this.cell = index.cellOf(requireNonNull(equalities.get(index.index.getField())));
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
            BiConsumer<List<Entry>, From> onEntries = (read, next) -> {
                entries = read;
                unread = next;
                getItems();
            };
            new EntryRead(scope, trace, index, unread, wanted, onEntries, () -> askForIndexes(index.index.getNumber()))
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
            if (count == 0) {
                take(List.of());
                return;
            }
            Scope part = scope.part(scope::fail);
            scope.onRelease(() -> part.end(() -> {}));
            long[] held = {0};
            UnaryOperator<Item> weigh = item -> {
                held[0] += item.memory();
                if (held[0] > maxMemory && count > 1) {
                    part.end(() -> scope.cluster.loop.execute(() -> getItems(Math.max(1, count / 8))));
                }
                return item;
            };
            List<Entry> some = entries.subList(0, count);
            List<ItemName> names =
                    some.stream().map(entry -> itemOf(entry.name())).toList();
            MultiGet gets =
                    new MultiGet(part, trace, names, spec.values(), weigh, results -> part.end(() -> take(results)));
            if (known.isWorthHints(scope.cluster.loop.random())) {
                gets.startAt(Lists.transform(some, Entry::hint), known::hintsMissed);
            } else {
                gets.start();
            }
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
            done = taken == entries.size()
                    ? unread
                    : From.after(entries.get(taken - 1).name(), cell);
            entries = entries.subList(taken, entries.size());
            scope.holdInAll(memory);
            goOn();
        }

        boolean matches(Item item) {
            byte[] fields = Attributes.of(item.fields(), false);
            return spec.where().matches(fields, 0, fields.length);
        }

        boolean isFull() {
            return items.size() == spec.limit() || valueBytes >= PAGE_BYTES || memory >= maxMemory;
        }

        void goOn() {
            if (scope.hasEnded()) {
                return;
            }
            boolean last = done.key().cell() > cell;
            if (last || isFull() || scope.cluster.loop.nanos() > enoughNanos) {
                Optional<String> next = last ? Optional.empty() : Optional.of(LookupCursor.text(index, done));
                Trace.Snapshot ran = trace.snapshot();
                onPage.accept(new LookupPage(items, next, () -> ran.explain(EntryRead.pointOf(cell))));
            } else if (entries.isEmpty()) {
                read();
            } else {
                getItems();
            }
        }
    }
}
