package dev.meander.client;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.meander.protocol.AccessGrants;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessReply;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.GrantLimits;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Makes, limits and revokes tokens that are good only for some layers. Its calls block, and need admin credentials. */
public final class Grants {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Gateways do not report their table, so they are given the time for several renewals. */
    private static final Duration SETTLING = AccessGrants.GATEWAY_RENEWAL.multipliedBy(4);

    private final MeanderClient client;

    public Grants(MeanderClient client) {
        this.client = client;
    }

    /** With those that have ended. */
    public List<AccessGrant> list() {
        return AccessGrants.all(read().getTable());
    }

    /** Those that allow nothing until they are renewed. A wrong clock may have ended one before its time. */
    public List<AccessGrant> ended() {
        return read().getTable().getEndedList();
    }

    /** Gives the new token, which nobody else has, once every server that is up knows it. A name that is taken is a {@code CONFLICT}. */
    public String grant(String name, Collection<String> layers, Collection<AccessGrant.Right> rights) {
        return grant(name, layers, rights, Duration.ZERO);
    }

    /** Likewise, for a grant that ends after this time unless it is {@linkplain #renew renewed}. Zero is for no end. */
    public String grant(String name, Collection<String> layers, Collection<AccessGrant.Right> rights, Duration term) {
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        String token = AccessGrants.TOKEN_PREFIX + HexFormat.of().formatHex(secret);
        AccessGrant grant = validFor(AccessGrant.newBuilder(), term)
                .setName(name)
                .setDigest(ByteString.copyFrom(AccessGrants.digest(token)))
                .addAllLayers(new TreeSet<>(layers))
                .addAllRights(new TreeSet<>(rights))
                .build();
        AccessTable table = read().getTable();
        while (find(table, name).isEmpty()) {
            table = replace(table, table.toBuilder().addGrants(grant));
        }
        if (withTokenOf(grant, table).isEmpty()) {
            throw new MeanderException(ErrorCode.CONFLICT, "there is a grant named " + name + "; revoke it first");
        }
        awaitServers();
        return token;
    }

    /**
     * Starts a grant's time anew, also if it has ended. Its token stays the same.
     *
     * @param term null for the one that it has; zero for no end
     */
    public AccessGrant renew(String name, @Nullable Duration term) {
        AccessTable table = read().getTable();
        AccessGrant old = require(table, name);
        AccessGrant times = validFor(AccessGrant.newBuilder(), term == null ? Duration.ofSeconds(old.getTermS()) : term)
                .build();
        while (true) {
            AccessGrant current = withTokenOf(old, table).orElseThrow(() -> notFound(name));
            AccessGrant renewed = current.toBuilder()
                    .setTermS(times.getTermS())
                    .setEndsS(times.getEndsS())
                    .build();
            if (renewed.equals(current)) {
                awaitServers();
                return renewed;
            }
            table = replace(table, without(current, table).addGrants(renewed));
        }
    }

    /**
     * Returns once every server that is up refuses the token. Gives the names of the others: within a minute they and all
     * gateways refuse it too, or serve nothing. If those servers are enough to go on by themselves, the grant is revoked all the
     * same, but the call is {@code UNAVAILABLE}.
     */
    public List<String> revoke(String name) {
        AccessTable table = read().getTable();
        AccessGrant grant = require(table, name);
        while (withTokenOf(grant, table).isPresent()) {
            table = replace(table, without(grant, table));
        }
        AccessReply reply = awaitServers();
        if (reply.getOthersMayServe()) {
            throw new MeanderException(
                    ErrorCode.UNAVAILABLE,
                    "the grant is revoked, but too many servers have not heard of it: "
                            + String.join(", ", reply.getSilentList())
                            + ". If they are running, they honour the token until they are back in touch");
        }
        return reply.getSilentList();
    }

    /**
     * Changes a grant's limits, each of which is for the whole cluster, or 0 for none. Gives them once every server that is up knows them.
     *
     * @param change is given the present ones, until it leaves them as they are
     */
    public GrantLimits limit(String name, Consumer<GrantLimits.Builder> change) {
        AccessTable table = read().getTable();
        while (true) {
            AccessGrant grant = require(table, name);
            GrantLimits.Builder limits = grant.getLimits().toBuilder();
            change.accept(limits);
            if (limits.build().equals(grant.getLimits())) {
                awaitServers();
                return grant.getLimits();
            }
            AccessGrant.Builder changed = limits.build().equals(GrantLimits.getDefaultInstance())
                    ? grant.toBuilder().clearLimits()
                    : grant.toBuilder().setLimits(limits);
            AccessTable.Builder next = without(grant, table);
            table = replace(
                    table, table.getEndedList().contains(grant) ? next.addEnded(changed) : next.addGrants(changed));
        }
    }

    private static Optional<AccessGrant> find(AccessTable table, String name) {
        return AccessGrants.all(table).stream()
                .filter(grant -> grant.getName().equals(name))
                .findAny();
    }

    private static AccessGrant require(AccessTable table, String name) {
        return find(table, name).orElseThrow(() -> notFound(name));
    }

    private static MeanderException notFound(String name) {
        return new MeanderException(ErrorCode.NOT_FOUND, "no grant is named " + name);
    }

    /** The same grant, which may have ended or been renewed meanwhile. */
    private static Optional<AccessGrant> withTokenOf(AccessGrant grant, AccessTable table) {
        return find(table, grant.getName()).filter(found -> found.getDigest().equals(grant.getDigest()));
    }

    private static AccessTable.Builder without(AccessGrant grant, AccessTable table) {
        Predicate<AccessGrant> other = each -> !each.getDigest().equals(grant.getDigest());
        return table.toBuilder()
                .clearGrants()
                .addAllGrants(table.getGrantsList().stream().filter(other).toList())
                .clearEnded()
                .addAllEnded(table.getEndedList().stream().filter(other).toList());
    }

    private static AccessGrant.Builder validFor(AccessGrant.Builder grant, Duration term) {
        if (!term.isZero() && term.toSeconds() < 1) {
            throw new MeanderException(ErrorCode.INVALID, "a grant is valid for at least a second");
        }
        return grant.setTermS(term.toSeconds())
                .setEndsS(term.isZero() ? 0 : Instant.now().plus(term).getEpochSecond());
    }

    /** Gives the table afterwards, which is another's if that came first. */
    private AccessTable replace(AccessTable old, AccessTable.Builder next) {
        next.setReplaces(old.getId()).setId(RANDOM.nextLong() | 1);
        return call(AccessRequest.newBuilder().setReplacement(next)).getTable();
    }

    private AccessReply awaitServers() {
        AccessReply reply;
        do {
            Uninterruptibles.sleepUninterruptibly(SETTLING);
            reply = read();
        } while (reply.getBehindCount() > 0);
        return reply;
    }

    private AccessReply read() {
        return call(AccessRequest.newBuilder());
    }

    private AccessReply call(AccessRequest.Builder request) {
        return client.control(ControlRequest.newBuilder().setAccess(request).build())
                .getAccess();
    }
}
