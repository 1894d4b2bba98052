package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.Wire;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads from the leaders of some keys what their rows say of items. */
final class EvidenceScan {
    private EvidenceScan() {}

    /**
     * @param homes the home keys of the items that are still wanted
     * @param only null for every row
     * @param take is given each page, and the key at which it begins
     */
    static CompletableFuture<Void> run(
            Session session,
            Span span,
            Supplier<Span> homes,
            RecoveryRequest.Scan.@Nullable Only only,
            BiConsumer<Key, RecoveryReply> take) {
        Map<Key, ByteString> resumeAfter = new HashMap<>();
        return session.walk(span, rest -> {
            if (Span.HOMES.contains(rest.start()) && !homes.get().overlaps(rest)) {
                return completedFuture(rest.end());
            }
            RecoveryRequest.Scan.Builder scan = RecoveryRequest.Scan.newBuilder()
                    .setEnd(Wire.of(rest.end()))
                    .setAfterName(resumeAfter.getOrDefault(rest.start(), ByteString.EMPTY))
                    .setHomes(Wire.of(homes.get()));
            if (only != null) {
                scan.setOnly(only);
            }
            return session.askLeader(rest.start(), RecoveryRequest.newBuilder().setScan(scan))
                    .thenApply(page -> {
                        Key next = Wire.key(page.getNext());
                        take.accept(rest.start(), page);
                        if (!page.getAfterName().isEmpty()) {
                            resumeAfter.put(next, page.getAfterName());
                        }
                        return next;
                    });
        });
    }
}
