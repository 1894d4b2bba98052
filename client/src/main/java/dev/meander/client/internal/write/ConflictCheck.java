package dev.meander.client.internal.write;

import com.google.protobuf.ByteString;
import dev.meander.client.ClientOptions;
import dev.meander.client.ErrorCode;
import dev.meander.client.Item;
import dev.meander.client.MeanderException;
import dev.meander.client.internal.call.Errors;
import dev.meander.client.internal.call.Scope;
import dev.meander.client.internal.read.Get;
import dev.meander.client.internal.routing.Cluster;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.OldFields;
import java.util.function.Consumer;

/**
 * A cluster at version 2 tests only one reading of a condition such as {@code user=12345}. A write that it saves has met the
 * condition, but one that it refuses may meet another reading. So the item is read: the conflict stands if the item rules the
 * write out, and otherwise the write goes again with the readings that the item meets. This class goes with that version.
 */
record ConflictCheck(Cluster cluster, ClientOptions options, Scope.Group reads) {
    static void narrow(PendingWrite pending) {
        ByteString where = pending.write.extras.where().toWire();
        if (pending.narrowedWhere == null && OldFields.hasAlternatives(where) && pending.whyTooNew() == null) {
            pending.narrowedWhere = OldFields.withoutAlternatives(where, ByteString.EMPTY);
        }
    }

    /** For a narrowed write that has met this conflict, and so has taken no effect. */
    void check(PendingWrite pending, MeanderException conflict, Consumer<MeanderException> refuse, Runnable resend) {
        pending.inDoubt = false;
        Scope scope = new Scope(cluster, options, reads, pending.deadlineNanos, refuse);
        new Get(
                        scope,
                        pending.write.name,
                        false,
                        found -> scope.end(() -> {
                            if (found.isPresent() && admits(found.get(), pending.write)) {
                                pending.narrowedWhere = OldFields.withoutAlternatives(
                                        pending.write.extras.where().toWire(), fields(found.get()));
                                pending.stamp = 0;
                                pending.tour = null;
                                resend.run();
                            } else {
                                refuse.accept(
                                        found.isEmpty() && pending.write.needsItem()
                                                ? notFound(pending.write)
                                                : conflict);
                            }
                        }))
                .resume();
    }

    static MeanderException notFound(WriteSpec write) {
        return Errors.onLoop(ErrorCode.NOT_FOUND, "there is no item " + write.name);
    }

    void close() {
        reads.failAll(Errors.onLoop(ErrorCode.UNAVAILABLE, Errors.CLOSED));
    }

    private static boolean admits(Item item, WriteSpec write) {
        return write.condition != WriteSpec.Condition.ABSENT
                && (write.condition != WriteSpec.Condition.VERSION || write.version == item.version())
                && write.extras.where().matches(fields(item));
    }

    private static ByteString fields(Item item) {
        return ByteString.copyFrom(Attributes.of(item.fields(), false));
    }
}
