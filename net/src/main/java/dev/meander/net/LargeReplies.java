package dev.meander.net;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client link's turns in the {@link ReplyRoom}. On its loop. */
final class LargeReplies {
    /** Takes in a page of the default size. */
    static final int SMALL_BYTES = 512 << 10;

    /** A server that stops for so long in the middle of a reply, while others wait, loses its link. */
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private final PassLoop loop;
    private final ReplyRoom room;
    private final SocketLink link;
    private final List<ReplyRoom.Turn> held = new ArrayList<>(0);
    private ReplyRoom.@Nullable Turn current;
    private boolean waiting;

    LargeReplies(PassLoop loop, ReplyRoom room, SocketLink link) {
        this.loop = loop;
        this.room = room;
        this.link = link;
    }

    /** Whether the frame that is coming, of this length, may be read. If not, the link is resumed when it may. */
    boolean admits(int bytes) {
        if (current == null && bytes > SMALL_BYTES) {
            ReplyRoom.Turn turn = room.ask(bytes, this::resumeSoon);
            current = turn;
            held.add(turn);
            watch(turn);
        }
        waiting = current != null && !current.isGranted();
        return !waiting;
    }

    boolean isWaiting() {
        return waiting;
    }

    /** The frame is whole. It keeps its room for the tasks that it starts, which count it or drop it. */
    void arrived() {
        ReplyRoom.Turn turn = current;
        if (turn != null) {
            current = null;
            loop.postpone(() -> {
                turn.end();
                held.remove(turn);
            });
        }
    }

    void close() {
        current = null;
        waiting = false;
        held.forEach(ReplyRoom.Turn::end);
        held.clear();
    }

    private void resumeSoon() {
        try {
            loop.handIn(link::resume);
        } catch (RejectedExecutionException e) {
            // The loop has stopped, and has closed the link.
        }
    }

    @SuppressWarnings({"FutureReturnValueIgnored", "ReferenceEquality"}) // The guard reports failures.
    private void watch(ReplyRoom.Turn turn) {
        loop.schedule(
                () -> loop.guard(() -> {
                    if (current != turn) {
                        return;
                    }
                    if (link.quietNanos() >= PATIENCE_NANOS && room.isWanted()) {
                        link.close("it stopped in the middle of a large reply");
                    } else {
                        watch(turn);
                    }
                }),
                PATIENCE_NANOS / 2,
                TimeUnit.NANOSECONDS);
    }
}
