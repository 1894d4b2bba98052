package dev.meander.server.drop;

import static java.util.Objects.requireNonNullElse;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ClusterMap;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.server.home.RestoreFence;
import dev.meander.wire.Cut;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Drop;
import dev.meander.wire.DropReply;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Takes one drop through its three steps, each over all ranges of a kind before the next. The layer's own home goes first. */
final class DropRun {
    /** A watcher hears how far the drop is after this long, well before its call would time out. */
    private static final long REPORT_NANOS = 250_000_000;

    /** A caller that still waits asks again after each report. */
    private static final long FORSAKEN_NANOS = 8 * REPORT_NANOS;

    private static final long POLL_NANOS = 20_000_000;
    private static final long MAX_REST_NANOS = 100_000_000;
    private static final long FIRST_PAUSE_NANOS = 1_000_000;
    private static final int MAX_PAUSE_DOUBLINGS = 8;

    /** Keys that have yet to take the present step, and how often their first has been asked. */
    private record Part(Span span, int attempts) {}

    private final Services services;
    private final OwnerCalls calls;
    private final Drop drop;
    private final LayerHome home;
    private final List<Consumer<Message.Builder>> watchers = new ArrayList<>();

    /** What each part of the homes has said of its cut, by its first key. A version of 0 is no cut. */
    private final NavigableMap<Key, DropStepReply> cuts = new TreeMap<>();

    /** By node, how far the disks of the ranges that have taken a step had got. Each round rests on all before it. */
    private final Map<Long, DiskProgress> disks = new TreeMap<>();

    /** That of the layer's own home, as last seen. */
    private Cut first = Cut.getDefaultInstance();

    private boolean started;
    private boolean overtaken;
    private boolean done;
    private boolean ended;
    private long watchedNanos;
    private long steps;
    private long deleted;
    private String obstacle = "";

    DropRun(Services services, OwnerCalls calls, Drop drop, LayerHome home) {
        this.services = services;
        this.calls = calls;
        this.drop = drop;
        this.home = home;
    }

    /** Once true it stays so. */
    boolean hasEnded() {
        ended |= done || !home.isCurrent();
        return ended;
    }

    /** Starts the drop if need be, and replies when it is done or a moment has passed. */
    void watch(Consumer<Message.Builder> reply) {
        watchers.add(reply);
        watchedNanos = services.loop().nanos();
        if (watchers.size() == 1) {
            services.loop().schedule(REPORT_NANOS, this::report);
        }
        if (!started) {
            started = true;
            cutFirst(List.of(Span.HOMES));
        }
    }

    private void cutFirst(List<Span> others) {
        if (home.isOvertaken(drop)) {
            overtaken = true;
            report();
            if (home.tracksCuts()) {
                cut(others);
            } else {
                ended = true;
            }
        } else {
            atHome(DropStep.Kind.CUT, () -> cut(others), () -> cutFirst(others));
        }
    }

    /** Homes are asked even when none may cut, for the sake of cuts that a recovery or an older release has left. */
    private void cut(List<Span> homes) {
        boolean renews = isCutting() && first.getFirst();
        NavigableMap<Key, DropStepReply> before = new TreeMap<>(cuts);
        Function<Key, DropStep> step = from -> step(DropStep.Kind.CUT)
                .setSince(
                        renews && !before.isEmpty()
                                ? before.floorEntry(from).getValue().getMark()
                                : 0)
                .setTracked(isCutting() && first.getTracked())
                .build();
        new Round(DropStep.Kind.CUT, step, homes, cuts::put, () -> {
                    List<Span> missed = homes(false);
                    if (renews && !missed.isEmpty()) {
                        after(POLL_NANOS, () -> cutFirst(missed));
                    } else if (!missed.isEmpty() && home.tracksCuts() && anyCut(cut -> cut.getCleared() == 0)) {
                        backdate(missed);
                    } else {
                        erase();
                    }
                })
                .advance();
    }

    /** The drop has begun, and nobody can tell whether these homes have had their cuts. */
    private void backdate(List<Span> homes) {
        DropStep step = step(DropStep.Kind.CUT)
                .setBackdated(true)
                .setTracked(anyCut(cut -> cut.getCleared() == 0 && cut.getTracked()))
                .build();
        new Round(DropStep.Kind.CUT, _ -> step, homes, cuts::put, this::erase).advance();
    }

