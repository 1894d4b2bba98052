package dev.meander.server.shape;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Bounds the old rows of shapes that a server's homes hold while they tile and spread changes. A patch of a few bytes needs the whole row,
 * with its outline. Small rows have a room of their own, so they never wait for large ones.
 */
public final class OldRowRoom {
    private static final int SMALL_BYTES = 4 << 10;

    /** The room for one row. */
    public final class Place {
        private final int bytes;
        private final BooleanSupplier isWanted;
        private final Lane lane;
        private Runnable entered = () -> {};

        private Place(int bytes, BooleanSupplier isWanted) {
            this.bytes = bytes;
            this.isWanted = isWanted;
            this.lane = bytes <= SMALL_BYTES ? small : large;
        }

        /** False if it must {@link #await} its turn, without the row. */
        public boolean tryEnter() {
            return lane.waiting.isEmpty() && lane.tryEnter(this);
        }

        public void await(Runnable then) {
            entered = then;
            lane.waiting.add(this);
        }

        public void leave() {
            lane.remove(this);
            lane.admit();
        }
    }

    private final long maxBytes;
    private final Lane small = new Lane();
    private final Lane large = new Lane();

    /** For each of the two kinds. */
    public OldRowRoom(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** One that is no longer wanted need not be left. */
    public Place placeFor(int bytes, BooleanSupplier isWanted) {
        return new Place(bytes, isWanted);
    }

    public void tick() {
        small.dropUnwanted();
        large.dropUnwanted();
    }

    private final class Lane {
        final ArrayDeque<Place> waiting = new ArrayDeque<>();
        private final Set<Place> taken = new LinkedHashSet<>();
        private long bytes;

        boolean tryEnter(Place place) {
            boolean fits = bytes < maxBytes;
            if (fits) {
                taken.add(place);
                bytes += place.bytes;
            }
            return fits;
        }

        void remove(Place place) {
            bytes -= taken.remove(place) ? place.bytes : 0;
        }

        void admit() {
            while (!waiting.isEmpty() && tryEnter(waiting.element())) {
                waiting.remove().entered.run();
            }
        }

        void dropUnwanted() {
            waiting.removeIf(place -> !place.isWanted.getAsBoolean());
            taken.stream()
                    .filter(place -> !place.isWanted.getAsBoolean())
                    .toList()
                    .forEach(this::remove);
            admit();
        }
    }
}
