package dev.meander.client;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.client.internal.call.Checks;
import dev.meander.client.internal.write.WriteSpec;
import dev.meander.client.internal.write.WriteSpec.Condition;
import dev.meander.client.internal.write.WriteSpec.Extras;
import dev.meander.client.internal.write.WriteSpec.Zones;
import dev.meander.geo.Geometry;
import dev.meander.geo.Position;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Increments;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.NameSlices;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.RequestLimits;
import dev.meander.wire.Patch;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One change of one item. Immutable. Every method throws {@link MeanderException} on bad input. */
public final class Write {
    final WriteSpec spec;

    private Write(WriteSpec spec) {
        this.spec = spec;
    }

    /** Inserts an item, or replaces all of it. The value is not copied: leave it unchanged until the write has an outcome. */
    public static Write put(String layer, String id, double lat, double lon, byte[] value) {
        ItemName name = Checks.name(layer, id);
        Checks.position(lat, lon);
        Checks.size("value", value.length, ItemName.MAX_VALUE_BYTES);
        return new Write(new WriteSpec(name, false, lat, lon, value, Condition.NONE, 0, Extras.NONE));
    }

    /** Inserts a shape, or replaces all of an item with one. Its position is a point inside, unless {@link #at} gives another. */
    public static Write put(String layer, String id, Geometry geometry, byte[] value) {
        Position inside = Checks.valid(geometry::inside);
        return put(layer, id, inside.lat(), inside.lon(), value).geometry(geometry);
    }

    /**
     * Changes only what {@link #at}, {@link #value}, {@link #fields} and {@link #ttl} are given, all at once. Fails with {@code NOT_FOUND} if there is no such item.
     */
    public static Write patch(String layer, String id) {
        Patch nothing =
                Patch.newBuilder().setKeepPosition(true).setKeepValue(true).build();
        return new Write(new WriteSpec(
                Checks.name(layer, id),
                false,
                0,
                0,
                WriteSpec.NO_VALUE,
                Condition.NONE,
                0,
                Extras.NONE.withPatch(nothing)));
    }

    public static Write delete(String layer, String id) {
        return new Write(WriteSpec.delete(Checks.name(layer, id)));
    }

    public Write at(double lat, double lon) {
        checkNotDelete("position");
        Checks.position(lat, lon);
        return new Write(new WriteSpec(
                spec.name,
                false,
                lat,
                lon,
                spec.value,
                spec.condition,
                spec.version,
                patched(patch -> patch.setKeepPosition(false))));
    }

    /** Not copied, as in {@link #put}. */
    public Write value(byte[] value) {
        checkNotDelete("value");
        Checks.size("value", value.length, ItemName.MAX_VALUE_BYTES);
        byte[] outline = Arrays.copyOfRange(spec.value, ownValueBytes(), spec.value.length);
        return withValue(
                outline.length == 0 ? value : Bytes.concat(value, outline),
                patched(patch -> patch.setKeepValue(false)));
    }

    /**
     * Makes the item a shape with this outline, which {@link AsyncClient#containing} finds. Its position stays as the write gives it. In a
     * patch, null makes a shape a plain item.
     */
    public Write geometry(@Nullable Geometry geometry) {
        checkNotDelete("geometry");
        byte[] outline = geometry == null ? WriteSpec.NO_VALUE : geometry.encoded();
        ByteString before = spec.extras.attributes();
        ByteString mark =
                geometry == null && spec.extras.patch() == null ? ByteString.EMPTY : Outlines.mark(outline.length);
        return withValue(
                Bytes.concat(Arrays.copyOf(spec.value, ownValueBytes()), outline),
                spec.extras.withAttributes(
                        mark.concat(before.substring(Outlines.markOf(before).size()))));
    }

    /**
     * Fails with {@code CONFLICT} unless the item's new position is in some shape of this layer. It sees every shape that was acknowledged
     * before the write began.
     */
    public Write inside(String layer) {
        Zones zones = spec.extras.zones();
        return withZones(new Zones(plus(zones.inside(), layer), zones.outside()));
    }

    /** Likewise, unless it is in none. {@link MeanderException#zones} names those that it is in. */
    public Write outside(String layer) {
        Zones zones = spec.extras.zones();
        return withZones(new Zones(zones.inside(), plus(zones.outside(), layer)));
    }

