package dev.meander.server.ground;

import com.google.common.collect.MapMaker;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import java.util.Map;

/** Lets two reads of a range's stored notes that overlap hold each page once. The notes must not change between them. */
final class SharedPages {
    private record Id(Key key, ByteString name) {}

    private final Map<Id, byte[]> pages =
            new MapMaker().concurrencyLevel(1).weakValues().makeMap();

    /** On any thread. */
    byte[] intern(Key key, byte[] name, byte[] page) {
        return pages.computeIfAbsent(new Id(key, ByteString.copyFrom(name)), _ -> page);
    }
}
