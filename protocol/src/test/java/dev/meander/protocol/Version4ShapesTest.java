package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class Version4ShapesTest {
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");
    private static final ByteString OUTLINE = ByteString.copyFromUtf8("an outline");
    private static final ByteString FIELDS = ByteString.copyFrom(Attributes.of(Map.of("fine", 35), false));
    private static final ByteString MARKED = Outlines.mark(OUTLINE.size()).concat(FIELDS);
    private static final Place PLACE =
            Place.newBuilder().setCell(1).setVersion(7).build();
    private static final WireItem POINT = WireItem.newBuilder()
            .setVersion(7)
            .setValue(VALUE)
            .setAttributes(FIELDS)
            .build();
    private static final WireItem SHAPE = POINT.toBuilder()
            .setValue(VALUE.concat(OUTLINE))
            .setAttributes(MARKED)
            .build();

    @Test
    void aSearchThatChasesAShapeGetsItsPoint() {
        assertThat(fetched(PLACE, Fetched.newBuilder().setItem(SHAPE))
                        .getFetchReply()
                        .getResults(0)
                        .getItem())
                .isEqualTo(POINT);
        assertThat(fetched(PLACE, Fetched.newBuilder().setDeparted(SHAPE))
                        .getFetchReply()
                        .getResults(0)
                        .getDeparted())
                .isEqualTo(POINT);
    }

    @Test
    void theExportOfASmallLayerIsRefusedOnlyIfItFetchesAShape() {
        Message.Builder listing = Message.newBuilder();
        listing.getLocateReplyBuilder().addPlaces(PLACE).setFormer(PLACE);
        Version4Shapes.hide(listing);

        for (Place place : List.of(
                listing.getLocateReply().getPlaces(0), listing.getLocateReply().getFormer())) {
            assertThat(fetched(place, Fetched.newBuilder().setItem(POINT))
                            .getFetchReply()
                            .getResults(0)
                            .getItem())
                    .isEqualTo(POINT);
            assertRefused(fetched(place, Fetched.newBuilder().setItem(SHAPE)));
            assertRefused(fetched(place, Fetched.newBuilder().setDeparted(SHAPE)));
        }
    }

    @Test
    void anExportThatListedAnItemBeforeTheUpgradeIsRefusedItsShape() {
        assertRefused(fetched(
                PLACE.toBuilder().setVersion(6).build(), Fetched.newBuilder().setItem(SHAPE)));
    }

    @Test
    void aShapeThatIsArrivingIsRefusedByItsHome() {
        Message.Builder listing = Message.newBuilder();
        listing.getLocateReplyBuilder().addArriving(SHAPE);
        Version4Shapes.hide(listing);
        assertRefused(listing);
    }

    private static Message.Builder fetched(Place place, Fetched.Builder result) {
        Version4Shapes.judge(FetchRequest.newBuilder().addPlaces(place).build(), place, result);
        Message.Builder reply = Message.newBuilder();
        reply.getFetchReplyBuilder().addResults(result);
        Version4Shapes.hide(reply);
        return reply;
    }

    private static void assertRefused(Message.Builder reply) {
        assertThat(reply.getFailure().getMessage()).contains("upgrade it");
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
