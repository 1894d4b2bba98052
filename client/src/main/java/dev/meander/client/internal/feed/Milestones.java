package dev.meander.client.internal.feed;

import dev.meander.client.internal.call.Scope;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.wire.FeedPosition;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.Milestone;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives a position a new milestone: an empty entry, which one range logs after the changes have been read and before they are given out.
 *
 * <p>Those changes were committed before it was proposed. So copies of the disks from one instant that have the milestone have them all. The
 * time of the latest change would not do: an earlier one may have been under way in another range when the disks were copied.
 *
 * <p>A restore begins a new timeline. So a milestone is looked for only when the timeline has changed, and what was read meanwhile must be read again.
 */
final class Milestones {
    private final Scope scope;
    private final FeedSpec feed;
    private final FeedPosition.Builder position;
    private final List<Milestone> earlier;
    private final long cell;
    private final Runnable then;
    private final ArrayDeque<Milestone> unchecked = new ArrayDeque<>();
    private long timeline = -1;

    /** The call fails if one of the earlier milestones has been undone. The new one is in the range of that cell. */
    Milestones(
            Scope scope,
            FeedSpec feed,
            FeedPosition.Builder position,
            Collection<Milestone> earlier,
            long cell,
            Runnable then) {
        this.scope = scope;
        this.feed = feed;
        this.position = position;
        this.earlier = List.copyOf(earlier);
        this.cell = cell;
        this.then = then;
    }

    static List<Milestone> of(FeedPosition.Builder position) {
        return position.hasMilestone() ? List.of(position.getMilestone()) : List.of();
    }

    /** Whether the timeline has changed since its milestone was logged. */
    static boolean mayBeUndone(FeedPosition.Builder position) {
        return position.hasMilestone() && position.getMilestone().getTimeline() != position.getTimeline();
    }

    void renew() {
        if (timeline != position.getTimeline()) {
            timeline = position.getTimeline();
            unchecked.clear();
            earlier.stream().filter(old -> old.getTimeline() != timeline).forEach(unchecked::add);
        }
        Milestone old = unchecked.poll();
        if (old == null) {
            ask(cell, feed.request(0).setAddMilestone(true), this::added);
        } else {
            ask(old.getCell(), feed.request(0).setCheckMilestone(old.getTime()), found -> renew());
        }
    }

    private void added(Interval result) {
        if (timeline == position.getTimeline()) {
            position.setMilestone(Milestone.newBuilder()
                    .setCell(cell)
                    .setTime(result.milestone)
                    .setTimeline(timeline));
            then.run();
        } else {
            renew();
        }
    }

    private void ask(long at, HistoryRequest.Builder request, Consumer<Interval> done) {
        scope.renew();
        new HistoryRound(scope, List.of(Span.of(new Key(at, 0))), new Interval(scope, request.build(), position), done)
                .resume();
    }
}
