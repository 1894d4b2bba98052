package dev.meander.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.geo.Polygon;
import dev.meander.geo.Position;
import dev.meander.geo.SpanSet;
import dev.meander.wire.QueryRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client covers an area and a server searches it, so both must build the same one, whatever their releases. */
class AreasTest {
    @Test
    void aWideBandIsTheSideThatItsCutIsOn() {
        List<Position> ring = parallel(-60, -150, 150);
        ring.addAll(List.of(new Position(-50, 180), new Position(40, 180)));
        ring.addAll(parallel(60, 150, -150));
        ring.addAll(List.of(new Position(45, -180), new Position(-45, -180)));
        QueryRequest.Builder request = request(ring);
        assertThat(Areas.read(request).contains(0, 0)).isTrue();
        assertThat(Areas.read(request).contains(80, 0)).isFalse();
        assertThat(request.getLargeUncutRing()).isFalse();
    }

    @Test
    void aWideCapIsTheSideThatItsCutIsOn() {
        List<Position> ring = parallel(30, -150, 150);
        ring.add(new Position(10, 180));
        ring.addAll(List.of(new Position(-90, 180), new Position(-90, -180), new Position(20, -180)));
        QueryRequest.Builder request = request(ring);
        Key onCut = new Key(Geo.cell(-70, 180), 0);
        assertThat(new SpanSet(Areas.read(request).covering()).contains(onCut)).isTrue();
        assertThat(Areas.read(request).contains(0, 0)).isTrue();
        assertThat(Areas.read(request).contains(70, 180)).isFalse();
        assertThat(request.getLargeUncutRing()).isFalse();
    }

    @Test
    void aLargeUncutRingIsItsLargerSide() {
        List<Position> ring = parallel(-70, -150, 150);
        ring.addAll(parallel(70, 150, -150));
        QueryRequest.Builder request = request(ring);
        assertThat(Areas.read(request).contains(0, 0)).isTrue();
        assertThat(request.getLargeUncutRing()).as("0.7.0 needs to be told").isTrue();
    }

    @Test
    void anEdgeAcrossTheMapIsReadOnlyForAClientThatFollowedIt() {
        List<Position> ring = parallel(-35, -180, 180);
        ring.addAll(List.of(new Position(-60, 180), new Position(-60, -180)));
        assertThat(Areas.read(request(ring)).contains(-70, 0)).isFalse();
        ByteBuffer asGiven =
                ByteBuffer.allocate(12 + 16 * ring.size()).putInt(1).putInt(1).putInt(ring.size());
        ring.forEach(vertex -> asGiven.putDouble(vertex.lat()).putDouble(vertex.lon()));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Areas.read(request(ring).setPolygon(ByteString.copyFrom(asGiven.array()))))
                .withMessageContaining("across the whole map");
    }

    private static QueryRequest.Builder request(List<Position> ring) {
        return Areas.write(new Polygon(List.of(List.of(ring))), QueryRequest.newBuilder());
    }

    private static List<Position> parallel(double lat, int from, int to) {
        List<Position> line = new ArrayList<>();
        int step = from < to ? 30 : -30;
        for (int lon = from; lon != to + step; lon += step) {
            line.add(new Position(lat, lon));
        }
        return line;
    }
}
