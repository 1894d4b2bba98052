package dev.meander.cli;

import com.google.common.collect.Lists;
import dev.meander.client.ErrorCode;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "expire", description = "Count a time in which all machines were off towards the items' expiry.")
final class ExpireCommand extends ClientCommand {
    @Option(
            names = "--off-from",
            required = true,
            paramLabel = "TIME",
            description = "A time by which the last machine had gone off, such as 2027-01-08T03:10:00Z.")
    private List<OffsetDateTime> from = new ArrayList<>();

    @Option(
            names = "--off-until",
            required = true,
            paramLabel = "TIME",
            description = "A time before the first machine came on again. Repeat both options for each further outage,"
                    + " since a later run leaves alone the items that this one changes.")
    private List<OffsetDateTime> until = new ArrayList<>();

    @Option(names = "--apply", description = "Delete and change the items. Without this they are only counted.")
    private boolean apply;

    @Override
    public Integer call() {
        Outages outages = new Outages(
                Lists.transform(from, OffsetDateTime::toInstant), Lists.transform(until, OffsetDateTime::toInstant));
        try (MeanderClient client = cluster.connect()) {
            outages.checkAgainst(client.status());
            outages.takeOff(client, apply);
        }
        terminal()
                .print(
                        json
                                ? "{\"deleted\":" + outages.deleted + ",\"shortened\":" + outages.shortened
                                        + ",\"applied\":" + apply + "}"
                                : (apply ? "Deleted: " : "Overdue: ")
                                        + Terminal.number(outages.deleted)
                                        + (apply ? ". Shortened: " : ". To be shortened: ")
                                        + Terminal.number(outages.shortened)
                                        + (apply ? "." : ". Nothing has changed; add --apply for that."));
        if (outages.undated > 0) {
            throw new MeanderException(
                    ErrorCode.CONFLICT,
                    "items left alone, since the servers' clock is too far ahead to tell when they were written: "
                            + Terminal.number(outages.undated));
        }
        return Exit.OK;
    }
}
