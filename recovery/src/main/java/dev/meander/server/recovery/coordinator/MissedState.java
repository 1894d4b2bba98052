package dev.meander.server.recovery.coordinator;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Span;
import dev.meander.server.home.state.PolicyCopies;
import dev.meander.wire.HomeMend;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The guards that a revived range may have lost: the fence of a restore or a mirror, and the protections of layers. The word of any range counts,
 * revived or not. An operator can lift a guard that is up wrongly, but cannot undo what gets past one that is down.
 */
record MissedState(Session session, RangeMetas ranges) {
    /** @param cut of the restores' own layer, which ends all up to it */
    CompletableFuture<Void> share(long cut) {
        List<RangeMeta> all =
                ranges.in(Span.ALL).stream().map(RecoveryReply::getMeta).toList();
        RangeMeta latest = Collections.max(all, comparingLong(RangeMeta::getRestoreOpen));
        HomeMend fence = HomeMend.newBuilder()
                .setRestoreOpen(latest.getRestoreOpen())
                .setRestoreLayer(latest.getRestoreLayer())
                .setRestoreEnded(
                        all.stream().mapToLong(RangeMeta::getRestoreEnded).reduce(cut, Math::max))
                .build();
        PolicyCopies policies = new PolicyCopies(RangeMeta.getDefaultInstance());
        all.forEach(meta -> policies.addAll(meta.getPolicyCopiesList()));
        return tell(
                        Mending.within(session.revived(), Span.HOMES),
                        fence.toBuilder().addAllPolicyCopies(policies.all()).build())
                .thenCompose(_ -> tell(List.of(Span.GROUND), forGround(fence)));
    }

    /** The ground hides a layer that is being restored, so it must not close one that some home takes writes of. */
    private HomeMend forGround(HomeMend fence) {
        boolean homesAreClosed = ranges.in(Span.HOMES).stream()
                .allMatch(home -> RangeMetas.isRevived(home)
                        || (home.getMeta().getRestoreOpen() != 0
                                && home.getMeta().getRestoreLayer().equals(fence.getRestoreLayer())));
        return homesAreClosed
                ? fence
                : fence.toBuilder().clearRestoreOpen().clearRestoreLayer().build();
    }

    private CompletableFuture<Void> tell(List<Span> spans, HomeMend mend) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder().setMend(mend);
        return mend.equals(HomeMend.getDefaultInstance())
                ? completedFuture(null)
                : session.each(spans, span -> session.toEachLeader(span, request));
    }
}
