package dev.meander.server.ground;

import static dev.meander.server.base.Counters.Event.NOTES_FORGOTTEN;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.index.Ground;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Rows;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Countdown;
import dev.meander.server.base.Counters;
import dev.meander.server.base.SharedLock;
import dev.meander.server.range.history.RangeHistory;
import dev.meander.server.range.state.Lookahead;
import dev.meander.server.range.state.RangeState;
import dev.meander.server.range.state.RestoreFence;
import dev.meander.server.range.state.Retention;
import dev.meander.server.shape.Piece;
import dev.meander.server.shape.PieceNeed;
import dev.meander.server.shape.PieceReads;
import dev.meander.server.shape.Pieces;
import dev.meander.server.shape.RangeShapes;
import dev.meander.server.shape.ShapeLayers;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.Fetched;
import dev.meander.wire.IndexTable;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.ShapeReply;
import dev.meander.wire.ShapeStep;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepReply.Result;
import dev.meander.wire.WireIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The items and notes of a ground range. At each key the higher version wins, so any step may come late or twice.
 *
 * <p>The range is <em>open</em> while its notes are in memory, and only then does it have {@link Pages} of items there, and
 * know its {@link Pieces}.
 */
public final class GroundState implements RangeState {
    /** Of an entry that may have so few steps that it needs the company of others to overlap their cache misses. */
    private static final int SMALL_ENTRY_BYTES = 2 << 10;

    /** Of the items that one entry sends on. The home repeats the steps that were past it. */
    private static final int MAX_FORWARD_BYTES = 4 << 20;

    private final Counters counters;
    private final Departures departures;
    private final SharedLock rowLock = new SharedLock();
    private final NewItemFilter newItems = new NewItemFilter();
    private final Retention.Samples retentionSamples = new Retention.Samples();
    private Span span;
    private final Pages pages;
    private final PageReads pageReads;
    private volatile boolean open;
    private long openedNanos = Long.MIN_VALUE / 2;

    /** Those who wait for the notes to be read. */
    private final List<Runnable> opening = new ArrayList<>(0);

    private @Nullable SplitSampler splitSampler;
    private boolean counting;
    private Notes notes;
    /** For the reads that begin before it is next open. */
    private SharedPages storedPages = new SharedPages();

    private Completions completions = new Completions();
    /** See {@code RangeMeta.notes_at_start}. */
    private boolean notesAtStart;

    private long items;
    private long bytes;
    private long keptBytes;

    /** Unless it is open: what its notes took when it last was, if that is known. */
    private long lastNoteBytes;

    private long lastNote;
    private long forgotten;
    private long floor;
    private final long floorWhenLost;

    private final ErasedDrops erased;

    /** Empty unless the range has had keys of entries. */
    private IndexTable indexes;

    private final IntSupplier clusterVersion;
    private final RangeShapes shapes;
    private final PieceReads pieceReads;
    private final RestoreFence fence;
    private final RangeHistory history;

    /** In the entry that is being applied. */
    private int forwardBytes;

    /** Whether that entry asks for {@link KeptRows}. */
    private boolean keeping;

    /** Whether the entry that is being applied leaves out the entries of erased indexes. */
    private boolean checkingEntries;

    /** Whether the entry that has been prepared is to be applied without reading what is absent; see {@link NewItemFilter}. */
    private boolean blind;

    /** Whether it has asked for pieces. Other entries are spared the cache misses of looking. */
    private boolean pinsPieces;

    /** The last entry that a {@link Lookahead} has seen, until it is applied. Only speed depends on it. */
    private @Nullable Command seenAhead;

    /** Its history goes nowhere. */
    GroundState(Span span, RangeMeta meta, Counters counters, Departures departures) {
        this(span, meta, counters, departures, _ -> {}, () -> Protocol.SINCE_0_8);
    }

    public GroundState(
            Span span,
            RangeMeta meta,
            Counters counters,
            Departures departures,
            RangeHistory.Log historyLog,
            IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
        this.history = new RangeHistory(meta.getHistory(), historyLog);
        this.span = span;
        this.counters = counters;
        this.departures = departures;
        this.items = meta.getItems();
        this.bytes = meta.getBytes();
        this.lastNote = meta.getMark();
        this.forgotten = meta.getForgotten();
        this.floor = meta.getFloor();
        this.floorWhenLost = meta.getFloorWhenLost();
        this.erased = new ErasedDrops(meta);
        this.fence = new RestoreFence(meta);
        this.indexes = meta.getIndexes();
        this.shapes = new RangeShapes(meta.getShapes(), clusterVersion);
        this.pieceReads = new PieceReads(shapes, rowLock);
        this.lastNoteBytes = meta.getNoteBytes();
        this.notesAtStart = meta.getNotesAtStart();
        this.notes = new Notes(span.start());
        this.pages = new Pages(span);
        this.pageReads = new PageReads(pages, rowLock);
    }

