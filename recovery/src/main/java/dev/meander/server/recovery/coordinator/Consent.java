package dev.meander.server.recovery.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.meander.geo.Span;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.Ids;
import dev.meander.wire.Copy;
import dev.meander.wire.Failure;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a run's first plan would lose, and the code that stands for it. The operator reads that code in one run and gives
 * it to the next, which goes on only if it has come to the same. Its later plans differ from the first, since its
 * fences change what the servers hold, but none of them may lose more.
 */
final class Consent {
    private static final int CODE_DIGITS = 8;

    private final Session session;
    private final Census.Taker surveys;
    private final Plan first;
    private final Set<Long> silent;
    private final String code;
    private final Set<Long> atHand;

    /** @param away see {@link #formerDisksAway} */
    Consent(Session session, Census.Taker surveys, Census census, Plan plan, Set<Long> away) {
        this.session = session;
        this.surveys = surveys;
        this.first = plan;
        this.atHand = atHand(census);
        this.silent = silent(census, plan);
        List<?> terms = List.of(
                census.cluster(),
                plan.lost().spans(),
                plan.groundWithoutCopy().spans(),
                plan.damagedGround().spans(),
                silent,
                sources(plan),
                new TreeSet<>(away));
        this.code =
                Hashing.sha256().hashString(terms.toString(), UTF_8).toString().substring(0, CODE_DIGITS);
    }

    private Consent(Session session, Census.Taker surveys, Consent given) {
        this.session = session;
        this.surveys = surveys;
        this.first = given.first;
        this.silent = given.silent;
        this.code = given.code;
        this.atHand = given.atHand;
    }

    /** For a run that goes on in place of this one. Throws if it would lack a disk that this one had. */
    Consent passedTo(Session next, Census.Taker nextSurveys, Set<Long> away) {
        Set<Long> gone = Sets.intersection(away, atHand);
        if (!gone.isEmpty()) {
            throw refusal(code, gone);
        }
        return new Consent(next, nextSurveys, this);
    }

    /**
     * The former disks of the ranges that an interrupted run has founded, as far as they are out of reach. The comparison
     * would search them for items.
     *
     * @param census of the keys of those ranges
     */
    static Set<Long> formerDisksAway(Session session, Census census) {
        return Sets.difference(new TreeSet<>(Rescue.disks(session)), atHand(census));
    }

    String code() {
        return code;
    }

    /** Throws unless this is the code. */
    void requireCode(String given) {
        if (!code.equals(given)) {
            throw refusal(given, silent);
        }
    }

    /** Throws if a later plan would lose more than the first. */
    void requireNoMore(Census census, Plan plan) {
        Set<Long> silentNow = silent(census, plan);
        List<Long> failed = silentNow.stream().filter(surveys::hasShownReplicas).toList();
        if (!failed.isEmpty()) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    "the disk of " + names(session, failed) + " was there earlier in this run, and is not now");
        }
        Set<Long> away = Sets.difference(sources(first), atHand(census));
        if (!silent.containsAll(silentNow)
                || !away.isEmpty()
                || !covers(first.damagedGround(), plan.damagedGround().spans())
                || !covers(first.groundWithoutCopy(), plan.groundWithoutCopy().spans())) {
            throw refusal(code, Sets.union(silentNow, away));
        }
    }

    static String names(Session session, Collection<Long> nodes) {
        return nodes.stream().map(session::nameOf).distinct().sorted().collect(joining(", "));
    }

    private static boolean covers(SpanSet shown, List<Span> spans) {
        return spans.stream().allMatch(shown::covers);
    }

    /** In use, or set aside with a copy of the keys that were surveyed. */
    private static Set<Long> atHand(Census census) {
        Set<Long> atHand = disksOf(census.copies().stream());
        atHand.addAll(census.everyone().keySet());
        return atHand;
    }

    private static Set<Long> sources(Plan plan) {
        return disksOf(plan.revivals().stream().flatMap(revival -> revival.copies().stream()));
    }

    private static Set<Long> disksOf(Stream<Copy> copies) {
        return copies.map(copy -> Ids.nodeOf(copy.getReplica())).collect(toCollection(TreeSet::new));
    }

    private RecoveryException refusal(String given, Set<Long> unheard) {
        return new RecoveryException(
                Failure.Code.CONFLICT,
                "what would be lost is no longer what plan " + given + " showed"
                        + (unheard.isEmpty() ? "" : " (no answer from " + names(session, unheard) + ")")
                        + ". Run this without --accept-loss and --plan, and read what it would do now");
    }

    private static Set<Long> silent(Census census, Plan plan) {
        return plan.givenUp().stream()
                .filter(node -> !census.answers().containsKey(node))
                .collect(toCollection(TreeSet::new));
    }
}
