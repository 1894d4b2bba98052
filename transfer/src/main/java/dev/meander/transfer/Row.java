package dev.meander.transfer;

import dev.meander.client.Write;

/**
 * One valid item of a file.
 *
 * @param line where it starts, from 1
 */
@SuppressWarnings("ArrayRecordComponent")
public record Row(long line, String layer, String id, double lat, double lon, byte[] value, Write write) {
    /** About what it takes to store. */
    int bytes() {
        return layer.length() + id.length() + value.length;
    }
}