    /** The layers that {@link #inside} and {@link #outside} name. */
    public List<String> zoneLayers() {
        Zones zones = spec.extras.zones();
        return zones.isEmpty() ? List.of() : ImmutableList.copyOf(Iterables.concat(zones.inside(), zones.outside()));
    }

    /**
     * What searches can filter on: up to 16 numbers, booleans or short strings, in place of any given before. A patch merges them with the item's own, and there a null removes one.
     */
    public Write fields(Map<String, ? extends @Nullable Object> fields) {
        checkNotDelete("fields");
        byte[] attributes = Checks.valid(() -> Attributes.of(fields, spec.extras.patch() != null));
        return withChecked(spec.extras.withAttributes(
                Outlines.markOf(spec.extras.attributes()).concat(UnsafeByteOperations.unsafeWrap(attributes))));
    }

    /**
     * Makes a patch add to a field, in one step with its conditions. A missing field counts as 0. The {@link Outcome} has the item's fields.
     * Fails with {@code CONFLICT} if the field is no number, or cannot hold the sum.
     */
    public Write add(String field, Number amount) {
        if (spec.extras.patch() == null) {
            throw Checks.invalid("only a patch can add to a field");
        }
        Map<String, Object> amounts =
                new HashMap<>(Increments.fields(spec.extras.patch().getAdd()));
        if (amounts.put(field, requireNonNull(amount)) != null) {
            throw Checks.invalid("the patch adds to field " + field + " twice");
        }
        ByteString add = ByteString.copyFrom(Checks.<byte[]>valid(() -> Attributes.of(amounts, false)));
        return withChecked(patched(patch -> patch.setAdd(add)));
    }

    /** The item is deleted this long after the write. Without it, a put leaves the item for good, and a patch keeps its time. */
    public Write ttl(Duration ttl) {
        checkNotDelete("time to live");
        if (ttl.isNegative() || ttl.isZero() || ttl.compareTo(RequestLimits.MAX_TTL) > 0) {
            throw Checks.invalid(RequestLimits.TTL_RULE);
        }
        return with(spec.extras.withTtl(ttl.plusNanos(999_999).toMillis()));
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
        if (spec.extras.patch() == null || spec.extras.patch().getKeepPosition()) {
            throw Checks.invalid("only a patch with a position can insert its item");
        }
        return with(patched(patch -> patch.setOrInsert(true)));
    }

    /** As {@link #orInsert}, and a missing item is inserted whatever {@link #where} and {@link #filter} say. */
    public Write upsert() {
        return with(orInsert().patched(patch -> patch.setUpsert(true)));
    }

    /** Fails with {@code CONFLICT} if the item exists. This and the next two replace one another. */
    public Write ifAbsent() {
        return new Write(new WriteSpec(
                spec.name, spec.delete, spec.lat, spec.lon, spec.value, Condition.ABSENT, 0, spec.extras));
    }

    /** Fails with {@code CONFLICT} unless the item exists. */
    public Write ifPresent() {
        return new Write(new WriteSpec(
                spec.name, spec.delete, spec.lat, spec.lon, spec.value, Condition.PRESENT, 0, spec.extras));
    }

    /** Fails with {@code CONFLICT} unless the item exists at exactly this version. */
    public Write ifVersion(long version) {
        if (version <= 0) {
            throw Checks.invalid("a version is a positive number, not " + version);
        }
        return new Write(new WriteSpec(
                spec.name, spec.delete, spec.lat, spec.lon, spec.value, Condition.VERSION, version, spec.extras));
    }

    /**
     * For {@code meander restore} only: the write is part of the restore of this number, and makes its home refuse all others until that has ended.
     * It leaves an item that exists alone, and fails with {@code CONFLICT} once the restore has ended.
     */
    public Write restoring(long number) {
        return new Write(new WriteSpec(
                spec.name, spec.delete, spec.lat, spec.lon, spec.value, Condition.RESTORE, number, spec.extras));
    }

    /** For {@code meander mirror} only: a put or delete by the mirror of this number, which keeps the version that it had in the source. */
    public Write mirrored(long number, long version) {
        return with(spec.extras.keeping(version)).restoring(number);
    }

    /** Fails with {@code CONFLICT} unless the item exists and meets this too; see {@link Search#where(String)}. */
    public Write where(String condition) {
        return where(Checks.valid(() -> spec.extras.where().and(condition)));
    }

