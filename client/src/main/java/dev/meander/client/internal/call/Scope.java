package dev.meander.client.internal.call;

import dev.meander.client.ClientOptions;
import dev.meander.client.ClientStage;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.RequestSource;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.rows.SeenNames;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Origin;
import dev.meander.protocol.StageTimes;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One call of the user's, other than a write. When it ends, so do all the operations that work for it. */
public final class Scope {
    private static final int SPARE_PLACES_PART = 8;

    /** The calls that are in progress on one thread. */
    public static final class Group {
        /** Until their callers have been told how they ended. */
        private final Set<Scope> active = new LinkedHashSet<>();

        private final AtomicInteger running = new AtomicInteger();
        private final Usage usage;
        private final SliceQueue slices;
        /** Of its replies that wait for a witness. */
        private long replyBytes;

        public Group(Loop loop, Usage usage) {
            this.usage = usage;
            this.slices = new SliceQueue(loop);
        }

        /** From any thread. */
        public int running() {
            return running.get();
        }

        public void failAll(MeanderException error) {
            List.copyOf(active).forEach(scope -> scope.fail(error));
        }

        /** Fails even a call that a throw has stopped as it was ending. If this throws too, it can be repeated. */
        public void abandon(MeanderException error) {
            usage.unconfirmedBytes.addAndGet(-replyBytes);
            replyBytes = 0;
            for (Scope scope : List.copyOf(active)) {
                // A table that was being changed must not go back to the pool.
                scope.releaseTables = () -> {};
                scope.release();
                scope.onFailure.accept(scope.rewording.apply(error));
                scope.leave();
            }
        }
    }

    private static final int MAX_SHORT_PARTS = 4;

    /** With a fence's own allowance, a second: enough for a read across regions, and less than callers wait. */
    private static final long PROMPT_NANOS = 900_000_000;

    public final Cluster cluster;
    public final ClientOptions options;

    /** When the call was made, unless it was given less time than the timeout. */
    public final long beganNanos;

    private final Group group;
    private final Consumer<MeanderException> onFailure;
    private @Nullable RequestSource source;
    private Origin origin = Origin.NONE;
    private long heldBytes;
    private long nameBytes;
    private long deadlineNanos;
    private int parts;
    private boolean admitted;
    private boolean ended;
    private boolean patient;
    private boolean progressed;
    private UnaryOperator<MeanderException> rewording = UnaryOperator.identity();
    private Runnable releaseTables = () -> {};

    public Scope(
            Cluster cluster,
            ClientOptions options,
            Group group,
            long deadlineNanos,
            Consumer<MeanderException> onFailure) {
        this.cluster = cluster;
        this.options = options;
        this.group = group;
        this.deadlineNanos = deadlineNanos;
        this.beganNanos = deadlineNanos - options.timeout().toNanos();
        this.onFailure = onFailure;
        group.active.add(this);
    }

    /** For a part of this call that may fail by itself. It has the time that this has left, and its maker must end it. */
    public Scope part(Consumer<MeanderException> onPartFailure) {
        return new Scope(cluster, options, group, deadlineNanos, onPartFailure).from(origin);
    }

    /** Whether the client has hardly any places for reads left. */
    public boolean arePlacesScarce() {
        return group.usage.reads.get() > options.maxReads() - options.maxReads() / SPARE_PLACES_PART;
    }

    /** Takes one of the client's places for reads, or fails the call. */
    public boolean admit() {
        admitted = true;
        group.running.lazySet(group.running.get() + 1);
        if (group.usage.reads.incrementAndGet() > options.maxReads()) {
            fail(Errors.onLoop(
                    ErrorCode.OVERLOADED, "this client has " + options.maxReads() + " reads in progress (maxReads)"));
        }
        return !ended;
    }

    /** For a call that has no end, and a limit of its own. */
    public void giveUpPlace() {
        if (admitted) {
            admitted = false;
            group.running.lazySet(group.running.get() - 1);
            group.usage.reads.decrementAndGet();
        }
    }

    /** Makes scopes on this thread for work that several calls share, each from what it does on a failure. */
    public Function<Consumer<MeanderException>, Scope> siblings() {
        return factory(cluster, options, group);
    }

    private static Function<Consumer<MeanderException>, Scope> factory(
            Cluster cluster, ClientOptions options, Group group) {
        return onFailure -> new Scope(
                cluster,
                options,
                group,
                cluster.loop.nanos() + options.timeout().toNanos(),
                onFailure);
    }

    /** Null unless it is a gateway's drop, or its change of a policy or an index. */
    public @Nullable RequestSource source() {
        return source;
    }

    /**
     * For a change that holds only at the revision that has just been read. If the gateway's caller may have given it up before that
     * read, the revision may be of the caller's next change. The call then fails, and this is false.
     */
    public boolean requirePrompt() {
        if (source != null && (source.isAbandoned() || cluster.loop.nanos() - source.fenceNanos() > PROMPT_NANOS)) {
            fail(
                    Errors.onLoop(
                            ErrorCode.UNAVAILABLE,
                            "the request waited in the gateway, and could now undo a later change; send it again if you still want it"));
        }
        return !ended;
    }

    public Scope onBehalfOf(@Nullable RequestSource request) {
        source = request;
        return this;
    }

    public Scope from(Origin whose) {
        origin = whose;
        return this;
    }

    public Origin origin() {
        return origin;
    }

    public StageTimes<ClientStage> stages() {
        return group.usage.stages;
    }

