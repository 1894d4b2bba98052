package dev.meander.server.recovery.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.protocol.Wire;
import dev.meander.wire.Copy;
import dev.meander.wire.Failure;
import dev.meander.wire.Look;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the operator has agreed to lose. With the code of a plan that is just what the plan showed. Without one it is no
 * more than the last look showed, and all ground must keep some copy. If no look is found, it is no disk whose copies are
 * out of reach: the only trace of a look may be on that disk, beside the best copy.
 */
final class Consent {
    private static final int CODE_DIGITS = 8;

    private final Session session;
    private final Census.Taker surveys;
    private final @Nullable String code;
    private final List<Look> looks;

    /** From the run's first plan. Later ones differ from it, since its fences change what the servers hold. */
    private @Nullable Set<Long> disks;

    private SpanSet withoutCopy = new SpanSet();
    private SpanSet damaged = new SpanSet();
    private boolean holdsReruns;

    Consent(Session session, Census.Taker surveys, @Nullable String code, List<Look> looks) {
        this.session = session;
        this.surveys = surveys;
        this.code = code;
        this.looks = looks;
    }

    /** Stands for the lost keys, the bad blocks, the silent disks that are given up, and the disks that have copies. */
    static String codeOf(Census census, Plan plan) {
        List<?> terms = List.of(
                plan.lost().spans(),
                plan.groundWithoutCopy().spans(),
                plan.damagedGround().spans(),
                silent(census, plan),
                sources(plan));
        return Hashing.sha256().hashString(terms.toString(), UTF_8).toString().substring(0, CODE_DIGITS);
    }

    static Look termsOf(Census census, Plan plan) {
        return Look.newBuilder()
                .setCluster(census.cluster())
                .addAllSilent(silent(census, plan))
                .addAllSources(sources(plan))
                .addAllDamaged(Lists.transform(plan.damagedGround().spans(), Wire::of))
                .build();
    }

