package dev.meander.protocol;

import com.google.protobuf.ByteString;
import dev.meander.wire.Failure;
import dev.meander.wire.Fetched;
import dev.meander.wire.Message;
import dev.meander.wire.WireItem;

/**
 * A client of 0.6.0 would take a shape's outline for a part of its value. So it gets the shape as a plain point. An export or a feed is
 * refused instead, since whatever it fills would lack the geometry. This goes with version 4.
 */
public final class Version4Shapes {
    private Version4Shapes() {}

    public static void hide(Message.Builder reply) {
        if (reply.hasFetchReply()) {
            for (Fetched.Builder fetched : reply.getFetchReplyBuilder().getResultsBuilderList()) {
                if (fetched.hasItem()) {
                    toPoint(fetched.getItemBuilder());
                }
                if (fetched.hasDeparted()) {
                    toPoint(fetched.getDepartedBuilder());
                }
            }
        } else if (reply.hasLocateReply()) {
            reply.getLocateReplyBuilder().getArrivingBuilderList().forEach(Version4Shapes::toPoint);
        } else if (hasShape(reply)) {
            reply.setFailure(
                    Wire.failure(
                            Failure.Code.INVALID,
                            "these layers have shapes, which a client or gateway of 0.6.0 cannot export or follow; upgrade it"));
        }
    }

    private static void toPoint(WireItem.Builder item) {
        byte[] attributes = item.getAttributes().toByteArray();
        int length = Outlines.length(attributes, 0, attributes.length);
        if (length != 0) {
            item.setValue(item.getValue()
                            .substring(0, Math.max(0, item.getValue().size() - length)))
                    .setAttributes(ByteString.copyFrom(Attributes.merge(attributes, Attributes.mark(0))));
        }
    }

    private static boolean hasShape(Message.Builder reply) {
        boolean[] scanned = {false};
        RowPage.forEach(reply.getScanReply().getRows(), (name, row) -> scanned[0] |= Outlines.length(row) != 0);
        return scanned[0]
                || HistoryRecord.listOf(reply.getHistoryReply().getRecords().toByteArray()).stream()
                        .anyMatch(record -> record.isOfItem() && Outlines.length(record.row()) != 0);
    }
}
