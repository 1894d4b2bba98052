package dev.meander.server.home.admission;

/**
 * Decides whether one queue of writes takes another. A server has such a queue before the log of each home that it
 * leads, and one before each ground range that those homes write to, so a slow range refuses only its own writers.
 *
 * <p>A queue is <i>late</i> while its oldest write has waited over {@link #LATE_NANOS}. It is in one of four states:
 *
 * <ul>
 *   <li><b>Prompt</b>: not late. It takes every write, so a burst is never refused.
 *   <li><b>Stalled</b>: late, and no late write has finished. A server has probably died, and an election or a lease
 *       must run its course. It takes every write, so one failure refuses none.
 *   <li><b>Draining</b>: late, and late writes are finishing. Each write that finishes earns credit for new ones: more
 *       than one if it was quicker than {@link #TARGET_NANOS}, and less if slower. So a queue that is offered too much
 *       settles at that wait, and never runs dry. Time spent stalled does not count against a write. It is prompt again once it is neither late nor refusing.
 *       While its server is catching up after a failure it takes every write, unless it was overloaded before that.
 *       So it does while it keeps within the target without refusals, and if writes then stop finishing, it is stalled again.
 *   <li><b>Stuck</b>: it holds a write that has waited longer than a failure explains. It takes none.
 * </ul>
 */
public final class Admission {
    static final long LATE_NANOS = 250_000_000;

    private static final long TARGET_NANOS = 2 * LATE_NANOS;
    private static final long LONG_NANOS = 2 * TARGET_NANOS;
    /** A queue this short is slow for some other reason than its length. */
    private static final int SHORT = 32;

    /** A queue that has refused writes in so many ticks is overloaded, whether or not a server fails as well. */
    private static final int OVERLOADED_TICKS = 8;

    /** Longer than a slow disk leaves between two syncs, and shorter than an election. */
    static final long STANDSTILL_NANOS = 3 * LATE_NANOS;

    private enum State {
        PROMPT,
        STALLED,
        DRAINING,
        STUCK
    }

    private State state = State.PROMPT;
    private long drainingSinceNanos;
    /** While draining, how many more writes it may take. */
    private double credit;
    /** The credit that it began to drain with. Unused credit adds up to no more than this, or its length. */
    private int grace;

    private long finishedNanos;
    private long refusedNanos = Long.MIN_VALUE / 2;
    /** It has run out of credit since the last tick. */
    private boolean refused;

    /** The ticks in which it has refused, since it last went a stall's time without. */
    private int refusingTicks;

    private boolean catchingUp;
    private boolean patient;

    /** Whether a write has finished since the last tick. */
    private boolean moved;

    /** About how many writes finished in the second up to the last of them. */
    private double pace;
    /** Whether it held no more than that, when it last moved. */
    private boolean onPace;

    private long lastWaitedNanos;
    /** By how much that grew in the last tick. */
    private long growthNanos;
    /** For how long, in whole ticks, writes have waited and none has finished. */
    private long stillNanos;

    /** How many writes that could have waited it has invited since the last tick. */
    private int invited;

    private int finishedInTick;
    /** How many it invites until the next tick. */
    private int spare = SHORT;

    /** Says whether a server has failed so lately that the writes which it held up may still be in the queues. */
    public void setCatchingUp(boolean catchingUp) {
        this.catchingUp = catchingUp;
    }

    /** Says whether its writes are meant to wait as long as they do. It then refuses none, but gains no room to grow later. */
    public void setPatient(boolean patient) {
        this.patient = patient;
    }

