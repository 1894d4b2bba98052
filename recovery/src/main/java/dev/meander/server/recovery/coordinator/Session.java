package dev.meander.server.recovery.coordinator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Calls;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.protocol.Wire;
import dev.meander.server.base.TimeLags;
import dev.meander.server.recovery.WatchedCall;
import dev.meander.server.rollback.DiskPeers;
import dev.meander.wire.Change;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import dev.meander.wire.RangeDescriptor;
import dev.meander.wire.RangeHint;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One run's way to the servers: what it knows of them, and its calls. Futures complete on the loop. */
final class Session {
    static final long SECOND = 1_000_000_000L;

    /** Long enough to read all that a server holds. */
    static final long DISK_NANOS = 300 * SECOND;

    private static final long RETRY_NANOS = SECOND / 20;
    /** For a call that uses the disk. */
    private static final long CALL_NANOS = 30 * SECOND;
    /** The run gives up when no range's leader has done anything for it in this time. */
    private static final long STUCK_NANOS = 60 * SECOND;

    private static final int PARALLEL_CALLS = 8;

    final Loop loop;
    final long run;
    /** The servers, and the ranges that serve or have been revived. */
    final ClusterMap map = new ClusterMap(0);

    private final Calls calls;
    /** Where each node has answered, which from here may not be the address that it advertises. */
    private final Map<Long, String> addresses = new HashMap<>();

    /** The node that has answered last at each address. */
    private final Map<String, Long> occupants = new TreeMap<>();

    /** By node, the cluster time that it last gave, less this loop's clock. */
    private final Map<Long, Long> timeOffsets = new HashMap<>();

    private final TimeLags lags = new TimeLags();
    private long clock;
    private long liveMillis;
    private long savedMillis;
    /** How far the version clock is ahead of the slowest wall clock. */
    private long clockLeadMillis;

    private long progressNanos;

    Session(Loop loop, Network network) {
        this.loop = loop;
        this.calls = new Calls(loop, network);
        this.run = loop.random().nextLong(1, Long.MAX_VALUE);
    }

    void close() {
        calls.close();
    }

    /** The latest reading of any server's version clock. */
    long clock() {
        return clock;
    }

    /**
     * The earliest cluster time that a server has given in this run, so that no time to live is cut short. If none knows it,
     * the latest that a set-aside folder had reached, or else the version clock.
     */
    long clusterMillis() {
        return liveMillis != 0 ? liveMillis : savedMillis != 0 ? savedMillis : clock / 1000;
    }

    /** The cluster time to go on from: the median of these nodes' copies, or else the set-aside folders'. 0 if none is known. */
    long keptMillis(Set<Long> nodes) {
        List<Long> offsets = Maps.filterKeys(timeOffsets, nodes::contains).values().stream()
                .sorted()
                .toList();
        return offsets.isEmpty() ? savedMillis : offsets.get(offsets.size() / 2) + loop.nanos() / 1_000_000;
    }

    /**
     * By how much the ground's deadline in a row of this version may be too early, which only its home knew. The cluster time
     * may have lagged at the write, and have run fast since. The version clock runs with the fastest machine, and so has
     * gained no less on the wall clocks.
     *
     * @param since the version from which gains count
     */
    long allowanceMillis(long version, long since) {
        long ageMillis = Math.max(0, clock - since) / 1000;
        return lags.millisAt(version) + Math.min(clockLeadMillis, (long) (ageMillis * (Clocks.DRIFT - 1)));
    }

    /** For a row that will get a new version. */
    Change withAllowance(Change row) {
        byte[] bytes = row.getAttributes().toByteArray();
        long deadline = Attributes.deadline(bytes, 0, bytes.length);
        ByteString fields = row.getAttributes().substring(Attributes.afterDeadline(bytes, 0, bytes.length));
        return deadline == 0
                ? row
                : row.toBuilder()
                        .setAttributes(Attributes.withDeadline(
                                fields, deadline + allowanceMillis(row.getVersion(), row.getVersion())))
                        .build();
    }

