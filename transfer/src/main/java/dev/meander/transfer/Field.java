package dev.meander.transfer;

import java.util.List;
import java.util.Locale;

/** What a column can hold, and the names that it goes by. */
public enum Field {
    LAYER(List.of("layer"), List.of()),
    ID(List.of("id"), List.of("itemid", "identifier", "uuid")),
    LAT(List.of("lat", "latitude"), List.of("decimallatitude", "y")),
    LON(List.of("lon", "lng", "long", "longitude"), List.of("decimallongitude", "x")),
    VALUE(List.of("value"), List.of()),
    VALUE_BASE64(List.of("valuebase64"), List.of());

    final List<String> names;

    /** Taken only when no column has one of {@link #names}. */
    final List<String> lesserNames;

    Field(List<String> names, List<String> lesserNames) {
        this.names = names;
        this.lesserNames = lesserNames;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    String flag() {
        return "--" + label() + "-column";
    }
}
