package dev.meander.server.home.index;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.server.home.link.Inspector;
import dev.meander.server.home.state.HomeRow;
import dev.meander.wire.Change;
import dev.meander.wire.StepReply;
import dev.meander.wire.WireIndex;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Enters the items that a home had before it logged an index, a batch at a time. A batch grows while the ground is quick, so the builds
 * of all homes together keep writes waiting for only a moment. Nothing is logged at the home, and its next leader starts over.
 */
final class IndexBuild {
    private static final int LEAST_BATCH = 8;
    private static final int MOST_BATCH = 2048;
    private static final long QUICK_NANOS = 40_000_000;
    private static final long RETRY_NANOS = 5_000_000;

    /** Of the home's table in one turn of the loop, however few of their rows are of the layer. */
    private static final int MAX_PAGES = 64;

    private final LedHome home;
    private final EntryWrites entries;
    private final IndexEntries index;
    private final List<byte[]> prefix;
    private final ArrayDeque<ItemName> waiting = new ArrayDeque<>();

    /** The names before this home key have been listed. */
    private long listed;

    private int batch = LEAST_BATCH;
    private int open;
    private int missed;
    private long beganNanos;
    private long progressNanos;
    private boolean done;

    IndexBuild(LedHome home, EntryWrites entries, IndexEntries index) {
        this.home = home;
        this.entries = entries;
        this.index = index;
        this.prefix = List.of(LayerNames.prefix(index.index.getLayer()));
        this.listed = home.replica().span().start().cell();
        this.progressNanos = home.loop().nanos();
        home.loop().execute(this::proceed);
    }

    boolean isDone() {
        return done;
    }

    long idleNanos() {
        return home.loop().nanos() - progressNanos;
    }

    private boolean isWanted() {
        WireIndex now =
                home.isCurrent().getAsBoolean() ? home.state().indexes().numbered(index.index.getNumber()) : null;
        return now != null && now.getPhase() == WireIndex.Phase.BUILDING;
    }

    private void proceed() {
        if (!isWanted()) {
            return;
        }
        Key end = home.replica().span().end();
        if (listed >= end.cell() || waiting.size() >= batch) {
            enterBatch();
        } else if (home.state().resident()) {
            list(end, MAX_PAGES);
        } else {
            home.reads().search(home.replica(), new Key(listed, 0), HomeRow::exists, MOST_BATCH, upTo -> {
                if (isWanted()) {
                    list(Key.min(upTo, end), Integer.MAX_VALUE);
                }
            });
        }
    }

    /** Memory has the rows up to this key. */
    private void list(Key upTo, int mostPages) {
        long from = listed;
        for (int pages = 0; listed < upTo.cell() && pages < mostPages; pages++) {
            long next = home.state().table().list(listed, 0, prefix, (bytes, _) -> {
                ItemName name = new ItemName(bytes);
                if (name.homeKey().isBefore(upTo)) {
                    waiting.add(name);
                }
            });
            listed = Math.min(next, upTo.cell());
        }
        progressNanos = listed > from ? home.loop().nanos() : progressNanos;
        home.loop().schedule(listed > from ? 0 : RETRY_NANOS, this::proceed);
    }

    private void enterBatch() {
        done = waiting.isEmpty();
        beganNanos = home.loop().nanos();
        missed = 0;
        open = Math.min(batch, waiting.size());
        for (int left = open; left > 0; left--) {
            ItemName name = waiting.remove();
            if (home.state().rows().knows(name)) {
                ask(name);
            } else {
                home.reads().fetch(home.replica(), name, known -> {
                    if (known && home.isCurrent().getAsBoolean()) {
                        ask(name);
                    } else {
                        miss(name);
                    }
                });
            }
        }
    }

    private void ask(ItemName name) {
        HomeRow row = home.state().table().get(name);
        if (!home.state().isItem(name, row)) {
            entered();
            return;
        }
        Change check = Change.newBuilder()
                .setName(name.toWire())
                .setArrive(true)
                .setCell(row.cell())
                .setVersion(row.version())
                .setCheck(ByteString.EMPTY)
                .setShowAttributes(true)
                .setBackground(true)
                .build();
        home.ground().inspect(name.groundKey(row.cell()), ChangeRecord.of(check), new Inspector() {
            @Override
            public boolean isWaiting() {
                return isWanted();
            }

            @Override
            public void stepped(StepReply.Result result, long floor) {
                miss(name);
            }

            @Override
            public void shown(ByteString attributes) {
                Object value = EntryWrites.fields(attributes.toByteArray()).get(index.index.getField());
                if (value == null) {
                    entered();
                } else {
                    enter(name, index.cellOf(value), row);
                }
            }
        });
    }

    /** A drop does not wait for this put, so its erasure may have come first. */
    private void enter(ItemName name, long cell, HomeRow row) {
        long version = row.version();
        entries.send(
                List.of(index.put(name, cell, version, row.cell())),
                () -> entries.send(
                        home.state().isDropped(name, version)
                                ? List.of(index.removal(name, cell, version + 1))
                                : List.of(),
                        this::entered));
    }

    /** The item has changed since, or its change has yet to arrive. */
    private void miss(ItemName name) {
        waiting.add(name);
        missed++;
        countDown();
    }

    private void entered() {
        progressNanos = home.loop().nanos();
        countDown();
    }

    private void countDown() {
        if (--open == 0) {
            boolean quick = home.loop().nanos() - beganNanos < QUICK_NANOS;
            batch = Math.clamp(quick ? batch + batch / 2 : batch / 2, LEAST_BATCH, MOST_BATCH);
            home.loop().schedule(missed == waiting.size() && missed > 0 ? RETRY_NANOS : 0, this::proceed);
        }
    }
}
