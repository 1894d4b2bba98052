package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.FieldIndex;
import dev.meander.client.HomeSurvey;
import dev.meander.client.MeanderException;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster has beside its items, and a backup, an archive and a standby keep of it.
 *
 * @param grants an {@link AccessTable} in base 64, which has only digests of tokens; null if they were not read
 */
public record Definitions(
        List<Index> indexes,
        List<String> protectedLayers,
        @Nullable String grants) {
    public static final Definitions NONE = new Definitions(List.of(), List.of(), null);

    /** For an operator whose credentials do not allow reading them. */
    public static final String GRANTS_LEFT_OUT = "Grants are left out, since only admin credentials may read them.";

    public record Index(String layer, String field) {}

    /** Without the grants, if the client may not read those. */
    public static CompletableFuture<Definitions> readAllowed(AsyncClient cluster) {
        CompletableFuture<HomeSurvey> homes = cluster.survey();
        return read(cluster, homes, true)
                .exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof MeanderException error
                                && error.code() == ErrorCode.UNAUTHORIZED
                        ? read(cluster, homes, false)
                        : CompletableFuture.failedFuture(failure));
    }

    public static CompletableFuture<Definitions> read(
            AsyncClient cluster, CompletableFuture<HomeSurvey> homes, boolean withGrants) {
        CompletableFuture<List<FieldIndex>> indexes = cluster.indexes();
        CompletableFuture<AccessTable> table =
                withGrants ? readGrants(cluster) : CompletableFuture.completedFuture(AccessTable.getDefaultInstance());
        return CompletableFuture.allOf(homes, indexes, table)
                .thenApply(_ -> new Definitions(
                        indexes.join().stream()
                                .map(index -> new Index(index.layer(), index.field()))
                                .toList(),
                        List.copyOf(homes.join().protectedLayers()),
                        withGrants
                                ? Base64.getEncoder()
                                        .encodeToString(table.join().toByteArray())
                                : null));
    }

    public static CompletableFuture<AccessTable> readGrants(AsyncClient cluster) {
        return ask(cluster, AccessRequest.newBuilder());
    }

    /** Gives the cluster's table from then on. That is the new one only if it still had the old. */
    public static CompletableFuture<AccessTable> replaceGrants(
            AsyncClient cluster, AccessTable old, AccessTable next, long random) {
        return ask(
                cluster,
                AccessRequest.newBuilder()
                        .setReplacement(next.toBuilder().setId(random | 1).setReplaces(old.getId())));
    }

    /** For definitions that have them. */
    public AccessTable grantTable() {
        try {
            return AccessTable.parseFrom(Base64.getDecoder().decode(requireNonNull(grants)));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("the grants are damaged", e);
        }
    }

    private static CompletableFuture<AccessTable> ask(AsyncClient cluster, AccessRequest.Builder request) {
        return cluster.control(ControlRequest.newBuilder().setAccess(request).build())
                .thenApply(reply -> reply.getAccess().getTable());
    }
}
