package dev.meander.client;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.meander.protocol.AccessGrants;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessReply;
import dev.meander.wire.AccessRequest;
import dev.meander.wire.AccessTable;
import dev.meander.wire.ControlRequest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** Makes and revokes tokens that are good only for some layers. Its calls block, and need admin credentials. */
public final class Grants {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Gateways do not report their table, so they are given the time for several renewals. */
    private static final Duration SETTLING = AccessGrants.GATEWAY_RENEWAL.multipliedBy(4);

    private final MeanderClient client;

    public Grants(MeanderClient client) {
        this.client = client;
    }

    public List<AccessGrant> list() {
        return read().getTable().getGrantsList();
    }

    /** Gives the new token, which nobody else has, once every server that is up knows it. A name that is taken is a {@code CONFLICT}. */
    public String grant(String name, Collection<String> layers, Collection<AccessGrant.Right> rights) {
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        String token = AccessGrants.TOKEN_PREFIX + HexFormat.of().formatHex(secret);
        AccessGrant grant = AccessGrant.newBuilder()
                .setName(name)
                .setDigest(ByteString.copyFrom(AccessGrants.digest(token)))
                .addAllLayers(new TreeSet<>(layers))
                .addAllRights(new TreeSet<>(rights))
                .build();
        AccessTable table = read().getTable();
        while (find(table, name).isEmpty()) {
            table = replace(table, table.toBuilder().addGrants(grant));
        }
        if (!table.getGrantsList().contains(grant)) {
            throw new MeanderException(ErrorCode.CONFLICT, "there is a grant named " + name + "; revoke it first");
        }
        awaitServers();
        return token;
    }

    /**
     * Returns once every server that is up refuses the token. Gives the names of the others: within a minute they and all
     * gateways refuse it too, or serve nothing. If those servers are enough to go on by themselves, the grant is revoked all the
     * same, but the call is {@code UNAVAILABLE}.
     */
    public List<String> revoke(String name) {
        AccessTable table = read().getTable();
        AccessGrant grant = find(table, name)
                .orElseThrow(() -> new MeanderException(ErrorCode.NOT_FOUND, "no grant is named " + name));
        while (table.getGrantsList().contains(grant)) {
            table = replace(
                    table, table.toBuilder().removeGrants(table.getGrantsList().indexOf(grant)));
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

    private static Optional<AccessGrant> find(AccessTable table, String name) {
        return table.getGrantsList().stream()
                .filter(grant -> grant.getName().equals(name))
                .findAny();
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
