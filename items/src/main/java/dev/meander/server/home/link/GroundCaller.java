package dev.meander.server.home.link;

import static dev.meander.server.base.Counters.Event.WRITES_GROUND_BEHIND;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ChangeRecord;
import dev.meander.protocol.ChangeRecords;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Ids;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.StepAnswer;
import dev.meander.protocol.StepBundle;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Caller;
import dev.meander.server.base.Overload;
import dev.meander.server.base.Services;
import dev.meander.server.ground.Checks;
import dev.meander.server.ground.StepService;
import dev.meander.server.home.admission.Window;
import dev.meander.server.home.admission.WriteBudget;
import dev.meander.server.range.Replicas;
import dev.meander.server.range.core.Replica;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Failure;
import dev.meander.wire.Members;
import dev.meander.wire.Message;
import dev.meander.wire.StepReply;
import dev.meander.wire.StepRequest;
import dev.meander.wire.WritableGround;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Routes the steps of this server's homes to ground ranges, and says whether a range can take another write. */
public final class GroundCaller {
    /** Shorter than a range's own word holds, since a follower is slower than its leader to notice a lost majority. */
    private static final long ALL_WRITABLE_NANOS = 2_000_000_000L;

    /** With the half second in which a server misses a peer, this is within the 5 s after which writes must be refused. */
    private static final long REPORTED_WRITABLE_NANOS = 4_200_000_000L;

    /** Among fewer, a link is quiet only while there is time to spare, and asking gives the more recent answer. */
    private static final int LEAST_SERVERS_TO_TRUST = 17;

    private static final long UNROUTED_RETRY_NANOS = 100_000_000L;
    private static final int RECENT_TARGETS = 1024;

    public interface Sender {
        /** A step that nobody waits for is dropped. */
        boolean isWaiting();

        void stepped(StepReply.Result result, long floor);

        /** In place of {@link #stepped}, for a guarded step that has been refused: the attributes of the row that it replaces. */
        default void differs(ByteString attributes) {
            throw new IllegalStateException("the step had no guard");
        }
    }

    record Step(Key key, ChangeRecord change, Sender sender, long beganNanos) {}

    private final Services services;
    private final Replicas replicas;
    private final StepService local;
    public final WriteBudget room;
    final Forwarding forwarding;
    final CrowdRoutes crowds;
    private final Map<Long, GroundTarget> targets = new LinkedHashMap<>();

    /** Some of those, by the low bits of their ids. A look here is one cache miss, and in the map three. */
    private final @Nullable GroundTarget[] recent = new GroundTarget[RECENT_TARGETS];

    /** Those whose windows had grown at the last tick. They are few. */
    private List<GroundTarget> wide = List.of();

    /** By node. A large cluster has too many ranges for one home to hear from each of them often. */
    private final Map<Long, Long> allWritableNanos = new HashMap<>();

    private final Map<Long, GroundLink> links = new LinkedHashMap<>();
    private List<GroundTarget> due = new ArrayList<>();
    private final List<RangeCall> ownCalls = new ArrayList<>();
    private List<GroundLink> dueLinks = new ArrayList<>();
    private WritableGround reported = WritableGround.getDefaultInstance();
    private boolean flushDue;

    public GroundCaller(Services services, Replicas replicas, StepService local, WriteBudget room) {
        this.services = services;
        this.replicas = replicas;
        this.local = local;
        this.room = room;
        this.forwarding =
                new Forwarding(services.map(), services.settings().heap().forwardedItems(), this::route, this::isDown);
        this.crowds = new CrowdRoutes(services, replicas);
    }

    void beforeFlush(Runnable task) {
        replicas.beforeFlush(task);
    }

    /** That of the key's range. Null if no range is known. */
    public @Nullable Window windowOf(@Nullable Key key) {
        GroundTarget target = key == null ? null : target(key);
        return target == null ? null : target.window;
    }

    /** Takes a request that is for this server's ground, or that it is to pass on. */
    public void receive(StepRequest request, Caller caller) {
        List<ChangeRecord> steps;
        List<StepBundle.Call> bundle;
        try {
            steps = ChangeRecords.of(request);
            bundle = StepBundle.calls(request);
        } catch (IllegalArgumentException e) {
            caller.accept(Wire.failed(Failure.Code.INVALID, String.valueOf(e.getMessage())));
            return;
        }
        if (bundle.isEmpty()) {
            receive(request, steps, caller);
        } else {
            local.handleBundle(request, bundle, caller);
        }
    }

