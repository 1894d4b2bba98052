package dev.meander.server.recovery.coordinator;

import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.recovery.EvidenceOrder;
import dev.meander.wire.Change;
import dev.meander.wire.Copy;
import dev.meander.wire.Evidence;
import dev.meander.wire.Place;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One batch of the items that a lagging copy has, and that the best copy of their range lacks. Each has moved or been
 * deleted since. One that has moved into a bad block has no other copy, and founding its range erases this one.
 * So each is traced, and one that is neither lent nor proven obsolete goes to the {@link UnsureFile}.
 */
final class Spares {
    /** What one takes in memory beyond the bytes of its name. */
    private static final long ITEM_BYTES = 400;

    /** A question about all of them must fit in a message. */
    private static final long MAX_SENT_BYTES = 4 << 20;

    /** The keys of one lagging copy, and the copy that their new range is founded from. */
    record Source(Copy lender, Span span, Copy best) {
        /** Its spares are rows of the best copy itself, which had left their keys and show through a bad block. */
        boolean showsThrough() {
            return lender.equals(best);
        }
    }

    static final class Spare {
        final Place place;
        final Source source;

        /** Whether a loan takes this row into the new range anyway. */
        final boolean lent;

        /** The newest that its home and the best ground say of it. */
        private @Nullable Evidence trace;

        private boolean homeAnswered;
        private boolean homeUnsure;

        /** Its item was deleted since, or the same or a later row is safe. */
        private boolean obsolete;

        /** A home that has lost nothing has said where its item is. */
        private boolean located;

        private Spare(Place place, Source source, boolean lent) {
            this.lent = lent;
            this.place = place;
            this.source = source;
        }

        ItemName name() {
            return ItemName.of(place.getName());
        }

        void homeAnswered() {
            homeAnswered = true;
        }

        /** Whether its home's last row is not known, and neither the item nor its delete has been found. */
        private boolean isSought() {
            return (homeUnsure || !homeAnswered)
                    && (trace == null || trace.getVersion() < place.getVersion() || leadsOn(trace));
        }

        /** Whether ground that still serves may know what has become of it. */
        boolean needsSearch() {
            return isSought() || !(obsolete || located || lent);
        }

        boolean isObsolete() {
            return obsolete;
        }

        /** Whether nothing at all is known of it. */
        boolean isUntraced() {
            return trace == null && !homeUnsure;
        }

        /** Whether its last known write has taken it to a bad block, or is a patch that may have started in one. */
        boolean leadsTo(SpanSet badBlocks, Set<Long> patches) {
            if (source.showsThrough() || trace == null || trace.getVersion() <= place.getVersion() || !leadsOn(trace)) {
                return false;
            }
            Change pending = trace.getPending();
            return badBlocks.contains(name().groundKey(trace.getCell()))
                    || patches.contains(trace.getVersion())
                    || (pending.hasPatch() && badBlocks.contains(name().groundKey(StepService.cellOf(pending))));
        }

        /** Whether that is this very row, which the new range will not have. */
        private boolean isShownBy(Evidence evidence) {
            return source.showsThrough()
                    && evidence.getKind() == Evidence.Kind.ITEM
                    && evidence.getVersion() == place.getVersion();
        }

        private boolean isMadeObsoleteBy(Evidence evidence) {
            Change pending = evidence.getPending();
            return switch (evidence.getKind()) {
                case ITEM -> evidence.getVersion() >= place.getVersion();
                case DELETED -> evidence.getVersion() > place.getVersion();
                // A home that holds a whole item takes it to the ground. Its other pending changes may come to nothing.
                case HOME ->
                    evidence.getVersion() >= place.getVersion()
                            && (evidence.hasPending()
                                    ? pending.getArrive() && !pending.hasPatch() && !pending.hasCheck()
                                    : evidence.getCell() == HomeRow.NOWHERE);
                default -> false;
            };
        }

        private static boolean leadsOn(Evidence trace) {
            return trace.getKind() == Evidence.Kind.MOVED
                    || (trace.getKind() == Evidence.Kind.HOME && trace.getCell() != HomeRow.NOWHERE);
        }
    }

    private final Map<ByteString, Spare> byName = new LinkedHashMap<>();
    private long room;
    private long sentBytes;

    Spares(long maxBytes) {
        this.room = maxBytes;
    }

    void add(Place item, Source source, boolean lent) {
        room -= ITEM_BYTES + item.getName().size();
        sentBytes += item.getSerializedSize();
        // The name shares its bytes with the whole page that it came in.
        Place own = item.toBuilder()
                .setName(ByteString.copyFrom(item.getName().toByteArray()))
                .build();
        byName.merge(
                own.getName(),
                new Spare(own, source, lent),
                BinaryOperator.maxBy(Comparator.comparingLong(spare -> spare.place.getVersion())));
    }

    boolean isFull() {
        return room <= 0 || sentBytes >= MAX_SENT_BYTES;
    }

    Collection<Spare> all() {
        return byName.values();
    }

    void gone(Place item) {
        byName.remove(item.getName());
    }

    void homeUnsure(ByteString name) {
        Spare spare = byName.get(name);
        if (spare != null) {
            spare.homeUnsure = true;
        }
    }

    /** Of any item. */
    void learn(Evidence evidence) {
        Spare spare = byName.get(evidence.getName());
        if (spare == null || spare.isShownBy(evidence)) {
            return;
        }
        spare.obsolete |= spare.isMadeObsoleteBy(evidence);
        if (spare.trace == null || EvidenceOrder.BY_AGE.compare(evidence, spare.trace) > 0) {
            spare.trace = evidence.toBuilder().clearName().build();
        }
    }

    /**
     * Takes a row of a home that has lost nothing. No search of the ground can then add to what it says.
     *
     * @param sound the keys that have lost nothing
     */
    void learnFromSoundHome(Evidence row, SpanSet sound) {
        Spare spare = byName.get(row.getName());
        if (spare != null
                && row.getKind() == Evidence.Kind.HOME
                && !row.hasPending()
                && row.getVersion() >= spare.place.getVersion()) {
            spare.located = true;
            spare.obsolete |= row.getCell() != HomeRow.NOWHERE
                    && sound.contains(spare.name().groundKey(row.getCell()));
        }
    }
}
