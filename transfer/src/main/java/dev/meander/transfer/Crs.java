package dev.meander.transfer;

import java.util.regex.Pattern;

/** The coordinate reference system that old GeoJSON may name, on a collection, a feature or a geometry. */
final class Crs {
    static final String FOREIGN =
            "the crs is not WGS 84 degrees; convert the file first, as with ogr2ogr -t_srs EPSG:4326";

    private static final Pattern WGS_84 = Pattern.compile("^$|CRS:?84|\\b4326\\b|\\b4979\\b");

    private Crs() {}

    /** @param crs the member's JSON text */
    static boolean isForeign(String crs) {
        return !WGS_84.matcher(crs).find();
    }
}