    private void learnTime(RecoveryReply.Survey survey) {
        survey.getLagsList().forEach(lags::add);
        clockLeadMillis = Math.max(clockLeadMillis, survey.getClockLeadMs());
        if (survey.getTimeMs() != 0) {
            timeOffsets.put(survey.getSelf().getId(), survey.getTimeMs() - loop.nanos() / 1_000_000);
        }
        if (survey.getTimeMs() != 0 && (liveMillis == 0 || survey.getTimeMs() < liveMillis)) {
            liveMillis = survey.getTimeMs();
        }
        survey.getFoldersList().forEach(folder -> savedMillis = Math.max(savedMillis, folder.getTimeMs()));
    }

    void answersAt(long node, String address) {
        addresses.put(node, address);
        occupants.put(address, node);
    }

    /** The nodes that have answered, and have not been given up since. */
    List<Long> answering() {
        // Of the nodes that have answered at one address, only the last is still there.
        return occupants.values().stream()
                .distinct()
                .filter(node -> !DiskPeers.isGone(map, node))
                .toList();
    }

    /** The keys of the ranges that this run or an earlier one has taken out of service. */
    SpanSet held() {
        return keysOf(range -> range.getHeldBy() != 0);
    }

    /** Of those, the ranges that a recovery has founded. */
    SpanSet revived() {
        return keysOf(RangeDescriptor::getRevived);
    }

    private SpanSet keysOf(Predicate<RangeDescriptor> ranges) {
        return new SpanSet(map.routes(Span.ALL).stream()
                .filter(route -> ranges.test(route.range()))
                .map(ClusterMap.Route::span)
                .toList());
    }

    String nameOf(long node) {
        Server server = map.server(node);
        return server == null ? "an unknown server" : server.getName();
    }

    CompletableFuture<List<String>> resolve(String address) {
        CompletableFuture<List<String>> found = new CompletableFuture<>();
        calls.resolve(address, found::complete);
        return found;
    }

    /**
     * Gives the reply, which may be a failure. Fails only if the call is slow, and its server's disk is too full to go on.
     * A long timeout begins anew whenever the server has read more rows for a recovery.
     */
    CompletableFuture<Message> call(String address, Message.Builder request, long timeoutNanos) {
        if (timeoutNanos > WatchedCall.POLL_NANOS) {
            return new WatchedCall(loop, calls, address, timeoutNanos, Session::failIfFull)
                    .send(request)
                    .thenApply(this::heard);
        }
        CompletableFuture<Message> reply = new CompletableFuture<>();
        calls.call(address, request, timeoutNanos, message -> reply.complete(heard(message)));
        return reply;
    }

    private Message heard(Message reply) {
        clock = Math.max(clock, reply.getClock());
        learnTime(reply.getRecoveryReply().getSurvey());
        return reply;
    }

