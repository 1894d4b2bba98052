package dev.meander.client.internal.call;

import dev.meander.client.ErrorCode;
import dev.meander.client.internal.routing.Backlog;
import dev.meander.client.internal.routing.Window;
import dev.meander.protocol.ClusterMap.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operation whose requests must pass a {@link Window}, and which waits in the {@link Backlog} while they cannot. */
public abstract class WaitingOperation extends Operation implements Backlog.Waiter {
    private Backlog.@Nullable Place place;

    protected WaitingOperation(Scope scope) {
        super(scope);
    }

    /** Keeps its place, if it has one in this route's line. */
    protected final void awaitRoom(Route route, List<Window> windows) {
        if (place == null || !place.isFor(route)) {
            stopWaiting();
            long sinceNanos =
                    cluster.loop.nanos() + nanosLeft() - options.timeout().toNanos();
            place = cluster.backlog.join(route, windows, this, sinceNanos);
        } else {
            place.await(windows);
        }
    }

    protected final boolean isWaiting() {
        return place != null;
    }

    @Override
    protected final void stopWaiting() {
        if (place != null) {
            place.leave();
            place = null;
        }
    }

    @Override
    public final void shed(Route route) {
        fail(Errors.onLoop(
                ErrorCode.OVERLOADED,
                "the servers of range " + route.range().getId() + " are given more reads than they can answer"));
    }
}
