package dev.meander.server.home.link;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ClusterMap;
import dev.meander.server.home.link.GroundCaller.Step;
import dev.meander.wire.Change;
import dev.meander.wire.StepReply;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Bounds the items that this server's homes carry from one ground range to another. A patch is a few bytes, but one that
 * leads out of its range comes back as the whole item, whose size only the ground knows.
 *
 * <p>Such a step waits here until there is room for an item like the last ones. If what comes back does not fit after all,
 * it is dropped and the step waits again: its origin has changed nothing.
 *
 * <p>A move is charged to the range that it waits for: first its origin, and then its destination. The second half of the room
 * is only for moves between ranges that have little of it, so that a range in trouble leaves room for the others. Should
 * many slow ranges fill it, small items have as much again.
 *
 * <p>A range that is down has none of the room. Its moves drop their items, put a question to it that changes nothing, and
 * begin again once it has answered.
 */
final class Forwarding {
    private static final int LITTLE_ONE_IN = 16;
    private static final int SMALL_BYTES = 4 << 10;

    /** Room is kept this long for an item that its origin has yet to send. */
    private static final int RESERVED_TICKS = 50;

    private final ClusterMap map;
    private final long maxBytes;
    private final Consumer<Step> route;
    private final LongPredicate isDown;
    private final ArrayDeque<Move> waiting = new ArrayDeque<>();
    private final Set<Move> underWay = new LinkedHashSet<>();
    private final Map<Long, Long> bytesByRange = new HashMap<>();
    private long bytes;
    private long ticks;

    /** Follows the size of the items up at once, and down by halves. */
    private long usualBytes;

    Forwarding(ClusterMap map, long maxBytes, Consumer<Step> route, LongPredicate isDown) {
        this.map = map;
        this.maxBytes = maxBytes;
        this.route = route;
        this.isDown = isDown;
    }

    /** Routes any step, new or to be repeated, as soon as there is room for what it may bring back. */
    void send(Step step) {
        ChangeRecord change = step.change();
        if (!change.isPatch() || !change.hasOrigin()) {
            route.accept(step);
            return;
        }
        Move move = step.sender() instanceof Move again ? again : new Move(step);
        move.release();
        move.locate();
        if (move.from == move.to && move.from != 0) {
            route.accept(move.patch);
        } else if (move.fits()) {
            move.begin();
        } else {
            waiting.add(move);
        }
        proceed();
    }

    /** The step's origin has answered with the one that is to go on in its place. */
    void forward(Step step, Change next) {
        if (!next.getGuard().isEmpty()) {
            if (step.sender().isWaiting()) {
                step.sender().differs(next.getAttributes());
            }
            return;
        }
        if (step.sender() instanceof Inspector inspector) {
            if (inspector.isWaiting()) {
                inspector.shown(next.getAttributes());
            }
            return;
        }
        // The map may not have known that the patch leads out of its range.
        Move move = step.sender() instanceof Move known ? known : new Move(step);
        move.release();
        move.locate();
        move.itemBytes = next.getSerializedSize();
        usualBytes = Math.max(move.itemBytes, usualBytes / 2);
        if (isDown.test(move.to)) {
            route.accept(move.question(move.destination()));
        } else if (move.mayWaitFor(move.to)) {
            move.charge(move.to, Long.MAX_VALUE);
            ChangeRecord own = ChangeRecord.of(next);
            route.accept(new Step(own.key(), own, move, step.beganNanos()));
        } else {
            waiting.addFirst(move);
        }
        proceed();
    }

    /** Frees the room of a step whose range is down, and returns the step that waits in its place, sent or not. */
    Step lighten(Step step) {
        if (!(step.sender() instanceof Move move)) {
            return step;
        }
        move.release();
        return step.change().isPatch() ? step : move.question(step.key());
    }

