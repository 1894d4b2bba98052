package dev.meander.raft;

import com.google.protobuf.ByteString;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One entry of a log, in memory. {@link LogEntry} is its saved form, and says what its parts mean. */
public final class Entry {
    /** About what its term takes on the disk, and each piece of hearsay in a message. */
    private static final int TERM_BYTES = 4;

    private static final int HEARSAY_BYTES = 28;

    public final long term;
    public final ByteString command;
    public final @Nullable Members members;
    public final List<DiskProgress> hearsay;
    private @Nullable LogEntry saved;

    public Entry(long term, ByteString command, @Nullable Members members, List<DiskProgress> hearsay) {
        this.term = term;
        this.command = command;
        this.members = members;
        this.hearsay = hearsay;
    }

    /** It copies the command, which would otherwise keep in memory all that came in the same frame. */
    public static Entry of(LogEntry saved) {
        return new Entry(
                saved.getTerm(),
                ByteString.copyFrom(saved.getCommand().asReadOnlyByteBuffer()),
                saved.hasMembers() ? saved.getMembers() : null,
                saved.getHearsayList());
    }

    /** Always the same object, by which a checkpoint knows what it has written before. */
    public LogEntry toWire() {
        if (saved == null) {
            LogEntry.Builder entry =
                    LogEntry.newBuilder().setTerm(term).setCommand(command).addAllHearsay(hearsay);
            saved = (members == null ? entry : entry.setMembers(members)).build();
        }
        return saved;
    }

    int bytes() {
        return TERM_BYTES
                + command.size()
                + (members == null ? 0 : members.getSerializedSize())
                + HEARSAY_BYTES * hearsay.size();
    }
}