    /** Held by the loop to apply an entry, and by a read for as long as it uses the index or the notes. */
    public SharedLock rowLock() {
        return rowLock;
    }

    /** While it is resident. */
    public GroundIndex index() {
        return pages.wholeIndex();
    }

    /** The page that has this key of the range, or else the absent keys around it. */
    public Ground.Part partAt(Key key) {
        return pages.partAt(key);
    }

    /**
     * Whether the stored rows can stand for the absent keys in a search that finds none there that it wants: they have every
     * change, and the notes of the items that have left are in memory.
     */
    public boolean isStoredBy(long durableCheckpoint) {
        return open && pages.absentChangedIn() <= durableCheckpoint;
    }

    /** Null unless the range serves the entries of the index with this number. */
    public @Nullable WireIndex openIndex(long number) {
        WireIndex index = IndexEntries.numbered(indexes, number);
        return IndexEntries.isOpen(index) ? index : null;
    }

    /** Null unless the pieces over this leaf are in memory. */
    public @Nullable RangeShapes shapesAt(long leaf) {
        return shapes.canAnswerAt(leaf) ? shapes : null;
    }

    public ShapeLayers shapeLayers() {
        return shapes.layers();
    }

    public boolean lacksAny(Span keys) {
        return pages.firstAbsent(keys) != null;
    }

    /**
     * On the loop. Reads the absent ones of these keys, and then runs the task, which must look whether they are there. The first key of a
     * leaf, alone, also stands for the pieces over that leaf.
     */
    public void fetch(List<Span> keys, Reads reads, Runnable then) {
        if (open) {
            fetchWhileOpen(keys, reads, then);
        } else {
            open(reads, () -> {
                if (open) {
                    fetchWhileOpen(keys, reads, then);
                } else {
                    then.run();
                }
            });
        }
    }

    private void fetchWhileOpen(List<Span> keys, Reads reads, Runnable then) {
        List<Long> leaves = shapes.isWhole()
                ? List.of()
                : keys.stream()
                        .filter(each -> each.equals(Span.of(new Key(each.start().cell(), 0))))
                        .map(each -> each.start().cell())
                        .toList();
        if (leaves.isEmpty()) {
            pageReads.fetch(keys, reads, then);
            return;
        }
        PieceNeed need = new PieceNeed();
        leaves.forEach(need::addLeaf);
        Countdown both = new Countdown(then);
        pageReads.fetch(keys, reads, both.add());
        pieceReads.fetch(need, reads, both.add());
        both.seal();
    }

    private void open(Reads reads, Runnable then) {
        opening.add(then);
        if (opening.size() > 1) {
            return;
        }
        Notes stored = new Notes(span.start());
        Pieces pieces = new Pieces();
        SharedPages shared = storedPages;
        Loader loader = new Loader() {
            @Override
            public void row(Key key, byte[] name, byte[] value) {
                if (Notes.isPage(name)) {
                    stored.load(key, shared.intern(key, name, value));
                } else if (Piece.isPiece(name)) {
                    pieces.list(value);
                }
            }

            @Override
            public void install() {
                if (!open) {
                    rowLock.write(() -> {
                        notes = stored;
                        shapes.setPieces(pieces);
                    });
                    setOpen();
                    openedNanos = reads.nanos();
                }
            }
        };
        Span first = shapes.withPieces(Span.of(span.start()), span);
        reads.read(
                List.of(notesAtStart || lastNote <= forgotten ? first : span), reads.bytesIn(first), 0, loader, () -> {
                    List<Runnable> waiting = List.copyOf(opening);
                    opening.clear();
                    waiting.forEach(Runnable::run);
                });
    }

    /** The notes that are not known to have been complete before that time. */
    void forEachNoteSince(long nanos, long layerBits, ObjIntConsumer<NotePage> action) {
        long complete = completions.completeBefore(nanos);
        if (complete < lastNote) {
            notes.forEachAfter(complete, layerBits, action);
        }
    }

    /** The item at the key, which must not be absent, if there is one. */
    public Fetched.Builder fetch(long cell, ItemName name) {
        Fetched.Builder fetched = Fetched.newBuilder().setFloor(floor);
        byte[] row = pages.indexAt(cell, name).get(cell, name);
        return row == null ? fetched : fetched.setItem(GroundRows.item(name, row));
    }

