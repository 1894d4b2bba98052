package dev.meander.transfer;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Locale;

/** What a column can hold, and the names that it goes by. */
public enum Field {
    LAYER(List.of("layer"), List.of()),
    ID(List.of("id"), List.of("itemid", "identifier", "uuid")),
    LAT(List.of("lat", "latitude"), List.of("decimallatitude", "y")),
    LON(List.of("lon", "lng", "long", "longitude"), List.of("decimallongitude", "x")),
    /** Both coordinates in one cell. Looked for only where neither has a column of its own. */
    POSITION(
            List.of("geometry", "geom", "thegeom", "wkt", "latlon", "latlng", "latlong", "lonlat", "lnglat", "longlat"),
            List.of(
                    "position",
                    "location",
                    "loc",
                    "point",
                    "geopoint",
                    "coordinates",
                    "coords",
                    "georeference",
                    "wkbgeometry",
                    "geog",
                    "latitudelongitude",
                    "longitudelatitude")),
    VALUE(List.of("value"), List.of()),
    VALUE_BASE64(List.of("valuebase64"), List.of()),
    /** A JSON object. */
    FIELDS(List.of("fields"), List.of()),
    TTL(List.of("ttls"), List.of());

    /** Of a column that makes a shape of a row which has both coordinates too. */
    static final ImmutableList<String> OUTLINE_NAMES =
            ImmutableList.of("geometry", "geom", "thegeom", "wkt", "wkbgeometry", "geog");

    final ImmutableList<String> names;

    /** Taken only when no column has one of {@link #names}. */
    final ImmutableList<String> lesserNames;

    Field(List<String> names, List<String> lesserNames) {
        this.names = ImmutableList.copyOf(names);
        this.lesserNames = ImmutableList.copyOf(lesserNames);
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    String flag() {
        return "--" + label() + "-column";
    }
}
