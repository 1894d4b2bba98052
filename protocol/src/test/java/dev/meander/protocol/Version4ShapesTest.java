package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.wire.Message;
import dev.meander.wire.WireItem;
import java.util.Map;
import org.junit.jupiter.api.Test;

class Version4ShapesTest {
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");
    private static final ByteString OUTLINE = ByteString.copyFromUtf8("an outline");
    private static final ByteString FIELDS = ByteString.copyFrom(Attributes.of(Map.of("fine", 35), false));
    private static final ByteString MARKED = Outlines.mark(OUTLINE.size()).concat(FIELDS);

    @Test
    void aGetShowsAShapeAsAPoint() {
        Message.Builder reply = Message.newBuilder();
        reply.getFetchReplyBuilder()
                .addResultsBuilder()
                .getItemBuilder()
                .setValue(VALUE.concat(OUTLINE))
                .setAttributes(MARKED);

        Version4Shapes.hide(reply);

        assertThat(reply.getFetchReply().getResults(0).getItem())
                .isEqualTo(WireItem.newBuilder()
                        .setValue(VALUE)
                        .setAttributes(FIELDS)
                        .build());
    }

    @Test
    void anExportIsRefusedOnlyIfItMeetsAShape() {
        assertThat(scanned(VALUE, FIELDS).hasScanReply()).isTrue();
        assertThat(scanned(VALUE.concat(OUTLINE), MARKED).getFailure().getMessage())
                .contains("upgrade it");
    }

    private static Message.Builder scanned(ByteString value, ByteString attributes) {
        ItemName name = ItemName.of("zones".getBytes(UTF_8), "z".getBytes(UTF_8));
        RowPage page = new RowPage(1000);
        page.add(name.toWire().toByteArray(), Rows.of(name, 1, 2, 3, value, attributes));
        Message.Builder reply = Message.newBuilder();
        reply.getScanReplyBuilder().setRows(page.toWire());
        Version4Shapes.hide(reply);
        return reply;
    }
}
