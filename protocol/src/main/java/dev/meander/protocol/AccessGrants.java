package dev.meander.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessReply;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ClusterStatus;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.GrantLimits;
import dev.meander.wire.GrantUse;
import dev.meander.wire.Message;
import dev.meander.wire.Server;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A server's or a gateway's copy of the cluster's grants. One thread renews it, and any may read it. It never expires, so calls go
 * on without the control range. It is then renewed from other servers, and whoever reaches none of those can serve nothing.
 */
public final class AccessGrants {
    /** Lets a process that has no copy yet tell a token to try again with from a wrong one. */
    public static final String TOKEN_PREFIX = "grant_";

    public static final String NOT_LOADED = "the grants have yet to be read from the control range";

    /** A server that is cut off still has a status of its own to give, and would not hear of a revocation. */
    public static final String NO_STATUS = "the control range does not answer, and a grant gets no status without it";

    public static final Duration GATEWAY_RENEWAL = Duration.ofMillis(250);

    /** For how long the control range may be silent before other servers are asked, and how often they then are. */
    public static final Duration COMPARISON = Duration.ofSeconds(2);

    /** Of a table's revision, below its epoch. */
    public static final int CHANGE_BITS = 24;

    private static final Duration MAX_TERM = Duration.ofDays(3650);
    private static final long REPORT_NANOS = 200_000_000;
    private static final int MAX_GRANTS = 1000;
    private static final int MAX_TABLE_BYTES = 256 << 10;
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

    private record Copy(AccessTable table, Map<ByteString, Principal> byDigest, Map<String, GrantMeter> meters) {}

    private volatile @Nullable Copy copy;

    /** That of the copy, or without one the latest that is known to exist. For the thread that renews. */
    private long revision;

    /** Names this process in its reports. */
    private long process;

    private long reportDueNanos;

    public void startAt(long savedRevision) {
        revision = savedRevision;
    }

    public long revision() {
        return revision;
    }

    /** Takes out of a status all that names a layer or another caller. */
    public static ClusterStatus.Builder hideOthers(ClusterStatus.Builder status) {
        for (ClusterStatus.Problem.Builder problem : status.getProblemsBuilderList()) {
            if (!problem.getWhatForGrants().isEmpty()) {
                problem.setWhat(problem.getWhatForGrants());
            }
        }
        return status.clearActivity().clearLayers();
    }

    public static byte[] digest(String token) {
        return Hashing.sha256().hashString(token, UTF_8).asBytes();
    }

    /** Throws {@link IllegalArgumentException} unless a cluster may have this table. */
    public static void check(AccessTable table) {
        checkArgument(
                table.getGrantsCount() + table.getEndedCount() <= MAX_GRANTS
                        && table.getSerializedSize() <= MAX_TABLE_BYTES,
                "a cluster can have %s grants, of %s KiB in all",
                MAX_GRANTS,
                MAX_TABLE_BYTES >> 10);
        checkArgument(table.getId() != 0 && table.getId() != table.getReplaces(), "a changed table needs a new id");
        Set<Object> seen = new HashSet<>();
        for (AccessGrant grant : all(table)) {
            check(grant);
            checkArgument(seen.add(grant.getName()) && seen.add(grant.getDigest()), "two grants share a name or token");
        }
    }

    /** That of the control range which gave it. A recovery raises it, and leaves no grant. */
    public static long epochOf(AccessTable table) {
        return table.getRevision() >>> CHANGE_BITS;
    }

    /** With those that have ended. */
    public static List<AccessGrant> all(AccessTable table) {
        return ImmutableList.copyOf(Iterables.concat(table.getGrantsList(), table.getEndedList()));
    }

    private static void check(AccessGrant grant) {
        checkArgument(
                grant.getTermS() >= 0
                        && grant.getTermS() <= MAX_TERM.toSeconds()
                        && (grant.getEndsS() > 0) == (grant.getTermS() > 0),
                "a grant is valid for up to %s days, or has no end",
                MAX_TERM.toDays());
        checkArgument(
                NAME.matcher(grant.getName()).matches(),
                "a grant's name is up to 64 letters, digits, '_', '.' and '-', and begins with a letter or digit");
        checkArgument(!Principal.isReserved(grant.getName()), "the name %s is reserved", grant.getName());
        checkArgument(
                grant.getRightsCount() > 0 && !grant.getRightsList().contains(AccessGrant.Right.UNRECOGNIZED),
                "a grant allows one or more of read, write and drop");
        checkArgument(
                grant.getLayersCount() > 0 && grant.getLayersCount() <= RequestLimits.MAX_LAYERS,
                "a grant has from 1 to %s layers",
                RequestLimits.MAX_LAYERS);
        checkArgument(
                grant.getLayersList().asByteStringList().stream()
                        .allMatch(layer -> !layer.isEmpty() && layer.size() <= ItemName.MAX_LAYER_BYTES),
                "a layer's name has from 1 to %s bytes",
                ItemName.MAX_LAYER_BYTES);
        GrantLimits limits = grant.getLimits();
        checkArgument(
                limits.getCpuMsPerS() >= 0 && limits.getWritesPerS() >= 0 && limits.getMaxRanges() >= 0,
                "a limit is from 1 to %s, or 0 for none",
                Integer.MAX_VALUE);
        checkArgument(
                !grant.getLayersList().contains(LayerNames.RESTORE),
                "the layer %s is for restores alone",
                LayerNames.RESTORE);
    }