    /** The item's row, while other threads may be applying. Null also if it is absent, or if that would mean a wait. */
    byte @Nullable [] peek(long cell, ItemName name) {
        if (!rowLock.tryLockRead()) {
            return null;
        }
        try {
            return pages.has(name.groundKey(cell)) ? pages.indexAt(cell, name).get(cell, name) : null;
        } finally {
            rowLock.unlockRead();
        }
    }

    /** Of the item at the key, which must not be absent; 0 if there is none. */
    public long versionAt(long cell, ItemName name) {
        return pages.indexAt(cell, name).version(cell, name);
    }

    /** For each of these names, its last note at any key, if that is above the version given. */
    public Map<ItemName, Note> lastNotes(Map<ItemName, Long> after) {
        return notes.last(after);
    }

    /** For a recovery, while it is resident. Notes that the item at this key, if any, should have had a later version. */
    public void noteLostWrite(long cell, ItemName name, long version) {
        byte[] row = index().get(cell, name);
        if (row != null && Rows.version(row, 0) < version) {
            double lat = Rows.lat(row, 0);
            double lon = Rows.lon(row, 0);
            ChangeRecord stay = ChangeRecord.of(
                            ChangeRecord.HAS_ORIGIN, name, lat, lon, version, ByteString.EMPTY, ByteString.EMPTY)
                    .with(cell, cell, 0);
            notes.add(++lastNote, name, stay, lat, lon, false);
            notesAtStart = notes.areAtStart();
        }
    }

    /** What a fetch says beside the note of an item that has left this place. */
    public Fetched.Builder leftBehind(Place place, ItemName name) {
        Fetched.Builder fetched = Fetched.newBuilder().setFloor(floor).setSearched(Wire.of(span));
        byte[] row = departures.get(place.getCell(), name);
        return row == null || Rows.version(row, 0) < place.getVersion()
                ? fetched
                : fetched.setDeparted(GroundRows.item(name, row));
    }

    @Override
    public boolean needsRows(Command command) {
        for (ChangeRecord step : ChangeRecords.of(command.getSteps())) {
            if (!isNewItem(step)) {
                return true;
            }
        }
        return !command.hasSteps();
    }

    @Override
    public boolean importsWithoutReading(Command command) {
        return pageReads.isIdle() && !needsRows(command);
    }

    @Override
    public boolean prepare(Command command, Reads reads) {
        List<ChangeRecord> steps = ChangeRecords.of(command.getSteps());
        blind = reads.isImporting() && command.hasSteps() && steps.stream().allMatch(ChangeRecord::isFresh);
        // Only the stragglers of an import need their pages. If their whole entry did, so would the next one, and all
        // after.
        List<ChangeRecord> reading = !blind
                ? ChangeRecords.unpack(steps)
                : importsWithoutReading(command)
                        ? List.of()
                        : ChangeRecords.unpack(steps).stream()
                                .filter(step -> !isNewItem(step) || pageReads.isClaimed(step))
                                .toList();
        if ((blind && reading.isEmpty()) || command.hasRestore() || command.hasIndexes()) {
            return true;
        }
        if (!command.hasSteps() && !command.hasForget() && !command.hasSplit()) {
            reads.loadWhole();
            return false;
        }
        if (!open) {
            open(reads, reads::wake);
            return false;
        }
        pinsPieces = true;
        if (command.hasSplit()) {
            List<Key> starts = command.getSplit().getPartsList().stream()
                    .map(part -> Wire.span(part).start())
                    .toList();
            PieceNeed cut = new PieceNeed();
            starts.stream().skip(1).forEach(cut::addCut);
            boolean measured = pages.isWhole()
                    || (splitSampler != null && splitSampler.hasMeasured(starts))
                    || count(starts, reads);
            return pieceReads.prepare(cut, reads) && measured;
        }
        List<Key> keys = new ArrayList<>();
        StepRows rows = rows();
        reading.forEach(step -> rows.addKeys(step, keys));
        List<Span> absent =
                keys.stream().filter(key -> !pages.has(key)).map(Span::of).toList();
        boolean ready = pieceReads.prepare(piecesFor(reading), reads) && absent.isEmpty();
        if (!ready) {
            keys.forEach(pages::pin);
        }
        if (!absent.isEmpty()) {
            pageReads.fetch(absent, reads, reads::wake);
        }
        return ready;
    }

    private static PieceNeed piecesFor(List<ChangeRecord> steps) {
        PieceNeed need = new PieceNeed();
        for (ChangeRecord step : steps) {
            if (step.isShapeStep()) {
                need.add(ShapeSteps.actionOf(step));
            }
        }
        return need;
    }

