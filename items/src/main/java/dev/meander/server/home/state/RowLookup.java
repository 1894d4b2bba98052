package dev.meander.server.home.state;

import com.google.common.collect.Lists;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.range.state.RangeState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One read of some names' rows. A row costs about one block of the disk, and a name that has none costs no block. */
final class RowLookup implements RangeState.Loader {
    /** A lookup reads its blocks one after another, and several lookups side by side. */
    private static final int LEAST_NAMES = 4;

    private static final int MOST_LOOKUPS = 16;

    /** About what a row takes in memory. */
    private static final int ROW_BYTES = 64;

    private final HomeState home;
    private final Map<ItemName, HomeRow> rows = new LinkedHashMap<>();

    private RowLookup(List<ItemName> names, HomeState home) {
        this.home = home;
        names.forEach(name -> rows.put(name, HomeRow.ABSENT));
    }

    /** Told of each lookup as it ends. Unless it has failed, the home then knows those of the names that are still its own. */
    interface Ended {
        void lookedUp(Collection<ItemName> names);
    }

    static void begin(HomeState home, Collection<ItemName> names, RangeState.Reads reads, Ended ended) {
        List<ItemName> sorted = new ArrayList<>(names);
        sorted.sort(Comparator.comparingLong(ItemName::hash));
        for (List<ItemName> some :
                Lists.partition(sorted, Math.max(LEAST_NAMES, Math.ceilDiv(sorted.size(), MOST_LOOKUPS)))) {
            RowLookup lookup = new RowLookup(some, home);
            long begun = home.rows().beginRead();
            List<Span> keys = some.stream().map(name -> Span.of(name.homeKey())).toList();
            reads.read(keys, (long) ROW_BYTES * some.size(), 0, lookup, () -> {
                home.rows().endRead(begun);
                ended.lookedUp(some);
            });
        }
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        rows.computeIfPresent(new ItemName(name), (_, _) -> HomeRow.decode(ByteBuffer.wrap(value)));
    }

    @Override
    public void install() {
        rows.forEach(home::offer);
    }
}
