package dev.meander.server.recovery.coordinator;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.HomeRow;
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
 */
final class Spares {
    /** What one takes in memory beyond the bytes of its name. */
    private static final long ITEM_BYTES = 400;

    /** A question about all of them must fit in a message. */
    private static final long MAX_SENT_BYTES = 4 << 20;

    /** The keys of one lagging copy, and the copy that their new range is founded from. */
    record Source(Copy lender, Span span, Copy best) {}

    static final class Spare {
        final Place place;
        final Source source;

        /** The newest that its home and the best ground say of it. */
        private @Nullable Evidence trace;

        private boolean homeAnswered;
        private boolean homeUnsure;

        private Spare(Place place, Source source) {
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
        boolean isSought() {
            return (homeUnsure || !homeAnswered)
                    && (trace == null || trace.getVersion() < place.getVersion() || leadsOn(trace));
        }

        /** Whether there is not even a note of a move. Any row of its home is then out of date. */
        boolean isUntraced() {
            return isSought()
                    && (trace == null
                            || trace.getKind() != Evidence.Kind.MOVED
                            || trace.getVersion() <= place.getVersion());
        }

        /** Whether its last known write has taken it to a bad block, or is a patch that may have started in one. */
        boolean leadsTo(SpanSet badBlocks, Set<Long> patches) {
            if (trace == null || trace.getVersion() <= place.getVersion() || !leadsOn(trace)) {
                return false;
            }
            Change pending = trace.getPending();
            return badBlocks.contains(name().groundKey(trace.getCell()))
                    || patches.contains(trace.getVersion())
                    || (pending.hasPatch() && badBlocks.contains(name().groundKey(StepService.cellOf(pending))));
        }

        Key key() {
            return name().groundKey(place.getCell());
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

    void add(Place item, Source source) {
        room -= ITEM_BYTES + item.getName().size();
        sentBytes += item.getSerializedSize();
        // The name shares its bytes with the whole page that it came in.
        Place own = item.toBuilder()
                .setName(ByteString.copyFrom(item.getName().toByteArray()))
                .build();
        byName.merge(
                own.getName(),
                new Spare(own, source),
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
        if (spare != null && (spare.trace == null || EvidenceOrder.BY_AGE.compare(evidence, spare.trace) > 0)) {
            spare.trace = evidence.toBuilder().clearName().build();
        }
    }
}
