package dev.meander.cli;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.protocol.KeptVersions;
import dev.meander.transfer.Retry;
import dev.meander.wire.ClusterStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The times in which all machines were off, each to be taken off the time left of the items that were written before it. A version
 * is no lower than the wall clock's microseconds at its server's start, but for the lead of a promoted cluster. That tells those items from later ones. Each gets a
 * new version here, so a second run leaves it alone. One run must therefore take all that are past.
 */
final class Outages {
    private final RangeSet<Instant> times = TreeRangeSet.create();

    /** What the last {@link #takeOff} has done, or would have. */
    long deleted;

    long shortened;

    /** Those with a time to live that it has left alone, since they seem to be written in the future. */
    long undated;

    /** The servers' version clock. */
    private long clock;

    private Instant clockAt = Instant.EPOCH;

    /** The two lists pair up. Time that is given twice counts once. */
    Outages(List<Instant> from, List<Instant> until) {
        if (from.size() != until.size()) {
            throw new IllegalArgumentException("each --off-from needs its --off-until");
        }
        Streams.forEachPair(from.stream(), until.stream(), (start, end) -> {
            if (!start.isBefore(end) || end.isAfter(Instant.now())) {
                throw new IllegalArgumentException("--off-until must be after --off-from, and in the past");
            }
            times.add(Range.open(start, end));
        });
    }

    /**
     * Throws unless each running server's machine has come on since. One that stayed on has counted the time already, and
     * one whose clock is behind gives new items the versions of old ones.
     */
    void checkAgainst(ClusterStatus status) {
        for (ClusterStatus.Node node : status.getNodesList()) {
            if (node.getBootedUs() == 0 && !Set.of("down", "drained").contains(node.getState())) {
                throw new MeanderException(
                        ErrorCode.UNAVAILABLE,
                        node.getName() + " has not said when its machine came on; it must run this release");
            }
            Instant booted = instant(node.getBootedUs());
            if (node.getBootedUs() != 0 && booted.isBefore(times.span().upperEndpoint())) {
                throw new IllegalArgumentException("the machine of " + node.getName() + " has been on since "
                        + booted.truncatedTo(ChronoUnit.SECONDS) + " by its own clock, which is before --off-until."
                        + " Time in which only the servers were stopped has been counted already");
            }
        }
    }

    void takeOff(MeanderClient client, boolean apply) {
        // All items are looked at before any is changed, since one may show that the times are wrong.
        clock = Retry.await(client.async().survey()).clock();
        clockAt = Instant.now();
        deleted = shortened = undated = 0;
        client.export(List.of(), page -> corrections(page).forEach(this::count));
        if (apply) {
            deleted = shortened = undated = 0;
            client.export(List.of(), page -> send(client, corrections(page)));
        }
    }

    private static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    /** Leaves out the lead that promotions have given the clock. A version that is kept from a source has that cluster's. */
    static Instant writtenAt(long version, long clock, Instant now) {
        long lead = KeptVersions.leadBelow(clock - ChronoUnit.MICROS.between(Instant.EPOCH, now));
        return instant(version - Math.max(0, lead - KeptVersions.leadIn(clock - version)));
    }

    private record Correction(Write write, boolean deletes) {}

    private List<Correction> corrections(List<Item> page) {
        List<Correction> corrections = new ArrayList<>();
        Instant future = Instant.now().plus(Duration.ofDays(1));
        for (Item item : page) {
            Instant written = writtenAt(item.version(), clock, clockAt);
            undated += item.timeLeft() != null && written.isAfter(future) ? 1 : 0;
            if (times.contains(written)) {
                throw new IllegalArgumentException(Terminal.visible(item.layer() + "/" + item.id()) + " was written at "
                        + written + " by the servers' clocks, so not all machines were off then");
            }
            Duration missed = times.asRanges().stream()
                    .filter(off -> written.isBefore(off.lowerEndpoint()))
                    .map(off -> Duration.between(off.lowerEndpoint(), off.upperEndpoint()))
                    .reduce(Duration.ZERO, Duration::plus);
            if (item.timeLeft() != null && missed.isPositive()) {
                Duration left = item.timeLeft().minus(missed);
                Write write = left.isPositive()
                        ? Write.patch(item.layer(), item.id()).ttl(left)
                        : Write.delete(item.layer(), item.id());
                corrections.add(new Correction(write.ifVersion(item.version()), !left.isPositive()));
            }
        }
        return corrections;
    }

    private void send(MeanderClient client, List<Correction> corrections) {
        List<Outcome> outcomes =
                client.batch(corrections.stream().map(Correction::write).toList());
        for (int i = 0; i < outcomes.size(); i++) {
            MeanderException error = outcomes.get(i).error();
            if (error == null) {
                count(corrections.get(i));
            } else if (error.code() != ErrorCode.CONFLICT && error.code() != ErrorCode.NOT_FOUND) {
                throw error;
            }
        }
    }

    private void count(Correction correction) {
        deleted += correction.deletes ? 1 : 0;
        shortened += correction.deletes ? 0 : 1;
    }
}
