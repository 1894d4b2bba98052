package dev.meander.server.recovery.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.meander.geo.SpanSet;
import dev.meander.protocol.Loop;
import dev.meander.protocol.Network;
import dev.meander.wire.DiskState;
import dev.meander.wire.Failure;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.Server;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives servers the operator's word that their disks are no old copies. Like a recovery, it needs no control range. */
public final class Vouching {
    private Vouching() {}

    /** The names of the servers that have been confirmed, and of those that wait for more than the operator's word. */
    public record Outcome(List<String> confirmed, List<String> waiting) {}

    /**
     * From any thread. Completes once the disks are confirmed, or fails with {@link RecoveryException}.
     *
     * @param cluster the one that the seeds must be of, or 0 for any
     * @param name of one server, or null for every server that waits for the operator's word
     */
    public static CompletableFuture<Outcome> start(
            Loop loop, Network network, List<String> seeds, long cluster, @Nullable String name) {
        Session session = new Session(loop, network);
        Census.Taker surveys = new Census.Taker(session, seeds, cluster);
        return completedFuture(null)
                .thenComposeAsync(_ -> surveys.resolveSeeds(), loop)
                .thenCompose(_ -> surveys.take(new SpanSet()))
                .thenCompose(census -> {
                    List<Server> chosen =
                            name == null ? serversWith(DiskState::getVouchable, census) : serversCalled(name, census);
                    List<Server> others = name == null
                            ? serversWith(
                                    disk -> disk.getVerdict() == DiskState.Verdict.WAITING && !disk.getVouchable(),
                                    census)
                            : List.of();
                    return session.each(
                                    chosen,
                                    server -> session.ask(
                                            server.getId(),
                                            RecoveryRequest.newBuilder().setVouch(server.getId())))
                            .thenApply(_ -> new Outcome(namesOf(chosen), namesOf(others)));
                })
                .whenComplete((_, _) -> session.close());
    }

    private static List<String> namesOf(List<Server> servers) {
        return servers.stream().map(Server::getName).sorted().toList();
    }

    private static List<Server> serversWith(Predicate<DiskState> disk, Census census) {
        return census.answers().values().stream()
                .filter(answer -> disk.test(answer.getDisk()))
                .map(answer -> answer.getSelf())
                .filter(server -> census.joined().contains(server.getId()))
                .toList();
    }

    private static List<Server> serversCalled(String name, Census census) {
        List<Server> nodes = serversWith(_ -> true, census).stream()
                .filter(server -> server.getName().equals(name))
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
