package dev.meander.sim.model;

import static dev.meander.sim.model.Rule.DEPART_ONLY_OLDER;
import static dev.meander.sim.model.Rule.FLOOR_REFUSES;
import static dev.meander.sim.model.Rule.NEWER_ITEM_STAYS;
import static dev.meander.sim.model.Rule.NOTE_REFUSES;
import static dev.meander.sim.model.Rule.REPEAT_BEFORE_FLOOR;
import static dev.meander.sim.model.Rule.SAY_SUPERSEDED;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One ground key at one replica. Stands for {@code GroundState}.
 *
 * @param item the version of the copy here, or 0
 * @param note the newest at this key
 */
record Slot(int item, @Nullable Note note, int floor) {
    static final Slot EMPTY = new Slot(0, null, 0);

    /** A {@code young} note was not complete when the query began. Replies carry at least those. {@code row} is the version that left. */
    record Note(int version, int to, boolean young, int row) {}

    enum Answer {
        TAKEN,
        BELOW_FLOOR,
        SUPERSEDED
    }

    record Stepped(Slot slot, Answer answer) {}

    Stepped arrive(int version, Set<Rule> rules) {
        if (item == version && (version > floor || rules.contains(REPEAT_BEFORE_FLOOR))) {
            return new Stepped(this, Answer.TAKEN);
        }
        if ((item > version && rules.contains(NEWER_ITEM_STAYS))
                || (item == 0 && note != null && note.version >= version && rules.contains(NOTE_REFUSES))) {
            return new Stepped(this, rules.contains(SAY_SUPERSEDED) ? Answer.SUPERSEDED : Answer.TAKEN);
        }
        return version <= floor && rules.contains(FLOOR_REFUSES)
                ? new Stepped(this, Answer.BELOW_FLOOR)
                : new Stepped(new Slot(version, note, floor), Answer.TAKEN);
    }

    /** An empty key gets no note. */
    Stepped depart(Note left, Set<Rule> rules) {
        boolean stays = item == 0 || (item >= left.version && rules.contains(DEPART_ONLY_OLDER));
        return new Stepped(stays ? this : new Slot(0, left, floor), Answer.TAKEN);
    }

    Slot withoutNote() {
        return note == null ? this : new Slot(item, null, Math.max(floor, note.version));
    }

    Slot withYoungNote() {
        return note == null ? this : new Slot(item, new Note(note.version, note.to, true, note.row), floor);
    }

    Slot withFloor(int version) {
        return new Slot(item, note, Math.max(floor, version));
    }
}
