package dev.meander.transfer;

import dev.meander.client.Write;

/**
 * What a loader keeps of a row. A row has left the cache by the time that it is sent, so all is in one object.
 *
 * @param nameHash the same for all rows of one layer and id, and well mixed
 */
record Queued(Write write, long line, int bytes, long nameHash) {
    private static final long ODD = 0x9E3779B97F4A7C15L;

    static Queued of(Row row) {
        long hash = (31L * row.layer().hashCode() + row.id().hashCode()) * ODD;
        return new Queued(row.write(), row.line(), row.bytes(), hash ^ (hash >>> 32));
    }
}
