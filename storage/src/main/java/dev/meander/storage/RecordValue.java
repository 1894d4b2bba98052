package dev.meander.storage;

import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.OutputStream;

/** The bytes of a record. They need not lie in one array, so a large record can share them with the server's state. */
sealed interface RecordValue {
    int size();

    void writeTo(OutputStream out) throws IOException;

    byte[] toArray();

    @SuppressWarnings("ArrayRecordComponent")
    record OfArray(byte[] toArray) implements RecordValue {
        @Override
        public int size() {
            return toArray.length;
        }

        @Override
        public void writeTo(OutputStream out) throws IOException {
            out.write(toArray);
        }
    }

    record OfMessage(MessageLite message) implements RecordValue {
        @Override
        public int size() {
            return message.getSerializedSize();
        }

        @Override
        public void writeTo(OutputStream out) throws IOException {
            message.writeTo(out);
        }

        @Override
        public byte[] toArray() {
            return message.toByteArray();
        }
    }
}