    /** Whether nothing can be said of the token yet. */
    public boolean cannotJudge(String token) {
        return copy == null && token.startsWith(TOKEN_PREFIX);
    }

    /** Whom the token stands for, as of each time that it is asked. Null if it is no grant's now. */
    public @Nullable Supplier<Principal> bearerOf(String token) {
        ByteString digest = ByteString.copyFrom(digest(token));
        return find(digest).rights().isEmpty() ? null : () -> find(digest);
    }

    private Principal find(ByteString digest) {
        Copy now = copy;
        return now == null ? Principal.UNKNOWN : now.byDigest.getOrDefault(digest, Principal.REVOKED);
    }

    /** Of the table; null until it has one. */
    public @Nullable Long id() {
        Copy now = copy;
        return now == null ? null : now.table.getId();
    }

    public ControlRequest renewal() {
        Long id = id();
        AccessRequest.Builder request = AccessRequest.newBuilder();
        return ControlRequest.newBuilder()
                .setAccess(id == null ? request : request.setKnown(id))
                .build();
    }

    /** Takes the control range's answer to a {@link #renewal}, unless another table has overtaken it. */
    public void learn(ControlRequest renewal, AccessReply reply) {
        if (reply.hasTable() && renewal.equals(renewal())) {
            learn(reply.getTable());
        }
    }

    /** Empty until it has one. */
    public AccessTable table() {
        Copy now = copy;
        return now == null ? AccessTable.getDefaultInstance() : now.table;
    }

    /** Takes a newer table from any of these servers that has one, and gives this one up if they only know of one. The cluster must be at version 4. */
    public void compareWith(Collection<Server> servers, Calls calls, long timeoutNanos) {
        ControlRequest request = ControlRequest.newBuilder()
                .setAccess(AccessRequest.newBuilder().setNewerThan(table().getRevision()))
                .build();
        for (Server server : table().getGrantsCount() == 0 ? List.<Server>of() : servers) {
            calls.call(server.getAddress(), Message.newBuilder().setControl(request), timeoutNanos, reply -> {
                AccessReply other = reply.getControlReply().getAccess();
                if (other.hasTable() && other.getRevision() >= revision) {
                    learn(other.getTable());
                } else if (other.getRevision() > revision) {
                    revision = other.getRevision();
                    copy = null;
                }
            });
        }
    }

    /** The answer to that. */
    public AccessReply newerThan(long known) {
        AccessReply.Builder reply = AccessReply.newBuilder().setRevision(revision);
        return (table().getRevision() > known ? reply.setTable(table()) : reply).build();
    }

    public void learn(AccessTable table) {
        revision = table.getRevision();
        copy = new Copy(
                table,
                table.getGrantsList().stream().collect(toImmutableMap(AccessGrant::getDigest, Principal::of)),
                table.getGrantsList().stream()
                        .filter(AccessGrant::hasLimits)
                        .collect(toImmutableMap(AccessGrant::getName, this::meterFor)));
    }

    private GrantMeter meterFor(AccessGrant grant) {
        GrantMeter old = meterOf(grant.getName());
        return old != null && old.limits().equals(grant.getLimits())
                ? old
                : new GrantMeter(grant.getName(), grant.getLimits());
    }

    /** Null unless a grant of this name has limits. */
    public @Nullable GrantMeter meterOf(String name) {
        Copy now = copy;
        return now == null ? null : now.meters.get(name);
    }

    /** What the grants with limits that are in use here have spent since this was last asked. */
    public List<GrantUse> use(long nowNanos) {
        Copy now = copy;
        return now == null
                ? List.of()
                : now.meters.values().stream()
                        .map(meter -> meter.report(nowNanos))
                        .filter(Objects::nonNull)
                        .toList();
    }

    /** Takes the control range's answer to that. */
    public void settle(AccessReply reply, long nowNanos) {
        for (GrantUse share : reply.getSharesList()) {
            GrantMeter meter = meterOf(share.getName());
            if (meter != null) {
                meter.settle(share, nowNanos);
            }
        }
    }

    /**
     * Reports what the grants with limits have spent in this process, if a report is due. For the loop that renews.
     *
     * @param control sends a request to the control range's leader, and gives its answer or an empty one
     */
    public void report(Loop loop, BiConsumer<ControlRequest, Consumer<AccessReply>> control) {
        Copy now = copy;
        if (now == null || now.meters.isEmpty() || loop.nanos() < reportDueNanos) {
            return;
        }
        List<GrantUse> use = use(loop.nanos());
        if (use.isEmpty()) {
            return;
        }
        process = process != 0 ? process : loop.random().nextLong();
        long dueNanos = loop.nanos() + REPORT_NANOS;
        reportDueNanos = Long.MAX_VALUE;
        AccessRequest.Builder request =
                AccessRequest.newBuilder().addAllUse(use).setProcess(process);
        control.accept(ControlRequest.newBuilder().setAccess(request).build(), reply -> {
            settle(reply, loop.nanos());
            reportDueNanos = dueNanos;
        });
    }
}
