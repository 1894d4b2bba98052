package dev.meander.server.transport;

import com.google.protobuf.ByteString;
import dev.meander.raft.Message;
import dev.meander.server.base.ByteSink;
import dev.meander.server.base.Urgency;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The numbered records of homes, or of ground, that this server and one peer send each other, and the counts by which each says what has
 * become of them. The package {@code range.stream} has the rules.
 */
public final class Stream {
    /** What a count says of its records. Frames name these by their order. */
    public enum Count {
        SYNCED,
        APPLIED,
        /** The only one that is about the sender's own records. */
        OFFERED
    }

    /** One end's memory of a record. */
    public abstract static class Numbered {
        private long number;
        private long period;

        protected final long number() {
            return number;
        }

        /** The other end has counted it. That may come twice, or never. */
        protected abstract void counted(Count count);
    }

    /** Records by their numbers, until they are old or too many. */
    private static final class Ring {
        private static final int MIN_SLOTS = 8;
        private static final int MAX_SLOTS = 1 << 16;

        private @Nullable Numbered[] slots = new Numbered[MIN_SLOTS];

        void put(Numbered record) {
            while (slots[slot(record.number)] != null && get(record.number) == null && slots.length < MAX_SLOTS) {
                rebuild(2 * slots.length, 0);
            }
            slots[slot(record.number)] = record;
        }

        @Nullable
        Numbered get(long number) {
            Numbered record = slots[slot(number)];
            return record != null && record.number == number ? record : null;
        }

        void forgetBefore(long period) {
            int kept = 0;
            for (Numbered record : slots) {
                kept += record != null && record.period >= period ? 1 : 0;
            }
            rebuild(Math.clamp(4L * Integer.highestOneBit(kept), MIN_SLOTS, slots.length), period);
        }

        private void rebuild(int size, long firstPeriod) {
            @Nullable Numbered[] old = slots;
            slots = new Numbered[size];
            for (Numbered record : old) {
                if (record != null && record.period >= firstPeriod) {
                    slots[slot(record.number)] = record;
                }
            }
        }

        private int slot(long number) {
            return (int) number & (slots.length - 1);
        }
    }

    /** A count that may still grow. */
    private final class OpenCount {
        private final Count count;
        private long first;
        private int records;

        OpenCount(Count count) {
            this.count = count;
        }

        void add(long number) {
            if (number != first + records) {
                write();
                first = number;
            }
            records++;
        }

        void write() {
            if (records > 0) {
                Frames.writeCount(ground, count, first, records, frame);
                first += records;
                records = 0;
            }
        }
    }

    private final boolean ground;
    private final ByteSink frame;
    private final Consumer<Urgency> due;
    private final Ring sent = new Ring();
    private final Ring received = new Ring();
    private final OpenCount synced = new OpenCount(Count.SYNCED);
    private final OpenCount applied = new OpenCount(Count.APPLIED);
    private final OpenCount offered = new OpenCount(Count.OFFERED);
    private long nextNumber;
    private long period;

    /** {@code due} is told when the frame must leave. */
    public Stream(boolean ground, RandomGenerator random, ByteSink frame, Consumer<Urgency> due) {
        this.ground = ground;
        this.nextNumber = random.nextLong();
        this.frame = frame;
        this.due = due;
    }

    /** Gives the record its number. {@code logged} is the append's one entry as the log has it. */
    public void send(Numbered record, Message append, ByteString logged, Urgency urgency) {
        put(record, nextNumber++, sent);
        Frames.writeRecord(ground, record.number, append, logged, frame);
        due.accept(urgency);
    }

    /** Remembers a record of the peer's, which it may yet offer. */
    public void keep(Numbered record, long number) {
        put(record, number, received);
    }

    private void put(Numbered record, long number, Ring ring) {
        record.number = number;
        record.period = period;
        ring.put(record);
    }

    /** Tells the peer this of one record. */
    public void count(Count count, long number, Urgency urgency) {
        (count == Count.SYNCED ? synced : count == Count.APPLIED ? applied : offered).add(number);
        due.accept(urgency);
    }

    /** Takes a count of the peer's. */
    public void take(Count count, long firstNumber, int records) {
        Ring ring = count == Count.OFFERED ? received : sent;
        for (int i = 0; i < records; i++) {
            Numbered record = ring.get(firstNumber + i);
            if (record != null) {
                record.counted(count);
            }
        }
    }

    /** Just before the frame leaves. */
    public void writeCounts() {
        synced.write();
        applied.write();
        offered.write();
    }

    /** Forgets the records from before the last call. A count for them is then as good as lost. */
    public void forgetOld() {
        sent.forgetBefore(period);
        received.forgetBefore(period);
        period++;
    }
}
