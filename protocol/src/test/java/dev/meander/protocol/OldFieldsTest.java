package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.wire.FetchReply;
import dev.meander.wire.Fetched;
import dev.meander.wire.LayerRows;
import dev.meander.wire.LocateReply;
import dev.meander.wire.Message;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.ScanReply;
import dev.meander.wire.WireItem;
import dev.meander.wire.Write;
import dev.meander.wire.WriteRequest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OldFieldsTest {
    private static final Link OLD = new VersionedLink(Protocol.SINCE_0_5 - 1);
    private static final Link NEW = new VersionedLink(Protocol.SINCE_0_5);
    private static final long LARGE = 9007199254740993L;

    /** The entry that 0.4.0 makes of a large number. */
    static byte[] asDouble(String name, double number) {
        byte[] entry = Attributes.of(Map.of(name, 0.5), false);
        ByteBuffer.wrap(entry).order(ByteOrder.LITTLE_ENDIAN).putDouble(entry.length - Double.BYTES, number);
        return entry;
    }

    @Test
    void anOldServerGetsAWiderSearchAndAStricterWrite() {
        ByteString where =
                Filter.ALL.and("a>30").and("b=007").and("c=true").and("d!=1").toWire();
        ByteString old = Filter.ALL
                .and("a", ">", 30)
                .and("b", "=", "007")
                .and("c", "=", true)
                .and("d", "!=", "1")
                .and("d", "!=", 1)
                .toWire();
        assertThat(OldFields.request(OLD, query(where)))
                .isEqualTo(query(Filter.ALL.and("d!=1").toWire()));
        assertThat(OldFields.request(OLD, write(where))).isEqualTo(write(old));
        assertThat(OldFields.request(NEW, query(where))).isEqualTo(query(where));
    }

    @Test
    void longsWaitForTheUpgradeAndRoundedNumbersEndWithIt() {
        ByteString exact = ByteString.copyFrom(Attributes.of(Map.of("n", LARGE), false));
        ByteString rounded = ByteString.copyFrom(asDouble("n", (double) LARGE));
        ByteString equals = ByteString.copyFrom(new byte[1]);
        for (Write write : List.of(
                Write.newBuilder().setAttributes(exact).build(),
                Write.newBuilder().setWhere(equals.concat(exact)).build())) {
            assertThat(OldFields.whyRefused(write, Protocol.SINCE_0_5 - 1)).contains("meander upgrade");
            assertThat(OldFields.whyRefused(write, Protocol.SINCE_0_5)).isNull();
        }
        for (Write write : List.of(
                Write.newBuilder().setAttributes(rounded).build(),
                Write.newBuilder().setWhere(equals.concat(rounded)).build())) {
            assertThat(OldFields.whyRefused(write, Protocol.SINCE_0_5 - 1)).isNull();
            assertThat(OldFields.whyRefused(write, Protocol.SINCE_0_5)).contains("client or gateway");
        }
        assertThat(OldFields.mayBeRounded(equals.concat(rounded))).isTrue();
        assertThat(OldFields.mayBeRounded(equals.concat(exact))).isFalse();
    }

    @Test
    void noReplyTakesALongToAnOldClient() {
        assertThat(replies(LARGE)).allMatch(reply -> OldFields.wouldMisread(OLD, reply));
        assertThat(replies(LARGE)).noneMatch(reply -> OldFields.wouldMisread(NEW, reply));
        assertThat(replies(1e300)).noneMatch(reply -> OldFields.wouldMisread(OLD, reply));
    }

    /** Each kind of reply that holds items, with the number in its last item. */
    private static List<Message.Builder> replies(Number number) {
        ItemName name = ItemName.of("bikes".getBytes(UTF_8), "b1".getBytes(UTF_8));
        ByteString attributes = ByteString.copyFrom(Attributes.of(Map.of("a", "x", "n", number), false));
        byte[] plain = Rows.of(name, 1, 2, 3, ByteString.copyFromUtf8("value"));
        byte[] row = Rows.of(name, 4, 5, 6, ByteString.EMPTY, attributes);
        RowPage page = new RowPage(1024);
        page.add(name.bytes(), plain);
        page.add(name.bytes(), row);
        ByteString packs = ByteString.copyFrom(Packer.pack(List.of(plain)))
                .concat(ByteString.copyFrom(Packer.pack(List.of(plain, row))));
        WireItem item = WireItem.newBuilder().setAttributes(attributes).build();
        return List.of(
                Message.newBuilder()
                        .setQueryReply(QueryReply.newBuilder()
                                .addLayers(LayerRows.newBuilder().setPacks(packs))),
                Message.newBuilder().setScanReply(ScanReply.newBuilder().setRows(page.toWire())),
                Message.newBuilder()
                        .setFetchReply(FetchReply.newBuilder()
                                .addResults(Fetched.newBuilder().setItem(item))),
                Message.newBuilder()
                        .setFetchReply(FetchReply.newBuilder()
                                .addResults(Fetched.newBuilder().setDeparted(item))),
                Message.newBuilder().setLocateReply(LocateReply.newBuilder().addArriving(item)));
    }

    private static Message query(ByteString where) {
        return Message.newBuilder()
                .setQuery(QueryRequest.newBuilder().setWhere(where))
                .build();
    }

    private static Message write(ByteString where) {
        return Message.newBuilder()
                .setWrite(WriteRequest.newBuilder().addWrites(Write.newBuilder().setWhere(where)))
                .build();
    }

    private record VersionedLink(int version) implements Link {
        @Override
        public void send(Message message) {}

        @Override
        public boolean writable() {
            return true;
        }

        @Override
        public Access access() {
            return Access.WRITE;
        }

        @Override
        public void close() {}
    }
}
