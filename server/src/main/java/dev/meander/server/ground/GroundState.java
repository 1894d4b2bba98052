package dev.meander.server.ground;

import static dev.meander.server.base.Counters.Event.NOTES_FORGOTTEN;
import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.index.GroundIndex;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.server.base.Counters;
import dev.meander.server.base.SharedLock;
import dev.meander.server.base.VersionClock;
import dev.meander.server.range.RangeState;
import dev.meander.storage.Changes;
import dev.meander.wire.Change;
import dev.meander.wire.Command;
import dev.meander.wire.Fetched;
import dev.meander.wire.Loan;
import dev.meander.wire.Note;
import dev.meander.wire.Place;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepReply.Result;
import dev.meander.wire.StepRequest;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The items and notes of a ground range. At each key the higher version wins, so any step may come late or twice. */
public final class GroundState implements RangeState {
    private static final int PREFETCH_STEPS = 16;

    /** Of the items that one entry sends on. The home repeats the steps that were past it. */
    private static final int MAX_FORWARD_BYTES = 4 << 20;

    private final Counters counters;
    private final SharedLock rowLock = new SharedLock();
    private final Newcomers newcomers = new Newcomers();
    private Span span;
    private @Nullable GroundIndex index;
    private Notes notes;
    private Anchors anchors = new Anchors();
    private Completions completions = new Completions();
    /** Only a merge can bring both copies of an item in mid-move into one range. */
    private boolean mayRepeat;

    private long items;
    private long bytes;
    private long lastNote;
    private long forgotten;
    private long floor;

    /** In the entry that is being applied. */
    private int forwardBytes;

    public GroundState(Span span, RangeMeta meta, Counters counters) {
        this.span = span;
        this.counters = counters;
        this.items = meta.getItems();
        this.bytes = meta.getBytes();
        this.lastNote = meta.getMark();
        this.forgotten = meta.getForgotten();
        this.floor = meta.getFloor();
        this.notes = new Notes(span.start());
    }

    /** Held by the loop to apply an entry, and by a read for as long as it uses the index or the notes. */
    public SharedLock rowLock() {
        return rowLock;
    }

    public GroundIndex index() {
        return requireNonNull(index, "not resident");
    }

    /** The notes that are not known to have been complete before that time. */
    void forEachNoteSince(long nanos, long layerBits, ObjIntConsumer<NotePage> action) {
        long complete = completions.completeBefore(nanos);
        if (complete < lastNote) {
            notes.forEachAfter(complete, layerBits, action);
        }
    }

    /** What the key holds that is at least as new as that version. */
    public Fetched fetch(long cell, ItemName name, long version) {
        Fetched.Builder fetched = Fetched.newBuilder().setFloor(floor);
        byte[] row = index().get(cell, name);
        Anchor anchor = row == null ? anchors.get(name) : null;
        if (anchor != null && anchor.since() == version && anchor.cell() != cell) {
            if (!span.contains(name.groundKey(anchor.cell()))) {
                return fetched.setOnward(Place.newBuilder()
                                .setName(name.toWire())
                                .setCell(anchor.cell())
                                .setVersion(anchor.version()))
                        .build();
            }
            row = index().get(anchor.cell(), name);
        }
        Note note = row == null ? notes.newest(cell, name, version) : null;
        if (row != null) {
            fetched.setItem(GroundRows.item(name, row));
        } else if (note != null) {
            fetched.setNote(note);
        }
        return fetched.build();
    }

    /** Whether a write to this cell is worth logging here. Needs residence. */
    public boolean mayTake(ItemName name, Write write, long cell, VersionClock clock) {
        Anchor anchor = anchors.get(name);
        return anchor != null
                && LocalWrites.takes(anchor, name, write, cell, span, floor)
                && clock.admitsVersion(anchor.version() + Integer.toUnsignedLong(write.getFolded()));
    }

    @Override
    public boolean needsRows(Command command) {
        for (Change step : command.getSteps().getStepsList()) {
            if (!newcomers.admits(step) || step.getVersion() <= floor) {
                return true;
            }
        }
        return !command.hasSteps()
                || command.getSteps().getWritesCount() > 0
                || command.getSteps().getSealAll();
    }

