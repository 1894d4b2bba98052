package dev.meander.client.internal.feed;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.ItemChange.Op;
import dev.meander.client.WatchEvent;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.AllCopies;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.HistoryRecord;
import dev.meander.protocol.ItemName;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.Milestone;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One watch that has begun. It takes the records of its covering in order, and gives each event a cursor. Events follow from the
 * records alone, so a cursor is a time and a count of the next nanosecond's events.
 */
final class Subscription {
    /** For how long a caller goes without a new cursor. */
    private static final long QUIET_NANOS = 5_000_000_000L;

    final Scope scope;
    final WatchSpec watch;
    final SpanSet covering;

    /** Its records of the round that is being dealt out. */
    final List<SharedRecord> inbox = new ArrayList<>(0);

    private final EventQueue queue;
    private final Crossings crossings;
    private final FeedPosition.Builder position;

    /** The events up to here were given before the watch was resumed. */
    private final FeedPosition resumed;

    /** Its caller may have had later events than its cursor's, and so hold items that are yet to be listed. */
    private final boolean hadCursor;

    /** It has taken all records up to this time. */
    private long time;

    /** The time that it must reach to be ready, or 0 once it is. */
    private long goal;

    private @Nullable Listing listing;

    Subscription(Scope scope, WatchSpec watch, FeedPosition.Builder position, boolean hadCursor, EventQueue queue) {
        this.hadCursor = hadCursor;
        this.scope = scope;
        this.watch = watch;
        this.position = position;
        this.queue = queue;
        this.covering = new SpanSet(watch.covering());
        this.crossings = new Crossings(watch, covering, this::crossed);
        this.resumed = position.build();
        this.time = position.getTime() - position.getWatch().getReplayNanos();
    }

    /** Searches the area if it is yet to be listed. The watch is not ready before the time given. */
    void prepare(long newest, Runnable then) {
        goal = Math.max(
                newest, resumed.getTime() + Integer.signum(resumed.getWatch().getEvents()));
        if (watch.search() == null || !resumed.getWatch().hasListed()) {
            becomeReady();
            then.run();
            return;
        }
        Listing rows = new Listing(ItemName.of(resumed.getWatch().getListed()));
        listing = rows;
        AllCopies.Sink onRow = (name, version, item) -> {
            rows.add(name, version, item);
            countMemory();
        };
        scope.renew();
        scope.bePatient();
        AllCopies.read(scope, watch.search(), onRow, readTime -> {
            goal = Math.max(goal, readTime);
            scope.renew();
            then.run();
        });
    }

    long time() {
        return time;
    }

    long lastRecord() {
        return position.getLastRecord();
    }

    List<Milestone> milestones() {
        return Milestones.of(position);
    }

    /** One that stands for all that it has been dealt, and for its earlier milestone. */
    void takeMilestone(Milestone milestone) {
        position.setMilestone(milestone);
    }

    boolean isReady() {
        return goal == 0;
    }

    /** The part of its cursor that says of which history it is. */
    FeedPosition lineage() {
        return position.clone()
                .clearTime()
                .clearArea()
                .clearWatch()
                .clearLastRecord()
                .clearMilestone()
                .build();
    }

    /** False if it must {@link #searchAgain}, since a restore may have undone what its search found. */
    boolean takeLineage(FeedPosition lineage) {
        position.mergeFrom(lineage);
        return listing == null;
    }

    void searchAgain(Runnable then) {
        prepare(goal, then);
    }

    /** Takes its inbox, which has all its records up to that time. False if it has stopped early, since its caller is behind. */
    boolean take(long through) {
        for (SharedRecord record : inbox) {
            if (record.stored.time() > time) {
                if (queue.isFull()) {
                    inbox.clear();
                    return false;
                }
                moveTo(record.stored.time() - 1);
                time = record.stored.time();
                // It has none if it began before the servers could check one.
                position.setLastRecord(lastRecord() == 0 ? 0 : Math.max(lastRecord(), time));
            }
            // A put's row is listed again once the put has been judged.
            if (listing != null) {
                listing.remove(record);
            }
            crossings.add(record, watch.zonesOf(record.row));
        }
        inbox.clear();
        time = Math.max(time, through);
        if (goal != 0) {
            becomeReady();
        }
        return true;
    }