    private StepRows rows() {
        return new StepRows(span, pages, newItems);
    }

    @Override
    public boolean isSelfContained() {
        return (resident() || (pages.isEmpty() && pageReads.isIdle()))
                && (!shapes.hasPieces() || pieceReads.isIdle())
                && opening.isEmpty()
                && !counting;
    }

    /** A patch that leads out of the range is answered with the whole item. */
    @Override
    public boolean mayHaveLargeResult(Command command) {
        for (ChangeRecord step : ChangeRecords.of(command.getSteps())) {
            if (step.isShapeStep()
                    || (step.isPatch() && step.hasOrigin() && !span.contains(new Key(step.cell(), step.hash())))) {
                return true;
            }
        }
        return false;
    }

    private boolean isNewItem(ChangeRecord step) {
        return newItems.admits(step) && step.version() > floor;
    }

    @Override
    public boolean prepareQuantiles(Reads reads) {
        return pages.isWhole()
                || (splitSampler != null && splitSampler.describes(items))
                || count(List.of(span.start()), reads);
    }

    /** Begins a pass of a {@link SplitSampler} unless one is under way, and returns false. */
    private boolean count(List<Key> starts, Reads reads) {
        if (!counting) {
            counting = true;
            splitSampler = new SplitSampler(items, starts);
            reads.read(List.of(span), 0, pages.changedIn(), splitSampler, () -> {
                counting = false;
                reads.wake();
            });
        }
        return false;
    }

    @Override
    public void prefetch(Command command, Lookahead lookahead) {
        if (isSmall(command) && resident()) {
            seenAhead = command;
            StepPrefetch prefetch = lookahead.part(StepPrefetch.class, StepPrefetch::new);
            ChangeRecords.unpack(ChangeRecords.of(command.getSteps())).forEach(step -> prefetch.add(this, step));
        }
    }

    @SuppressWarnings("ReferenceEquality") // It asks for that very entry.
    private boolean wasSeenAhead(Command command) {
        boolean seen = seenAhead != null && isSmall(command);
        seenAhead = command == seenAhead ? null : seenAhead;
        return seen;
    }

    private static boolean isSmall(Command command) {
        int bytes = command.getSteps().getRecords().size();
        return bytes > 0 && bytes < SMALL_ENTRY_BYTES;
    }

    /** Reads the objects that every step needs, and returns something that depends on them. */
    long touchParts() {
        return rowLock.touch()
                + pages.touch()
                + completions.touch()
                + newItems.newestSeen()
                + history.layers()
                + span.start().cell()
                + span.end().cell();
    }

    /** Likewise for where the step will look for a note, and leave one. */
    long touchNotes(ChangeRecord step) {
        return notes.touch(step);
    }

    @Override
    public @Nullable Object apply(Command command, Changes changes) {
        rowLock.lockWrite();
        try {
            long countBefore = pages.count();
            long bytesBefore = pages.bytes();
            Object result = applyLocked(command, changes);
            items += pages.count() - countBefore;
            bytes += pages.bytes() - bytesBefore;
            if (pages.isWhole()) {
                pages.changedWhole(changes.number());
                recount();
            }
            return result;
        } finally {
            blind = false;
            pages.unpin();
            if (pinsPieces) {
                pinsPieces = false;
                pieceReads.unpin();
            }
            rowLock.unlockWrite();
        }
    }

    private @Nullable Object applyLocked(Command command, Changes changes) {
        if (command.hasForget()) {
            forget(command.getForget(), changes);
            return null;
        }
        if (command.hasIndexes()) {
            indexes = IndexEntries.later(indexes, command.getIndexes().getTable());
            return null;
        }
        if (command.hasRestore()) {
            return fence.take(command.getRestore());
        }
        history.begin(command.getHistory(), span);
        if (command.hasDrop()) {
            DropStep step = command.getDrop();
            LayerErasure.eraseEntries(step, span, index(), history, changes);
            if (IndexEntries.isEntryLayer(step.getDrop().getLayer())) {
                return DropStepReply.newBuilder().setSpan(Wire.of(span)).build();
            }
            boolean repeated = erased.mayHave(step);
            erased.add(step);
            LayerErasure erasure = new LayerErasure(step);
            if (step.getDrop().getLayer().equals(LayerNames.RESTORE)) {
                fence.endUpTo(erasure.highestVersion());
            }
            long before = index().count();
            DropStepReply reply = erase(erasure, changes);
            history.dropped(step, span, index().count() < before, repeated);
            return reply;
        }
        StepReply.Builder reply = StepReply.newBuilder();
        forwardBytes = 0;
        keeping = command.getSteps().getKeepDeparted();
        checkingEntries = command.getSteps().getChecksEntries() && indexes.getRevision() != 0;
        List<ChangeRecord> logged = ChangeRecords.of(command.getSteps());
        List<ChangeRecord> steps = ChangeRecords.unpack(logged);
        boolean prefetched = wasSeenAhead(command);
        for (int from = 0; from < steps.size(); from += StepPrefetch.CAPACITY) {
            take(steps.subList(from, Math.min(steps.size(), from + StepPrefetch.CAPACITY)), prefetched, changes, reply);
        }

        PackedSteps.sumUp(logged, reply);
        return reply.setFloor(floor);
    }

