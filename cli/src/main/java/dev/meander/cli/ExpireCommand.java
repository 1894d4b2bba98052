package dev.meander.cli;

import dev.meander.client.MeanderClient;
import java.time.OffsetDateTime;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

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

    @Override
    public Integer call() {
        Outage outage = new Outage(from.toInstant(), until.toInstant());
        try (MeanderClient client = cluster.connect()) {
            outage.checkAgainst(client.status());
            outage.takeOff(client, apply);
        }
        terminal()
                .print(
                        json
                                ? "{\"deleted\":" + outage.deleted + ",\"shortened\":" + outage.shortened
                                        + ",\"applied\":" + apply + "}"
                                : (apply ? "Deleted: " : "Overdue: ")
                                        + Terminal.number(outage.deleted)
                                        + (apply ? ". Shortened: " : ". To be shortened: ")
                                        + Terminal.number(outage.shortened)
                                        + (apply ? "." : ". Nothing has changed; add --apply for that."));
        return Exit.OK;
    }
}
