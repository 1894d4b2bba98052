package dev.meander.net;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.meander.net.FrameReader.BadFrameException;
import dev.meander.wire.Failure;
import dev.meander.wire.Message;
import java.io.IOException;

/**
 * Counts the objects that decoding a request would make, without making them. An empty submessage is two bytes on the
 * wire and up to a hundred in memory, so one full frame could take most of a heap.
 */
final class PartCount {
    /** The most in any real request is a layout's sample of 200,000 keys. */
    static final int MAX_PARTS = 250_000;

    private static final int MIN_PART_BYTES = 2;

    private final CodedInputStream in;
    private int parts;

    private PartCount(byte[] payload) {
        in = CodedInputStream.newInstance(payload);
    }

    static void check(byte[] payload) throws BadFrameException {
        if (payload.length > MIN_PART_BYTES * MAX_PARTS) {
            try {
                new PartCount(payload).count(Message.getDescriptor());
            } catch (IOException e) {
                throw FrameReader.unreadable(e);
            }
        }
    }

    /** No message type contains itself, so the depth is small. */
    private void count(Descriptor type) throws IOException, BadFrameException {
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            boolean known = field != null && field.getLiteType().getWireType() == wireType;
            boolean nested = field != null && known && field.getType() == FieldDescriptor.Type.MESSAGE;
            if (wireType == WireFormat.WIRETYPE_START_GROUP || wireType == WireFormat.WIRETYPE_END_GROUP) {
                throw new IOException("it holds a group");
            }
            if ((field == null || !known || nested || field.isRepeated()) && ++parts > MAX_PARTS) {
                throw new BadFrameException(Failure.Code.TOO_LARGE, "a request holds at most " + MAX_PARTS + " parts");
            }
            if (field != null && nested) {
                int outer = in.pushLimit(in.readRawVarint32());
                count(field.getMessageType());
                in.popLimit(outer);
            } else {
                in.skipField(tag);
            }
        }
    }
}