    private void take(List<ChangeRecord> steps, boolean prefetched, Changes changes, StepReply.Builder reply) {
        if (blind) {
            newItems.prefetch(steps);
        } else if (!prefetched && pages.isWhole()) {
            StepPrefetch prefetch = new StepPrefetch();
            steps.forEach(step -> prefetch.add(this, step));
            prefetch.run();
        }
        for (ChangeRecord step : steps) {
            Result ofShape = shapes.concerns(step) ? shapeStep(step, changes, reply) : null;
            Change differing = step.isGuarded() ? againstGuard(step) : null;
            if (ofShape != null) {
                reply.addResults(ofShape);
            } else if (checkingEntries && IndexEntries.isErased(indexes, step.name())) {
                reply.addResults(Result.DONE);
            } else if (differing != null) {
                reply.addResults(forward(differing, reply));
            } else if (blind) {
                reply.addResults(importStep(step.name(), step, changes));
            } else if (step.isPatch() || step.isCheck()) {
                reply.addResults(stepFromRow(step.name(), step, changes, reply));
            } else {
                reply.addResults(step(step.name(), step, changes));
            }
        }
    }

    /** Null if the step is to be taken like any other. */
    private @Nullable Result shapeStep(ChangeRecord step, Changes changes, StepReply.Builder reply) {
        ShapeSteps steps = new ShapeSteps(shapes, rows(), fence);
        if (!step.isShapeStep()) {
            return steps.refuses(step) ? Result.HAS_SHAPE : null;
        }
        ShapeStep action = ShapeSteps.actionOf(step);
        // A tombstone takes the number of a note, so that the range comes to forget it.
        lastNote += action.hasPut() && action.getPut().getTiling().isEmpty() ? 1 : 0;
        ShapeReply answer = steps.take(step, action, floor, lastNote, changes);
        return answer == null
                ? Result.NOT_HERE
                : answer.getSerializedSize() == 0
                        ? Result.DONE
                        : forward(
                                Change.newBuilder()
                                        .setAttributes(answer.toByteString())
                                        .build(),
                                reply);
    }

    /** Null unless the row that the step replaces is here, and has other indexed fields. */
    private @Nullable Change againstGuard(ChangeRecord step) {
        long cell = step.hasOrigin() ? step.origin() : step.cell();
        StepRows rows = rows();
        return rows.owns(step, cell) ? GroundRows.against(step, rows.at(step, cell)) : null;
    }

    /** Takes the step of a new item. Its key may be absent only if the {@link NewItemFilter} allows it. */
    private Result importStep(ItemName name, ChangeRecord step, Changes changes) {
        Key key = name.groundKey(step.cell());
        if (!span.contains(key)) {
            return Result.NOT_HERE;
        }
        boolean newItem = isNewItem(step);
        boolean first = newItem && newItems.take(step);
        if (!newItem || pages.has(key)) {
            Result arrival = arrive(name, step, changes);
            return arrival == Result.ARRIVED ? Result.DONE : arrival;
        }
        store(step, changes);
        pages.changedAbsent(changes.number());
        if (first) {
            history.arrived(name, step);
            items++;
            bytes += step.end() - step.rowAt() - Rows.HEADER_BYTES;
        }
        return Result.DONE;
    }

    private Result step(ItemName name, ChangeRecord step, Changes changes) {
        newItems.saw(step);
        if (step.arrives()) {
            Result arrival = span.contains(name.groundKey(step.cell())) ? arrive(name, step, changes) : Result.NOT_HERE;
            if (arrival != Result.ARRIVED) {
                return arrival;
            }
        }
        if (step.hasOrigin()) {
            if (!span.contains(name.groundKey(step.origin()))) {
                return step.arrives() ? Result.ARRIVED : Result.NOT_HERE;
            }
            depart(name, step, changes);
        }
        return Result.DONE;
    }