    /** Called every tick. {@code waitedNanos} is the age of the oldest write, or 0 if there is none. */
    public void observe(int length, long waitedNanos, long stallNanos) {
        stillNanos = moved || length == 0 ? 0 : stillNanos + Math.max(0, waitedNanos - lastWaitedNanos);
        growthNanos = Math.max(0, waitedNanos - lastWaitedNanos);
        lastWaitedNanos = waitedNanos;
        onPace = moved ? length <= pace : onPace;
        moved = false;
        invited = 0;
        spare = SHORT + (waitedNanos <= LATE_NANOS / 2 ? finishedInTick + finishedInTick / 2 : finishedInTick / 2);
        finishedInTick = 0;
        if (waitedNanos <= LATE_NANOS && !refused) {
            state = State.PROMPT;
            credit = 0;
        } else if (waitedNanos > stallNanos) {
            state = State.STUCK;
            credit = 0;
        } else if (state == State.PROMPT && isOverloaded()) {
            // Its writes finish in lumps, and the wait for one is no stall.
            state = State.DRAINING;
            grace = 0;
        } else if (state == State.PROMPT) {
            state = State.STALLED;
        } else if (state == State.STUCK) {
            state = State.DRAINING;
        } else if (stillNanos > STANDSTILL_NANOS && keptUp()) {
            state = State.STALLED;
        }
        refusedNanos = refused ? finishedNanos : refusedNanos;
        refusingTicks = finishedNanos - refusedNanos > stallNanos ? 0 : refusingTicks + (refused ? 1 : 0);
        refused = false;
        // A queue that begins to drain after a failure may double, since the backlog elsewhere comes as a burst.
        // A short stall is a burst or the onset of an overload, and allows an eighth. A queue that has been refusing
        // lately has met the same overload again.
        if (state == State.STALLED) {
            int growth = catchingUp || waitedNanos > LONG_NANOS ? length : length / 8;
            grace = finishedNanos - refusedNanos > stallNanos ? growth : 0;
            credit = grace;
        }
        credit = Math.max(Math.min(credit, Math.max(grace, length)), SHORT - length);
    }

    public void finished(int writes, long beganNanos, long nowNanos) {
        pace = pace * Math.max(0, 1 - (double) (nowNanos - finishedNanos) / LONG_NANOS) + writes;
        finishedNanos = nowNanos;
        moved = true;
        finishedInTick += writes;
        stillNanos = 0;
        if (state == State.STALLED && nowNanos - beganNanos > LATE_NANOS) {
            state = State.DRAINING;
            drainingSinceNanos = nowNanos;
        }
        if (state == State.DRAINING) {
            credit += (double) writes
                    * TARGET_NANOS
                    / Math.max(LATE_NANOS, nowNanos - Math.max(beganNanos, drainingSinceNanos));
        }
    }

    /**
     * Whether its writes are quick enough to need no refusals, or were when they last moved. The first writes of an
     * overload are quick too, but leave more behind than the queue's pace can carry.
     */
    private boolean keptUp() {
        long waitNanos = onPace ? lastWaitedNanos - stillNanos : lastWaitedNanos + growthNanos;
        return refusingTicks == 0 && waitNanos <= TARGET_NANOS;
    }

    private boolean isOverloaded() {
        return refusingTicks >= OVERLOADED_TICKS;
    }

    public boolean isLate() {
        return state != State.PROMPT;
    }

    /**
     * Whether a write that could wait, such as an expiry, should come now. A prompt queue invites about as many as it
     * has been finishing. Once it is halfway to being late it invites half as many and a few more, which is just enough
     * to undo clients' writes as fast as they come. A late queue gives the credit for them, so that they do not keep it
     * refusing.
     */
    public boolean invite() {
        if (state == State.PROMPT) {
            return ++invited <= spare;
        }
        boolean invites = state != State.STUCK && invited < spare && credit >= 0;
        invited += invites ? 1 : 0;
        credit += invites ? 1 : 0;
        return invites;
    }

    /** Whether the queue takes one more write, which is then charged to it. */
    public boolean admit() {
        if (state != State.DRAINING || ((catchingUp || patient) && !isOverloaded())) {
            return state != State.STUCK;
        }
        boolean paid = credit >= 1;
        credit -= paid ? 1 : 0;
        refused |= !paid && !keptUp();
        return paid || keptUp();
    }
}
