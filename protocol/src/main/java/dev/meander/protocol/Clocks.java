package dev.meander.protocol;

/**
 * What leases and the windows of notes assume of monotonic clocks. A clock never gains more than {@link #DRIFT} on
 * another, but it may lose any amount, since it can stand still while its machine is paused. So one clock can prove
 * that a time has passed, and it takes a {@link CausalClock} to show that it has not.
 */
public final class Clocks {
    /** The greatest ratio between the rates of two running clocks. */
    public static final double DRIFT = 1.05;

    /** The share of the retention for which a reader may count on notes. The rest covers {@link #DRIFT}. */
    public static final double USABLE_RETENTION = 0.9;

    /**
     * A drop outdates the writes of its layer that were stamped so long before it. Later ones keep their receipts, which
     * covers a retry after a change of leader. Keeping all would make a drop as slow as the import before it.
     */
    public static final long DROP_GRACE_MICROS = 2_000_000;

    private Clocks() {}
}