    @Override
    public @Nullable Object apply(Command command, Changes changes) {
        rowLock.lockWrite();
        try {
            return applyLocked(command, changes);
        } finally {
            rowLock.unlockWrite();
        }
    }

    private @Nullable Object applyLocked(Command command, Changes changes) {
        if (command.hasForget()) {
            forget(command.getForget(), changes);
            return null;
        }
        StepReply.Builder reply = StepReply.newBuilder();
        forwardBytes = 0;
        if (command.getSteps().getSealAll()) {
            anchors.sealAll(changes);
        }
        List<Change> steps = command.getSteps().getStepsList();
        for (int from = 0; from < steps.size(); from += PREFETCH_STEPS) {
            take(steps.subList(from, Math.min(steps.size(), from + PREFETCH_STEPS)), changes, reply);
        }
        for (int from = 0; from < command.getSteps().getWritesCount(); from += PREFETCH_STEPS) {
            write(command.getSteps(), from, changes, reply);
        }
        if (index != null) {
            recount();
        }
        return reply.setFloor(floor);
    }

    /** Takes the next few of an entry's writes. */
    private void write(StepRequest entry, int from, Changes changes, StepReply.Builder reply) {
        ItemName[] names = new ItemName[Math.min(PREFETCH_STEPS, entry.getWritesCount() - from)];
        long[] cells = new long[names.length];
        for (int i = 0; i < names.length; i++) {
            names[i] = ItemName.of(entry.getWrites(from + i).getName());
            cells[i] = entry.getCells(from + i);
        }
        if (names.length > 2) {
            index().prefetch(cells, names);
        }
        for (int i = 0; i < names.length; i++) {
            reply.addWritten(write(names[i], entry.getWrites(from + i), cells[i], entry.getClock(), changes));
        }
    }

    private WriteResult write(ItemName name, Write write, long cell, long clock, Changes changes) {
        Anchor anchor = anchors.get(name);
        if (anchor == null || !LocalWrites.takes(anchor, name, write, cell, span, floor)) {
            return LocalWrites.ASK_HOME;
        }
        LocalWrites.Judgement judged = LocalWrites.judge(anchor, name, write, cell, clock, floor, index());
        anchors.save(name, anchor, changes);
        Change move = judged.step();
        if (move != null) {
            step(name, move, changes);
        }
        return judged.result();
    }

    private Result recall(ItemName name, Change step, Changes changes, StepReply.Builder reply) {
        if (!span.contains(name.groundKey(step.getCell()))) {
            return Result.NOT_HERE;
        }
        Anchor anchor = anchors.get(name);
        if (anchor == null || anchor.since() != step.getVersion()) {
            reply.addLoans(Loan.getDefaultInstance());
        } else {
            anchor.seal();
            anchors.save(name, anchor, changes);
            reply.addLoans(anchor.toWire(floor));
        }
        return Result.RECALLED;
    }

    private void take(List<Change> steps, Changes changes, StepReply.Builder reply) {
        ItemName[] names = new ItemName[steps.size()];
        long[] cells = new long[names.length];
        for (int i = 0; i < names.length; i++) {
            Change step = steps.get(i);
            names[i] = ItemName.of(step.getName());
            cells[i] = StepService.cellOf(step);
        }
        if (index == null) {
            newcomers.prefetch(names);
        } else if (names.length > 2) {
            index.prefetch(cells, names);
        }
        for (int i = 0; i < names.length; i++) {
            Change step = steps.get(i);
            if (index == null) {
                reply.addResults(arriveUnseen(names[i], step, changes));
            } else if (step.getRecall()) {
                reply.addResults(recall(names[i], step, changes, reply));
            } else if (step.hasPatch() || step.hasCheck()) {
                reply.addResults(stepFromRow(names[i], step, changes, reply));
            } else {
                reply.addResults(step(names[i], step, changes));
            }
        }
    }

    /** Takes a step that does not need the rows. */
    private Result arriveUnseen(ItemName name, Change step, Changes changes) {
        Key key = name.groundKey(step.getCell());
        if (!span.contains(key)) {
            return Result.NOT_HERE;
        }
        byte[] row = GroundRows.of(name, step);
        changes.putRow(key, name.bytes(), row);
        if (newcomers.take(name, step)) {
            items++;
            bytes += row.length - Rows.HEADER_BYTES;
        }
        return Result.DONE;
    }

