package dev.meander.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.meander.geo.Circle;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RulerTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void rowsScoreWithinTheErrorAndBoxesNoHigher() {
        for (int trial = 0; trial < 100_000; trial++) {
            double lat = lat(random.nextBoolean() ? random.nextDouble(-90, 90) : 90 * random.nextInt(-1, 2));
            Circle circle = new Circle(lat, lon(90 * random.nextInt(-2, 3)), 3e7);
            GroundIndex index = new GroundIndex();
            for (int i = random.nextInt(4); i >= 0; i--) {
                Item item = Item.of("l", "id" + i, lat(circle.lat()), lon(circle.lon()), 1, 0);
                index.put(item.cell(), item.name(), item.row());
            }
            Branch root = index.layers(List.of()).iterator().next().root;
            Block block = (Block) root.children[0];
            Ruler ruler = new Ruler(circle);
            int boxScore = ruler.scoreChildren(root)[0];
            int[] scores = ruler.scoreRows(root, 0, RowSets.first(block.size));
            for (int row = 0; row < block.size; row++) {
                int most = Ruler.mostScore(circle.distanceMeters(block.lat(row), block.lon(row)));
                assertEquals((double) most - Ruler.ERROR, scores[row], Ruler.ERROR, circle::toString);
                double south = Boxes.south(root.boxes, 0);
                double between = south + random.nextDouble() * (Boxes.north(root.boxes, 0) - south);
                int edge = Ruler.mostScore(circle.distanceMeters(between, block.lon(row)));
                assertTrue(boxScore <= Math.min(most, edge), circle::toString);
            }
        }
    }

    private double lat(double near) {
        return Math.clamp(near + offset(), -90, 90);
    }

    private double lon(double near) {
        return Math.IEEEremainder(near + offset(), 360);
    }

    /** Most often about a degree, where the series is at its worst. */
    private double offset() {
        double[] sizes = {
            0, 1, 1, 1, 1, 1.1, Math.pow(10, random.nextDouble(-15, 3)), Math.pow(10, -random.nextInt(320))
        };
        return sizes[random.nextInt(sizes.length)] * random.nextDouble(-1, 1);
    }
}
