package dev.meander.index;

import dev.meander.protocol.Rows;

/** A row that is being put, in any part of an array; see {@link Rows}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or kept.
record NewRow(byte[] bytes, int at, int end) {
    int length() {
        return end - at;
    }

    int attributesAt() {
        return at + Rows.headBytes(bytes, at) + Rows.valueBytes(bytes, at);
    }

    double lat() {
        return Rows.lat(bytes, at);
    }

    double lon() {
        return Rows.lon(bytes, at);
    }
}
