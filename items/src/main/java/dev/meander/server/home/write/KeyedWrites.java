package dev.meander.server.home.write;

import static dev.meander.server.base.Counters.Event.WRITES_KEYS_FULL;
import static dev.meander.server.base.Counters.Event.WRITES_REPLAYED;

import com.google.protobuf.ByteString;
import dev.meander.protocol.Clocks;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Wire;
import dev.meander.server.base.Overload;
import dev.meander.server.base.Services;
import dev.meander.server.config.Setting;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.HomeState;
import dev.meander.server.home.state.KeyReceipt;
import dev.meander.server.home.state.KeyReceipts;
import dev.meander.wire.Failure;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.Write;
import dev.meander.wire.WriteResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a home's leader does for request keys.
 *
 * <p>The problem: a caller whose booking got no reply sends it again, perhaps through another gateway. Its stamp is then another, so
 * only the caller can say that the two are one. It gives both the same key, and the home answers the second from the first's receipt.
 *
 * <p>Invariant: of the writes with one item and key, at most one is applied while its receipt lasts. The leader alone looks for the
 * receipt, when a write's turn has come and before it is logged. That is enough, for these reasons:
 *
 * <ul>
 *   <li>Writes of one name take turns, so an earlier one with the key has been applied, and the ground has followed it. Without that, two
 *       repeats that came together would both find nothing, or one would be told "saved" before any search shows the write.
 *   <li>A new leader takes no write until it has applied all that its predecessors logged, and finishes their changes first.
 *   <li>A leader that has been deposed may lack a receipt, but then its entry does not commit. Any receipt that it has is committed.
 * </ul>
 *
 * <p>A write that is refused for load, an outage or its fence leaves no receipt, so its repeat is applied.
 *
 * <p>A caller repeats within the retention, but its request may then wait in a gateway for any time. One that has waited for longer than
 * receipts outlast the retention, and finds none, is left in doubt. A refusal would say that its first try has changed nothing.
 *
 * <p>A key that a recovery has left in doubt never gets an outcome, so its caller may repeat it for any time. Each period in which it does
 * gives the key a receipt of that doubt, which so outlasts the home's own.
 */
final class KeyedWrites {
    /** A receipt outlasts the retention by the period in which it was made, and by these for a repeat that waits on its way. */
    private static final int SPARE_PERIODS = 2;

    /** They go into one entry, and pile up while the home can log none. */
    private static final int MAX_UNLOGGED_DOUBTS = 32_768;

    private static final WriteResult LOADING =
            failed(Wire.failure(Failure.Code.NOT_SENT, "the item's home is still reading its request keys"));
    private static final WriteResult OTHER_REQUEST =
            failed(Wire.failure(Failure.Code.INVALID, "the key has been used for another request to this item"));
    private static final WriteResult IN_DOUBT = failed(Wire.failure(
            Failure.Code.IN_DOUBT,
            Wire.KEY_IN_DOUBT,
            "a recovery may have lost the outcome of an earlier request with its key, so it was not made now; read the item,"
                    + " and write it without a key, with a condition"));

    private static final WriteResult TOO_OLD = failed(Wire.failure(
            Failure.Code.IN_DOUBT,
            Wire.KEY_IN_DOUBT,
            "it waited in the gateway for so long that the outcome of an earlier request with its key may be forgotten, so it was"
                    + " not made now; repeat it if the key is younger than keys.retention-ms"));
    private static final Failure FAILED_CONDITION =
            Wire.failure(Failure.Code.CONFLICT, "the condition did not hold for the first request with this key");

    private final Services services;
    private final Supplier<HomeState> state;
    private final KeyRoom room;

    /** The last that it has proposed. */
    private int proposedPeriod;

    /** The last period whose time has been up, and the highest version then. */
    private int endingPeriod = -1;

    private long endingVersion;

    /** By digest, the period in which it has last left a key in doubt, for as long as that receipt may be on its way. */
    private final Map<ByteString, Integer> doubted = new HashMap<>();

    private final List<ByteString> doubtsToLog = new ArrayList<>();

    /** See {@link KeyRoom#take}. */
    double fullestShare;

    KeyedWrites(Services services, Supplier<HomeState> state, KeyRoom room) {
        this.services = services;
        this.state = state;
        this.room = room;
    }

    private static WriteResult failed(Failure failure) {
        return WriteResult.newBuilder().setFailure(failure).build();
    }

