package dev.meander.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.raft.Message;
import dev.meander.server.base.ByteSink;
import dev.meander.server.base.Urgency;
import dev.meander.wire.PeerBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StreamCountsTest implements Frames.Reader {
    private final ByteSink frame = new ByteSink();
    private final Stream stream = new Stream(true, new SplittableRandom(1), frame, _ -> {});
    private final List<Long> counted = new ArrayList<>();
    private final List<String> counts = new ArrayList<>();

    @Test
    void recordsInARowShareOneCountAndAGapBeginsAnother() {
        LongStream.of(5, 6, 7, 9, 10).forEach(number -> stream.count(Stream.Count.SYNCED, number, Urgency.ROUND));
        stream.count(Stream.Count.APPLIED, 6, Urgency.ROUND);
        stream.writeCounts();
        stream.writeCounts();

        Frames.read(
                PeerBatch.newBuilder()
                        .setFrame(ByteString.copyFrom(frame.take()))
                        .build(),
                this);

        assertThat(counts).containsExactly("SYNCED 5+3", "SYNCED 9+2", "APPLIED 6+1");
    }

    @Test
    void everyRecordIsFoundUntilItIsOld() {
        keep(0, 5000);
        stream.forgetOld();

        stream.take(Stream.Count.OFFERED, 0, 5000);

        assertThat(counted).isEqualTo(LongStream.range(0, 5000).boxed().toList());
    }

    @Test
    void aLateCountOfAForgottenRecordCoversNoOther() {
        keep(0, 8);
        stream.forgetOld();
        stream.forgetOld();
        keep(8, 16);

        stream.take(Stream.Count.OFFERED, 0, 8);

        assertThat(counted).isEmpty();
    }

    private void keep(long from, long to) {
        LongStream.range(from, to)
                .forEach(number -> stream.keep(
                        new Stream.Numbered() {
                            @Override
                            protected void counted(Stream.Count count) {
                                counted.add(number);
                            }
                        },
                        number));
    }

    @Override
    public void count(boolean ground, Stream.Count count, long firstNumber, int records) {
        counts.add(count + " " + firstNumber + "+" + records);
    }

    @Override
    public void message(Message message) {}

    @Override
    public void applied(long range, long from, long term, long index) {}

    @Override
    public void record(boolean ground, long number, Message append, ByteString logged) {}
}
