package dev.meander.cli;

import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Outcome;
import dev.meander.client.Write;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Takes an outage off the time left of the items that were written before it. A version is no lower than the wall
 * clock's microseconds at its server's start, which tells those items from later ones. Each gets a new version here, so a
 * second run leaves it alone.
 */
@Command(name = "expire", description = "Count a time in which all machines were off towards the items' expiry.")
final class ExpireCommand extends ClientCommand {
    @Option(
            names = "--off-from",
            required = true,
            paramLabel = "TIME",
            description = "A time by which the last machine had gone off, such as 2027-01-08T03:10:00Z.")
    private OffsetDateTime from = OffsetDateTime.MIN;

    @Option(
            names = "--off-until",
            required = true,
            paramLabel = "TIME",
            description = "A time before the first machine came on again.")
    private OffsetDateTime until = OffsetDateTime.MIN;

    @Option(names = "--apply", description = "Delete and change the items. Without this they are only counted.")
    private boolean apply;

    private long deleted;
    private long shortened;

    @Override
    public Integer call() {
        if (!from.isBefore(until) || until.toInstant().isAfter(Instant.now())) {
            throw new IllegalArgumentException("--off-until must be after --off-from, and in the past");
        }
        try (MeanderClient client = cluster.connect()) {
            // All items are looked at before any is changed, since one may show that the times are wrong.
            client.export(List.of(), page -> corrections(page).forEach(this::count));
            if (apply) {
                deleted = 0;
                shortened = 0;
                client.export(List.of(), page -> send(client, corrections(page)));
            }
        }
        terminal()
                .print(
                        json
                                ? "{\"deleted\":" + deleted + ",\"shortened\":" + shortened + ",\"applied\":" + apply
                                        + "}"
                                : (apply ? "Deleted: " : "Overdue: ")
                                        + Terminal.number(deleted)
                                        + (apply ? ". Shortened: " : ". To be shortened: ")
                                        + Terminal.number(shortened)
                                        + (apply ? "." : ". Nothing has changed; add --apply for that."));
        return Exit.OK;
    }

    private record Correction(Write write, boolean deletes) {}

    private List<Correction> corrections(List<Item> page) {
        List<Correction> corrections = new ArrayList<>();
        for (Item item : page) {
            Instant written = Instant.EPOCH.plus(item.version(), ChronoUnit.MICROS);
            if (written.isAfter(from.toInstant()) && written.isBefore(until.toInstant())) {
                throw new IllegalArgumentException(Terminal.visible(item.layer() + "/" + item.id()) + " was written at "
                        + written + " by the servers' clocks, so not all machines were off then");
            }
            if (item.timeLeft() != null && written.isBefore(from.toInstant())) {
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