    /** For long work. The thread's calls share it, so that many large answers delay a small one no more than one does. */
    public SliceQueue slices() {
        return group.slices;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** From now on an overloaded server is waited for, until the timeout: failing would throw away much work. */
    public void bePatient() {
        patient = true;
    }

    public boolean isPatient() {
        return patient;
    }

    public long nanosLeft() {
        return deadlineNanos - cluster.loop.nanos();
    }

    /** Part of the answer has come. One of many parts counts as a page even if it is small, as on cold ground. */
    public void progressed(boolean page) {
        progressed = true;
        if (page || ++parts > MAX_SHORT_PARTS) {
            renew();
        }
    }

    public boolean hasProgressed() {
        return progressed;
    }

    /** Starts the timeout anew, which only a long answer may do, for its next page. */
    public void renew() {
        deadlineNanos = cluster.loop.nanos() + options.timeout().toNanos();
    }

    /** For a call that has begun to change something: whatever fails it from now on must say so. */
    public void reword(UnaryOperator<MeanderException> rewording) {
        this.rewording = rewording;
    }

    /** For a call whose change may have been made. An outage or an overload may then have stopped only its repeat, or its wait. */
    public void doubt(String words) {
        reword(error -> error.code() == ErrorCode.UNAVAILABLE || error.code() == ErrorCode.OVERLOADED
                ? Errors.onLoop(ErrorCode.OUTCOME_UNKNOWN, words + error.getMessage())
                : error);
    }

    /** Counts memory until the call ends, and fails the call if there is none. */
    public void hold(long bytes) {
        holdInAll(heldBytes + bytes);
    }

    /** Likewise, in place of what has been counted so far. */
    public void holdInAll(long bytes) {
        if (ended) {
            return;
        }
        long counted = countedBytes();
        heldBytes = bytes;
        long more = countedBytes() - counted;
        long all = more == 0 ? 0 : group.usage.answerBytes.addAndGet(more);
        long limit = options.maxAnswerBytes();
        if (heldBytes > limit) {
            fail(Errors.onLoop(
                    ErrorCode.TOO_LARGE,
                    "the answer is over the limit of " + limit
                            + " bytes (maxAnswerBytes); stream it unsorted, or ask for fewer items"));
        } else if (more > 0 && all > limit) {
            fail(Errors.onLoop(
                    ErrorCode.OVERLOADED, "other large answers take up this client's memory (maxAnswerBytes)"));
        }
    }

    /** Counts a reply until {@link #releaseReply}, which may be after the call has ended. False, and not counted, if others fill the room. */
    public boolean holdReply(long bytes) {
        group.replyBytes += bytes;
        if (group.usage.unconfirmedBytes.getAndAdd(bytes) > options.maxAnswerBytes() / 8) {
            releaseReply(bytes);
            return false;
        }
        return true;
    }

    public void releaseReply(long bytes) {
        group.replyBytes -= bytes;
        group.usage.unconfirmedBytes.addAndGet(-bytes);
    }

    /** A table of names, which must not be used once the call has ended. {@code first} is how many come at once. */
    public SeenNames seenNames(long key0, long key1, int first) {
        SeenNames table = new SeenNames(key0, key1, first, group.usage.hashPages);
        onRelease(table::release);
        return table;
    }

    /** Runs the task when the call ends, unless a throw has broken its thread. */
    public void onRelease(Runnable task) {
        Runnable earlier = releaseTables;
        releaseTables = () -> {
            earlier.run();
            task.run();
        };
    }

    public @Nullable Path scratchFolder() {
        return group.usage.scratchFolder;
    }

    /** Counts what its table of names takes now, and fails the call if that is too much. */
    public void holdNames(long bytes) {
        if (ended || bytes <= Math.max(nameBytes, options.pageBytes())) {
            return;
        }
        long all = group.usage.nameBytes.addAndGet(bytes - nameBytes);
        nameBytes = bytes;
        long limit = Math.max(options.maxAnswerBytes(), group.usage.leastNameBytes);
        if (bytes > limit) {
            fail(Errors.onLoop(
                    ErrorCode.TOO_LARGE,
                    "the names of the items found take over " + limit
                            + " bytes (maxAnswerBytes); search a smaller area, or export"));
        } else if (all > limit) {
            fail(Errors.onLoop(
                    ErrorCode.OVERLOADED, "other large searches take up this client's memory (maxAnswerBytes)"));
        }
    }

    /** Ends the call, unless it has ended. Until {@code tell} has returned, the caller is still owed a word. */
    public void end(Runnable tell) {
        if (!ended) {
            release();
            tell.run();
            leave();
        }
    }

    private void release() {
        if (!ended) {
            ended = true;
            giveUpPlace();
            if (countedBytes() > 0) {
                group.usage.answerBytes.addAndGet(-heldBytes);
            }
            if (nameBytes > 0) {
                group.usage.nameBytes.addAndGet(-nameBytes);
            }
            Runnable tasks = releaseTables;
            // They lead to what the call has held, and a stream's reader may keep this scope.
            releaseTables = () -> {};
            tasks.run();
        }
    }

    private void leave() {
        group.active.remove(this);
    }

    /** Small answers do not count: they are never the cause, and {@code maxReads} bounds them. */
    private long countedBytes() {
        return heldBytes > options.pageBytes() ? heldBytes : 0;
    }

    public void fail(MeanderException error) {
        end(() -> onFailure.accept(rewording.apply(error)));
    }
}
