package dev.meander.protocol;

import dev.meander.geo.Key;
import dev.meander.wire.RangeDescriptor;

/** What a range holds, which follows from its keys. */
public enum RangeKind {
    GROUND,
    HOME,
    CONTROL;

    public static RangeKind of(Key key) {
        return key.isBefore(Key.FIRST_HOME) ? GROUND : key.isBefore(Key.CONTROL) ? HOME : CONTROL;
    }

    public static RangeKind of(RangeDescriptor range) {
        return of(Wire.span(range).start());
    }
}