    private Result step(ItemName name, Change step, Changes changes) {
        newcomers.saw(step);
        if (!step.getArrive()) {
            return finish(name, step, changes);
        }
        if (!span.contains(name.groundKey(step.getCell()))) {
            return Result.NOT_HERE;
        }
        long held = index().version(step.getCell(), name);
        boolean first = held != step.getVersion() && !isAnchored(name, step);
        Result arrival = first ? arrive(name, step, held, changes) : Result.ARRIVED;
        if (arrival != Result.ARRIVED) {
            return arrival;
        }
        Result result = finish(name, step, changes);
        if (step.getLend() && first && result == Result.DONE) {
            anchors.save(name, Anchor.of(name, step.getCell(), step.getVersion()), changes);
        }
        return result;
    }

    /** An anchor proves that its change arrived, wherever the item has gone since. */
    private boolean isAnchored(ItemName name, Change step) {
        Anchor anchor = step.getLend() ? anchors.get(name) : null;
        return anchor != null && anchor.since() == step.getVersion();
    }

    /** Does as much of what follows the arrival as this range owns. */
    private Result finish(ItemName name, Change step, Changes changes) {
        if (step.hasOrigin()) {
            if (!span.contains(name.groundKey(step.getOrigin()))) {
                return step.getArrive() ? Result.ARRIVED : Result.NOT_HERE;
            }
            depart(name, step, changes);
        }
        if (step.hasDrop()) {
            if (!span.contains(name.groundKey(step.getDrop()))) {
                return step.getArrive() || step.hasOrigin() ? Result.DEPARTED : Result.NOT_HERE;
            }
            Anchor anchor = anchors.get(name);
            if (anchor != null && anchor.since() < step.getVersion()) {
                anchors.remove(name, anchor, changes);
            }
        }
        return Result.DONE;
    }

    /** Takes a step that needs the item as it was before: a check, or a patch. */
    private Result stepFromRow(ItemName name, Change step, Changes changes, StepReply.Builder reply) {
        long from = StepService.cellOf(step);
        if (!span.contains(name.groundKey(from))) {
            return Result.NOT_HERE;
        }
        byte[] row = index().get(from, name);
        if (step.hasCheck()) {
            return GroundRows.verdict(row, step);
        }
        boolean endsHere = span.contains(name.groundKey(step.getCell()));
        if (row != null && Rows.version(row, 0) < step.getVersion()) {
            Change whole = GroundRows.patched(row, step);
            return endsHere ? step(name, whole, changes) : forward(whole, reply);
        }
        // The patch has been taken before, but perhaps under a newer version. Only its destination can tell.
        if (!endsHere) {
            return forward(step.toBuilder().clearOrigin().build(), reply);
        }
        boolean arrived = index().version(step.getCell(), name) == step.getVersion() || isAnchored(name, step);
        return arrived ? finish(name, step.toBuilder().clearOrigin().build(), changes) : Result.SUPERSEDED;
    }

    private Result forward(Change step, StepReply.Builder reply) {
        if (forwardBytes >= MAX_FORWARD_BYTES) {
            return Result.NOT_HERE;
        }
        forwardBytes += step.getSerializedSize();
        reply.addForwards(step);
        return Result.FORWARD;
    }

    private Result arrive(ItemName name, Change step, long held, Changes changes) {
        long cell = step.getCell();
        if (held == 0 && notes.newest(cell, name, step.getVersion()) != null) {
            return Result.SUPERSEDED;
        }
        if (held > step.getVersion()) {
            return Result.SUPERSEDED;
        }
        if (step.getVersion() <= floor) {
            return Result.BELOW_FLOOR;
        }
        byte[] row = GroundRows.of(name, step);
        index().put(cell, name, row);
        changes.putRow(name.groundKey(cell), name.bytes(), row);
        return Result.ARRIVED;
    }

