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
        for (int trial = 0; trial < 300_000; trial++) {
            double lat = lat(random.nextBoolean() ? random.nextDouble(-90, 90) : 90 * random.nextInt(-1, 2));
            Circle circle = new Circle(lat, lon(90 * random.nextInt(-2, 3)), 3e7);
            GroundIndex index = new GroundIndex();
            for (int i = random.nextInt(4); i >= 0; i--) {
                Item item = Item.of("l", "id" + i, lat(circle.lat()), lon(circle.lon()), 1, 0);
                index.put(item.cell(), item.name(), item.row());
            }
            Branch root = index.layers(List.of()).iterator().next().root;
            Block block = (Block) root.children[0];
            Ruler ruler = new Ruler(circle, new PlainKernels());
            int[] scores = new int[Block.MAX_ROWS];
            ruler.scoreChildren(root, scores);
            double boxMeters = Ruler.meters(scores[0]);
            long all = RowSets.first(block.size);
            assertEquals(all, ruler.scoreRows(root, 0, all, 3e7, scores));
            for (int row = 0; row < block.size; row++) {
                double meters = circle.distanceMeters(block.lat(row), block.lon(row));
                double score = Ruler.meters(scores[row]);
                assertTrue(score - ruler.doubt() <= meters && meters <= score, circle::toString);
                double south = Boxes.south(root.boxes, 0);
                double between = south + random.nextDouble() * (Boxes.north(root.boxes, 0) - south);
                assertTrue(
                        boxMeters <= Math.min(meters, circle.distanceMeters(between, block.lon(row))),
                        circle::toString);
                assertEquals(1L << row, inside(circle.withRadius(meters), root, row), circle::toString);
                if (meters > 0) {
                    assertEquals(0, inside(circle.withRadius(Math.nextDown(meters)), root, row), circle::toString);
                }
            }
        }
    }

    private static long inside(Circle circle, Branch root, int row) {
        return new Ruler(circle, new PlainKernels()).inside(root, 0, 1L << row);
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
            0,
            1,
            1,
            1,
            0.4,
            5,
            1.1,
            Math.pow(10, random.nextDouble(-4, 0)),
            Math.pow(10, random.nextDouble(-15, 3)),
            Math.pow(10, -random.nextInt(320))
        };
        return sizes[random.nextInt(sizes.length)] * random.nextDouble(-1, 1);
    }
}
