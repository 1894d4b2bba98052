package dev.meander.bench.traffic;

import dev.meander.geo.Geo;
import dev.meander.geo.Position;
import java.util.zip.CRC32C;

/** Where an item is, and a checksum of its value. */
public record State(double lat, double lon, int checksum) {
    public static State of(Position position, byte[] value) {
        return new State(position.lat(), position.lon(), checksum(value, 0, value.length));
    }

    public static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    public double metersFrom(Position centre) {
        return Geo.distanceMeters(centre.lat(), centre.lon(), lat, lon);
    }
}
