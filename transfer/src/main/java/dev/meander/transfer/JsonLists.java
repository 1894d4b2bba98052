package dev.meander.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Which lists of a JSON file had items, and what was passed over. It reports what of that turns out to be rows. */
final class JsonLists {
    private static final int MAX_PATHS = 1000;

    private final Rows rows;
    /** The names and the kinds of the paths of lists that had items. */
    private final Set<String> taken = new HashSet<>();
    /** By a path's names or kind, the first line of what was there instead of a list of items. */
    private final Map<String, Long> passedOver = new HashMap<>();
    /** The keys that {@link #passedOver} had no room for. It errs only towards a report. */
    private @Nullable BloomFilter<CharSequence> morePassedOver;
    /** By path, as a message names it, the lines of the items that are in no list. */
    private final Map<String, LongStream.Builder> loose = new LinkedHashMap<>();
    /** By kind, the first path of a list whose elements have a part of an item, but no position. */
    private final Map<String, String> leftOut = new LinkedHashMap<>();
    /** By the path of what holds it, the first path of an object with a position but no id. Its key may be its id. */
    private final Map<String, String> nameless = new LinkedHashMap<>();

    JsonLists(Rows rows) {
        this.rows = rows;
    }

    boolean isTaken(JsonPath path) {
        return taken.contains(path.names());
    }

    boolean isKindTaken(JsonPath path) {
        return taken.contains(path.kind());
    }

    boolean isTakenAtOrUnder(JsonPath path) {
        String above = path.names() + ".";
        return isTaken(path) || taken.stream().anyMatch(list -> list.startsWith(above));
    }

    /** Lists at one path, as in each of many regions, are of one kind. */
    void take(JsonPath path, long line) {
        rows.note(path.text(), () -> "items are taken from the list " + Columns.quote(path.text()));
        leftOut.remove(path.kind());
        Long earlier = null;
        boolean forgotten = false;
        for (String key : List.of(path.kind(), path.names())) {
            Long at = passedOver.remove(key);
            earlier = at == null ? earlier : at;
            forgotten |= morePassedOver != null && !taken.contains(key) && morePassedOver.mightContain(key);
            if (taken.size() < MAX_PATHS) {
                taken.add(key);
            }
        }
        if (earlier != null) {
            rejectAsNoList(path, earlier);
        } else if (forgotten) {
            rows.reject(
                    line,
                    "an earlier " + Columns.quote(path.last()) + " is no list of items with an id and a position");
        }
    }

    void rejectAsNoList(JsonPath path, long line) {
        rows.reject(line, "here " + Columns.quote(path.last()) + " is no list of items with an id and a position");
    }

    /** @param partOfItem whether it has an id or a coordinate, without which only a list at this very path makes it a row */
    void passOver(JsonPath path, long line, boolean partOfItem) {
        for (String key : partOfItem ? List.of(path.kind(), path.names()) : List.of(path.names())) {
            if (passedOver.size() < MAX_PATHS || passedOver.containsKey(key)) {
                passedOver.putIfAbsent(key, line);
            } else {
                if (morePassedOver == null) {
                    morePassedOver = BloomFilter.create(Funnels.stringFunnel(UTF_8), 2_000_000, 1e-9);
                }
                morePassedOver.put(key);
            }
        }
    }

    void leaveOutList(JsonPath path) {
        if (leftOut.size() < MAX_PATHS) {
            leftOut.putIfAbsent(path.kind(), path.text());
        }
    }

    void leaveOutItem(JsonPath path, long line) {
        String where = Columns.quote(path.text());
        boolean room = loose.size() < MAX_PATHS || loose.containsKey(where);
        loose.computeIfAbsent(room ? where : "a further path", _ -> LongStream.builder())
                .add(line);
    }

    void leaveOutPosition(JsonPath path) {
        if (nameless.size() < MAX_PATHS) {
            nameless.putIfAbsent(
                    path.text().substring(0, path.text().length() - path.last().length()), path.text());
        }
    }

    /** @param wrapper false if the value at the top of the file was a row, whose own report covers all that is in it */
    void endValue(boolean wrapper) {
        if (wrapper) {
            loose.forEach((where, lines) -> lines.build()
                    .forEach(line ->
                            rows.reject(line, "what is at " + where + " has an id and a position, but is in no list")));
            note("lists left out, as nothing in them has a position: ", leftOut);
            note("objects with a position but no id are left out, such as ", nameless);
        }
        loose.clear();
        leftOut.clear();
        nameless.clear();
    }

    private void note(String topic, Map<String, String> found) {
        if (!found.isEmpty()) {
            List<String> paths = List.copyOf(found.values());
            rows.note(topic, paths, () -> topic + Columns.quote(paths));
        }
    }
}
