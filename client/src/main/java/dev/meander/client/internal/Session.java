package dev.meander.client.internal;

import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.RequestSource;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.call.Usage;
import dev.meander.client.internal.feed.Watches;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.client.internal.routing.Stamps;
import dev.meander.client.internal.write.PendingWrite;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.client.internal.write.Writer;
import dev.meander.protocol.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that one thread has started, with the links that they share. A throw, such as that of a full
 * heap, can stop any of these halfway through a change. So after one the session is given up whole.
 */
final class Session {
    /** The writes of one call, until the last of them has had its outcome. */
    private final class Submission implements PendingWrite.Caller {
        final PendingWrite.Caller caller;
        final Consumer<MeanderException> onFailure;
        int left;

        Submission(int writes, PendingWrite.Caller caller, Consumer<MeanderException> onFailure) {
            this.left = writes;
            this.caller = caller;
            this.onFailure = onFailure;
        }

        @Override
        public void done(int index, Outcome outcome) {
            caller.done(index, outcome);
            if (--left == 0) {
                submissions.remove(this);
            }
        }

        @Override
        public boolean isBulk() {
            return caller.isBulk();
        }

        @Override
        public @Nullable RequestSource source() {
            return caller.source();
        }

        @Override
        public String requestId() {
            return caller.requestId();
        }
    }

    final Fuse fuse;
    final Cluster cluster;
    final Scope.Group reads;
    final Watches watches = new Watches();

    private final ClientOptions options;
    private final Writer writer;
    private final Set<Submission> submissions = new LinkedHashSet<>();

    Session(Fuse fuse, Network network, ClientOptions options, Usage usage, Stamps stamps) {
        this.fuse = fuse;
        this.options = options;
        usage.map.cluster.compareAndSet(0, options.cluster());
        this.cluster = new Cluster(fuse, fuse.around(network), options.servers(), usage.map, stamps);
        this.writer = new Writer(cluster, options, usage);
        this.reads = new Scope.Group(cluster.loop, usage);
    }

    void open(long deadline, Consumer<MeanderException> onFailure, Consumer<Scope> start) {
        Scope scope = new Scope(cluster, options, reads, deadline, onFailure);
        if (scope.admit()) {
            start.accept(scope);
        }
    }

    void submit(
            long deadline, List<WriteSpec> writes, PendingWrite.Caller caller, Consumer<MeanderException> onFailure) {
        Submission submission = new Submission(writes.size(), caller, onFailure);
        submissions.add(submission);
        if (!writer.submit(writes, submission, deadline)) {
            onFailure.accept(Errors.onLoop(
                    ErrorCode.OVERLOADED, "this client has too many writes in progress (maxWrites, or 256 MiB)"));
            submissions.remove(submission);
        }
    }

    void close() {
        reads.failAll(Errors.closed());
        writer.close();
        cluster.close();
    }

    /** Once the fuse is cut: fails every call, and trusts nothing that they have left. If it throws, it can be repeated. */
    void abandon(String reason) {
        reads.abandon(Errors.onLoop(ErrorCode.UNAVAILABLE, reason));
        writer.abandon();
        MeanderException doubt = Errors.onLoop(ErrorCode.OUTCOME_UNKNOWN, "the write may or may not happen: " + reason);
        submissions.forEach(submission -> submission.onFailure.accept(doubt));
        submissions.clear();
        fuse.closeLinks();
    }
}
