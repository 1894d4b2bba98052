package dev.meander.cli;

import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.files.Presence;
import java.io.IOException;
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
    private @Nullable String cursor;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Go on from the cursor in this file, if it exists, and keep it current.")
    private @Nullable Path cursorFile;

    abstract void follow(CursorPrinter out) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        if (cursorFile != null && Presence.exists(cursorFile)) {
            cursor = Files.readString(cursorFile).strip();
        }
        try (CursorPrinter out = new CursorPrinter(terminal(), cursorFile, cursor)) {
            follow(out);
        }
        return Exit.OK;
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