    void tick() {
        ticks++;
        underWay.stream()
                .filter(move -> !move.isWaiting() || ticks >= move.lastTick)
                .toList()
                .forEach(Move::release);
        List<Move> all = List.copyOf(waiting);
        waiting.clear();
        for (Move move : all) {
            if (move.isWaiting() && move.fits()) {
                move.begin();
            } else if (move.isWaiting()) {
                waiting.add(move);
            }
        }
    }

    private void proceed() {
        while (!waiting.isEmpty() && waiting.element().fits()) {
            Move move = waiting.remove();
            if (move.isWaiting()) {
                move.begin();
            }
        }
    }

    private long rangeOf(Key key) {
        ClusterMap.Route owner = map.route(key);
        return owner == null ? 0 : owner.range().getId();
    }

    private boolean hasLittle(long range) {
        return bytesByRange.getOrDefault(range, 0L) < maxBytes / LITTLE_ONE_IN;
    }

    private void add(long range, long more) {
        bytesByRange.merge(range, more, (old, added) -> old + added == 0 ? null : old + added);
    }

    /** Waits for a range that is down. */
    private final class Question implements GroundCaller.Sender {
        private final Move move;

        Question(Move move) {
            this.move = move;
        }

        @Override
        public boolean isWaiting() {
            return move.isWaiting();
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {
            // No question is answered so: the item had been sent before it was dropped.
            if (result == StepReply.Result.ARRIVED || result == StepReply.Result.BELOW_FLOOR) {
                move.stepped(result, floor);
            } else {
                send(new Step(move.patch.key(), move.patch.change(), move, move.patch.beganNanos()));
            }
        }
    }

    /** One patch, from when it is sent to its origin until the item has arrived. */
    private final class Move implements GroundCaller.Sender {
        final Step patch;
        long from;
        long to;

        /** 0 until the origin has sent the item. */
        long itemBytes;

        // While it is under way: what it takes of the room, in which range's name, and until when at most.
        long charged;
        long chargedTo;
        long lastTick;

        Move(Step patch) {
            this.patch = patch;
        }

        void locate() {
            from = rangeOf(patch.key());
            to = rangeOf(destination());
        }

        Key destination() {
            return patch.change().name().groundKey(patch.change().cell());
        }

        Step question(Key key) {
            Change check = Change.newBuilder()
                    .setName(patch.change().name().toWire())
                    .setArrive(true)
                    .setCell(key.cell())
                    .setCheck(ByteString.EMPTY)
                    .setBackground(true)
                    .build();
            return new Step(key, ChangeRecord.of(check), new Question(this), patch.beganNanos());
        }

        boolean fits() {
            return (mayWaitFor(from) && mayWaitFor(to)) || isDown.test(from) || isDown.test(to);
        }

        boolean mayWaitFor(long range) {
            return bytes < maxBytes / 2 || (hasLittle(range) && bytes < (itemBytes <= SMALL_BYTES ? 2 : 1) * maxBytes);
        }

        void begin() {
            if (isDown.test(to)) {
                route.accept(question(destination()));
            } else if (isDown.test(from)) {
                route.accept(question(patch.key()));
            } else {
                charge(from, ticks + RESERVED_TICKS);
                route.accept(new Step(patch.key(), patch.change(), this, patch.beganNanos()));
            }
        }

        void charge(long range, long untilTick) {
            chargedTo = range;
            lastTick = untilTick;
            charged = itemBytes > 0
                    ? itemBytes
                    : Math.max(usualBytes, patch.change().size());
            underWay.add(this);
            count(charged);
        }

        void release() {
            if (underWay.remove(this)) {
                count(-charged);
            }
        }

        private void count(long more) {
            bytes += more;
            add(chargedTo, more);
        }

        @Override
        public boolean isWaiting() {
            return patch.sender().isWaiting();
        }

        @Override
        public void stepped(StepReply.Result result, long floor) {
            release();
            patch.sender().stepped(result, floor);
            proceed();
        }

        @Override
        public void differs(ByteString attributes) {
            release();
            patch.sender().differs(attributes);
            proceed();
        }
    }
}
