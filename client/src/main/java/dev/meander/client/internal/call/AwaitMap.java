package dev.meander.client.internal.call;

/** Waits until the map has a route for every key. */
public final class AwaitMap extends Operation {
    private final Runnable then;

    public AwaitMap(Scope scope, Runnable then) {
        super(scope);
        this.then = then;
    }

    /** Waits only if the cluster version is not known yet. */
    public static void forVersion(Scope scope, Runnable then) {
        if (scope.cluster.feed.clusterVersion() == 0) {
            new AwaitMap(scope, then).resume();
        } else {
            then.run();
        }
    }

    @Override
    protected void advance() {
        if (cluster.feed.isWhole()) {
            end();
            then.run();
        } else if (cluster.isHopeless(null) || nanosLeft() <= 0) {
            fail(Errors.of(cluster.unavailable(null, "")));
        } else {
            wakeBy(backOff());
        }
    }
}
