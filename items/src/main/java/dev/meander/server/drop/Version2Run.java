package dev.meander.server.drop;

import static java.util.Objects.requireNonNullElse;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.LayerNames;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Services;
import dev.meander.wire.Cut;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.Drop;
import dev.meander.wire.DropReply;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepReply;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Takes one drop of {@link Version2Drops} through its three steps. The layer's own home goes first. */
final class Version2Run {
    /** A caller that still waits asks again after each report. */
    private static final long FORSAKEN_NANOS = 8 * DropService.REPORT_NANOS;

    private static final long POLL_NANOS = 20_000_000;

    private final Services services;
    private final Rounds rounds;
    private final Reservations reservations;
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
    private long deleted;

    Version2Run(OwnerCalls calls, Drop drop, LayerHome home, Reservations reservations) {
        this.services = home.services();
        this.rounds = new Rounds(calls, home, this::hasEnded);
        this.reservations = reservations;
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
            services.loop().schedule(DropService.REPORT_NANOS, this::report);
        }
        if (!started) {
            started = true;
            cutFirst(List.of(Span.HOMES));
        }
    }

    private void cutFirst(List<Span> others) {
        if (isOvertaken()) {
            overtaken = true;
            report();
            cut(others);
        } else {
            atHome(DropStep.Kind.CUT, () -> cut(others), () -> cutFirst(others));
        }
    }

    /**
     * Whether the drop has not begun and never may: the cluster has been upgraded, or another drop has begun since this one
     * was named, and this one has not kept its place. If not overtaken, its cut must be logged at once.
     */
    private boolean isOvertaken() {
        boolean isNew = home.cuts().named(drop) == null
                && drop.getStamp() >= home.state().forgotten();
        return isNew
                && (home.isUpgraded()
                        || (!reservations.take(drop, home.leader())
                                && home.cuts().upTo(home.layer()) >= drop.getStamp()));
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
        round(step, homes, cuts::put, () -> {
            List<Span> missed = homes(false);
            if (renews && !missed.isEmpty()) {
                rounds.after(POLL_NANOS, () -> cutFirst(missed));
            } else if (!missed.isEmpty() && anyCut(cut -> cut.getCleared() == 0)) {
                backdate(missed);
            } else {
                erase();
            }
        });
    }

    /** The drop has begun, and nobody can tell whether these homes have had their cuts. */
    private void backdate(List<Span> homes) {
        DropStep step = step(DropStep.Kind.CUT)
                .setBackdated(true)
                .setTracked(anyCut(cut -> cut.getCleared() == 0 && cut.getTracked()))
                .build();
        round(_ -> step, homes, cuts::put, this::erase);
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
            rounds.after(Math.min(POLL_NANOS, 1000 * (highest - services.clock().now())), this::erase);
        } else {
            DropStep.Builder builder = step(DropStep.Kind.ERASE).setFirst(first.getFirst());
            cuts.forEach((from, part) -> builder.addCuts(DropStep.HomeCut.newBuilder()
                    .setFrom(from.cell())
                    .setVersion(part.getCut().getVersion())));
            DropStep step = builder.build();
            round(_ -> step, List.of(Span.GROUND), (_, _) -> {}, this::clearFirst);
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
        round(_ -> step(DropStep.Kind.CLEAR).build(), homes(true), count, this::finish);
    }

    /** The caller may fill the layer again once it hears of the end, so no earlier drop may have a cut left to make. */
    private void finish() {
        if (reservations.hasAny(home.layer(), first.getVersion(), home.leader())
                || home.cuts().underWay().stream()
                        .map(Cut::getDrop)
                        .anyMatch(other ->
                                other.getLayer().equals(home.layer()) && other.getStamp() <= first.getVersion())) {
            // Only the report is left. Runs that nobody waits for must not take the room that the earlier one needs.
            ended |= services.loop().nanos() - watchedNanos > FORSAKEN_NANOS;
            rounds.obstacle = "an earlier drop of the layer has yet to end";
            rounds.after(POLL_NANOS, this::finish);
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
                .setTracked(kind != DropStep.Kind.CUT)
                .setEndsRestore(drop.getLayer().equals(LayerNames.RESTORE));
    }

    private void atHome(DropStep.Kind kind, Runnable then, Runnable again) {
        home.log(
                step(kind).setClock(services.clock().now()).setFirst(kind == DropStep.Kind.CUT),
                taken -> {
                    reservations.release(drop);
                    first = taken.getCut();
                    rounds.obstacle = "";
                    rounds.after(0, then);
                },
                failure -> {
                    reservations.release(drop);
                    rounds.obstacle = failure.getMessage();
                    rounds.after(POLL_NANOS, again);
                });
    }

    private void heard(List<DiskProgress> some) {
        some.forEach(disk ->
                disks.merge(disk.getNode(), disk, (one, other) -> other.getSyncs() < one.getSyncs() ? one : other));
    }

    private void report() {
        List<Consumer<Message.Builder>> waiting = List.copyOf(watchers);
        watchers.clear();
        waiting.forEach(watcher -> watcher.accept(progress()));
    }

    private Message.Builder progress() {
        if (overtaken) {
            // Only a caller that still waits goes on under the new name.
            Drop again = home.name(Drop.getDefaultInstance());
            reservations.reserve(again, home.leader());
            return Message.newBuilder().setDropReply(DropReply.newBuilder().setDrop(again));
        }
        if (done && (!homes(false).isEmpty() || anyCut(Cut::getBackdated))) {
            return Wire.failed(Failure.Code.CONFLICT, "it took longer to reach a home than notes.retention-ms");
        }
        return Message.newBuilder()
                .setDropReply(DropReply.newBuilder()
                        .setDrop(drop)
                        .setDone(done)
                        .setSteps(rounds.steps)
                        .setObstacle(rounds.obstacle)
                        .setDeleted(deleted));
    }

    private void round(
            Function<Key, DropStep> stepFrom, List<Span> spans, BiConsumer<Key, DropStepReply> taken, Runnable then) {
        heard(home.disks());
        List<DiskProgress> restsOn = List.copyOf(disks.values());
        Function<Key, DropStepRequest.Builder> request = stepFrom.andThen(step -> DropStepRequest.newBuilder()
                .setStep(step)
                .setOnlyAsk(step.getKind() == DropStep.Kind.CUT && !isCutting() && !step.getBackdated())
                .addAllDisks(restsOn));
        rounds.run(spans, request, taken.andThen((_, reply) -> heard(reply.getDisksList())), then);
    }
}