    /** The answer to a write whose turn has come, or null if it is to be logged. */
    @Nullable
    WriteResult settle(String layer, Set<String> granted, Write write, HomeRow row) {
        // The client's own retry is answered from its stamp's receipt, and is no replay to its caller.
        if (write.getKeyDigest().isEmpty() || state.get().isRepeat(row, write.getClient(), write.getStamp())) {
            return null;
        }
        KeyReceipts keys = state.get().keys();
        if (!keys.isLoaded()) {
            return LOADING;
        }
        KeyReceipt receipt = keys.find(write.getKeyDigest());
        if (receipt == null) {
            if (keys.isInDoubt() || doubted.containsKey(write.getKeyDigest())) {
                return keepInDoubt(layer, granted, write.getKeyDigest());
            }
            return mayHaveOutlastedItsReceipt(write) ? TOO_OLD : null;
        }
        if (!receipt.isOf(write)) {
            return OTHER_REQUEST;
        }
        if (receipt.isUndone()) {
            return keepInDoubt(layer, granted, write.getKeyDigest());
        }
        services.counters().count(WRITES_REPLAYED);
        WriteResult first = receipt.hadTooManyFields()
                ? WriteResult.newBuilder()
                        .setFailure(WriteRules.TOO_MANY_FIELDS)
                        .setExisted(true)
                        .build()
                : HomeState.result(receipt.outcome());
        WriteResult.Builder replay = first.toBuilder().setReplayed(true);
        // A receipt does not say which condition it was.
        return (first.getFailure().getCode() == Failure.Code.CONFLICT ? replay.setFailure(FAILED_CONDITION) : replay)
                .build();
    }

    private WriteResult keepInDoubt(String layer, Set<String> granted, ByteString digest) {
        int period = state.get().keys().period();
        if (doubted.getOrDefault(digest, -1) < period
                && doubtsToLog.size() < MAX_UNLOGGED_DOUBTS
                && services.version().current() >= Protocol.SINCE_0_8
                && room.take(layer, granted, KeyReceipt.FIXED_BYTES, fullestShare)) {
            doubted.put(digest, period);
            doubtsToLog.add(digest);
        }
        return IN_DOUBT;
    }

    /** A gateway's fence is the only bound on when the caller sent the request. */
    private boolean mayHaveOutlastedItsReceipt(Write write) {
        return write.getFence() != 0
                && services.clock().now() - write.getFence() > SPARE_PERIODS * KeyReceipts.PERIOD_NANOS / 1000;
    }

    /** For a write that is about to be logged: why there is no room for its key's receipt, or null. */
    @Nullable
    Failure reserve(String layer, Set<String> granted, Write write, HomeRow row) {
        return write.getKeyDigest().isEmpty()
                        || state.get().isRepeat(row, write.getClient(), write.getStamp())
                        || room.take(layer, granted, KeyReceipt.bytesFor(write), fullestShare)
                ? null
                : Overload.refuse(
                        services.counters(), WRITES_KEYS_FULL, "the server has no room for more request keys");
    }

    boolean hasNews() {
        return !doubtsToLog.isEmpty() || isPeriodOver();
    }

    /**
     * Whether the next period is to be logged. One lasts until the ground has followed its writes. Until then no repeat of those can
     * be answered, and so their receipts must not age.
     */
    private boolean isPeriodOver() {
        KeyReceipts keys = state.get().keys();
        if (keys.notePeriod(services.loop().nanos()) < KeyReceipts.PERIOD_NANOS * Clocks.DRIFT
                || proposedPeriod > keys.period()) {
            return false;
        }
        if (endingPeriod != keys.period()) {
            endingPeriod = keys.period();
            endingVersion = state.get().highestVersion();
        }
        return state.get().settledVersion() >= endingVersion;
    }

    void addTo(HomeBatch.Builder batch) {
        if (!doubtsToLog.isEmpty()) {
            batch.addAllDoubtedKeys(doubtsToLog);
            doubtsToLog.clear();
        }
        if (isPeriodOver()) {
            doubted.values().removeIf(period -> period < state.get().keys().period());
            proposedPeriod = state.get().keys().period() + 1;
            long kept = 1
                    + SPARE_PERIODS
                    + Math.ceilDiv(services.settings().nanos(Setting.KEYS_RETENTION_MS), KeyReceipts.PERIOD_NANOS);
            batch.getKeyPeriodsBuilder().setPeriod(proposedPeriod).setForgotten((int)
                    Math.max(0, proposedPeriod + 1 - kept));
        }
    }
}
