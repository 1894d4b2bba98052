package dev.meander.transfer;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;

/** A position as a file spells it. */
record Position(String lat, String lon) {
    private static final String NUMBER = "([-+.\\deE]++)";
    /** Well-known text, which has the longitude first and may have a height and a measure after the latitude. */
    private static final Pattern WKT = Pattern.compile("(?i)(?:SRID=4326;)?(?:MULTI)?POINT\\s*+Z?M?\\s*+\\(++\\s*+"
            + NUMBER + "\\s++" + NUMBER + "(?:\\s++[-+.\\deE]++){0,2}\\s*+\\)++");

    private static final Pattern PAIR =
            Pattern.compile("[(\\[]?\\s*+" + NUMBER + "[,;\\s]++" + NUMBER + "\\s*+[)\\]]?");

    /**
     * Reads a cell that holds both coordinates.
     *
     * @param column its name, which alone can tell the order of two bare numbers
     */
    static Position ofCell(String column, String cell) {
        String text = cell.strip();
        Matcher point = WKT.matcher(text);
        if (point.matches()) {
            return new Position(point.group(2), point.group(1));
        }
        Matcher pair = PAIR.matcher(text);
        if (pair.matches()) {
            if (hasLatitudeFirst(column)) {
                return new Position(pair.group(1), pair.group(2));
            } else if (Columns.plain(column).matches("(long?|lng)lat")) {
                return new Position(pair.group(2), pair.group(1));
            }
            throw new IllegalArgumentException("the position " + Columns.quote(cell) + " does not say which number is"
                    + " the latitude; call its column lat_lon or lon_lat or, in JSON, give a path such as --lat-column "
                    + Columns.quote(column + ".0"));
        }
        try {
            if (text.startsWith("{")) {
                return ofObject(text);
            }
        } catch (JacksonException e) {
            throw new IllegalArgumentException("the position " + Columns.quote(cell) + " is not JSON", e);
        }
        throw new IllegalArgumentException("the position " + Columns.quote(cell)
                + (text.isEmpty() ? " is empty" : " is not one point in degrees, such as POINT (13.4 52.5)"));
    }

    static boolean hasLatitudeFirst(String column) {
        return Columns.plain(column).matches("lat(lon|lng).*");
    }

    /** A GeoJSON geometry, or an object with a latitude and a longitude. */
    private static Position ofObject(String text) {
        JsonRecord object = JsonRecord.of(text);
        if (object.names.contains("type") && object.names.contains("coordinates")) {
            return JsonText.read(text, Geometry::read).position();
        }
        Columns columns = new Columns(object.names, Map.of(), List.of(Field.LAT, Field.LON));
        return columns.position(object.cells);
    }
}