    public Write where(String field, String operator, Object value) {
        return where(Checks.valid(() -> spec.extras.where().and(field, operator, value)));
    }

    /** Likewise; see {@link Search#filter}. */
    public Write filter(String expression, Object... values) {
        return where(Checks.valid(() -> spec.extras.where().andCql(expression, Arrays.asList(values))));
    }

    /**
     * A put that waits in this client behind another write of its item is normally folded into the next put, and never
     * sent. This one is always sent, so that a {@link Feed} shows it. One item then takes one write for each round trip.
     */
    public Write unfolded() {
        return with(spec.extras.unfolded());
    }

    /**
     * Gives it a request key, of up to 128 bytes of UTF-8, which makes it safe to repeat through any client or gateway. For at least ten
     * minutes, a repeat changes nothing and gets the first outcome, which is then {@linkplain Outcome#replayed replayed}. A key belongs
     * to one item, and another request to that item under the same key fails with {@code INVALID}.
     */
    public Write key(String key) {
        int bytes = Checks.valid(() -> Utf8.encodedLength(key));
        if (bytes == 0 || bytes > RequestLimits.MAX_KEY_BYTES) {
            throw Checks.invalid(RequestLimits.KEY_RULE + ", not " + bytes);
        }
        return with(spec.extras.withKey(ByteString.copyFromUtf8(key)));
    }

    public boolean hasKey() {
        return !spec.extras.key().isEmpty();
    }

    /** Whether it {@linkplain #add adds} to any field. */
    public boolean adds() {
        Patch patch = spec.extras.patch();
        return patch != null && !patch.getAdd().isEmpty();
    }

    /** For a gateway: about how many bytes of the heap its conditions take, which may be many times their text. */
    public int conditionMemory() {
        return spec.extras.where().memory();
    }

    /** Whether it has a condition on fields or on the stored position, or is answered with fields. */
    public boolean readsFields() {
        Patch patch = spec.extras.patch();
        return !spec.extras.where().isEmpty()
                || (patch != null
                        && (!patch.getAdd().isEmpty()
                                || (patch.getKeepPosition()
                                        && !spec.extras.zones().isEmpty())));
    }

    public String layer() {
        return spec.name.layer();
    }

    public String id() {
        return spec.name.id();
    }

    /** Which of so many {@linkplain AsyncClient#export(java.util.Collection, int, int) slices} its item is in. */
    public int slice(int slices) {
        return NameSlices.of(spec.name, slices);
    }

    @Override
    public String toString() {
        return spec.toString();
    }

    private Write where(Filter where) {
        return with(spec.extras.withWhere(where));
    }

    /** The stored value ends in any outline. */
    private int ownValueBytes() {
        return spec.value.length - Outlines.length(spec.extras.attributes());
    }

    private Write withValue(byte[] stored, Extras other) {
        return new Write(
                new WriteSpec(spec.name, false, spec.lat, spec.lon, stored, spec.condition, spec.version, other));
    }

    private static List<String> plus(List<String> layers, String layer) {
        Checks.layer(layer);
        return ImmutableSet.<String>builder().addAll(layers).add(layer).build().asList();
    }

    private Write withZones(Zones zones) {
        checkNotDelete("inside or outside");
        if (zones.inside().size() + zones.outside().size() > RequestLimits.MAX_ZONE_LAYERS) {
            throw new MeanderException(
                    ErrorCode.TOO_LARGE,
                    "inside and outside can name at most " + RequestLimits.MAX_ZONE_LAYERS + " layers together");
        }
        return with(spec.extras.withZones(zones));
    }

    private Write withChecked(Extras other) {
        Patch patch = other.patch();
        return Checks.valid(() -> {
            if (patch != null && !patch.getAdd().isEmpty()) {
                Increments.check(patch.getAdd(), other.attributes());
            }
            return with(other);
        });
    }

    private Write with(Extras other) {
        return new Write(new WriteSpec(
                spec.name, spec.delete, spec.lat, spec.lon, spec.value, spec.condition, spec.version, other));
    }

    private Extras patched(UnaryOperator<Patch.Builder> change) {
        return spec.extras.patch() == null
                ? spec.extras
                : spec.extras.withPatch(
                        change.apply(spec.extras.patch().toBuilder()).build());
    }

    private void checkNotDelete(String what) {
        if (spec.delete) {
            throw Checks.invalid("a delete takes no " + what);
        }
    }
}