    /** Throws unless the plan may be carried out. */
    void require(Census census, Plan plan) {
        Set<Long> silent = silent(census, plan);
        List<Long> failed = silent.stream().filter(surveys::hasShownReplicas).toList();
        if (!failed.isEmpty()) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "the disk of " + names(session, failed) + " was there earlier in this run, and is not now");
        }
        if (code != null && disks == null && code.equals(codeOf(census, plan))) {
            disks = silent;
            withoutCopy = plan.groundWithoutCopy();
            damaged = plan.damagedGround();
        }
        if (code != null && (disks == null || !disks.containsAll(silent) || !isDamagedOnlyIn(damaged, plan))) {
            throw refusal("what would be lost is no longer what plan " + code + " showed", silent);
        }
        if (!plan.groundWithoutCopy().spans().stream().allMatch(withoutCopy::covers)) {
            throw refusal("some ground would start empty, since no server that answers has a copy of it", silent);
        }
        Set<Long> atHand = atHand(census);
        if (code == null
                && looks.isEmpty()
                && silent.stream().anyMatch(disk -> !atHand.contains(disk) && !isSuperseded(disk, census, plan))) {
            throw refusal("disks would be given up, and no look that showed them is within reach", silent);
        }
        for (Look look : looks) {
            if (!look.getSilentList().containsAll(silent)) {
                throw refusal("more disks would be given up than the last look showed", silent);
            }
            if (!atHand.containsAll(look.getSourcesList())) {
                throw refusal("a copy that the last look showed is no longer within reach", silent);
            }
            if (!isDamagedOnlyIn(new SpanSet(Lists.transform(look.getDamagedList(), Wire::span)), plan)) {
                throw refusal("a copy has more bad blocks than the last look showed", silent);
            }
        }
    }

    /**
     * Throws unless a run that finds its ranges founded may go on. It still searches their former disks for items.
     *
     * @param revived the keys of those ranges
     */
    CompletableFuture<Void> requireSources(SpanSet revived) {
        Set<Long> shown = new TreeSet<>(Rescue.disks(session));
        shown.retainAll(
                looks.stream().flatMap(look -> look.getSourcesList().stream()).toList());
        return shown.isEmpty()
                ? completedFuture(null)
                : surveys.take(revived).thenAccept(census -> {
                    Set<Long> away = Sets.difference(shown, atHand(census));
                    if (!away.isEmpty()) {
                        throw refusal("a copy that the last look showed is no longer within reach", away);
                    }
                });
    }

    /** Of a look at such ranges: their former disks, but for those that it reports as away. */
    static Look termsOfRest(Session session, Census census, Consumer<String> report) {
        Set<Long> former = new TreeSet<>(Rescue.disks(session));
        Set<Long> away = Sets.difference(former, atHand(census));
        if (!away.isEmpty()) {
            report.accept("No answer from " + names(session, away)
                    + " with a disk of the lost ranges. A recovery gives up the items that only such a disk has");
        }
        return Look.newBuilder()
                .setCluster(census.cluster())
                .addAllSources(Sets.difference(former, away))
                .build();
    }

    /** In use, or set aside with a copy of the keys that were surveyed. */
    private static Set<Long> atHand(Census census) {
        Set<Long> atHand = disksOf(census.copies().stream());
        atHand.addAll(census.everyone().keySet());
        return atHand;
    }

    /**
     * Before a fence. The disks that it gives up will not count as silent again, so the first plan is kept as a look, unless
     * one has shown its copies, or the loss of them all.
     */
    CompletableFuture<Void> holdReruns(Census census, Plan plan, Looks kept) {
        Set<Long> sources = sources(plan);
        if (code != null
                || holdsReruns
                || looks.stream()
                        .map(look -> look.getSourcesCount() == 0 ? look.getSilentList() : look.getSourcesList())
                        .anyMatch(shown -> shown.containsAll(sources))) {
            return completedFuture(null);
        }
        holdsReruns = true;
        looks.forEach(look -> sources.addAll(look.getSourcesList()));
        return kept.keep(
                census,
                termsOf(census, plan).toBuilder()
                        .clearSources()
                        .addAllSources(sources)
                        .build());
    }

    /** Its server answers on another disk, and no lost range has it, as when it has set an old copy aside by itself. */
    private boolean isSuperseded(long disk, Census census, Plan plan) {
        return census.answers().values().stream()
                        .anyMatch(survey -> survey.getSelf().getName().equals(session.nameOf(disk)))
                && plan.revivals().stream()
                        .map(Plan.Revival::former)
                        .allMatch(range -> range != null && Wire.replicaOn(range, disk) == 0);
    }

    private static boolean isDamagedOnlyIn(SpanSet shown, Plan plan) {
        return plan.damagedGround().spans().stream().allMatch(shown::covers);
    }

    private static Set<Long> sources(Plan plan) {
        return disksOf(plan.revivals().stream().flatMap(revival -> revival.copies().stream()));
    }

    private static Set<Long> disksOf(Stream<Copy> copies) {
        return copies.map(copy -> Ids.nodeOf(copy.getReplica())).collect(toCollection(TreeSet::new));
    }

    private RecoveryException refusal(String reason, Set<Long> silent) {
        return new RecoveryException(
                Failure.Code.CONFLICT,
                reason + (silent.isEmpty() ? "" : " (no answer from " + names(session, silent) + ")")
                        + ". Run this without --accept-loss and --plan, and read what it would do now");
    }

    private static Set<Long> silent(Census census, Plan plan) {
        return plan.givenUp().stream()
                .filter(node -> !census.answers().containsKey(node))
                .collect(toCollection(TreeSet::new));
    }

    private static String names(Session session, Collection<Long> nodes) {
        return nodes.stream().map(session::nameOf).distinct().sorted().collect(joining(", "));
    }
}
