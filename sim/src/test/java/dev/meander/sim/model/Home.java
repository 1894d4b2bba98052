package dev.meander.sim.model;

import static dev.meander.sim.model.Rule.RECEIPT;
import static dev.meander.sim.model.Rule.STAMP_BELOW_FORGOTTEN;
import static dev.meander.sim.model.Rule.STAMP_BELOW_RECEIPT;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a home has logged of the one name. Stands for {@code HomeState}.
 *
 * @param last the newest change, whose version and destination are the name's row
 * @param pending whether that change has yet to be logged as done
 * @param receipt that of the one client whose retries are watched
 */
record Home(Change last, boolean pending, @Nullable Receipt receipt, int highest, int forgotten) {
    static final int NOWHERE = -1;

    /** A delete goes {@code to} nowhere. An insert, or a write that keeps its key, comes {@code from} nowhere. */
    record Change(int version, int from, int to) {}

    record Receipt(int stamp, int version) {}

    /** Whether a write with this stamp is taken for a new one, and not for a retry or for too old to tell. */
    boolean isNew(int stamp, Set<Rule> rules) {
        boolean repeat = receipt != null && stamp == receipt.stamp && rules.contains(RECEIPT);
        boolean overtaken = receipt != null && stamp < receipt.stamp && rules.contains(STAMP_BELOW_RECEIPT);
        return !repeat && !overtaken && !(stamp < forgotten && rules.contains(STAMP_BELOW_FORGOTTEN));
    }

    Home move(int to, int version) {
        return new Home(new Change(version, last.to == to ? NOWHERE : last.to, to), true, receipt, version, forgotten);
    }

    Home withReceipt(int stamp, int version) {
        return new Home(last, pending, new Receipt(stamp, version), version, forgotten);
    }

    Home renumberAbove(int floor) {
        int version = Math.max(highest, floor) + 1;
        Receipt kept =
                receipt != null && receipt.version == last.version ? new Receipt(receipt.stamp, version) : receipt;
        return new Home(new Change(version, last.from, last.to), true, kept, version, forgotten);
    }

    Home done() {
        return new Home(last, false, receipt, highest, forgotten);
    }

    Home forgetReceipts() {
        return new Home(last, pending, null, highest, highest);
    }
}