    private void receive(StepRequest request, List<ChangeRecord> steps, Consumer<Message.Builder> reply) {
        if (request.getPassTo() == 0) {
            local.handle(request, steps, reply);
        } else {
            linkTo(request.getPassTo()).combine(new Combiner.Passed(request, steps, reply));
        }
    }

    /**
     * Finds out whether the ranges of a write's keys can take it, at once if that can be told. The verdict is null if so.
     */
    public void check(@Nullable Key key, @Nullable Key other, Consumer<@Nullable Failure> verdict) {
        if (key == null && other == null) {
            verdict.accept(null);
        } else if (key == null) {
            check(other, null, verdict);
        } else {
            ClusterMap.Route route = services.map().route(key);
            boolean single = other == null || (route != null && route.span().contains(other));
            checkRange(
                    key,
                    route,
                    single
                            ? verdict
                            : failure -> {
                                if (failure == null) {
                                    check(other, null, verdict);
                                } else {
                                    verdict.accept(failure);
                                }
                            });
        }
    }

    private void checkRange(Key key, ClusterMap.@Nullable Route route, Consumer<@Nullable Failure> verdict) {
        long now = services.loop().nanos();
        GroundTarget target = existingTarget(route);
        Failure refusal = target == null ? null : target.admit();
        if (target != null && refusal != null && target.isUnconfirmed(refusal)) {
            route(new Probe(key, now, failure -> verdict.accept(failure == null ? refusal : failure)));
        } else if (refusal != null || heardLately(route, target, now)) {
            verdict.accept(refusal);
        } else {
            route(new Probe(key, now, verdict));
        }
    }

    /** After a {@link #check}: why no item should leave this key now, or null. Its note would stay for the retention time. */
    public @Nullable Failure admitDeparture(Key key) {
        GroundTarget target = existingTarget(services.map().route(key));
        return target == null || !target.hasTooManyNotes()
                ? null
                : Overload.refuse(
                        services.counters(),
                        WRITES_GROUND_BEHIND,
                        describeOwner(key)
                                + " has no memory for more moves and deletes until it has forgotten earlier ones");
    }

    /** See {@link GroundTarget#isRefusing}. */
    public boolean isRefusing(Key key) {
        GroundTarget target = existingTarget(services.map().route(key));
        return target != null && target.isRefusing();
    }

    private @Nullable GroundTarget existingTarget(ClusterMap.@Nullable Route route) {
        if (route == null) {
            return null;
        }
        int slot = slotOf(route.id());
        GroundTarget target = recent[slot];
        if (target == null || target.id != route.id()) {
            target = targets.get(route.id());
            recent[slot] = target;
        }
        return target;
    }

    private static int slotOf(long range) {
        return Long.hashCode(range) & (RECENT_TARGETS - 1);
    }

    private boolean isDown(long range) {
        GroundTarget target = targets.get(range);
        return target != null && target.isDown();
    }

    /** Sends a check, unless a replica on this server can answer it at once. */
    public void inspect(Key key, ChangeRecord check, Inspector inspector) {
        Replica here = replicas.owning(key);
        StepAnswer known = here == null ? null : Checks.answer(here, List.of(check));
        if (known == null) {
            send(key, check, inspector);
        } else if (known.forwards().isEmpty()) {
            inspector.stepped(known.result(0), 0);
        } else {
            inspector.shown(known.forwards().getFirst().getAttributes());
        }
    }

    public void send(Key key, ChangeRecord change, Sender sender) {
        forwarding.send(new Step(key, change, sender, services.loop().nanos()));
    }

    /** For how long a home may let a write to this cell wait for an entry. Its steps will wait longer if a crowd is there. */
    public long entryWaitNanos(ItemName name, long cell) {
        return crowds.isEmpty() ? 0 : replicas.loadEstimator.entryWaitNanos(crowds.restNanos(name.groundKey(cell)));
    }

    boolean lacksMajorityHere(long range) {
        Replica replica = replicas.get(range);
        return replica != null && replica.lacksMajority();
    }

    boolean isCatchingUp() {
        return replicas.loadEstimator.isCatchingUp();
    }

    long commitNanos() {
        return replicas.loadEstimator.commitNanos();
    }

    long explainedNanos() {
        return replicas.loadEstimator.explainedNanos();
    }

    public String describeOwner(Key key) {
        ClusterMap.Route route = services.map().route(key);
        return route == null ? "a range" : "range " + route.id();
    }

