package dev.meander.transfer;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The columns that give a coordinate's side apart from its number, as in {@code LATITUDE,N/S,LONGITUDE,E/W}. */
final class Sides {
    private static final String OF_LATITUDE = "lat(?:itude)?";
    private static final String OF_LONGITUDE = "lon(?:g|gitude)?|lng";

    private static final Pattern NORTH_OR_SOUTH = heading(OF_LATITUDE, "n(?:or)?s|north(?:or)?south");
    private static final Pattern EAST_OR_WEST = heading(OF_LONGITUDE, "e(?:or)?w|east(?:or)?west");

    private final List<String> names;
    private final int[] ofLatitude;
    private final int[] ofLongitude;

    Sides(List<String> names) {
        this.names = names;
        List<String> plain = names.stream().map(Columns::plain).toList();
        ofLatitude = matching(plain, NORTH_OR_SOUTH);
        ofLongitude = matching(plain, EAST_OR_WEST);
    }

    /** Throws if the row says south or west of a positive number. */
    void check(List<String> cells, double lat, double lon) {
        check(cells, ofLatitude, lat, "south", "latitude");
        check(cells, ofLongitude, lon, "west", "longitude");
    }

    private void check(List<String> cells, int[] columns, double degrees, String side, String coordinate) {
        for (int column : columns) {
            String cell = column < cells.size() ? cells.get(column).strip() : "";
            if (degrees > 0 && (cell.equalsIgnoreCase(side) || cell.equalsIgnoreCase(side.substring(0, 1)))) {
                throw new IllegalArgumentException("the column " + Columns.quote(names.get(column)) + " says " + side
                        + ", but the " + coordinate + " is positive; make it negative, or rename that column if it"
                        + " means something else");
            }
        }
    }

    private static Pattern heading(String coordinate, String pair) {
        String side = "(?:hem|hemi|hemisphere|ref|dir|direction|indicator)";
        return Pattern.compile("hemisphere|(?:gps)?(?:(?:" + coordinate + ")(?:" + side + "|" + pair + ")|(?:" + pair
                + ")" + side + "?)");
    }

    private static int[] matching(List<String> names, Pattern heading) {
        return IntStream.range(0, names.size())
                .filter(column -> heading.matcher(names.get(column)).matches())
                .toArray();
    }
}
