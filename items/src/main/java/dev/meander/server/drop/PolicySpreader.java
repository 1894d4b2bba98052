package dev.meander.server.drop;

import dev.meander.geo.Span;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.Wire;
import dev.meander.server.home.state.LayerPolicies;
import dev.meander.wire.DropStep;
import dev.meander.wire.DropStepRequest;
import dev.meander.wire.HomePolicies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells all homes which layers are protected by those that this server leads, so that a protection outlives its home. It does so once in each
 * term of a home that protects any, and after each change.
 */
final class PolicySpreader {
    private record Round(LayerHome home, long revision) {
        @SuppressWarnings("ReferenceEquality") // the very same term
        boolean isInTerm() {
            return home.replica().leadership().orElse(null) == home.leader();
        }

        boolean hasEnded() {
            return !isInTerm() || home.cuts().policies.revision() != revision;
        }
    }

    private final OwnerCalls calls;

    /** The latest of each home, by its id. */
    private final Map<Long, Round> rounds = new HashMap<>();

    PolicySpreader(OwnerCalls calls) {
        this.calls = calls;
    }

    void forgetEndedTerms() {
        rounds.values().removeIf(round -> !round.isInTerm());
    }

    void spread(LayerHome home) {
        LayerPolicies policies = home.cuts().policies;
        Round last = rounds.get(home.replica().id());
        boolean due = last == null ? !policies.protectedLayers().isEmpty() : last.hasEnded();
        if (!due || home.replica().isHeld() || home.services().version().current() < Protocol.SINCE_0_8) {
            return;
        }
        Round round = new Round(home, policies.revision());
        rounds.put(home.replica().id(), round);
        DropStep tell = DropStep.newBuilder()
                .setKind(DropStep.Kind.POLICIES)
                .setPolicies(HomePolicies.newBuilder()
                        .setSpan(Wire.of(home.replica().span()))
                        .setRevision(round.revision)
                        .addAllProtectedLayers(policies.protectedLayers()))
                .build();
        new Rounds(calls, home, round::hasEnded)
                .run(List.of(Span.HOMES), _ -> DropStepRequest.newBuilder().setStep(tell), (_, _) -> {}, () -> {});
    }
}
