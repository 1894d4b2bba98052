package dev.meander.check.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One line of the record. Times are nanoseconds since the run began, on one monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    /** An outcome is this, or an error code. */
    String OK = "ok";

    String CONFLICT = "conflict";
    String NOT_FOUND = "not_found";
    String UNAVAILABLE = "unavailable";
    String UNKNOWN = "outcome_unknown";
    String CURSOR_EXPIRED = "cursor_expired";

    enum Role {
        LOAD,
        /** A row of an import's batch. */
        IMPORT,
        /** Made during a fault, with a long timeout, to see what serves. */
        PROBE,
        /** Made after the last write, on a healed cluster. */
        FINAL
    }

    /** What every call has. {@code timeout} is 0 where no bound is promised for the whole call. */
    record Call(Role role, boolean http, long start, long end, long timeout, String outcome, String message) {
        public boolean ok() {
            return outcome.equals(OK);
        }

        public boolean unknown() {
            return outcome.equals(UNKNOWN);
        }
    }

    /** The version is 0, and {@code existed} null, where the reply does not say. */
    record Write(
            Change change,
            Call call,
            long version,
            @Nullable Boolean existed) implements Event {}

    /** An item exactly as some answer showed it. Recorded once; answers then give its number. */
    record Copy(
            int number,
            String item,
            Place place,
            String value,
            long version,
            Map<String, Object> fields,
            boolean expires)
            implements Event {
        /** For an item that was restored, and so has lost the version that its write got. */
        public static final long NO_VERSION = -1;

        public Copy {
            fields = Objects.requireNonNullElse(fields, Map.of());
        }

        public Copy restored() {
            return new Copy(number, item, place, value, NO_VERSION, fields, expires);
        }

        public Copy numbered(int other) {
            return new Copy(other, item, place, value, version, fields, expires);
        }
    }

    /** The deletion of a whole layer. */
    record Drop(String layer, Call call) implements Event {}

    /** One change in a feed. In a drop, {@code item} is the layer. */
    record Given(
            String op, String item, long version, @Nullable Copy copy) {}

    /** One page of a feed. */
    record Changes(Subscription feed, Call call, List<Given> changes, String cursor, boolean more) implements Event {}

    /** One event of a watch. The zone is the fence's number, or 0. */
    record Crossing(String type, int zone, Given change) {
        public static final Crossing READY = new Crossing("ready", 0, new Given("put", "/", 0, null));
    }

    /** One call of a watch. {@code ready} is when it said so, or 0. */
    record Watched(WatchTerms watch, Call call, List<Crossing> events, long ready) implements Event {}

    /** Whom a search says that it contacted. */
    record Route(List<String> servers, List<Cells> covering, int chases) {}

    /** {@code distanceError} is the most that any distance in the answer differed from {@link Place#metersTo}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Read(
            Query query,
            Call call,
            int[] copies,
            int pages,
            double distanceError,
            @Nullable Route route) implements Event {}

    /** The shapes of a layer that contain a place. A write's {@code outside} tells no values. */
    record Lookup(String layer, Place place, Call call, List<String> items, List<String> values) implements Event {}

    /** All pages of a lookup by field. */
    record Found(String layer, Where where, Call call, List<Copy> copies) implements Event {}

    /** How many items the query would give. An export of one layer stands for that layer's count. */
    record Count(Query query, Call call, long items) implements Event {}

    record Range(long id, String kind, Cells cells, String leader, List<String> replicas, List<String> learners) {}

    /** One status. {@code current} is false if the control range did not answer. */
    record Layout(long at, boolean current, List<Range> ranges, long splits, long merges, long moves) implements Event {
        public List<Range> meeting(List<Cells> covering) {
            return ranges.stream()
                    .filter(range -> covering.stream().anyMatch(range.cells::meets))
                    .toList();
        }

        /** Every server that has, or is getting, some of this ground. */
        public Set<String> holders(List<Cells> covering) {
            Set<String> servers = new TreeSet<>();
            for (Range range : meeting(covering)) {
                servers.addAll(range.replicas);
                servers.addAll(range.learners);
            }
            return servers;
        }
    }

    record Fault(String kind, String detail, long start, long end) implements Event {}

    /** One run of {@code meander recover} that brought ranges back. */
    record Recovery(long start, long end) implements Event {}

    /** From start to end the cluster was healthy, and nothing was done to it. */
    record Calm(long start, long end) implements Event {}

    /**
     * Disks were lost or set back, with the writes that were under way from {@code since} to {@code until}. From {@code accepted}, when the operator went on without them, that may show.
     *
     * @param ranges those that {@code recover} named, or null if every disk was set back
     * @param setBack the items that it listed as set back
     */
    record Loss(
            long since, long until, long accepted, @Nullable List<Long> ranges, List<String> setBack) implements Event {
        /** A write that was acknowledged this long ago in a healthy cluster has reached its third replica. */
        public static final Duration SPREAD = Duration.ofSeconds(3);

        public boolean threatens(Call write) {
            return write.end >= since && write.start <= until;
        }
    }

    /** From start to end these servers could reach no other. The layouts are from just before and just after. */
    record Outage(Promise promise, List<String> servers, long start, long end, Layout before, Layout after)
            implements Event {
        /** From this long after a majority is lost, its leases have run out and writes are refused. */
        public static final Duration GRACE = Duration.ofSeconds(5);
    }

    /**
     * From start to end nothing passed between these two, in one direction or both.
     *
     * @param from a server, or {@link #CLIENTS}
     * @param problems all that statuses listed meanwhile
     */
    record BrokenLink(String from, String to, long start, long end, List<String> problems) implements Event {
        /** As {@code status} calls them. */
        public static final String CLIENTS = "some clients";

        /** Within this time a way round has been found. */
        public static final Duration GRACE = Duration.ofSeconds(5);

        /** Within this time {@code status} names a link that writes need. */
        public static final Duration NOTICE = Duration.ofSeconds(20);

        public boolean isNamed() {
            Pattern link = Pattern.compile("^Broken links.*\\b" + from + " to " + to + "\\b");
            return problems.stream().anyMatch(problem -> link.matcher(problem).find());
        }
    }

    /** What the servers' own counters say was put to the test. No verdict rests on it. */
    record Tally(Promise promise, String what, long amount) implements Event {}

    /** Something that had to happen, such as a recovery, and whether it did. */
    record Expectation(Promise promise, String what, boolean met, String detail, long at) implements Event {}
}