    /** An empty key needs no note: this step has been taken before. */
    private void depart(ItemName name, Change step, Changes changes) {
        long cell = step.getOrigin();
        byte[] row = index().remove(cell, name);
        if (row == null) {
            return;
        }
        if (Rows.version(row, 0) >= step.getVersion()) {
            // So rare that putting it back is cheaper than always looking first.
            index().put(cell, name, row);
            return;
        }
        notes.add(++lastNote, name, step, Rows.lat(row, 0), Rows.lon(row, 0));
        changes.deleteRow(name.groundKey(cell), name.bytes());
    }

    private void forget(long number, Changes changes) {
        counters.add(NOTES_FORGOTTEN, Math.max(0, number - forgotten));
        forgotten = Math.max(forgotten, number);
        floor = Math.max(floor, notes.forgetUpTo(number, changes));
    }

    @Override
    public void save(Changes changes) {
        notes.save(changes);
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
        return RangeMeta.newBuilder()
                .setItems(items)
                .setBytes(bytes)
                .setMark(lastNote)
                .setForgotten(forgotten)
                .setFloor(floor)
                .build();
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
    public boolean resident() {
        return index != null;
    }

    @Override
    public Loader loader() {
        return new Loader() {
            final GroundIndex loaded = new GroundIndex();
            final Notes loadedNotes = new Notes(span.start());
            final Anchors loadedAnchors = new Anchors();
            final LongStream.Builder hashes = LongStream.builder();
            boolean repeats;
            long newest;

            @Override
            public void row(Key key, byte[] name, byte[] value) {
                if (Notes.isPage(name)) {
                    loadedNotes.load(key, value);
                } else if (Anchor.isAnchor(name)) {
                    Anchor anchor = Anchor.stored(name, value);
                    loadedAnchors.load(anchor.name(), anchor);
                } else {
                    loaded.put(key.cell(), new ItemName(name), value);
                    hashes.add(key.hash());
                    newest = Math.max(newest, Rows.version(value, 0));
                }
            }

            @Override
            public void end() {
                loadedNotes.forEachAfter(
                        0, NotePage.ALL_LAYERS, (page, end) -> newest = Math.max(newest, page.version(end)));
                long[] sorted = hashes.build().sorted().toArray();
                for (int i = 1; i < sorted.length; i++) {
                    repeats |= sorted[i] == sorted[i - 1];
                }
            }

            @Override
            public void install() {
                adopt(loaded, loadedNotes, loadedAnchors, repeats, newest);
            }
        };
    }

    private void adopt(GroundIndex newIndex, Notes newNotes, Anchors newAnchors, boolean repeats, long newest) {
        newcomers.reset(newest);
        index = newIndex;
        notes = newNotes;
        anchors = newAnchors;
        mayRepeat = repeats;
        newIndex.setMayRepeat(repeats);
        recount();
    }

    @Override
    public void evict() {
        index = null;
        newcomers.shrink();
        anchors = new Anchors();
        notes = new Notes(span.start());
    }

    @Override
    public long memoryBytes() {
        return index == null
                ? newcomers.memoryBytes()
                : index.memoryBytes() + notes.memoryBytes() + anchors.memoryBytes();
    }

    @Override
    public RangeState splitOff(Key from, Changes changes) {
        GroundState right = new GroundState(new Span(from, span.end()), meta(), counters);
        right.adopt(
                index().splitOff(from),
                notes.splitOff(from, changes),
                anchors.splitOff(from),
                mayRepeat,
                newcomers.newestSeen());
        right.completions = completions.inherited();
        span = new Span(span.start(), from);
        recount();
        return right;
    }

    @Override
    public void takeOver(RangeState lower, RangeState higher) {
        GroundState left = (GroundState) lower;
        GroundState right = (GroundState) higher;
        left.index().absorb(right.index());
        adopt(
                left.index(),
                left.notes.mergedWith(right.notes),
                left.anchors.mergedWith(right.anchors),
                left.index().mayRepeat(),
                Math.max(left.newcomers.newestSeen(), right.newcomers.newestSeen()));
        completions = left.completions.mergedWith(left.lastNote, right.completions, right.lastNote);
    }

    @Override
    public List<Key> quantiles(int parts) {
        return index().quantiles(parts);
    }

    @Override
    public long unforgottenMark() {
        return lastNote > forgotten ? lastNote : 0;
    }
}
