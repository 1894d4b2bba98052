package dev.meander.sim.check;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.meander.sim.world.World;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write, and what has become known of it. Its value starts with its tag, so a read shows which write it saw. */
public final class Change {
    /** The names of all fields that are written. */
    public static final List<String> FIELDS = List.of("n", "s");

    public enum Outcome {
        SAVED,
        /** Refused because its condition did not hold, or it is a patch and found no item. */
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
    }

    public final Name name;
    /** Null in a delete, and in a patch that keeps the place. */
    public final @Nullable Point place;

    public final Condition condition;
    public final Details details;
    final int tag;
    final long begin;
    private final int padding;
    long end = Long.MAX_VALUE;
    Outcome outcome = Outcome.UNKNOWN;
    /** From the acknowledgement, or from a read that saw it; 0 while there is neither. */
    long version;

    boolean existed;

    /** Its client must send it, even if a later put makes it needless. */
    public boolean unfolded;

    /** It stands for its layer's drop: a delete whose version nobody learns. */
    boolean drop;

    /** The latest time at which the item that it leaves can have been put. Set by its timeline. */
    long putBy = Long.MAX_VALUE;

    /** Set by its timeline. */
    State state = new State();

    Change(int tag, Name name, @Nullable Point place, int padding, Condition condition, Details details, long begin) {
        this.details = details;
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

    public boolean isDelete() {
        return place == null && details.patch() == null;
    }

    /** Whether its outcome is unknown and no read has placed it among the others. */
    boolean isHidden() {
        return outcome == Outcome.UNKNOWN && version == 0;
    }

    /** Whether it may be allowed after that one, if the item was there then, or was not. */
    boolean mayFollow(Change last, boolean present) {
        if (!(present ? last.state.mayExist() : last.state.mayBeAbsentBy(doneBy()))) {
            return false;
        }
        return present ? isAllowedBy(last) && last.state.mayMeet(details.where()) : !needsItem();
    }

    boolean mayBeRuledOutBy(Change last) {
        return details.shaping().hasZones()
                || (last.state.mayBeAbsentBy(doneBy()) && needsItem())
                || (last.state.mayExist() && !(isAllowedBy(last) && last.state.mustMeet(details.where())));
    }

    private boolean isAllowedBy(Change present) {
        return condition.kind != Condition.Kind.ABSENT
                && (condition.kind != Condition.Kind.VERSION || present.version == condition.version);
    }

    private boolean needsItem() {
        return condition.kind == Condition.Kind.PRESENT
                || condition.kind == Condition.Kind.VERSION
                || !details.where().isEmpty()
                || (details.patch() != null && !details.patch().inserts());
    }

    /** If it has happened at all. */
    long doneBy() {
        return outcome == Outcome.UNKNOWN ? Long.MAX_VALUE : end;
    }

    boolean saved() {
        return outcome == Outcome.SAVED;
    }

    boolean refused() {
        return outcome == Outcome.REFUSED || outcome == Outcome.CONFLICT;
    }

    @Override
    public String toString() {
        return "#" + tag + (details.equals(Details.NONE) ? "" : " " + details)
                + (isDelete()
                        ? " delete"
                        : place == null ? "" : " put " + place + " cell " + Long.toHexString(place.cell()))
                + (condition.equals(Condition.NONE) ? "" : " if " + condition.kind + " " + condition.version)
                + " from " + World.format(begin) + " to " + (end == Long.MAX_VALUE ? "?" : World.format(end))
                + " " + outcome + " version " + version + (existed ? " existed" : "");
    }
}
