package dev.meander.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.Write;
import java.util.ArrayList;
import java.util.List;

/** The writes of a home's entry: {@link WriteRecord}s back to back or, up to cluster version 4, {@link Write}s. */
public final class WriteRecords {
    private WriteRecords() {}

    /**
     * They share the entry's bytes.
     *
     * @throws IllegalArgumentException if one cannot be read
     */
    public static List<WriteRecord> of(HomeBatch batch) {
        List<WriteRecord> writes = new ArrayList<>();
        for (int i = 0; i < batch.getWritesCount(); i++) {
            Write write = batch.getWrites(i);
            long inspected = batch.getInspectedCount() == 0 ? 0 : batch.getInspected(i);
            writes.add(WriteRecord.of(
                    write, ItemName.of(write.getName()), batch.getCells(i), inspected, write.getBegan()));
        }
        Backing records = Backing.of(batch.getRecords());
        for (int at = records.from(); at < records.to(); ) {
            WriteRecord write = WriteRecord.at(records.array(), at, records.to());
            writes.add(write);
            at = write.change().end();
        }
        return writes;
    }

    public static ByteString join(List<WriteRecord> writes) {
        int size = 0;
        for (int i = 0; i < writes.size(); i++) {
            size += writes.get(i).size();
        }
        byte[] records = new byte[size];
        for (int i = 0, at = 0; i < writes.size(); at += writes.get(i++).size()) {
            writes.get(i).copyTo(records, at);
        }
        return UnsafeByteOperations.unsafeWrap(records);
    }
}
