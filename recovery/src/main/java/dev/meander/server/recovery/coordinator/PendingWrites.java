package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.StepService;
import dev.meander.wire.Change;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.StepReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes to the ground the changes that held homes have logged, and not yet as done. Their clients may have been told that
 * they are saved, and revived ground may lack any of their steps, so it must not answer before it has them all.
 *
 * <p>The steps are those that the home would send, and the home itself renumbers a change that meets a floor. Each stays
 * pending, so the home repeats it after its release, as a new leader would, and that changes nothing. The comparison must
 * have taken every {@link LeftOutChange} away first.
 */
final class PendingWrites {
    /** @param change as its home has it */
    private record Step(Change change, Change next, Key key) {
        Step(Change change, Change next) {
            this(change, next, StepService.keyOf(next));
        }
    }

    private final Session session;
    private final Claims claims;

    PendingWrites(Session session, Claims claims) {
        this.session = session;
        this.claims = claims;
    }

    /** Once the homes have their new marks and cuts, on which renumbering depends. */
    CompletableFuture<Void> finish(Span homes) {
        return session.walk(homes, rest -> finish(rest.start(), RecoveryRequest.Pending.newBuilder()));
    }

    /** A page of the changes that the item's home has, from this version on. The home must be held. */
    CompletableFuture<List<Change>> read(ItemName name, long version) {
        RecoveryRequest.Builder request = RecoveryRequest.newBuilder();
        request.getPendingBuilder().setAfterVersion(version - 1);
        return session.askLeader(name.homeKey(), request).thenApply(RecoveryReply::getFoundList);
    }

    /** A change that is renumbered comes again in a later page. */
    private CompletableFuture<Key> finish(Key home, RecoveryRequest.Pending.Builder request) {
        return session.askLeader(home, RecoveryRequest.newBuilder().setPending(request))
                .thenCompose(page -> {
                    if (page.getFoundCount() == 0) {
                        return completedFuture(Wire.key(page.getNext()));
                    }
                    RecoveryRequest.Pending.Builder next = RecoveryRequest.Pending.newBuilder()
                            .setAfterVersion(page.getFoundList().getLast().getVersion());
                    List<Step> steps = page.getFoundList().stream()
                            .map(change -> new Step(change, change))
                            .toList();
                    return take(inKeyOrder(steps), next).thenCompose(_ -> finish(home, next));
                });
    }

    /** What follows from a batch goes before the next batch, so few whole items of patches are held at once. */
    private CompletableFuture<Void> take(ArrayDeque<Step> steps, RecoveryRequest.Pending.Builder refused) {
        if (steps.isEmpty()) {
            return completedFuture(null);
        }
        List<Change> batch = new ArrayList<>();
        long bytes = 0;
        for (Iterator<Step> each = steps.iterator(); each.hasNext() && bytes <= Reconciler.BATCH_BYTES; ) {
            batch.add(each.next().next);
            bytes += batch.getLast().getSerializedSize();
        }
        return claims.send(steps.element().key, batch)
                .thenCompose(reply -> take(follow(steps, reply.getStepped(), refused), refused))
                .thenCompose(_ -> take(steps, refused));
    }

    /** Removes the steps that the range has taken, which are the first, and gives those that must come after them. */
    private static ArrayDeque<Step> follow(
            ArrayDeque<Step> steps, StepReply reply, RecoveryRequest.Pending.Builder refused) {
        List<Step> following = new ArrayList<>();
        Iterator<Change> forwards = reply.getForwardsList().iterator();
        for (StepReply.Result result : reply.getResultsList()) {
            Step step = steps.remove();
            switch (result) {
                case ARRIVED -> following.add(new Step(step.change, StepService.departureOf(step.change)));
                case FORWARD -> following.add(new Step(step.change, forwards.next()));
                // The reply had no room for its item.
                case NOT_HERE -> following.add(step);
                case BELOW_FLOOR ->
                    refused.addAgain(step.change.getVersion()).setFloor(Math.max(refused.getFloor(), reply.getFloor()));
                default -> {}
            }
        }
        return inKeyOrder(following);
    }

    private static ArrayDeque<Step> inKeyOrder(List<Step> steps) {
        return new ArrayDeque<>(
                steps.stream().sorted(Comparator.comparing(Step::key)).toList());
    }
}
