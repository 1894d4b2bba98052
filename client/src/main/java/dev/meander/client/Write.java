package dev.meander.client;

import dev.meander.protocol.ItemName;

/** One change of one item. Immutable. The factories throw {@link MeanderException} on bad input. */
public final class Write {
    private static final byte[] NO_VALUE = {};

    enum Condition {
        NONE,
        ABSENT,
        PRESENT,
        VERSION
    }

    final ItemName name;
    final boolean delete;
    final double lat;
    final double lon;
    final byte[] value;
    final Condition condition;
    final long version;

    private Write(
            ItemName name, boolean delete, double lat, double lon, byte[] value, Condition condition, long version) {
        this.name = name;
        this.delete = delete;
        this.lat = lat;
        this.lon = lon;
        this.value = value;
        this.condition = condition;
        this.version = version;
    }

    /** Inserts or moves an item. The value is not copied: leave it unchanged until the write has an outcome. */
    public static Write put(String layer, String id, double lat, double lon, byte[] value) {
        ItemName name = Checks.name(layer, id);
        Checks.position(lat, lon);
        Checks.size("value", value.length, ItemName.MAX_VALUE_BYTES);
        return new Write(name, false, lat, lon, value, Condition.NONE, 0);
    }

    public static Write delete(String layer, String id) {
        return new Write(Checks.name(layer, id), true, 0, 0, NO_VALUE, Condition.NONE, 0);
    }

    /** Fails with {@code CONFLICT} if the item exists. Each condition replaces any earlier one. */
    public Write ifAbsent() {
        return new Write(name, delete, lat, lon, value, Condition.ABSENT, 0);
    }

    /** Fails with {@code CONFLICT} unless the item exists. */
    public Write ifPresent() {
        return new Write(name, delete, lat, lon, value, Condition.PRESENT, 0);
    }

    /** Fails with {@code CONFLICT} unless the item exists at exactly this version. */
    public Write ifVersion(long version) {
        if (version <= 0) {
            throw Checks.invalid("a version is a positive number, not " + version);
        }
        return new Write(name, delete, lat, lon, value, Condition.VERSION, version);
    }

    public String layer() {
        return name.layer();
    }

    public String id() {
        return name.id();
    }

    @Override
    public String toString() {
        return delete ? "delete " + name : "put " + name + " at " + lat + "," + lon;
    }
}