    private boolean anyCut(Predicate<Cut> test) {
        return cuts.values().stream()
                .filter(DropStepReply::hasCut)
                .map(DropStepReply::getCut)
                .anyMatch(test);
    }

    /** Only until the layer's own home clears the drop may other homes make a cut. */
    private boolean isCutting() {
        return first.getVersion() != 0 && first.getCleared() == 0 && !first.getBackdated();
    }

    private void erase() {
        long highest = cuts.values().stream()
                .mapToLong(part -> part.getCut().getVersion())
                .max()
                .orElseThrow();
        if (highest == 0) {
            finish();
        } else if (highest > services.clock().now()) {
            // A floor that is ahead of the clock would pull the clock forward.
            after(Math.min(POLL_NANOS, 1000 * (highest - services.clock().now())), this::erase);
        } else {
            DropStep.Builder builder = step(DropStep.Kind.ERASE).setFirst(first.getFirst());
            cuts.forEach((from, part) -> builder.addCuts(DropStep.HomeCut.newBuilder()
                    .setFrom(from.cell())
                    .setVersion(part.getCut().getVersion())));
            DropStep step = builder.build();
            new Round(DropStep.Kind.ERASE, _ -> step, List.of(Span.GROUND), (_, _) -> {}, this::clearFirst).advance();
        }
    }

    private void clearFirst() {
        if (isCutting()) {
            atHome(DropStep.Kind.CLEAR, this::clear, this::clearFirst);
        } else {
            clear();
        }
    }

    private void clear() {
        BiConsumer<Key, DropStepReply> count =
                (_, part) -> deleted += part.getCut().getDeleted();
        new Round(DropStep.Kind.CLEAR, _ -> step(DropStep.Kind.CLEAR).build(), homes(true), count, this::finish)
                .advance();
    }

    /** The caller may fill the layer again once it hears of the end, so no earlier drop may have a cut left to make. */
    private void finish() {
        if (home.isCutting(first.getVersion())) {
            // Only the report is left. Runs that nobody waits for must not take the room that the earlier one needs.
            ended |= services.loop().nanos() - watchedNanos > FORSAKEN_NANOS;
            obstacle = "an earlier drop of the layer has yet to end";
            after(POLL_NANOS, this::finish);
        } else {
            done = true;
            report();
        }
    }

    /** The parts of the homes that have a cut, or those that have none. */
    private List<Span> homes(boolean withCut) {
        return cuts.entrySet().stream()
                .filter(part -> part.getValue().hasCut() == withCut)
                .map(part ->
                        new Span(part.getKey(), requireNonNullElse(cuts.higherKey(part.getKey()), Span.HOMES.end())))
                .toList();
    }

    private DropStep.Builder step(DropStep.Kind kind) {
        return DropStep.newBuilder()
                .setKind(kind)
                .setDrop(drop)
                .setTracked(kind != DropStep.Kind.CUT && home.tracksCuts())
                .setEndsRestore(RestoreFence.isEndedByDrop(drop.getLayer(), services));
    }

    private void atHome(DropStep.Kind kind, Runnable then, Runnable again) {
        home.log(
                step(kind),
                taken -> {
                    first = taken.getCut();
                    obstacle = "";
                    after(0, then);
                },
                failure -> {
                    obstacle = failure.getMessage();
                    after(POLL_NANOS, again);
                });
    }

    private void heard(List<DiskProgress> some) {
        some.forEach(disk ->
                disks.merge(disk.getNode(), disk, (one, other) -> other.getSyncs() < one.getSyncs() ? one : other));
    }

    private void after(long nanos, Runnable next) {
        services.loop().schedule(nanos, () -> {
            if (!hasEnded()) {
                next.run();
            }
        });
    }

    private void report() {
        List<Consumer<Message.Builder>> waiting = List.copyOf(watchers);
        watchers.clear();
        waiting.forEach(watcher -> watcher.accept(progress()));
    }

    private Message.Builder progress() {
        if (overtaken) {
            // Only a caller that still waits goes on under the new name.
            return Message.newBuilder().setDropReply(DropReply.newBuilder().setDrop(home.nameAgain()));
        }
        if (done && (!homes(false).isEmpty() || anyCut(Cut::getBackdated))) {
            return Wire.failed(Failure.Code.CONFLICT, "it took longer to reach a home than notes.retention-ms");
        }
        return Message.newBuilder()
                .setDropReply(DropReply.newBuilder()
                        .setDrop(drop)
                        .setDone(done)
                        .setSteps(steps)
                        .setObstacle(obstacle)
                        .setDeleted(deleted));
    }

