package dev.meander.sim.cluster;

import java.util.Locale;

/** Everything that can be done to a cluster. */
public enum Fault {
    KILL,
    /** A server hands over its leadership and its leases, and then stops. */
    CLEAN_STOP,
    POWER_LOSS,
    /** Every server loses power at once. */
    BLACKOUT,
    /** Every server loses power, at once or in turn, and some stay dead while nothing else is wrong. The rest must serve. */
    SITE_OUTAGE,
    PAUSE,
    /** A pause in the middle of a task. */
    STUMBLE,
    /** A server's or a client's whole machine is paused, and its clocks stop. */
    SUSPEND,
    /** A server's work takes time, so that its slices end in the middle of a round. */
    SLOW_WORK,
    /** A server loses power, pauses or is cut off just as it takes part in a rare step. */
    AMBUSH,
    /** One server is cut off from the others, and perhaps from the clients. */
    ISOLATION,
    /** Two servers cannot reach each other, while all others reach both. */
    BROKEN_PAIR,
    PARTITION,
    ONE_WAY_PARTITION,
    LAG,
    RESETS,
    /** Links stall, and messages between servers are lost, repeated and late. */
    BAD_WEATHER,
    CLOCK_JUMP,
    SLOW_DISK,
    FULL_DISK,
    FAILED_SYNC,
    WIPED_DISK,
    /** A server comes back from a copy of its disk that is moments old, while nothing else is wrong. */
    RECENT_DISK,
    /** A server comes back from an old copy of its disk, while the only other holder of its last writes is away. */
    OLD_DISK,
    /** A server's disk is wiped whatever else is wrong, most often while a peer is away. */
    WIPE_WHEN_DEGRADED,
    /** A server goes back to a copy of its disk whatever else is wrong, most often while its peers are away. */
    RESTORE_WHEN_DEGRADED,
    /** One or two servers start on empty folders, and later get their sound disks back. */
    UNMOUNTED_VOLUME,
    /** Rows of one server fail their checksums, most often while a peer is away. */
    BAD_BLOCK,
    /** One server or all lose power, and find the ends of their logs unreadable. */
    TORN_LOG,
    /** A server never comes back. */
    DEATH,
    NEW_SERVER,
    DRAIN,
    /** Two replicas of a range are lost while nothing else is wrong, and the refusals are checked. */
    LOST_MAJORITY,
    /** A server loses some of its links to servers and clients, each one way or both. It comes on top of the others. */
    FRAYED_LINKS;

    /** Its name among a run's counts. */
    public String label() {
        return "fault." + name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
