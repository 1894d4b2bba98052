package dev.meander.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.meander.client.internal.call.Checks;
import dev.meander.geo.Area;
import dev.meander.geo.AreaIndex;
import dev.meander.geo.Position;
import dev.meander.protocol.ItemName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Circles and polygons with ids, indexed for a {@link Watch}. Immutable, so any number of watches can share them. */
public final class Fences {
    public static final int MAX_FENCES = 4_000_000;

    final List<String> ids;
    final AreaIndex index;
    final long fingerprint;

    private Fences(Builder builder, Runnable betweenSteps) {
        ids = List.copyOf(builder.ids);
        index = new AreaIndex(builder.areas, betweenSteps);
        fingerprint = builder.hasher.hash().asLong();
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Good for one {@link #build}. Every method throws {@link MeanderException} on bad input. */
    public static final class Builder {
        private final Set<String> ids = new LinkedHashSet<>();
        private final List<Area> areas = new ArrayList<>();
        private final Hasher hasher = Hashing.murmur3_128().newHasher();

        private Builder() {}

        /** As {@link Search#circle}. */
        @CanIgnoreReturnValue
        public Builder circle(String id, double lat, double lon, double radiusMeters) {
            return add(id, Search.circle(lat, lon, radiusMeters));
        }

        /** As {@link Search#polygons}. */
        @CanIgnoreReturnValue
        public Builder polygons(String id, List<List<List<Position>>> parts) {
            return add(id, Search.polygons(parts));
        }

        public Fences build() {
            return build(() -> {});
        }

        /** For a gateway: runs the task between small steps of the work, which a throw of it ends. */
        public Fences build(Runnable betweenSteps) {
            if (ids.isEmpty()) {
                throw Checks.invalid("there must be at least one fence");
            }
            return new Fences(this, betweenSteps);
        }

        private Builder add(String id, Search shape) {
            if (ids.size() == MAX_FENCES) {
                throw new MeanderException(ErrorCode.TOO_LARGE, "a watch has at most " + MAX_FENCES + " fences");
            }
            byte[] bytes = id.getBytes(UTF_8);
            if (bytes.length > ItemName.MAX_ID_BYTES) {
                throw new MeanderException(
                        ErrorCode.TOO_LARGE, "a fence's id is limited to " + ItemName.MAX_ID_BYTES + " bytes");
            }
            if (!ids.add(id)) {
                throw Checks.invalid("an earlier fence has the same id");
            }
            areas.add(shape.spec.area);
            hasher.putInt(bytes.length).putBytes(bytes).putLong(shape.spec.fingerprint());
            return this;
        }
    }
}