    public void tick(long nowNanos) {
        forwarding.tick();
        crowds.tick(nowNanos);
        if (targets.values().removeIf(target -> target.isIdle() && !target.heardLately(nowNanos))) {
            Arrays.fill(recent, null);
        }
        allWritableNanos.values().removeIf(writable -> nowNanos - writable >= ALL_WRITABLE_NANOS);
        links.values().removeIf(link -> link.isForgotten(nowNanos));
        List.copyOf(links.values()).forEach(link -> link.tick(nowNanos));
        List.copyOf(targets.values()).forEach(target -> target.tick(nowNanos));
        wide = targets.values().stream()
                .filter(target -> target.window.isWide())
                .toList();
    }

    void route(Step step) {
        if (step.sender.isWaiting()) {
            GroundTarget target = target(step.key);
            if (target == null) {
                services.loop().schedule(UNROUTED_RETRY_NANOS, () -> route(step));
            } else {
                target.add(step);
            }
        }
    }

    /** See {@link Window#invite}. */
    public boolean invite(Key key) {
        GroundTarget target = existingTarget(services.map().route(key));
        return target == null || target.window.invite();
    }

    void route(Probe probe) {
        GroundTarget target = target(probe.key);
        if (target != null) {
            target.add(probe);
        } else if (services.loop().nanos() - probe.beganNanos
                < services.map().failover().electionNanos()) {
            services.loop().schedule(UNROUTED_RETRY_NANOS, () -> route(probe));
        } else {
            probe.verdict.accept(Wire.failure(Failure.Code.UNAVAILABLE, "no range is known to own that ground"));
        }
    }

    void flushSoon(GroundTarget target) {
        due.add(target);
        flushSoon();
    }

    void flushSoon(GroundLink link) {
        if (!link.due) {
            link.due = true;
            dueLinks.add(link);
            flushSoon();
        }
    }

    /** The link to a server of this range. Null for this server, which needs none. */
    @Nullable
    GroundLink link(long node, Members range) {
        if (node == services.node()) {
            return null;
        }
        GroundLink link = linkTo(node);
        link.wantedFor(range);
        return link;
    }

    private GroundLink linkTo(long node) {
        GroundLink link = links.get(node);
        return link != null ? link : links.computeIfAbsent(node, _ -> new GroundLink(services, this, node));
    }

    /** The call goes with this flush, straight to the leader. */
    void call(@Nullable GroundLink link, RangeCall call) {
        if (link == null) {
            ownCalls.add(call);
        } else {
            link.bundle(call);
        }
    }

    /** In a message of its own. */
    void call(
            @Nullable GroundLink link,
            StepRequest.Builder request,
            List<ChangeRecord> steps,
            int stepBytes,
            Consumer<Message> onReply) {
        List<DiskProgress> disks = new ArrayList<>();
        addDisksOfHomes(steps, disks);
        request.addAllDisks(disks);
        if (link == null) {
            receive(
                    request.build(),
                    steps,
                    reply -> replicas.beforeFlush(() -> {
                        replicas.rollback.hear(reply.getStepReply().getDisksList());
                        onReply.accept(reply.build());
                    }));
            return;
        }
        long sentNanos = services.loop().nanos();
        long ground = request.getPassTo() == 0 ? link.node : request.getPassTo();
        link.call(request, steps, stepBytes, reply -> {
            heard(ground, sentNanos, reply.getStepReply());
            onReply.accept(reply);
        });
    }

    /** Takes what a server has said of itself, to a call that was sent then. */
    void heard(long node, long sentNanos, StepReply server) {
        if (server.getAllWritable()) {
            allWritableNanos.put(node, sentNanos);
        } else {
            allWritableNanos.remove(node);
        }
        replicas.rollback.hear(server.getDisksList());
    }

    /** Has the next entries of the steps' homes say how far the ground's disks had got when it answered them. */
    void relay(List<DiskProgress> disks, List<Step> steps) {
        Replica home = null;
        for (int i = 0; i < steps.size(); i++) {
            Key key = Key.home(steps.get(i).key.hash());
            // A home's steps come in a row.
            if (home == null || !home.span().contains(key)) {
                home = replicas.owning(key);
                if (home != null) {
                    home.leadership().ifPresent(leader -> leader.addHearsay(disks));
                }
            }
        }
    }

    /** How far those of the voters of the calls' homes have got. */
    List<DiskProgress> disksOfHomes(List<RangeCall> calls) {
        List<DiskProgress> disks = new ArrayList<>();
        for (RangeCall call : calls) {
            if (!addDisksOfHomes(call.steps(), disks)) {
                break;
            }
        }
        return disks;
    }

