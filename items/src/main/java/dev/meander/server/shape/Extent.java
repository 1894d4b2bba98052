package dev.meander.server.shape;

import dev.meander.geo.Key;

/** The leaves of a {@link Piece}, and the memory that it takes: all that is kept of one that is on the disk alone. */
record Extent(long nameHash, long from, long to, long bytes) {
    /** Where it is stored. */
    Key key() {
        return new Key(from, 0);
    }
}
