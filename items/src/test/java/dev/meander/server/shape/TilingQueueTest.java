package dev.meander.server.shape;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.Rows;
import dev.meander.testkit.KnownIssue;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TilingQueueTest {
    private static final ItemName ZONE = ItemName.of("zones".getBytes(UTF_8), "z".getBytes(UTF_8));

    private int tilings;

    /** A put is checked and then tiled. A patch of a field has its whole row tiled. */
    @Test
    void anOutlineThatStaysTheSameIsTiledOnce() {
        ByteString outline = ByteString.copyFrom(
                Geometry.polygon(List.of(List.of(new Position(48, 2), new Position(48, 3), new Position(49, 3))))
                        .encoded());
        byte[] row = Rows.of(ZONE, 48.2, 2.8, 1, outline, Outlines.mark(outline.size()));
        TilingQueue queue = new TilingQueue(countingLoop(), 1 << 20);
        queue.check(outline, () -> true, flaw -> assertThat(flaw).isNull());
        queue.tile(row, () -> true, tiling -> assertThat(tiling).isNotNull());
        assertThat(tilings).isOne();

        queue.tile(row, () -> true, tiling -> assertThat(tiling).isNotNull());

        KnownIssue.shows("tilings", () -> assertThat(tilings).as("tilings").isOne());
    }

    /** It has only {@link Loop#compute}. */
    @SuppressWarnings("unchecked")
    private Loop countingLoop() {
        return (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (_, _, arguments) -> {
                    tilings++;
                    ((Consumer<Object>) arguments[1]).accept(((Supplier<?>) arguments[0]).get());
                    return null;
                });
    }
}
