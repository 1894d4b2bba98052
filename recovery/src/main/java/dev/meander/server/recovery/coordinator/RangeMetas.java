package dev.meander.server.recovery.coordinator;

import static java.util.Objects.requireNonNull;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Cut;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What the homes and the ground say of themselves in a scan of no keys. */
final class RangeMetas {
    /** By the first key that each was asked for. */
    private final NavigableMap<Key, RecoveryReply> replies = new TreeMap<>();

    CompletableFuture<Void> ask(Session session, Span span) {
        return session.walk(span, rest -> {
            RecoveryRequest.Scan.Builder noRows = RecoveryRequest.Scan.newBuilder()
                    .setEnd(Wire.of(rest.start()))
                    .setHomes(Wire.of(Span.HOMES));
            return session.askLeader(rest.start(), RecoveryRequest.newBuilder().setScan(noRows))
                    .thenApply(page -> {
                        replies.put(rest.start(), page);
                        return Wire.span(page.getRange().getRange()).end();
                    });
        });
    }

    RecoveryReply at(Key key) {
        return requireNonNull(replies.floorEntry(key)).getValue();
    }

    Collection<RecoveryReply> in(Span span) {
        return replies.subMap(span.start(), span.end()).values();
    }

    /** Whether some home has closed a layer, and not yet cleared it. */
    boolean isDropUnderWay() {
        return in(Span.HOMES).stream()
                .flatMap(home -> home.getMeta().getCutsList().stream())
                .anyMatch(RangeMetas::isUnderWay);
    }

    /** Whether the item's home has closed its layer, and not yet cleared it. */
    boolean isBeingDropped(ItemName name) {
        return at(name.homeKey()).getMeta().getCutsList().stream()
                .anyMatch(cut -> isUnderWay(cut) && cut.getDrop().getLayer().equals(name.layer()));
    }

    static boolean isUnderWay(Cut cut) {
        return cut.getCleared() == 0;
    }

    static boolean isRevived(RecoveryReply range) {
        return range.getRange().getRange().getRevived();
    }
}
