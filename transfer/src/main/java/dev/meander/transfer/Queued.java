package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.Write;
import dev.meander.protocol.IdHash;

/**
 * What a loader keeps of a row. A row has left the cache by the time that it is sent, so all is in one object.
 *
 * @param nameHash the same for all rows of one layer and id, and well mixed
 */
record Queued(Write write, long line, int bytes, long nameHash) {
    static Queued of(Row row) {
        Write write = row.write();
        return new Queued(write, row.line(), row.bytes(), 2 * hash(row.layer()) + hash(row.id()));
    }

    private static long hash(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        return IdHash.of(bytes, 0, bytes.length);
    }
}
