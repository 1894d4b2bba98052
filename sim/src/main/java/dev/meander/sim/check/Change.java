package dev.meander.sim.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.meander.sim.world.World;
import org.jspecify.annotations.Nullable;

/** One write, and what has become known of it. Its value starts with its tag, so a read shows which write it saw. */
public final class Change {
    public enum Outcome {
        SAVED,
        /** Refused because its condition did not hold. */
        CONFLICT,
        REFUSED,
        /** Also while the call is still running. */
        UNKNOWN
    }

    /** What the item must be like for the write to happen. */
    public record Condition(Kind kind, long version) {
        public static final Condition NONE = new Condition(Kind.NONE, 0);
        public static final Condition ABSENT = new Condition(Kind.ABSENT, 0);
        public static final Condition PRESENT = new Condition(Kind.PRESENT, 0);

        public enum Kind {
            NONE,
            ABSENT,
            PRESENT,
            VERSION
        }

        boolean holdsAfter(Change state) {
            return switch (kind) {
                case NONE -> true;
                case ABSENT -> state.place == null;
                case PRESENT -> state.place != null;
                case VERSION -> state.place != null && state.version == version;
            };
        }
    }

    public final Name name;
    /** Null in a delete. */
    public final @Nullable Point place;

    public final Condition condition;
    final int tag;
    final long begin;
    private final int padding;
    long end = Long.MAX_VALUE;
    Outcome outcome = Outcome.UNKNOWN;
    /** From the acknowledgement, or from a read that saw it; 0 while there is neither. */
    long version;

    boolean existed;

    Change(int tag, Name name, @Nullable Point place, int padding, Condition condition, long begin) {
        this.tag = tag;
        this.name = name;
        this.place = place;
        this.padding = padding;
        this.condition = condition;
        this.begin = begin;
    }

    public byte[] value() {
        return ("#" + tag + "." + "x".repeat(padding)).getBytes(US_ASCII);
    }

    public Outcome outcome() {
        return outcome;
    }

    boolean saved() {
        return outcome == Outcome.SAVED;
    }

    boolean refused() {
        return outcome == Outcome.REFUSED || outcome == Outcome.CONFLICT;
    }

    @Override
    public String toString() {
        return "#" + tag + (place == null ? " delete" : " put " + place + " cell " + Long.toHexString(place.cell()))
                + (condition.equals(Condition.NONE) ? "" : " if " + condition.kind + " " + condition.version)
                + " from " + World.format(begin) + " to " + (end == Long.MAX_VALUE ? "?" : World.format(end))
                + " " + outcome + " version " + version + (existed ? " existed" : "");
    }
}