    /** Gives the caller what there is, if it waits. That runs the caller's code. */
    void deliver(long nowNanos) {
        if (!queue.isEmpty()) {
            queue.flush();
            queue.leaveRoom();
            countMemory();
        } else if ((goal == 0 || isCatchingUp()) && nowNanos - queue.lastPageNanos() > QUIET_NANOS) {
            moveTo(time);
            queue.offerCursor(this::cursor);
        }
    }

    /** It has got past the cursor that it was given, and has nothing to list. */
    private boolean isCatchingUp() {
        return hadCursor && listing == null && time > resumed.getTime();
    }

    boolean isDrained() {
        return queue.isEmpty();
    }

    private void becomeReady() {
        Listing rows = listing;
        if (time < goal) {
            scope.renew();
        } else if (hasEndedMoves() && (rows == null || rows.isSettled())) {
            moveTo(time);
            if (rows != null) {
                FeedPosition.Builder at = position.clone();
                queue.add(rows, (name, item) -> {
                    at.getWatchBuilder().setListed(name.toWire());
                    return eventOf(WatchEvent.Type.ENTER, null, item, FeedCursor.text(at.build()));
                });
            }
            listing = null;
            goal = 0;
            position.getWatchBuilder().clearListed();
            queue.add(new WatchEvent(WatchEvent.Type.READY, "", "", 0, null, Op.PUT, null, cursor()));
        } else if (scope.nanosLeft() <= 0) {
            scope.fail(Errors.onLoop(
                    ErrorCode.UNAVAILABLE,
                    "a watch cannot be ready while an earlier move within its area waits for its home"));
        }
    }

    /**
     * Other fences that began before this call see no earlier put, and so cannot give its enter. This one gives them all before its
     * ready, at which it may be ended. A search's successor lists such items instead.
     */
    private boolean hasEndedMoves() {
        return watch.search() != null || crossings.replayFrom(time) >= goal;
    }

    private void crossed(WatchEvent.Type type, int zone, SharedRecord record) {
        if (listing != null && listing.isToList(record.name()) && !(hadCursor && type == WatchEvent.Type.LEAVE)) {
            if (type != WatchEvent.Type.LEAVE) {
                listing.add(record.name(), record.stored.version(), record.item());
            }
            return;
        }
        int events = position.getWatchBuilder().getEvents() + 1;
        position.getWatchBuilder().setEvents(events);
        if (position.getTime() < resumed.getTime()
                || (position.getTime() == resumed.getTime()
                        && events <= resumed.getWatch().getEvents())) {
            return;
        }
        String fence = watch.search() == null ? watch.fences().get(zone) : null;
        if (type == WatchEvent.Type.LEAVE) {
            ItemName name = record.name();
            queue.add(new WatchEvent(
                    type,
                    name.layer(),
                    name.id(),
                    record.stored.shownVersion(),
                    null,
                    causeOf(record.stored),
                    fence,
                    cursor()));
        } else {
            queue.add(eventOf(type, fence, record.item(), cursor()));
        }
    }

    private WatchEvent eventOf(WatchEvent.Type type, @Nullable String fence, Item item, String cursor) {
        Item shown = (watch.search() == null ? item : watch.search().trimmed(item)).withoutGeometry();
        return new WatchEvent(type, item.layer(), item.id(), item.version(), shown, Op.PUT, fence, cursor);
    }

    /** For when it has taken all records up to that time, and no other. */
    private void moveTo(long taken) {
        position.setTime(taken).getWatchBuilder().setEvents(0).setReplayNanos(taken - crossings.replayFrom(taken));
    }

    private String cursor() {
        return FeedCursor.text(position.build());
    }

    private void countMemory() {
        long bytes = queue.bytes() + (listing == null ? 0 : listing.bytes());
        if (bytes > scope.options.maxAnswerBytes()) {
            scope.fail(Errors.onLoop(
                    ErrorCode.TOO_LARGE,
                    "the items of the watch take over " + scope.options.maxAnswerBytes()
                            + " bytes (maxAnswerBytes); watch a smaller area"));
        }
        scope.holdInAll(bytes);
    }

    private static Op causeOf(HistoryRecord removal) {
        return switch (removal.kind()) {
            case DELETE -> Op.DELETE;
            case EXPIRE -> Op.EXPIRE;
            case ERASE -> Op.DROP;
            default -> Op.PUT;
        };
    }
}
