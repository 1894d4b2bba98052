package dev.meander.transfer;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.client.AsyncClient;
import dev.meander.client.ErrorCode;
import dev.meander.client.HomeSurvey;
import dev.meander.client.MeanderException;
import dev.meander.protocol.AccessGrants;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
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
        return readLayers(cluster, cluster.survey())
                .thenCombine(readAllowedGrants(cluster), (layers, grants) -> layers.withGrants(grants.orElse(null)));
    }

    /** All but the grants. */
    public static CompletableFuture<Definitions> readLayers(AsyncClient cluster, CompletableFuture<HomeSurvey> survey) {
        return cluster.indexes()
                .thenCombine(
                        survey,
                        (indexes, homes) -> new Definitions(
                                indexes.stream()
                                        .map(index -> new Index(index.layer(), index.field()))
                                        .toList(),
                                List.copyOf(homes.protectedLayers()),
                                null));
    }

    /** As {@link #grants} has them. Empty if the client may not read those. */
    public static CompletableFuture<Optional<String>> readAllowedGrants(AsyncClient cluster) {
        return readGrants(cluster)
                .thenApply(table -> Optional.of(encode(table)))
                .exceptionallyCompose(failure -> Throwables.getRootCause(failure) instanceof MeanderException error
                                && error.code() == ErrorCode.UNAUTHORIZED
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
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

    public Definitions withGrants(@Nullable String others) {
        return new Definitions(indexes, protectedLayers, others);
    }

    /** Those of these that the others lack. Grants go by their names. */
    public Definitions lackingIn(Definitions others) {
        AccessTable theirs = others.grantsOrNone();
        AccessTable lacking = AccessTable.newBuilder()
                .addAllGrants(lacking(grantsOrNone().getGrantsList(), theirs))
                .addAllEnded(lacking(grantsOrNone().getEndedList(), theirs))
                .build();
        return new Definitions(
                List.copyOf(Sets.difference(ImmutableSet.copyOf(indexes), Set.copyOf(others.indexes))),
                List.copyOf(Sets.difference(ImmutableSet.copyOf(protectedLayers), Set.copyOf(others.protectedLayers))),
                AccessGrants.all(lacking).isEmpty() ? null : encode(lacking));
    }

    /** With those of the others that these lack. */
    public Definitions and(Definitions others) {
        Definitions more = others.lackingIn(this);
        return new Definitions(
                ImmutableList.copyOf(Iterables.concat(indexes, more.indexes)),
                ImmutableList.copyOf(Iterables.concat(protectedLayers, more.protectedLayers)),
                more.grants == null
                        ? grants
                        : encode(grantsOrNone().toBuilder()
                                .mergeFrom(more.grantTable())
                                .build()));
    }

    /** Those of the grants whose names the table lacks. */
    public static List<AccessGrant> lacking(List<AccessGrant> grants, AccessTable table) {
        Set<String> names =
                AccessGrants.all(table).stream().map(AccessGrant::getName).collect(Collectors.toSet());
        return grants.stream().filter(grant -> !names.contains(grant.getName())).toList();
    }

    private AccessTable grantsOrNone() {
        return grants == null ? AccessTable.getDefaultInstance() : grantTable();
    }

    private static String encode(AccessTable table) {
        return Base64.getEncoder().encodeToString(table.toByteArray());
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
