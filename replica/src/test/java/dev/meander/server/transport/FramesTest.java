package dev.meander.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.meander.raft.Message;
import dev.meander.server.base.ByteSink;
import dev.meander.wire.DiskProgress;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Members;
import dev.meander.wire.PeerBatch;
import dev.meander.wire.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FramesTest {
    private final SplittableRandom random = new SplittableRandom(1);

    /** It fills the messages by their descriptor, so it fails for a new field that the flat forms lack. */
    @Test
    void aFrameGivesBackEveryFieldOfAllItsPartsInOrder() {
        List<Object> written = new ArrayList<>();
        ByteSink frame = new ByteSink();
        for (int i = 0; i < 2000; i++) {
            RaftMessage message = message();
            Frames.write(Message.of(message), frame);
            List<Long> report = List.of(number(), number(), number(), number());
            Frames.writeApplied(report.get(0), report.get(1), report.get(2), report.get(3), frame);
            written.addAll(List.of(message, report, writeRecord(frame), writeCount(frame)));
        }

        List<Object> read = new ArrayList<>();
        Frames.read(
                PeerBatch.newBuilder()
                        .setFrame(ByteString.copyFrom(frame.take()))
                        .build(),
                new Frames.Reader() {
                    @Override
                    public void message(Message message) {
                        read.add(message.toWire());
                    }

                    @Override
                    public void applied(long range, long from, long term, long index) {
                        read.add(List.of(range, from, term, index));
                    }

                    @Override
                    public void record(boolean ground, long number, Message append, ByteString logged) {
                        read.add(List.of(ground, number, append.toWire(), logged));
                    }

                    @Override
                    public void count(boolean ground, Stream.Count count, long firstNumber, int records) {
                        read.add(List.of(ground, count, firstNumber, records));
                    }
                });

        assertThat(read).isEqualTo(written);
    }

    private List<Object> writeRecord(ByteSink frame) {
        RaftMessage.Builder append =
                message().toBuilder().setType(RaftMessage.Type.APPEND).clearEntries();
        LogEntry entry =
                entry().toBuilder().setTerm(append.getTerm()).clearMembers().build();
        append.addEntries(entry);
        ByteString logged = ByteString.copyFromUtf8("head").concat(entry.getCommand());
        boolean ground = random.nextBoolean();
        long number = random.nextLong();
        Frames.writeRecord(ground, number, Message.of(append.build()), logged, frame);
        return List.of(ground, number, append.build(), logged);
    }

    private List<Object> writeCount(ByteSink frame) {
        boolean ground = random.nextBoolean();
        Stream.Count count = List.of(Stream.Count.values()).get(random.nextInt(3));
        long first = random.nextLong();
        int records = random.nextInt(1, 1000);
        Frames.writeCount(ground, count, first, records, frame);
        return List.of(ground, count, first, records);
    }

    private RaftMessage message() {
        RaftMessage.Builder message = RaftMessage.newBuilder().setTypeValue(random.nextInt(1, 11));
        for (FieldDescriptor field : RaftMessage.getDescriptor().getFields()) {
            if (random.nextBoolean()) {
                switch (field.getJavaType()) {
                    case LONG -> message.setField(field, number());
                    case BOOLEAN -> message.setField(field, true);
                    default -> assertThat(field.getName()).isIn("type", "entries");
                }
            }
        }
        for (int left = random.nextInt(4); left > 0; left--) {
            message.addEntries(entry());
        }
        return message.build();
    }

    private LogEntry entry() {
        byte[] command = new byte[random.nextInt(3) * random.nextInt(200)];
        random.nextBytes(command);
        LogEntry.Builder entry = LogEntry.newBuilder().setTerm(number()).setCommand(ByteString.copyFrom(command));
        for (int left = random.nextInt(3); left > 0; left--) {
            entry.addHearsay(DiskProgress.newBuilder()
                    .setNode(number())
                    .setBoot(number())
                    .setSyncsAtBoot(number())
                    .setSyncs(number()));
        }
        return (random.nextInt(4) == 0 ? entry.setMembers(Members.newBuilder().addVoters(number())) : entry).build();
    }

    private long number() {
        return random.nextLong() >>> random.nextInt(Long.SIZE);
    }
}
