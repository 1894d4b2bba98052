package dev.meander.server.recovery.coordinator;

import dev.meander.wire.Look;
import dev.meander.wire.RecoveryReply.Survey;
import dev.meander.wire.RecoveryRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Carries what a look has shown to the run that follows it. It is kept where the command runs, since the servers that
 * answer may all be away later, and on the disk of each of those, since the command's machine may be the one that fails.
 */
public final class Looks {
    /** On the machine that runs the command. The default instance of a look stands for none. */
    public interface Store {
        Look read(long cluster);

        void write(long cluster, Look look);
    }

    private final Session session;
    private final Store store;

    Looks(Session session, Store store) {
        this.session = session;
        this.store = store;
    }

    /** They differ if somebody else has looked since, or a server has missed the last look. */
    List<Look> recall(Census census) {
        return Stream.concat(
                        Stream.of(store.read(census.cluster())),
                        census.everyone().values().stream().map(Survey::getLook))
                .filter(look -> look.getCluster() == census.cluster())
                .distinct()
                .toList();
    }

    CompletableFuture<Void> keep(Census census, Look look) {
        store.write(census.cluster(), look);
        return session.leaveWith(
                census.everyone().values().stream()
                        .filter(server -> !server.getLook().equals(look))
                        .map(server -> server.getSelf().getId())
                        .toList(),
                RecoveryRequest.newBuilder().setLook(look));
    }
}