    private static void failIfFull(RecoveryReply.Survey survey, CompletableFuture<Message> reply) {
        if (survey.getWaitsForRoom()) {
            reply.completeExceptionally(new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "the disk of " + survey.getSelf().getName()
                            + " is too full for it to take part. Free some space there, and run this again"));
        }
    }

    CompletableFuture<Message> call(long node, Message.Builder request, long timeoutNanos) {
        Server server = map.server(node);
        String address = addresses.getOrDefault(node, server == null ? "" : server.getAddress());
        return address.isEmpty()
                ? completedFuture(Wire.failed(Failure.Code.NOT_SENT, "no address is known")
                        .build())
                : call(address, request, timeoutNanos);
    }

    /** A request that only this server can serve. One that was lost on the way is sent once more. */
    CompletableFuture<RecoveryReply> ask(long node, RecoveryRequest.Builder request) {
        return ask(node, request, _ -> false);
    }

    /** Gives an empty reply for a failure that is harmless. */
    CompletableFuture<RecoveryReply> ask(long node, RecoveryRequest.Builder request, Predicate<Failure> harmless) {
        long timeoutNanos = request.hasSearch() ? DISK_NANOS : CALL_NANOS;
        return call(node, message(request), timeoutNanos)
                .thenCompose(reply -> reply.getCall() != 0
                        ? completedFuture(reply)
                        : sleep(SECOND).thenCompose(_ -> call(node, message(request), timeoutNanos)))
                .thenApply(reply -> {
                    if (reply.hasFailure() && !harmless.test(reply.getFailure())) {
                        throw failed(node, reply.getFailure());
                    }
                    return reply.getRecoveryReply();
                });
    }

    /** Gives each server something to save. A failing one may miss it: the others have it. */
    CompletableFuture<Void> leaveWith(Collection<Long> nodes, RecoveryRequest.Builder request) {
        return each(nodes, node -> call(node, message(request), 5 * SECOND));
    }

    /** For a server that may stop or restart before it answers. Fails only if it refuses, as it would again. */
    CompletableFuture<Void> offer(Server server, RecoveryRequest.Builder request) {
        return call(server.getId(), message(request), CALL_NANOS).thenAccept(reply -> {
            Failure failure = reply.getFailure();
            if (reply.hasFailure() && isFinal(failure) && failure.getCode() != Failure.Code.CONFLICT) {
                throw new RecoveryException(
                        Failure.Code.INVALID,
                        server.getName() + " refuses: " + failure.getMessage()
                                + ". Stop it, or start it with the release that the cluster runs");
            }
        });
    }

    /** Asks the leader of the key's range, until it has done what is asked. */
    CompletableFuture<RecoveryReply> askLeader(Key key, RecoveryRequest.Builder request) {
        return askLeader(key, request, () -> completedFuture(null));
    }

    /** {@code renew} runs before each attempt but the first, and may change the request. */
    CompletableFuture<RecoveryReply> askLeader(
            Key key, RecoveryRequest.Builder request, Supplier<CompletableFuture<Void>> renew) {
        return askLeader(key, request.setKey(Wire.of(key)), renew, loop.nanos(), 0);
    }

    private CompletableFuture<RecoveryReply> askLeader(
            Key key,
            RecoveryRequest.Builder request,
            Supplier<CompletableFuture<Void>> renew,
            long beganNanos,
            int attempt) {
        long node = candidate(key, attempt);
        return call(node, message(request), request.hasScan() || request.hasRecall() ? CALL_NANOS : 5 * SECOND)
                .thenCompose(reply -> {
                    if (!reply.hasFailure()) {
                        progressNanos = loop.nanos();
                        map.learn(reply.getRecoveryReply().getRange());
                        return completedFuture(reply.getRecoveryReply());
                    }
                    Failure failure = reply.getFailure();
                    // The renewals before a step's attempts succeed, and are no progress.
                    long sinceNanos =
                            request.getSteps().getStepsCount() > 0 ? beganNanos : Math.max(beganNanos, progressNanos);
                    if (isFinal(failure) || loop.nanos() - sinceNanos > STUCK_NANOS) {
                        throw failed(node, failure);
                    }
                    failure.getHintsList().forEach(map::learn);
                    return meetLeader(key, node)
                            .thenCompose(_ -> sleep(RETRY_NANOS))
                            .thenCompose(_ -> renew.get())
                            .thenCompose(_ -> askLeader(key, request, renew, beganNanos, attempt + 1));
                });
    }

    /** The leader may have joined or come back since the last census. If so, the node that named it knows where it is. */
    private CompletableFuture<Void> meetLeader(Key key, long informant) {
        long leader = requireNonNull(map.route(key)).hint().getLeader();
        if (leader == 0 || addresses.containsKey(leader)) {
            return completedFuture(null);
        }
        return survey(informant)
                .thenCompose(known -> {
                    known.getMap().getServersList().forEach(map::learn);
                    return survey(leader);
                })
                .thenAccept(answer -> {
                    if (answer.getSelf().getId() == leader) {
                        answersAt(leader, answer.getSelf().getAddress());
                    }
                });
    }

    /** Empty if the node does not answer. */
    private CompletableFuture<RecoveryReply.Survey> survey(long node) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder()
                .setSurvey(RecoveryRequest.Survey.newBuilder().setWithServers(true));
        return call(node, message(request), 2 * SECOND)
                .thenApply(reply -> reply.getRecoveryReply().getSurvey());
    }

    /** The leader last heard of, and at every other attempt one of the members, in turn. */
    private long candidate(Key key, int attempt) {
        RangeHint hint = requireNonNull(map.route(key), "no range is known").hint();
        if (attempt % 2 == 0 && addresses.containsKey(hint.getLeader())) {
            return hint.getLeader();
        }
        List<Long> members = Wire.replicas(hint.getRange().getMembers()).stream()
                .map(Ids::nodeOf)
                .toList();
        List<Long> answering = members.stream().filter(addresses::containsKey).toList();
        List<Long> candidates = answering.isEmpty() ? members : answering;
        return candidates.get(attempt / 2 % candidates.size());
    }

    private static boolean isFinal(Failure failure) {
        return switch (failure.getCode()) {
            case INVALID, CONFLICT, UNAUTHORIZED, TOO_LARGE -> true;
            default -> false;
        };
    }

    /**
     * Visits every range of the span, several at a time, even if they split or merge meanwhile. {@code visit} is given
     * the keys that are left of one stretch, and gives the key up to which it has dealt with them.
     */
    CompletableFuture<Void> walk(Span span, Function<Span, CompletableFuture<Key>> visit) {
        List<Span> stretches = map.routes(span).stream()
                .map(route -> route.span().intersect(span))
                .toList();
        checkState(new SpanSet(stretches).covers(span), "some keys of %s have no range", span);
        return each(stretches, stretch -> walkOn(stretch, visit));
    }

    /** Has the leader of every range of the span do what is asked. */
    CompletableFuture<Void> toEachLeader(Span span, RecoveryRequest.Builder request) {
        return walk(
                span, rest -> askLeader(rest.start(), request.clone()).thenApply(reply -> Wire.key(reply.getNext())));
    }

    private static CompletableFuture<Void> walkOn(Span rest, Function<Span, CompletableFuture<Key>> visit) {
        return rest.isEmpty()
                ? completedFuture(null)
                : visit.apply(rest).thenCompose(next -> walkOn(new Span(next, rest.end()), visit));
    }

    /** Does the work for each, several at a time. */
    <T> CompletableFuture<Void> each(Collection<T> all, Function<T, CompletableFuture<?>> work) {
        Iterator<T> queue = List.copyOf(all).iterator();
        CompletableFuture<Void> result = new CompletableFuture<>();
        CompletableFuture<?>[] workers = new CompletableFuture<?>[PARALLEL_CALLS];
        Arrays.setAll(
                workers,
                _ -> inTurn(queue, work).exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                }));
        var _ = CompletableFuture.allOf(workers).thenRun(() -> result.complete(null));
        return result;
    }

    /** Does the work for each, one after another. */
    <T> CompletableFuture<Void> inTurn(Iterator<T> queue, Function<T, CompletableFuture<?>> work) {
        return queue.hasNext()
                ? work.apply(queue.next()).thenComposeAsync(_ -> inTurn(queue, work), loop)
                : completedFuture(null);
    }

    CompletableFuture<Void> sleep(long nanos) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        loop.schedule(Math.max(0, nanos), () -> over.complete(null));
        return over;
    }

    private Message.Builder message(RecoveryRequest.Builder request) {
        return Message.newBuilder().setRecovery(request.setRun(run));
    }

    private RecoveryException failed(long node, Failure failure) {
        return new RecoveryException(
                failure.getCode() == Failure.Code.UNAUTHORIZED ? failure.getCode() : Failure.Code.UNAVAILABLE,
                "stopped at " + nameOf(node) + ": " + failure.getMessage());
    }
}