    /** Takes a step that needs the item as it was before: a check, or a patch. */
    private Result stepFromRow(ItemName name, ChangeRecord step, Changes changes, StepReply.Builder reply) {
        long from = step.firstCell();
        if (!span.contains(name.groundKey(from))) {
            return Result.NOT_HERE;
        }
        byte[] row = rows().at(step, from);
        if (step.isCheck()) {
            Result verdict = GroundRows.verdict(row, step);
            return row != null && verdict == Result.DONE && step.showsAttributes()
                    ? forward(GroundRows.onlyAttributes(row), reply)
                    : verdict;
        }
        boolean endsHere = span.contains(name.groundKey(step.cell()));
        if (row != null && Rows.version(row, 0) < step.version()) {
            ChangeRecord whole = step.appliedTo(row);
            return endsHere ? step(name, whole, changes) : forward(whole.toWire(), reply);
        }
        // The patch has been taken before, but perhaps under a newer version. Only its destination can tell.
        if (!endsHere) {
            return forward(step.toWire().toBuilder().clearOrigin().build(), reply);
        }
        GroundIndex destination = pages.indexAt(step.cell(), name);
        return destination.version(step.cell(), name) == step.version() ? Result.DONE : Result.SUPERSEDED;
    }

    private Result forward(Change step, StepReply.Builder reply) {
        if (forwardBytes >= MAX_FORWARD_BYTES) {
            return Result.NOT_HERE;
        }
        forwardBytes += step.getSerializedSize();
        reply.addForwards(step);
        return Result.FORWARD;
    }

    private Result arrive(ItemName name, ChangeRecord step, Changes changes) {
        long cell = step.cell();
        long held = pages.indexAt(cell, name).version(cell, name);
        if (held == 0 && notes.newest(cell, name, step.version(), Long.MAX_VALUE) != null) {
            return Result.SUPERSEDED;
        }
        if (held >= step.version()) {
            return held == step.version() ? Result.ARRIVED : Result.SUPERSEDED;
        }
        if (step.version() <= floor && !IndexEntries.isEntry(name.bytes())) {
            return Result.BELOW_FLOOR;
        }
        history.arrived(name, step);
        if (held != 0 && history.records(name)) {
            history.removed(
                    name, step, cell, requireNonNull(pages.indexAt(cell, name).get(cell, name)));
        }
        pages.put(cell, name, step.array(), step.rowAt(), step.end(), changes.number());
        store(step, changes);
        return Result.ARRIVED;
    }

    private static void store(ChangeRecord step, Changes changes) {
        changes.putRow(
                new Key(step.cell(), step.hash()),
                step.name().bytes(),
                step.array(),
                step.rowAt(),
                step.end() - step.rowAt());
    }

    /** An empty key needs no note, as this step has been taken before. But a build may yet put an entry there. */
    private void depart(ItemName name, ChangeRecord step, Changes changes) {
        long cell = step.origin();
        byte[] row = pages.remove(cell, name, changes.number());
        if (row == null) {
            if (IndexEntries.isEntry(name.bytes())) {
                notes.add(++lastNote, name, step, step.lat(), step.lon(), false);
            }
            return;
        }
        if (Rows.version(row, 0) >= step.version()) {
            // So rare that putting it back is cheaper than always looking first.
            pages.put(cell, name, row, 0, row.length, changes.number());
            return;
        }
        boolean keep = keeping && !step.arrives() && !step.isDeletion();
        if (keeping) {
            KeptRows.deleteLast(cell, name, row, notes, changes);
        }
        if (keep) {
            changes.putRow(name.groundKey(cell), KeptRows.rowName(name, step.version()), row);
            keptBytes += row.length;
        }
        notes.add(++lastNote, name, step, Rows.lat(row, 0), Rows.lon(row, 0), keep);
        departures.add(cell, name, row, step.version());
        history.removed(name, step, cell, row);
        notesAtStart = notes.areAtStart();
        changes.deleteRow(name.groundKey(cell), name.bytes());
    }

    /** The floor stands in for the notes of the items that go. */
    private DropStepReply erase(LayerErasure erasure, Changes changes) {
        erasure.apply(span, index(), history, changes);
        erasure.deleteKeptRows(notes, changes);
        erasure.deletePieces(shapes, index(), changes);
        floor = Math.max(floor, erasure.highestVersion());
        recount();
        return DropStepReply.newBuilder().setSpan(Wire.of(span)).build();
    }

