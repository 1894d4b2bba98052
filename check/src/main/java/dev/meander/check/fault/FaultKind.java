package dev.meander.check.fault;

import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The faults that can be asked for. */
public enum FaultKind {
    KILL,
    KILL_ALL,
    ONE_STAYS_DOWN,
    ZONE_STAYS_DOWN,
    FADING_POWER,
    ZONE_AND_ONE,
    PAUSE,
    WIPE,
    OLD_DISK,
    OLD_DISK_ALONE,
    UNMOUNTED,
    UNREADABLE,
    DAMAGE,
    BAD_BLOCK,
    BAD_BLOCK_TWICE,
    MAJORITY_LOST,
    DEPOSED_SURVIVOR,
    STALE_SURVIVOR,
    SNAPSHOTS,
    PARTITION,
    ONE_WAY,
    BROKEN_LINK,
    CLIENT_LINK,
    MAJORITY_KILLED,
    MAJORITY_STAGGERED,
    MAJORITY_PAUSED,
    MAJORITY_CUT,
    FREEZE_OTHERS,
    ROLLING_RESTART,
    ADD_DRAIN,
    TOO_MUCH_DATA,
    DEAF_CALLERS,
    STRAY,
    CALM,
    CLOSE_SNAPSHOTS,
    STOPPED_CLOCK,
    WRONG_CLOCK;

    private static final List<FaultKind> NEED_LINUX = List.of(
            OLD_DISK_ALONE, PARTITION, ONE_WAY, BROKEN_LINK, CLIENT_LINK, MAJORITY_CUT, STOPPED_CLOCK, WRONG_CLOCK);

    boolean needsCompiler() {
        return this == STOPPED_CLOCK || this == WRONG_CLOCK;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Takes labels and {@code all}, or {@code none} alone. */
    public static List<FaultKind> parse(List<String> labels) {
        if (labels.equals(List.of("none"))) {
            return List.of();
        }
        List<FaultKind> kinds = labels.stream()
                .flatMap(label -> label.equals("all")
                        ? Arrays.stream(values()).filter(kind -> !kind.needsCompiler())
                        : Stream.of(labelled(label)))
                .toList();
        if (!Files.exists(Sockets.TABLE) && kinds.stream().anyMatch(NEED_LINUX::contains)) {
            throw new IllegalArgumentException(
                    NEED_LINUX.stream().map(FaultKind::label).toList() + " need Linux; choose others with --faults");
        }
        return kinds;
    }

    private static FaultKind labelled(String label) {
        return Arrays.stream(values())
                .filter(kind -> kind.label().equals(label))
                .findAny()
                .orElseThrow(() ->
                        new IllegalArgumentException("there is no fault " + label + "; give all, none, or some of "
                                + Arrays.stream(values()).map(FaultKind::label).toList()));
    }
}