    /** False once the list has all disks that are known. */
    private boolean addDisksOfHomes(List<ChangeRecord> steps, List<DiskProgress> disks) {
        Replica home = null;
        for (int i = 0; i < steps.size(); i++) {
            Key key = Key.home(steps.get(i).hash());
            if (home == null || !home.span().contains(key)) {
                home = replicas.owning(key);
                if (home != null && !replicas.rollback.addProgressOf(home.raft().members(), disks)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** By turns a server that shares a range with that one, and so reaches it, and one that shares a home with this. */
    List<Long> relaysTo(long node, Members neighbours) {
        List<Long> near = usableRelays(neighbours, node);
        List<Long> own = replicas.overlapping(Span.HOMES).stream()
                .filter(home -> home.leadership().isPresent())
                .findFirst()
                .map(home -> usableRelays(home.descriptor().getMembers(), node))
                .orElse(List.of());
        return IntStream.range(0, Math.max(near.size(), own.size()))
                .boxed()
                .flatMap(i ->
                        Stream.of(near, own).filter(some -> i < some.size()).map(some -> some.get(i)))
                .distinct()
                .toList();
    }

    /** The servers that this one reaches only through others. */
    public List<Long> detoured() {
        return links.values().stream()
                .filter(link -> link.detour.isNeeded())
                .map(link -> link.node)
                .toList();
    }

    private List<Long> usableRelays(Members members, long to) {
        return members.getVotersList().stream()
                .map(Ids::nodeOf)
                .filter(node -> {
                    GroundLink link = links.get(node);
                    return node != to && node != services.node() && (link == null || link.mayRelay());
                })
                .toList();
    }

    private boolean heardLately(ClusterMap.@Nullable Route route, @Nullable GroundTarget target, long nowNanos) {
        if (target != null && target.heardLately(nowNanos)) {
            return true;
        }
        if (route == null || route.leader() == 0) {
            return false;
        }
        Long writable = allWritableNanos.get(route.leader());
        return (writable != null && nowNanos - writable < ALL_WRITABLE_NANOS)
                || (services.map().serverCount() >= LEAST_SERVERS_TO_TRUST
                        && isReportedWritable(route.leader())
                        && (target == null || !target.isDown()));
    }

    boolean isServedElsewhere(Members range) {
        return range.getVotersList().stream()
                .map(Ids::nodeOf)
                .anyMatch(node -> node != services.node() && isReportedWritable(node));
    }

    private boolean isReportedWritable(long node) {
        return reported.getSinceNanos() != 0
                && services.calls().causalClock().now() - reported.getSinceNanos() < REPORTED_WRITABLE_NANOS
                && Collections.binarySearch(reported.getExceptList(), node) < 0;
    }

    /** Takes the control range's word, which spares a probe on a link that has been quiet. */
    public void learn(WritableGround writable) {
        reported = writable;
    }

    /** See {@link StepService#allWritableNanos}. */
    public long writableHereNanos() {
        return local.allWritableNanos();
    }

    private @Nullable GroundTarget target(Key key) {
        ClusterMap.Route route = services.map().route(key);
        if (route == null) {
            return null;
        }
        GroundTarget target = existingTarget(route);
        if (target == null) {
            target = new GroundTarget(services, this, route.hint(), key);
            targets.put(route.id(), target);
            for (GroundTarget parent : wide) {
                if (parent.hasServed(key)) {
                    target.window.inherit(parent.window);
                }
            }
        }
        target.follow(route.hint());
        return target;
    }

    private void flushSoon() {
        if (!flushDue) {
            flushDue = true;
            replicas.beforeFlush(this::flush);
        }
    }

    private void flush() {
        List<GroundTarget> flushing = due;
        due = new ArrayList<>();
        flushing.forEach(GroundTarget::flush);
        if (!ownCalls.isEmpty()) {
            List<DiskProgress> disks = disksOfHomes(ownCalls);
            replicas.rollback.hear(disks);
            ownCalls.forEach(call -> local.handleOwn(call, disks, call));
            ownCalls.clear();
        }
        List<GroundLink> used = dueLinks;
        dueLinks = new ArrayList<>();
        used.forEach(link -> link.due = false);
        used.forEach(GroundLink::flush);
        flushDue = false;
        if (!due.isEmpty() || !dueLinks.isEmpty()) {
            flushSoon();
        }
    }
}
