package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.SpanSet;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.wire.Failure;
import dev.meander.wire.RecoveryRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives one server the operator's word that its disk is no old copy. Like a recovery, it needs no control range. */
public final class Vouching {
    private Vouching() {}

    /**
     * From any thread. Completes once that server's disk is confirmed, or fails with {@link RecoveryException}.
     *
     * @param cluster the one that the seeds must be of, or 0 for any
     */
    public static CompletableFuture<Void> start(
            Loop loop, Network network, List<String> seeds, long cluster, String name) {
        Session session = new Session(loop, network);
        Census.Taker surveys = new Census.Taker(session, seeds, cluster);
        return completedFuture(null)
                .thenComposeAsync(_ -> surveys.resolveSeeds(), loop)
                .thenCompose(_ -> surveys.take(new SpanSet()))
                .thenCompose(census -> session.each(
                        nodesCalled(name, census),
                        node -> session.ask(node, RecoveryRequest.newBuilder().setVouch(node))))
                .whenComplete((_, _) -> session.close());
    }

    private static List<Long> nodesCalled(String name, Census census) {
        List<Long> nodes = census.answers().values().stream()
                .map(answer -> answer.getSelf())
                .filter(server -> server.getName().equals(name))
                .map(server -> server.getId())
                .filter(census.joined()::contains)
                .toList();
        if (nodes.size() != 1) {
            throw new RecoveryException(
                    Failure.Code.UNAVAILABLE,
                    (nodes.isEmpty() ? "no server" : "more than one server") + " of the cluster answers to the name "
                            + name);
        }
        return nodes;
    }
}
