package dev.meander.sim.world;

/** One core of a computer. Work takes no time until messages are given a price, which then stands for all of it. */
public final class Processor {
    /** Messages that pass one link in the same turn share their packets, and so most of the price. */
    private static final int SHARED_PRICE_DIVISOR = 4;

    private final World world;
    private long messageNanos;
    private long byteNanos;
    private long loggedByteNanos;
    private double slowness;
    private double starvation = 1;
    private double markup = 1;
    private long freeAt;
    private long spentNanos;

    Processor(World world) {
        this.world = world;
    }

    /** For each message sent or received, and for each of its bytes. */
    public void setPrices(long messageNanos, long byteNanos) {
        this.messageNanos = messageNanos;
        this.byteNanos = byteNanos;
    }

    /** While its computer is metered, a task also takes this many times its real processor time. No run then repeats. */
    public void setSlowness(double slowness) {
        this.slowness = slowness;
    }

    /** For each byte written to the log. It stands for applying it too, which is most of what a real write costs. */
    public void setLogPrice(long byteNanos) {
        loggedByteNanos = byteNanos;
    }

    /** Others take the core, so that work takes so many times its price. Returns what ends that. */
    public Runnable starve(double times) {
        starvation = times;
        return () -> starvation = 1;
    }

    /** The same work takes so many times its price of processor time, as in code that is not yet compiled. */
    public void setMarkup(double times) {
        markup = times;
    }

    public long spentNanos() {
        return spentNanos;
    }

    /** The part of {@link #spentNanos} that is behind it. */
    long doneNanos() {
        return spentNanos - (long) (backlogNanos() / starvation);
    }

    /** How long the work that it has been charged for still takes. */
    long backlogNanos() {
        return Math.max(0, freeAt - world.now());
    }

    void charge(SimNetwork.Weight weight, int bytes, boolean shared) {
        spend((long) (markup
                * (weight.messages() * messageNanos / (shared ? SHARED_PRICE_DIVISOR : 1)
                        + weight.bytes() * bytes * byteNanos)));
    }

    void chargeLog(int bytes) {
        spend((long) (markup * bytes * loggedByteNanos));
    }

    void chargeTask(long realNanos) {
        spend(slowed(realNanos));
    }

    long slowed(long realNanos) {
        return (long) (slowness * realNanos);
    }

    /** Work that is not simulated. */
    public void spend(long nanos) {
        freeAt = world.now() + backlogNanos() + (long) (starvation * nanos);
        spentNanos += nanos;
    }
}
