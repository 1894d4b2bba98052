package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.ChangePage;
import dev.meander.client.Feed;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.files.Durable;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.ChangesJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the change feed, a line for each change. Its JSON is that of the HTTP gateway's changes. */
@Command(name = "changes", description = "Print the changes of items, from now, a cursor or a snapshot.")
final class ChangesCommand extends ClientCommand {
    private static final Duration WAIT = Duration.ofSeconds(10);
    private static final Duration RETRY = Duration.ofSeconds(1);

    @Option(
            names = {"-l", "--layer"},
            description = "Only this layer; may be repeated. Default: all.")
    private List<String> layers = new ArrayList<>();

    @Option(
            names = "--circle",
            arity = "3",
            paramLabel = "LAT LON RADIUS",
            hideParamSyntax = true,
            description = "Only in this circle.")
    private String[] circle = {};

    @Option(
            names = "--box",
            arity = "4",
            paramLabel = "SOUTH WEST NORTH EAST",
            hideParamSyntax = true,
            description = "Only in this box.")
    private double[] box = {};

    @Option(names = "--slice", paramLabel = "I/N", description = "Only one of N parts, from 0.")
    private String slice = "0/1";

    @Option(names = "--snapshot", description = "Without a cursor: begin with every item.")
    private boolean snapshot;

    @Option(names = "--cursor", description = "Go on from this cursor.")
    private @Nullable String cursor;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Go on from the cursor in this file, if it exists, and keep it current.")
    private @Nullable Path cursorFile;

    @Option(
            names = {"-f", "--follow"},
            description = "Wait for further changes, also through outages, until interrupted.")
    private boolean follow;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Feed feed = feed().slice(slice).waitUpTo(follow ? WAIT : Duration.ZERO);
        if (cursorFile != null && Files.exists(cursorFile)) {
            cursor = Files.readString(cursorFile).strip();
        }
        try (MeanderClient client = cluster.connect()) {
            ChangePage page =
                    client.changes(cursor != null ? feed.after(cursor) : snapshot ? feed.fromSnapshot() : feed);
            for (print(page); follow || page.more(); print(page)) {
                page = next(client, feed.after(page.cursor()));
            }
        } finally {
            if (cursor != null && cursorFile == null) {
                terminal().say("To go on: --cursor " + cursor);
            }
        }
        return Exit.OK;
    }

    private Feed feed() {
        Feed feed = layers.isEmpty() ? Feed.ofAllLayers() : Feed.of(layers);
        if (circle.length + box.length > 4) {
            throw new IllegalArgumentException("give only one circle or box");
        }
        if (circle.length > 0) {
            return feed.inCircle(
                    Double.parseDouble(circle[0]),
                    Double.parseDouble(circle[1]),
                    SearchCommands.Near.meters(circle[2]));
        }
        return box.length > 0 ? feed.inBox(box[0], box[1], box[2], box[3]) : feed;
    }

    private ChangePage next(MeanderClient client, Feed feed) throws InterruptedException {
        while (true) {
            try {
                return client.changes(feed);
            } catch (MeanderException e) {
                if (!follow || Exit.of(e.code()) != Exit.UNAVAILABLE) {
                    throw e;
                }
                terminal().say("Waiting: " + Terminal.visible(String.valueOf(e.getMessage())));
                Thread.sleep(RETRY);
            }
        }
    }

    /** The cursor is saved last, so a crash may repeat a page but never loses one. */
    private void print(ChangePage page) throws IOException {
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
        terminal().write(lines.take());
        terminal().flush();
        cursor = page.cursor();
        if (cursorFile != null) {
            Durable.replace(cursorFile, (cursor + "\n").getBytes(UTF_8));
        }
    }

    private static String describe(ItemChange change) {
        String line = change.op().label() + "\t" + Terminal.visible(change.layer());
        if (change.op() != ItemChange.Op.DROP) {
            line += "\t" + Terminal.visible(change.id()) + "\t" + change.version();
        }
        Item item = change.item();
        return item == null
                ? line
                : line + "\t" + item.lat() + "\t" + item.lon() + "\t" + ItemCommands.describe(item.value())
                        + ItemCommands.describe(item.fields(), item.timeLeft(), "\t");
    }
}
