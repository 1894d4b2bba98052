package dev.meander.transfer;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The columns and paths that options name, and that no row has had yet. A row need not have them all, but a file must. */
final class NamedColumns {
    private record Named(String option, String column) {}

    private final Set<Named> unseen = new LinkedHashSet<>();

    void add(String option, String column) {
        unseen.add(new Named(option, column));
    }

    /** Throws unless a table has each column. Only its rows can show a path within one. */
    void requireAmong(Columns columns) {
        unseen.removeIf(
                named -> columns.require(named.option, named.column).path().isEmpty());
    }

    void see(Columns columns, List<String> cells) {
        unseen.removeIf(named -> {
            Columns.Place place = columns.place(named.column);
            return place != null && place.value(cells) != null;
        });
    }

    boolean isWaiting() {
        return !unseen.isEmpty();
    }

    /** Throws unless some row had each. */
    void requireSeen() {
        for (Named named : unseen) {
            throw new BadFileException("no row has " + Overrides.option(named.option, named.column));
        }
    }
}
