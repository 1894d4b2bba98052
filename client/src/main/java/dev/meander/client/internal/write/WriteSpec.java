package dev.meander.client.internal.write;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.geo.Key;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Outlines;
import dev.meander.wire.Patch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link dev.meander.client.Write} asks for, already checked. Immutable. */
public final class WriteSpec {
    public static final byte[] NO_VALUE = {};

    public enum Condition {
        NONE,
        ABSENT,
        PRESENT,
        VERSION,
        /** The version is the number of a restore. */
        RESTORE
    }

    /** The layers in some shape of which the item must lie, and those in none. */
    public record Zones(List<String> inside, List<String> outside) {
        public static final Zones NONE = new Zones(List.of(), List.of());

        public boolean isEmpty() {
            return inside.isEmpty() && outside.isEmpty();
        }
    }

    /** What few writes have, kept apart so that the millions of an import stay small. */
    public record Extras(
            ByteString attributes,
            @Nullable Patch patch,
            Filter where,
            long ttlMillis,
            boolean foldable,
            ByteString key,
            Zones zones,
            long keptVersion) {
        public static final Extras NONE =
                new Extras(ByteString.EMPTY, null, Filter.ALL, 0, true, ByteString.EMPTY, Zones.NONE, 0);

        public Extras withAttributes(ByteString other) {
            return new Extras(other, patch, where, ttlMillis, foldable, key, zones, keptVersion);
        }

        public Extras withPatch(Patch other) {
            return new Extras(attributes, other, where, ttlMillis, foldable, key, zones, keptVersion);
        }

        public Extras withWhere(Filter other) {
            return new Extras(attributes, patch, other, ttlMillis, foldable, key, zones, keptVersion);
        }

        public Extras withTtl(long millis) {
            return new Extras(attributes, patch, where, millis, foldable, key, zones, keptVersion);
        }

        public Extras withZones(Zones other) {
            return new Extras(attributes, patch, where, ttlMillis, foldable, key, other, keptVersion);
        }

        public Extras keeping(long version) {
            return new Extras(attributes, patch, where, ttlMillis, foldable, key, zones, version);
        }

        public Extras unfolded() {
            return new Extras(attributes, patch, where, ttlMillis, false, key, zones, keptVersion);
        }

        public Extras withKey(ByteString other) {
            return new Extras(attributes, patch, where, ttlMillis, foldable, other, zones, keptVersion);
        }
    }

    public final ItemName name;
    public final boolean delete;
    public final double lat;
    public final double lon;
    public final byte[] value;
    public final Condition condition;
    public final long version;
    public final Extras extras;

    public WriteSpec(
            ItemName name,
            boolean delete,
            double lat,
            double lon,
            byte[] value,
            Condition condition,
            long version,
            Extras extras) {
        this.name = name;
        this.delete = delete;
        this.lat = lat;
        this.lon = lon;
        this.value = value;
        this.condition = condition;
        this.version = version;
        this.extras = extras;
    }

    public static WriteSpec delete(ItemName name) {
        return new WriteSpec(name, true, 0, 0, NO_VALUE, Condition.NONE, 0, Extras.NONE);
    }

    /** Of its value, fields, conditions, amounts to add and key. */
    public int bytes() {
        return value.length
                + extras.attributes.size()
                + (extras.keptVersion == 0 ? 0 : KeptVersions.BYTES)
                + extras.key.size()
                + extras.where.toWire().size()
                + (extras.patch == null ? 0 : extras.patch.getAdd().size());
    }

    /** Whether it sets or removes a geometry, or has a condition on shapes. */
    public boolean involvesShapes() {
        return Outlines.isMarked(extras.attributes) || !extras.zones.isEmpty();
    }

    /** Whether it fails for want of its item, whatever its conditions. */
    boolean needsItem() {
        return extras.patch != null && !extras.patch.getOrInsert();
    }

    boolean onlyAdds() {
        Patch patch = extras.patch;
        return patch != null
                && !patch.getAdd().isEmpty()
                && patch.getKeepPosition()
                && patch.getKeepValue()
                && extras.attributes.isEmpty()
                && extras.ttlMillis == 0;
    }

    /** Null for a write that gives its item no new position. */
    @Nullable
    Key destination() {
        return delete || (extras.patch != null && extras.patch.getKeepPosition())
                ? null
                : name.groundKey(Geo.cell(lat, lon));
    }

    @Override
    public String toString() {
        return delete
                ? "delete " + name
                : extras.patch != null ? "patch " + name : "put " + name + " at " + lat + "," + lon;
    }
}
