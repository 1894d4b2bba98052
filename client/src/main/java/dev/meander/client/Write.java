package dev.meander.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.Patch;
import java.time.Duration;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One change of one item. Immutable. Every method throws {@link MeanderException} on bad input. */
public final class Write {
    private static final byte[] NO_VALUE = {};

    enum Condition {
        NONE,
        ABSENT,
        PRESENT,
        VERSION
    }

    /** What few writes have, kept apart so that the millions of an import stay small. */
    record Extras(ByteString attributes, @Nullable Patch patch, Filter where, long ttlMillis, boolean background) {
        static final Extras NONE = new Extras(ByteString.EMPTY, null, Filter.ALL, 0, false);
    }

    final ItemName name;
    final boolean delete;
    final double lat;
    final double lon;
    final byte[] value;
    final Condition condition;
    final long version;
    final Extras extras;

    private Write(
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

    /** Inserts an item, or replaces all of it. The value is not copied: leave it unchanged until the write has an outcome. */
    public static Write put(String layer, String id, double lat, double lon, byte[] value) {
        ItemName name = Checks.name(layer, id);
        Checks.position(lat, lon);
        Checks.size("value", value.length, ItemName.MAX_VALUE_BYTES);
        return new Write(name, false, lat, lon, value, Condition.NONE, 0, Extras.NONE);
    }

    /**
     * Changes only what {@link #at}, {@link #value}, {@link #fields} and {@link #ttl} are given, all at once. Fails with {@code NOT_FOUND} if there is no such item.
     */
    public static Write patch(String layer, String id) {
        Patch nothing =
                Patch.newBuilder().setKeepPosition(true).setKeepValue(true).build();
        return new Write(
                Checks.name(layer, id),
                false,
                0,
                0,
                NO_VALUE,
                Condition.NONE,
                0,
                new Extras(ByteString.EMPTY, nothing, Filter.ALL, 0, false));
    }

    public static Write delete(String layer, String id) {
        return delete(Checks.name(layer, id), Extras.NONE);
    }

    static Write delete(ItemName name, Extras extras) {
        return new Write(name, true, 0, 0, NO_VALUE, Condition.NONE, 0, extras);
    }

    public Write at(double lat, double lon) {
        checkNotDelete("position");
        Checks.position(lat, lon);
        return new Write(
                name, false, lat, lon, value, condition, version, patched(patch -> patch.setKeepPosition(false)));
    }

    /** Not copied, as in {@link #put}. */
    public Write value(byte[] value) {
        checkNotDelete("value");
        Checks.size("value", value.length, ItemName.MAX_VALUE_BYTES);
        return new Write(name, false, lat, lon, value, condition, version, patched(patch -> patch.setKeepValue(false)));
    }

    /**
     * What searches can filter on: up to 16 numbers, booleans or short strings, in place of any given before. A patch merges them with the item's own, and there a null removes one.
     */
    public Write fields(Map<String, ? extends @Nullable Object> fields) {
        checkNotDelete("fields");
        byte[] attributes = Checks.valid(() -> Attributes.of(fields, extras.patch != null));
        return with(new Extras(
                UnsafeByteOperations.unsafeWrap(attributes), extras.patch, extras.where, extras.ttlMillis, false));
    }

    /** The item is deleted this long after the write. Without it, a put leaves the item for good, and a patch keeps its time. */
    public Write ttl(Duration ttl) {
        checkNotDelete("time to live");
        if (ttl.isNegative() || ttl.isZero() || ttl.compareTo(RequestLimits.MAX_TTL) > 0) {
            throw Checks.invalid(RequestLimits.TTL_RULE);
        }
        return with(new Extras(
                extras.attributes,
                extras.patch,
                extras.where,
                ttl.plusNanos(999_999).toMillis(),
                false));
    }

    /** As {@link #ttl}, for a number from outside. */
    public Write ttlSeconds(double seconds) {
        if (!(seconds > 0)) {
            throw Checks.invalid(RequestLimits.TTL_RULE + ", not " + seconds + " s");
        }
        return ttl(Duration.ofMillis(Math.max(1, Math.round(seconds * 1000))));
    }

    /** Makes a patch that has a position insert the item if there is none. */
    public Write orInsert() {
        if (extras.patch == null || extras.patch.getKeepPosition()) {
            throw Checks.invalid("only a patch with a position can insert its item");
        }
        return with(patched(patch -> patch.setOrInsert(true)));
    }

    /** Fails with {@code CONFLICT} if the item exists. This and the next two replace one another. */
    public Write ifAbsent() {
        return new Write(name, delete, lat, lon, value, Condition.ABSENT, 0, extras);
    }

    /** Fails with {@code CONFLICT} unless the item exists. */
    public Write ifPresent() {
        return new Write(name, delete, lat, lon, value, Condition.PRESENT, 0, extras);
    }

    /** Fails with {@code CONFLICT} unless the item exists at exactly this version. */
    public Write ifVersion(long version) {
        if (version <= 0) {
            throw Checks.invalid("a version is a positive number, not " + version);
        }
        return new Write(name, delete, lat, lon, value, Condition.VERSION, version, extras);
    }

    /** Fails with {@code CONFLICT} unless the item exists and meets this too; see {@link Search#where(String)}. */
    public Write where(String condition) {
        return where(Checks.valid(() -> extras.where.and(condition)));
    }

    public Write where(String field, String operator, Object value) {
        return where(Checks.valid(() -> extras.where.and(field, operator, value)));
    }

    public String layer() {
        return name.layer();
    }

    public String id() {
        return name.id();
    }

    @Override
    public String toString() {
        return delete
                ? "delete " + name
                : extras.patch != null ? "patch " + name : "put " + name + " at " + lat + "," + lon;
    }

    /** Of its value and fields. */
    int bytes() {
        return value.length + extras.attributes.size();
    }

    /** Whether it fails for want of its item, whatever its conditions. */
    boolean needsItem() {
        return extras.patch != null && !extras.patch.getOrInsert();
    }

    private Write where(Filter where) {
        return with(new Extras(extras.attributes, extras.patch, where, extras.ttlMillis, false));
    }

    private Write with(Extras other) {
        return new Write(name, delete, lat, lon, value, condition, version, other);
    }

    private Extras patched(UnaryOperator<Patch.Builder> change) {
        return extras.patch == null
                ? extras
                : new Extras(
                        extras.attributes,
                        change.apply(extras.patch.toBuilder()).build(),
                        extras.where,
                        extras.ttlMillis,
                        false);
    }

    private void checkNotDelete(String what) {
        if (delete) {
            throw Checks.invalid("a delete takes no " + what);
        }
    }
}
