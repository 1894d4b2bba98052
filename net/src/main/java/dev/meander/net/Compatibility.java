package dev.meander.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.net.FrameReader.BadFrameException;
import dev.meander.protocol.Protocol;
import dev.meander.protocol.UnknownFields;
import dev.meander.protocol.Versions;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Greeting;
import dev.meander.wire.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How a listener treats callers of other releases: which it welcomes, and which of their requests it takes. */
final class Compatibility {
    private static final UnknownFields<Message> MESSAGES = new UnknownFields<>(Message.parser());

    private Compatibility() {}

    static Greeting.Builder offer(Protocol protocol) {
        return Greeting.newBuilder()
                .setServers(protocol == Protocol.SERVERS)
                .setOldest(protocol.versions.oldest())
                .setNewest(protocol.versions.newest());
    }

    static Protocol protocolOf(Greeting greeting) {
        return greeting.getServers() ? Protocol.SERVERS : Protocol.CLIENT;
    }

    static int agree(Greeting greeting) throws BadFrameException {
        Protocol protocol = protocolOf(greeting);
        Versions offered = new Versions(greeting.getOldest(), greeting.getNewest());
        int version = protocol.versions.agreeWith(offered);
        if (version == 0) {
            throw new BadFrameException(
                    Failure.Code.INVALID,
                    "the caller has " + offered + " of " + protocol.label + ", and this server, Meander "
                            + Protocol.RELEASE + ", has " + protocol.versions + "; upgrade the "
                            + (offered.newest() < protocol.versions.oldest() ? "caller" : "server"));
        }
        return version;
    }

    /** Null for a request that needs something unknown here, whose refusal {@code reply} is then given. */
    static @Nullable Message request(Protocol protocol, byte[] payload, Consumer<Message> reply)
            throws BadFrameException {
        ByteString bytes = UnsafeByteOperations.unsafeWrap(payload);
        try {
            Message request = MESSAGES.parseWithout(bytes);
            String unknown = mustBeUnderstood(protocol, request) ? MESSAGES.dropped(request, bytes) : null;
            if (unknown == null) {
                return request;
            }
            String why = "the request needs a feature that this server, Meander " + Protocol.RELEASE + ", lacks ("
                    + unknown + "); upgrade the servers before their clients";
            reply.accept(Wire.failed(Failure.Code.INVALID, why)
                    .setCall(request.getCall())
                    .build());
            return null;
        } catch (InvalidProtocolBufferException e) {
            throw FrameReader.unreadable(e);
        }
    }

    /**
     * A server's own messages hold nothing that matters beyond the cluster version. But servers pass on clients' writes
     * and reads, and the coordinator of a recovery may be of any release.
     */
    private static boolean mustBeUnderstood(Protocol protocol, Message request) {
        return protocol == Protocol.CLIENT
                || request.hasWrite()
                || request.hasInsert()
                || request.hasLocate()
                || request.hasQuery()
                || request.hasFetch()
                || request.hasScan()
                || request.hasRecovery();
    }
}
