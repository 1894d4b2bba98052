package dev.meander.cli;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import dev.meander.wire.ClusterStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A time in which all machines were off, to be taken off the time left of the items that were written before it. A version
 * is no lower than the wall clock's microseconds at its server's start, which tells those items from later ones. Each gets a
 * new version here, so a second run leaves it alone.
 */
final class Outage {
    private final Instant from;
    private final Instant until;

    /** What the last {@link #takeOff} has done, or would have. */
    long deleted;

    long shortened;

    Outage(Instant from, Instant until) {
        if (!from.isBefore(until) || until.isAfter(Instant.now())) {
            throw new IllegalArgumentException("--off-until must be after --off-from, and in the past");
        }
        this.from = from;
        this.until = until;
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
            if (node.getBootedUs() != 0 && booted.isBefore(until)) {
                throw new IllegalArgumentException("the machine of " + node.getName() + " has been on since "
                        + booted.truncatedTo(ChronoUnit.SECONDS) + " by its own clock, which is before --off-until."
                        + " Time in which only the servers were stopped has been counted already");
            }
        }
    }

    void takeOff(MeanderClient client, boolean apply) {
        // All items are looked at before any is changed, since one may show that the times are wrong.
        deleted = shortened = 0;
        client.export(List.of(), page -> corrections(page).forEach(this::count));
        if (apply) {
            deleted = shortened = 0;
            client.export(List.of(), page -> send(client, corrections(page)));
        }
    }

    private static Instant instant(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    private record Correction(Write write, boolean deletes) {}

    private List<Correction> corrections(List<Item> page) {
        List<Correction> corrections = new ArrayList<>();
        for (Item item : page) {
            Instant written = instant(item.version());
            if (written.isAfter(from) && written.isBefore(until)) {
                throw new IllegalArgumentException(Terminal.visible(item.layer() + "/" + item.id()) + " was written at "
                        + written + " by the servers' clocks, so not all machines were off then");
            }
            if (item.timeLeft() != null && written.isBefore(from)) {
                Duration left = item.timeLeft().minus(Duration.between(from, until));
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
