package dev.meander.cli;

import dev.meander.client.MeanderClient;
import dev.meander.client.MeanderException;
import dev.meander.client.Search;
import dev.meander.client.Watch;
import dev.meander.client.WatchEvent;
import dev.meander.client.WatchPage;
import dev.meander.gateway.common.Bytes;
import dev.meander.gateway.json.EventsJson;
import dev.meander.gateway.json.GeoJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Watches and fences, a line for each event. They go on through outages, until they are interrupted. */
final class WatchCommands {
    private WatchCommands() {}

    abstract static class Events extends FollowCommand {
        @Option(
                names = {"-n", "--limit"},
                paramLabel = "N",
                description = "Stop after N events, not counting ready. With 0, stop at ready.")
        private long limit = Long.MAX_VALUE;

        private long printed;
        Set<String> numericIds = Set.of();

        abstract Watch watch() throws IOException;

        @Override
        final void follow(CursorPrinter out) throws IOException, InterruptedException {
            if (limit < 0) {
                throw new IllegalArgumentException("the limit must be 0 or more");
            }
            Watch watch = watch();
            try (MeanderClient client = cluster.connect()) {
                while (true) {
                    String cursor = out.cursor();
                    try {
                        client.watch(cursor == null ? watch : watch.after(cursor), page -> print(watch, page, out));
                        return;
                    } catch (MeanderException e) {
                        if (out.cursor() == null) {
                            throw e;
                        }
                        waitOut(e);
                    }
                }
            }
        }

        final byte[] read(Path file) throws IOException {
            return file.toString().equals("-") ? terminal().in().readAllBytes() : Files.readAllBytes(file);
        }

        /** False once it has had enough. */
        private boolean print(Watch watch, WatchPage page, CursorPrinter out) {
            if (out.cursor() == null) {
                out.save(watch.cursorBefore(page));
            }
            Bytes lines = new Bytes();
            EventsJson encoder = new EventsJson(lines, true, numericIds);
            for (WatchEvent event : page.events()) {
                if (json) {
                    encoder.add(event);
                } else {
                    lines.add(line(event));
                }
                lines.add('\n');
                out.print(lines.take(), event.cursor());
                if (event.type() == WatchEvent.Type.READY ? limit == 0 : ++printed == limit) {
                    out.save(event.cursor());
                    return false;
                }
            }
            out.save(page.cursor());
            return true;
        }

        private static String line(WatchEvent event) {
            if (event.type() == WatchEvent.Type.READY) {
                return event.type().label();
            }
            return event.type().label() + (event.fence() == null ? "" : "\t" + Terminal.visible(event.fence()))
                    + "\t" + Terminal.visible(event.layer()) + "\t" + Terminal.visible(event.id()) + "\t"
                    + event.version()
                    + (event.item() == null ? "\t" + event.cause().label() : describe(event.item()));
        }
    }

    @Command(name = "watch", description = "Print the items of an area, and then each that enters, changes or leaves.")
    static final class OfArea extends Events {
        @Mixin
        private Ground ground = new Ground();

        @Option(names = "--within", paramLabel = "FILE", description = "Only in this GeoJSON polygon; - for input.")
        private @Nullable Path polygon;

        @Mixin
        private SearchCommands.Conditions conditions = new SearchCommands.Conditions();

        @Override
        Watch watch() throws IOException {
            double[] at = ground.numbers();
            if ((polygon == null) == (at.length == 0)) {
                throw new IllegalArgumentException("give one of --circle, --box and --within");
            }
            Search area = polygon != null
                    ? GeoJson.polygon(read(polygon))
                    : at.length == 3 ? Search.circle(at[0], at[1], at[2]) : Search.box(at[0], at[1], at[2], at[3]);
            return Watch.of(conditions.addTo(layers.isEmpty() ? area : area.layers(layers)));
        }
    }

    @Command(name = "fences", description = "Print each item that enters or leaves any of many circles and polygons.")
    static final class OfFences extends Events {
        @Parameters(
                paramLabel = "FILE",
                description = "A GeoJSON FeatureCollection of polygons, and of points with a radius_m; - for input.")
        private Path file = Path.of("-");

        @Override
        Watch watch() throws IOException {
            GeoJson.Features features = GeoJson.fences(read(file));
            numericIds = features.numericIds();
            return Watch.of(features.fences(), layers);
        }
    }
}
