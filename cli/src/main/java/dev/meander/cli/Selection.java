package dev.meander.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Doubles;
import dev.meander.client.Search;
import dev.meander.gateway.json.GeoJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that choose an export's items by area and by fields. */
final class Selection {
    @Mixin
    private SearchCommands.Conditions conditions = new SearchCommands.Conditions();

    @Option(
            names = "--near",
            split = ",",
            paramLabel = "LAT,LON,RADIUS",
            hideParamSyntax = true,
            description = "Only the items in this circle, such as 52.52,13.4,5km.")
    private List<String> circle = new ArrayList<>();

    @Option(
            names = "--box",
            split = ",",
            paramLabel = "SOUTH,WEST,NORTH,EAST",
            hideParamSyntax = true,
            description = "Likewise in this box.")
    private List<Double> box = new ArrayList<>();

    @Option(names = "--within", paramLabel = "FILE", description = "Likewise in the polygons of this GeoJSON file.")
    private @Nullable Path polygons;

    /** Empty if none of the options is given. */
    Optional<Search> search(List<String> layers) throws IOException {
        long areas = Stream.of(!circle.isEmpty(), !box.isEmpty(), polygons != null)
                .filter(given -> given)
                .count();
        checkArgument(areas <= 1, "give only one of --near, --box and --within");
        if (areas == 0 && conditions.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(conditions.addTo(layers.isEmpty() ? area() : area().layers(layers)));
    }

    private Search area() throws IOException {
        if (polygons != null) {
            return GeoJson.polygon(Files.readAllBytes(polygons));
        } else if (!box.isEmpty()) {
            checkArgument(box.size() == 4, "--box takes SOUTH,WEST,NORTH,EAST");
            return Search.box(box.get(0), box.get(1), box.get(2), box.get(3));
        } else if (circle.isEmpty()) {
            return Search.box(-90, -180, 90, 180);
        }
        Double lat = Doubles.tryParse(circle.getFirst().strip());
        Double lon = circle.size() == 3 ? Doubles.tryParse(circle.get(1).strip()) : null;
        if (lat == null || lon == null) {
            throw new IllegalArgumentException("--near takes LAT,LON,RADIUS");
        }
        return Search.circle(lat, lon, SearchCommands.Near.meters(circle.get(2).strip()));
    }
}
