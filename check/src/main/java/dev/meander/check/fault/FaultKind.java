package dev.meander.check.fault;

import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The faults that can be asked for. */
public enum FaultKind {
    KILL,
    KILL_ALL,
    PAUSE,
    WIPE,
    OLD_DISK,
    DAMAGE,
    PARTITION,
    ONE_WAY,
    BROKEN_LINK,
    CLIENT_LINK,
    MAJORITY_KILLED,
    MAJORITY_PAUSED,
    MAJORITY_CUT,
    FREEZE_OTHERS,
    ROLLING_RESTART,
    ADD_DRAIN;

    public String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Takes labels, or one of {@code all} and {@code none}. */
    public static List<FaultKind> parse(List<String> labels) {
        if (labels.equals(List.of("none"))) {
            return List.of();
        }
        List<FaultKind> kinds = labels.equals(List.of("all"))
                ? List.of(values())
                : labels.stream().map(FaultKind::labelled).toList();
        if (!Files.exists(Sockets.TABLE)
                && kinds.stream()
                        .anyMatch(List.of(PARTITION, ONE_WAY, BROKEN_LINK, CLIENT_LINK, MAJORITY_CUT)::contains)) {
            throw new IllegalArgumentException(
                    "partition, one-way, broken-link, client-link and majority-cut need Linux; choose others with --faults");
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
