package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.meander.wire.HomeBatch;
import dev.meander.wire.Patch;
import dev.meander.wire.Write;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WriteRecordTest {
    private static final ItemName NAME = ItemName.of("bikes".getBytes(UTF_8), "b1".getBytes(UTF_8));

    /** The name is given apart, and the rest is for the home's leader alone. */
    private static final Set<String> UNLOGGED = Set.of("name", "waited_micros", "key", "inside", "outside");

    @Test
    void everyFieldOfAWriteReachesTheLog() {
        for (FieldDescriptor field : Write.getDescriptor().getFields()) {
            Object value = switch (field.getJavaType()) {
                case STRING -> List.of("x");
                case BOOLEAN -> true;
                case INT -> 1;
                case LONG -> 1L;
                case DOUBLE -> 1.0;
                case BYTE_STRING -> ByteString.copyFromUtf8("x");
                default -> Patch.getDefaultInstance();
            };
            boolean logged = !bytesOf(Write.newBuilder().setField(field, value)).equals(bytesOf(Write.newBuilder()));
            assertThat(logged).as(field.getName()).isEqualTo(!UNLOGGED.contains(field.getName()));
        }
    }

    @Test
    void eachTermIsFoundWhicheverOthersAreThere() {
        for (int present = 0; present < 1 << 13; present++) {
            long[] numbers = new long[13];
            for (int i = 0; i < numbers.length; i++) {
                numbers[i] = (present >> i & 1) * (100L + i);
            }
            Write write = Write.newBuilder()
                    .setClient(numbers[0])
                    .setStamp(numbers[1])
                    .setIfVersion(numbers[2])
                    .setFolded((int) numbers[3])
                    .setTtlMs(numbers[4])
                    .setRestore(numbers[5])
                    .setStampedAt(numbers[6])
                    .setCaller(numbers[8])
                    .setFence(numbers[9])
                    .setBegan(numbers[10])
                    .setFieldsAfter(ByteString.copyFrom(new byte[(int) numbers[11]]))
                    .setKeyDigest(ByteString.copyFrom(new byte[(int) numbers[12]]))
                    .setValue(ByteString.copyFromUtf8("red"))
                    .build();
            WriteRecord sent = WriteRecord.of(write, NAME, 5, numbers[7], write.getBegan());

            WriteRecord read = read(WriteRecords.join(List.of(sent, sent))).get(1);

            assertThat(new long[] {
                        read.client(),
                        read.stamp(),
                        read.ifVersion(),
                        read.folded(),
                        read.ttlMillis(),
                        read.restore(),
                        read.stampedAt(),
                        read.inspected(),
                        read.caller(),
                        read.fence(),
                        read.began(),
                        read.fieldsAfter().size(),
                        read.keyDigest().size()
                    })
                    .isEqualTo(numbers);
            assertThat(read.change().toWire()).isEqualTo(sent.change().toWire());
        }
    }

    @Test
    void aRecordThatIsCutShortOrOfALaterReleaseIsRefused() {
        ByteString whole = bytesOf(Write.newBuilder().setClient(1));
        for (int size = 1; size < whole.size(); size++) {
            ByteString cut = whole.substring(0, size);
            assertThatIllegalArgumentException().isThrownBy(() -> read(cut));
        }
        byte[] later = whole.toByteArray();
        later[7] = 0x40;
        assertThatIllegalArgumentException().isThrownBy(() -> read(ByteString.copyFrom(later)));
    }

    private static ByteString bytesOf(Write.Builder write) {
        return WriteRecords.join(List.of(WriteRecord.of(write.build(), NAME, 5, 0, write.getBegan())));
    }

    private static List<WriteRecord> read(ByteString records) {
        return WriteRecords.of(HomeBatch.newBuilder().setRecords(records).build());
    }
}