    private void forget(long number, Changes changes) {
        counters.add(NOTES_FORGOTTEN, Math.max(0, number - forgotten));
        forgotten = Math.max(forgotten, number);
        floor = Math.max(floor, notes.forgetUpTo(number, changes));
        shapes.forget(number, changes);
        notesAtStart = notes.areAtStart();
    }

    @Override
    public void save(Changes changes) {
        notes.save(changes);
        history.save(changes);
    }

    private void recount() {
        items = index().count();
        bytes = index().bytes();
    }

    @Override
    public void progressed(long applied, long complete, long nowNanos) {
        completions.applied(applied, lastNote);
        completions.completed(complete, nowNanos);
    }

    @Override
    public RangeMeta meta() {
        RangeMeta.Builder meta = indexes.getRevision() == 0
                ? RangeMeta.newBuilder()
                : RangeMeta.newBuilder().setIndexes(indexes);
        return erased.describe(fence.describe(history.describe(shapes.describe(meta))))
                .setItems(items)
                .setBytes(bytes)
                .setMark(lastNote)
                .setForgotten(forgotten)
                .setFloor(floor)
                .setFloorWhenLost(floorWhenLost)
                .setNotesAtStart(notesAtStart)
                .build();
    }

    @Override
    public RangeMeta withUnreplicated(RangeMeta meta) {
        return wholeNoteBytes() == 0 || clusterVersion.getAsInt() < Protocol.SINCE_0_8
                ? meta
                : meta.toBuilder().setNoteBytes(wholeNoteBytes()).build();
    }

    @Override
    public RangeHistory history() {
        return history;
    }

    @Override
    public IndexTable indexTable() {
        return indexes;
    }

    @Override
    public RestoreFence restoreFence() {
        return fence;
    }

