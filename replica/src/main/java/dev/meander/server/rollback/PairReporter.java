package dev.meander.server.rollback;

import static dev.meander.server.rollback.RollbackDetector.BEAT_TICKS;

import com.google.common.collect.Sets;
import dev.meander.server.base.ClusterQuorum;
import dev.meander.wire.PairReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tells the {@link Recorders} with which <em>partners</em> this server commits writes that a third replica lacks. A voter from
 * which it has parted is no partner. Each report replaces the one before.
 *
 * <p>Invariant: {@link #isRecorded} holds for a partner only if some recorded report names it, and so does every later one.
 */
final class PairReporter {
    /** A partner that has not been needed for so long is taken out of the report. */
    private static final int KEEP_TICKS = 3 * BEAT_TICKS;

    private static final int RESEND_TICKS = 3;

    /** A recorder that has acknowledged nothing new for so long is taken to be away, and not just late. */
    private static final int SILENT_TICKS = 2 * BEAT_TICKS;

    /** The server around the reporter. */
    interface Owner {
        Recorders recorders();

        /** A report with these partners, and all else but its serial. */
        PairReport.Builder describe(Set<Long> partners);

        void send(long node, PairReport report);

        /** Some partner has just become recorded. */
        void recorded();
    }

    private static final class Partner {
        /** The serial of the first report that names it. */
        final long serial;

        final long addedTick;
        long neededTick;

        Partner(long serial, long addedTick) {
            this.serial = serial;
            this.addedTick = addedTick;
        }
    }

    private final Owner owner;
    private final long self;
    private final Map<Long, Partner> partners = new TreeMap<>();
    /** By recorder, the serial of the last report that it has acknowledged. */
    private final Map<Long, Long> acknowledged = new HashMap<>();
    /** By recorder, when it last acknowledged a newer report. */
    private final Map<Long, Long> answeredTicks = new HashMap<>();

    private PairReport report = PairReport.getDefaultInstance();
    /** Those that may have it, though their acknowledgements were lost. */
    private Set<Long> recipients = Set.of();

    private List<Long> reportedParted = List.of();
    private long recordedSerial;
    private long ticks;
    private long reportedTick;
    private int unrecordedTicks;

    PairReporter(Owner owner, long self) {
        this.owner = owner;
        this.self = self;
    }

    /** Whether writes that only this server and the partner hold may commit. If not, it reports the partner. */
    boolean isRecorded(long node) {
        Partner partner = partners.get(node);
        if (partner == null) {
            partner = new Partner(report.getSerial() + 1, ticks);
            partners.put(node, partner);
            report();
        }
        partner.neededTick = ticks;
        return partner.serial <= recordedSerial;
    }

    /** Whether some report has been awaiting its record for a beat. One is made at each parting, and so before any write needs it. */
    boolean isOverdue() {
        return unrecordedTicks >= BEAT_TICKS;
    }

    /** A serial that no report has had is the answer to an earlier start of this server. */
    void acknowledged(long recorder, long serial) {
        if (serial <= 0 || serial > report.getSerial()) {
            return;
        }
        if (!has(recorder, serial)) {
            acknowledged.put(recorder, serial);
            answeredTicks.put(recorder, ticks);
        }
        if (partners.isEmpty() && serial == report.getSerial() && isOutsideSample(recorder)) {
            // It knows of no pair now, and so needs no later report.
            acknowledged.remove(recorder);
        }
        if (serial > recordedSerial && owner.recorders().areEnough(node -> has(node, serial))) {
            boolean awaited = partners.values().stream().anyMatch(partner -> partner.serial > recordedSerial);
            recordedSerial = serial;
            if (awaited) {
                owner.recorded();
            }
        }
    }

    /** The first report of a start replaces that of the start before. One with partners is renewed once a beat. */
    void tick(List<Long> parted) {
        ticks++;
        unrecordedTicks = recordedSerial < report.getSerial() ? Math.min(unrecordedTicks + 1, BEAT_TICKS) : 0;
        boolean changed = partners.values().removeIf(partner -> ticks - partner.neededTick > KEEP_TICKS);
        changed |= takeParted(parted);
        if (changed || report.getSerial() == 0 || (!partners.isEmpty() && ticks - reportedTick >= BEAT_TICKS)) {
            report();
        } else if (recordedSerial < report.getSerial() && (ticks - reportedTick) % RESEND_TICKS == 0) {
            send(owner.recorders().sample().members());
        }
    }

    /** Reports a change without waiting for the next tick. */
    void setParted(List<Long> parted) {
        if (takeParted(parted)) {
            report();
        }
    }

    /** Returns whether they have changed. */
    private boolean takeParted(List<Long> parted) {
        List<Long> before = reportedParted;
        partners.keySet().removeIf(node -> parted.contains(node) && !before.contains(node));
        reportedParted = parted;
        return !parted.equals(before);
    }

    /** Only to the sample while that answers, however late. In an overload all servers would otherwise call all others. */
    private void report() {
        ClusterQuorum sample = owner.recorders().sample();
        if (!partners.isEmpty() && sample.isMetBy(this::answers)) {
            describe();
            recipients = sample.members();
            send(recipients);
        } else {
            reportWidely();
        }
    }

    private boolean answers(long recorder) {
        return recorder == self || ticks - answeredTicks.getOrDefault(recorder, Long.MIN_VALUE / 2) <= SILENT_TICKS;
    }

    private boolean isOutsideSample(long node) {
        return !owner.recorders().sample().members().contains(node);
    }

    private void describe() {
        report = owner.describe(partners.keySet())
                .setSerial(report.getSerial() + 1)
                .build();
        reportedTick = ticks;
    }

    private void reportWidely() {
        describe();
        Recorders recorders = owner.recorders();
        boolean overdue = partners.values().stream()
                .anyMatch(partner -> partner.serial > recordedSerial && ticks - partner.addedTick >= BEAT_TICKS);
        // Those outside the sample that have an earlier report must not be left with it.
        Set<Long> told = Sets.union(acknowledged.keySet(), recipients);
        recipients = Set.copyOf(
                overdue
                        ? recorders.all().members()
                        : Sets.union(recorders.sample().members(), told));
        send(recipients);
        if (partners.isEmpty()) {
            recipients = recorders.sample().members();
            acknowledged.keySet().retainAll(recipients);
            answeredTicks.keySet().retainAll(recipients);
        }
    }

    private void send(Set<Long> nodes) {
        nodes.stream()
                .sorted()
                .filter(node -> !has(node, report.getSerial()))
                .forEach(node -> owner.send(node, report));
    }

    private boolean has(long node, long serial) {
        return node == self || acknowledged.getOrDefault(node, 0L) >= serial;
    }
}
