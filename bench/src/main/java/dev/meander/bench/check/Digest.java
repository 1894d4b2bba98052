package dev.meander.bench.check;

import dev.meander.bench.traffic.State;
import dev.meander.bench.world.Noise;

/** A count and a sum of hashes, equal for two answers with the same items in any order. */
public final class Digest {
    private long count;
    private long sum;

    static long hash(String layer, String id, double lat, double lon) {
        long hash = mix(layer.hashCode() * 0x1_0000_0001L + id.hashCode());
        return mix(mix(hash + Double.doubleToLongBits(lat)) + Double.doubleToLongBits(lon));
    }

    /** An empty value has checksum 0, as has one that was not asked for. */
    void add(long hash, int valueChecksum) {
        count++;
        sum += mix(hash + valueChecksum);
    }

    public void add(String layer, String id, double lat, double lon, byte[] value) {
        add(hash(layer, id, lat, lon), State.checksum(value, 0, value.length));
    }

    public long count() {
        return count;
    }

    public boolean matches(Digest other) {
        return count == other.count && sum == other.sum;
    }

    private static long mix(long bits) {
        return Noise.of(bits, 0);
    }
}
