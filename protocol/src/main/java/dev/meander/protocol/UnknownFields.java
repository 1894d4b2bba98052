package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields that a later release has added to a message, at any depth. Protocol Buffers pass over them, and what
 * is left may mean something else: a search without its filter, or a log entry that does nothing.
 */
public final class UnknownFields<T extends Message> {
    private final Parser<T> keeping;
    private final Parser<T> dropping;

    public UnknownFields(Parser<T> parser) {
        keeping = parser;
        dropping = DiscardUnknownFieldsParser.wrap(parser);
    }

    /** Copies nothing: the message's bytes fields share the input, so keeping one of them keeps all of it. */
    public T parseWithout(ByteString bytes) throws InvalidProtocolBufferException {
        CodedInputStream in = bytes.newCodedInput();
        in.enableAliasing(true);
        return dropping.parseFrom(in);
    }

    /**
     * Names a field that {@link #parseWithout} has dropped, or is null. A message that is as long as its input has lost
     * nothing, so the usual one costs no reflection.
     */
    public @Nullable String dropped(T parsed, ByteString bytes) throws InvalidProtocolBufferException {
        return parsed.getSerializedSize() == bytes.size() ? null : first(keeping.parseFrom(bytes));
    }

    private static @Nullable String first(Message message) {
        for (int number : message.getUnknownFields().asMap().keySet()) {
            return "field " + number + " of " + message.getDescriptorForType().getName();
        }
        for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
            for (Object value : field.getValue() instanceof List<?> list ? list : List.of(field.getValue())) {
                String found = value instanceof Message nested ? first(nested) : null;
                if (found != null) {
                    return found;
                }
            }
        }
        return null;
    }
}
