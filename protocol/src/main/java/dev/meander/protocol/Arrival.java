package dev.meander.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.meander.wire.Message;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A message that an accepted link has read but not parsed, with what a server needs in order to queue or refuse it.
 *
 * @param namesVersion whether it has a cluster version, as only a server's does
 * @param parser gives null for a message that it has refused
 */
public record Arrival(
        Message.BodyCase body,
        long call,
        int timeoutMillis,
        String grant,
        boolean namesVersion,
        int bytes,
        Supplier<@Nullable Message> parser) {
    /** Reads the outermost fields only, and skips the body. It leaves any damage for the parser to find. */
    public static Arrival peek(byte[] payload, Supplier<@Nullable Message> parser) {
        Message.BodyCase body = Message.BodyCase.BODY_NOT_SET;
        long call = 0;
        int timeoutMillis = 0;
        String grant = "";
        boolean namesVersion = false;
        try {
            CodedInputStream in = CodedInputStream.newInstance(payload);
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                int field = WireFormat.getTagFieldNumber(tag);
                boolean number = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT;
                boolean nested = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
                if (number && field == Message.CALL_FIELD_NUMBER) {
                    call = in.readUInt64();
                } else if (number && field == Message.TIMEOUT_MS_FIELD_NUMBER) {
                    timeoutMillis = in.readUInt32();
                } else if (nested && field == Message.GRANT_FIELD_NUMBER) {
                    grant = in.readString();
                } else {
                    namesVersion |= field == Message.VERSION_FIELD_NUMBER;
                    // The parser passes over a field of the wrong type, so that must not hide the real body.
                    Message.BodyCase named = Message.BodyCase.forNumber(field);
                    body = named != null && (named == Message.BodyCase.CANCEL ? number : nested) ? named : body;
                    in.skipField(tag);
                }
            }
        } catch (IOException damaged) {
            body = Message.BodyCase.BODY_NOT_SET;
        }
        return new Arrival(body, call, timeoutMillis, grant, namesVersion, payload.length, parser);
    }

    /** For a link that carries no bytes. */
    public static Arrival of(Message message, int bytes) {
        return new Arrival(
                message.getBodyCase(),
                message.getCall(),
                message.getTimeoutMs(),
                message.getGrant(),
                message.getVersion() != 0,
                bytes,
                () -> message);
    }
}