    @Override
    public long items() {
        return items;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public long extraBytes() {
        return shapes.pieceBytes();
    }

    @Override
    public long memoryBesideRows() {
        return shapes.pieceBytes() + wholeNoteBytes();
    }

    private long wholeNoteBytes() {
        return open ? notes.memoryBytes() : lastNoteBytes;
    }

    @Override
    public boolean resident() {
        return pages.isWhole() && shapes.isWhole();
    }

    @Override
    public Loader loader() {
        return loader(true);
    }

    /** No room has been made for pieces that have yet to be counted. So this counts them, and the next load brings them in. */
    @Override
    public Loader budgetedLoader() {
        return loader(shapes.isCounted());
    }

    private Loader loader(boolean holdsPieces) {
        return new Loader() {
            final IndexBuilder builder = new IndexBuilder(items);
            // Nothing is applied meanwhile, and there may be no room for the notes twice.
            final boolean readsNotes = !open;
            final Notes loadedNotes = open ? notes : new Notes(span.start());
            final boolean readsPieces = !open || !shapes.isWhole();
            final Pieces pieces = readsPieces ? new Pieces() : shapes.pieces();
            final SharedPages shared = storedPages;
            GroundIndex loaded = new GroundIndex();
            long newest;

            // Of the notes and pieces that it has read.
            long besideRows;

            @Override
            public void row(Key key, byte[] name, byte[] value) {
                row(key.cell(), key.hash(), Bytes.concat(name, value), 0, name.length, name.length + value.length);
            }

            @Override
            public void row(long cell, long hash, byte[] bytes, int nameAt, int valueAt, int end) {
                if (GroundRows.isItem(bytes, nameAt)) {
                    builder.add(cell, hash, bytes, nameAt, bytes, valueAt, end);
                    newest = Math.max(newest, Rows.version(bytes, valueAt));
                } else if (Notes.isPage(Arrays.copyOfRange(bytes, nameAt, valueAt))) {
                    takePage(
                            new Key(cell, hash),
                            Arrays.copyOfRange(bytes, nameAt, valueAt),
                            Arrays.copyOfRange(bytes, valueAt, end));
                } else if (readsPieces && Piece.isPiece(Arrays.copyOfRange(bytes, nameAt, valueAt))) {
                    takePiece(Arrays.copyOfRange(bytes, valueAt, end));
                }
            }

            private void takePiece(byte[] value) {
                if (holdsPieces) {
                    besideRows -= pieces.memoryBytes();
                    pieces.load(value);
                    besideRows += pieces.memoryBytes();
                } else {
                    pieces.list(value);
                }
            }

            private void takePage(Key key, byte[] name, byte[] page) {
                newest = Math.max(newest, new NotePage(key, page).highestVersion);
                if (readsNotes) {
                    loadedNotes.load(key, shared.intern(key, name, page));
                    besideRows += page.length;
                }
            }

            @Override
            public void end() {
                loaded = builder.build();
            }

            @Override
            public long memoryBytes() {
                return builder.memoryBytes() + besideRows;
            }

            @Override
            public void install() {
                shapes.setPieces(pieces);
                adopt(loaded, loadedNotes, newest);
            }
        };
    }

    private void adopt(GroundIndex all, Notes allNotes, long newest) {
        newItems.reset(newest);
        pageReads.cancel();
        pages.setWhole(all);
        notes = allNotes;
        setOpen();
        recount();
    }

    private void setOpen() {
        open = true;
        storedPages = new SharedPages();
    }

    @Override
    public void evict() {
        pageReads.cancel();
        pages.clear();
        newItems.shrink();
        shapes.evict();
        lastNoteBytes = wholeNoteBytes();
        notes = new Notes(span.start());
        open = false;
    }

    @Override
    public boolean mayEvict(Shortage shortage) {
        return pages.mayClear(shortage)
                && pageReads.isIdle()
                && pieceReads.isIdle()
                && opening.isEmpty()
                && !counting
                && !shortage.spares(openedNanos);
    }

    @Override
    public Shed shed(long wantedBytes, Shortage shortage) {
        if (pages.isEmpty() && !shapes.hasPieces()) {
            return Shed.NOTHING;
        }
        rowLock.lockWrite();
        try {
            long target = memoryBytes() - wantedBytes;
            Shed shed = pages.shed(wantedBytes, shortage);
            if (!shed.goesOn()) {
                shapes.shed(memoryBytes() - target, shortage);
            }
            return shed;
        } finally {
            rowLock.unlockWrite();
        }
    }

    @Override
    public long memoryBytes() {
        return pages.memoryBytes()
                + notes.memoryBytes()
                + newItems.memoryBytes()
                + shapes.pieces().memoryBytes();
    }

    @Override
    public long noteBytes() {
        return notes.memoryBytes();
    }

    @Override
    public long keptBytes() {
        return keptBytes;
    }

    @Override
    public boolean isKept(byte[] rowName) {
        return KeptRows.isKept(rowName);
    }

    @Override
    public void beginSplit(List<Key> cuts, Changes changes) {
        notes.divide(cuts, changes);
        shapes.divide(cuts, changes);
    }

    @Override
    public @Nullable List<Key> halvingOfExtra() {
        return shapes.halving();
    }

    @Override
    public boolean mayCutAtOnce(List<Key> cuts) {
        return shapes.mayCutAtOnce(cuts);
    }

    @Override
    public RangeState splitOff(Key from, Changes changes) {
        GroundState right = new GroundState(
                new Span(from, span.end()), meta(), counters, departures, history.log(), clusterVersion);
        boolean resident = splitSampler == null || !splitSampler.hasPart(from);
        span = new Span(span.start(), from);
        pageReads.cancel();
        pages.splitOff(from, right.pages);
        right.notes = notes.splitOff(from, changes);
        shapes.splitOff(from, right.shapes, changes);
        right.open = true;
        right.notesAtStart = true;
        notesAtStart = true;
        newItems.shrink();
        right.newItems.reset(newItems.newestSeen());
        right.completions = completions.inherited();
        if (resident) {
            splitSampler = null;
            recount();
            right.recount();
        } else {
            SplitSampler.Size size = requireNonNull(splitSampler).takePart(from);
            splitSampler = splitSampler.hasOnePart() ? null : splitSampler;
            right.items = size.items;
            right.bytes = size.bytes;
            items -= size.items;
            bytes -= size.bytes;
        }
        return right;
    }

    @Override
    public void takeOver(RangeState lower, RangeState higher) {
        GroundState left = (GroundState) lower;
        GroundState right = (GroundState) higher;
        left.index().absorb(right.index());
        shapes.takeOver(left.shapes, right.shapes);
        left.newItems.shrink();
        right.newItems.shrink();
        adopt(
                left.index(),
                left.notes.mergedWith(right.notes),
                Math.max(left.newItems.newestSeen(), right.newItems.newestSeen()));
        pages.changedWhole(Math.max(left.pages.changedIn(), right.pages.changedIn()));
        keptBytes = left.keptBytes + right.keptBytes;
        completions = left.completions.mergedWith(left.lastNote, right.completions, right.lastNote);
    }

    @Override
    public List<Key> quantiles(int parts) {
        return pages.isWhole()
                ? index().quantiles(parts)
                : requireNonNull(splitSampler).quantiles(parts);
    }

    @Override
    public Retention.Samples retentionSamples() {
        return retentionSamples;
    }

    @Override
    public long unforgottenMark() {
        return lastNote > forgotten ? lastNote : 0;
    }
}
