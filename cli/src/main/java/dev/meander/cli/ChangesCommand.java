package dev.meander.cli;

import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.ItemChange;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.ChangesJson;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the change feed, a line for each change. Its JSON is that of the HTTP gateway's changes. */
@Command(name = "changes", description = "Print the changes of items, from now, a cursor or a snapshot.")
final class ChangesCommand extends FollowCommand {
    private static final Duration WAIT = Duration.ofSeconds(10);

    @Mixin
    private Ground ground = new Ground();

    @Option(names = "--slice", paramLabel = "I/N", description = "Only one of N parts, from 0.")
    private String slice = "0/1";

    @Option(names = "--snapshot", description = "Without a cursor: begin with every item.")
    private boolean snapshot;

    @Option(
            names = {"-f", "--follow"},
            description = "Wait for further changes, also through outages, until interrupted.")
    private boolean follow;

    @Override
    void follow(CursorPrinter out) throws IOException, InterruptedException {
        String cursor = out.cursor();
        Feed feed = feed().slice(slice).waitUpTo(follow ? WAIT : Duration.ZERO);
        try (MeanderClient client = cluster.connect()) {
            ChangePage page = cursor != null
                    ? next(client, feed.after(cursor))
                    : client.changes(snapshot ? feed.beforeSnapshot() : feed);
            for (print(page, out); follow || page.more(); print(page, out)) {
                page = next(client, feed.after(page.cursor()));
            }
        }
    }

    private Feed feed() {
        Feed feed = layers.isEmpty() ? Feed.ofAllLayers() : Feed.of(layers);
        double[] at = ground.numbers();
        return at.length == 0
                ? feed
                : at.length == 3 ? feed.inCircle(at[0], at[1], at[2]) : feed.inBox(at[0], at[1], at[2], at[3]);
    }

    private ChangePage next(MeanderClient client, Feed feed) throws InterruptedException {
        while (true) {
            try {
                return client.changes(feed);
            } catch (MeanderException e) {
                if (!follow) {
                    throw e;
                }
                waitOut(e);
            }
        }
    }

    private void print(ChangePage page, CursorPrinter out) {
        Bytes lines = new Bytes();
        ChangesJson encoder = new ChangesJson(lines);
        for (ItemChange change : page.changes()) {
            if (json) {
                encoder.add(change);
            } else {
                lines.add(describe(change));
            }
            lines.add('\n');
        }
        out.print(lines.take(), page.cursor());
        out.save(page.cursor());
    }

    private static String describe(ItemChange change) {
        String line = change.op().label() + "\t" + Terminal.visible(change.layer());
        if (change.op() != ItemChange.Op.DROP) {
            line += "\t" + Terminal.visible(change.id()) + "\t" + change.version();
        }
        return line + describe(change.item());
    }
}
