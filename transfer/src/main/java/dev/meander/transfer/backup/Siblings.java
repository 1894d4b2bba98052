package dev.meander.transfer.backup;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Tells whether finished shares of one cluster were taken as one backup. Their machines need share nothing, so only a
 * name that they were all given proves it. Without one, they must have been written into one folder, without a long gap.
 */
final class Siblings {
    /** Shares that run in turn follow each other more closely than backups do. */
    private static final Duration MAX_GAP = Duration.ofMinutes(15);

    private Siblings() {}

    /** Names two that are of different backups, and says why. */
    static Optional<String> mismatch(List<Manifest> shares) {
        for (Manifest one : shares) {
            for (Manifest other : shares) {
                if (!Objects.equals(one.name(), other.name())) {
                    return mismatch(one, other, "they were not given the same --name");
                }
                if (one.name() == null && one.sawAnotherInPlaceOf(other) && !other.saw(one)) {
                    return mismatch(one, other, "the first was written beside another share " + other.share());
                }
            }
        }
        return shares.getFirst().name() == null ? gap(shares).or(() -> strangers(shares)) : Optional.empty();
    }

    /** Of two shares in one folder, the later has seen the other. 0.3.0 recorded neither that nor a name. */
    private static Optional<String> strangers(List<Manifest> shares) {
        for (Manifest one : shares) {
            for (Manifest other : shares) {
                if (!one.share().equals(other.share()) && !one.saw(other) && !other.saw(one)) {
                    return mismatch(
                            one,
                            other,
                            one.beside() == null
                                    ? "0.3.0 wrote them, and recorded nothing to tell by"
                                    : "they were written into separate folders, without a --name");
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<String> gap(List<Manifest> shares) {
        List<Manifest> inOrder =
                shares.stream().sorted(Comparator.comparing(Manifest::started)).toList();
        Manifest last = inOrder.getFirst();
        for (Manifest next : inOrder) {
            if (next.started().isAfter(end(last).plus(MAX_GAP))) {
                return mismatch(last, next, "one ended at " + end(last) + ", and the other began at " + next.started());
            }
            last = end(next).isAfter(end(last)) ? next : last;
        }
        return Optional.empty();
    }

    private static Instant end(Manifest share) {
        return requireNonNull(share.finished());
    }

    private static Optional<String> mismatch(Manifest one, Manifest other, String why) {
        return Optional.of(one.share().manifestFile() + " and " + other.share().manifestFile()
                + " may be of different backups: " + why);
    }
}
