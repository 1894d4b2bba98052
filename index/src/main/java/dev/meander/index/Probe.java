package dev.meander.index;

import dev.meander.protocol.ItemName;

/** An item's place in its layer's order: by key, then, should two names share a hash, by id. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or kept.
record Probe(long cell, long hash, byte[] name, int idOffset) {
    static Probe of(long cell, ItemName name) {
        return new Probe(cell, name.hash(), name.bytes(), name.idOffset());
    }
}
