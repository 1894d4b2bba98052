package dev.meander.geo;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TileTest {
    @Test
    void tilesAreNumberedAsOnWebMaps() {
        assertThat(Tile.of(10, 52.52, 13.405)).isEqualTo(new Tile(10, 550, 335));
        assertThat(Tile.of(1, 0, 0)).isEqualTo(new Tile(1, 1, 1));
        assertThat(Tile.of(3, 90, -180)).isEqualTo(new Tile(3, 0, 0));
        assertThat(Tile.of(3, -90, 180)).isEqualTo(new Tile(3, 7, 7));
    }

    @Test
    void aCornerIsInOneTileAndTheNextDoubleInAnother() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            int zoom = random.nextInt(1, Tile.MAX_ZOOM + 1);
            Tile tile = new Tile(zoom, random.nextInt(1, 1 << zoom), random.nextInt(1, 1 << zoom));
            Box box = tile.box();
            TileCounts counts = new TileCounts(zoom);
            counts.add(3, box.north(), box.west());
            counts.add(7, Math.nextUp(box.north()), Math.nextDown(box.west()));

            assertThat(counts.bins())
                    .allMatch(bin -> bin.tile.equals(
                            Tile.of(zoom, bin.mean().lat(), bin.mean().lon())))
                    .extracting(bin -> bin.tile)
                    .containsExactly(tile, new Tile(zoom, tile.x() - 1, tile.y() - 1));
        }
    }

    @Test
    void aViewPastTheAntimeridianIsWrapped() {
        assertThat(Box.wrapped(0, 170, 1, 190)).isEqualTo(new Box(0, 170, 1, -170));
        assertThat(Box.wrapped(0, -730, 1, -700)).isEqualTo(new Box(0, -10, 1, 20));
        assertThat(Box.wrapped(0, -100, 1, 260)).isEqualTo(new Box(0, -180, 1, 180));
        assertThat(Box.wrapped(0, 180, 1, -180)).isEqualTo(new Box(0, 180, 1, -180));
    }
}
