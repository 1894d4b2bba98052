package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.files.Durable;
import dev.meander.gateway.common.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that prints what changes, and can go on from a cursor. */
abstract class FollowCommand extends ClientCommand {
    private static final Duration RETRY = Duration.ofSeconds(1);

    @Option(
            names = {"-l", "--layer"},
            description = "Only this layer; may be repeated. Default: all.")
    List<String> layers = new ArrayList<>();

    @Option(names = "--cursor", description = "Go on from this cursor.")
    @Nullable
    String cursor;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Go on from the cursor in this file, if it exists, and keep it current.")
    private @Nullable Path cursorFile;

    abstract void follow() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        if (cursorFile != null && Files.exists(cursorFile)) {
            cursor = Files.readString(cursorFile).strip();
        }
        try {
            follow();
        } finally {
            if (cursor != null && cursorFile == null) {
                terminal().say("To go on: --cursor " + cursor);
            }
        }
        return Exit.OK;
    }

    /** The cursor is saved last, so a crash may repeat a page but never loses one. */
    final void print(Bytes lines, String next) {
        terminal().write(lines.take());
        terminal().flush();
        cursor = next;
        if (cursorFile != null) {
            try {
                Durable.replace(cursorFile, (cursor + "\n").getBytes(UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Waits a moment if the failure may pass, and otherwise throws it. */
    final void waitOut(MeanderException failure) throws InterruptedException {
        if (Exit.of(failure.code()) != Exit.UNAVAILABLE) {
            throw failure;
        }
        terminal().say("Waiting: " + Terminal.visible(String.valueOf(failure.getMessage())));
        Thread.sleep(RETRY);
    }

    /** The columns that follow its version. */
    static String describe(@Nullable Item item) {
        return item == null
                ? ""
                : "\t" + item.lat() + "\t" + item.lon() + "\t" + ItemCommands.describe(item.value())
                        + ItemCommands.describe(item.fields(), item.timeLeft(), "\t");
    }

    /** At most one circle or box. */
    static final class Ground {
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

        /** Three numbers for a circle, four for a box, or none. */
        double[] numbers() {
            if (circle.length + box.length > 4) {
                throw new IllegalArgumentException("give only one circle or box");
            }
            return circle.length == 0
                    ? box
                    : new double[] {
                        Double.parseDouble(circle[0]),
                        Double.parseDouble(circle[1]),
                        SearchCommands.Near.meters(circle[2])
                    };
        }
    }
}