    /** One step, for all keys of some spans. Only the spans in the replies count, so the map may be wrong in any way. */
    private final class Round {
        final Function<Key, DropStep> stepFrom;
        final DropStep.Kind kind;
        final BiConsumer<Key, DropStepReply> taken;
        final Runnable then;
        final ArrayDeque<Part> waiting = new ArrayDeque<>();

        final List<DiskProgress> restsOn;

        /** Parts that have not been taken, wherever they are. */
        int open;

        int calling;

        Round(
                DropStep.Kind kind,
                Function<Key, DropStep> stepFrom,
                List<Span> spans,
                BiConsumer<Key, DropStepReply> taken,
                Runnable then) {
            this.stepFrom = stepFrom;
            this.kind = kind;
            this.taken = taken;
            this.then = then;
            heard(home.disks());
            this.restsOn = List.copyOf(disks.values());
            for (Span keys : spans) {
                Key from = keys.start();
                for (ClusterMap.Route route : services.map().routes(keys)) {
                    if (from.isBefore(route.span().start())) {
                        add(new Span(from, route.span().start()));
                        from = route.span().start();
                    }
                }
                add(new Span(from, keys.end()));
            }
        }

        void add(Span span) {
            if (!span.isEmpty()) {
                open++;
                waiting.add(new Part(span, 0));
            }
        }

        /** About one range for each server at a time. Clearing holds up the loops of a home's three servers, so it has a third of that. */
        void advance() {
            int most = Math.ceilDiv(services.map().serverCount(), kind == DropStep.Kind.CLEAR ? 3 : 1);
            while (!hasEnded() && calling < most && !waiting.isEmpty()) {
                Part part = waiting.remove();
                calling++;
                long began = services.loop().nanos();
                DropStep step = stepFrom.apply(part.span.start());
                DropStepRequest.Builder request = DropStepRequest.newBuilder()
                        .setKey(Wire.of(part.span.start()))
                        .setStep(step)
                        .setOnlyAsk(kind == DropStep.Kind.CUT && !isCutting() && !step.getBackdated())
                        .addAllDisks(restsOn)
                        .setSender(services.node());
                calls.call(
                        part.span.start(),
                        part.attempts,
                        Message.newBuilder().setDropStep(request),
                        reply -> replied(part, reply, services.loop().nanos() - began));
            }
        }

        void replied(Part part, Message reply, long tookNanos) {
            DropStepReply result = reply.getDropStepReply();
            Span span = Wire.span(result.getSpan());
            if (reply.hasDropStepReply() && !result.getPending() && span.contains(part.span.start())) {
                steps++;
                home.rollback().hear(result.getDisksList());
                heard(result.getDisksList());
                obstacle = part.attempts > 0 ? "" : obstacle;
                taken.accept(part.span.start(), result);
                add(new Span(span.end(), part.span.end()));
                if (--open == 0 && !hasEnded()) {
                    then.run();
                }
            } else {
                if (result.getPending()) {
                    obstacle = "the ground has yet to take an earlier write of the layer";
                } else if (obstacle.isEmpty() || reply.getFailure().getCode() == Failure.Code.UNAVAILABLE) {
                    // A call that was lost names only an address.
                    ClusterMap.Route route =
                            reply.getCall() == 0 ? services.map().route(part.span.start()) : null;
                    obstacle = (route == null ? "" : "range " + route.range().getId() + ": ")
                            + reply.getFailure().getMessage();
                }
                services.loop().schedule(FIRST_PAUSE_NANOS << Math.min(part.attempts, MAX_PAUSE_DOUBLINGS), () -> {
                    waiting.add(new Part(part.span, part.attempts + 1));
                    advance();
                });
            }
            // Clearing a full home takes tens of milliseconds. The writes that have waited for it get as long again.
            long restNanos = kind == DropStep.Kind.CLEAR && result.getCut().getDeleted() > 0
                    ? Math.min(tookNanos, MAX_REST_NANOS)
                    : 0;
            services.loop().schedule(restNanos, () -> {
                calling--;
                advance();
            });
        }
    }
}
