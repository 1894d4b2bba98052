package dev.meander.protocol;

import com.google.protobuf.ByteString;
import dev.meander.wire.Failure;
import dev.meander.wire.FetchRequest;
import dev.meander.wire.Fetched;
import dev.meander.wire.LocateReply;
import dev.meander.wire.Message;
import dev.meander.wire.Place;
import dev.meander.wire.WireItem;

/**
 * A client of 0.6.0 cannot hold a geometry. Its searches get a shape as a plain point, as all searches do. Whatever else would give it a
 * shape is refused, since a file, a copy or a put made from that would lack the geometry. This goes with version 4.
 *
 * <p>Searches, gets and exports all send the same {@link FetchRequest}. But a search makes its places from notes, while the others send
 * back those of a home, with any field that they do not know. So a home's places are marked. A get cannot be spared: an export falls back
 * on one when an item has moved.
 */
public final class Version4Shapes {
    private Version4Shapes() {}

    /** For the server that reads the place, which need not be the one that has the client's link. */
    public static void judge(FetchRequest request, Place place, Fetched.Builder fetched) {
        WireItem item = fetched.hasItem() ? fetched.getItem() : fetched.getDeparted();
        // A place that a home named before the cluster could have shapes has no mark, and any shape is newer than it.
        boolean chased = !place.getFromHome() && item.getVersion() == place.getVersion();
        if ((chased || request.getWithoutValues()) && isShape(item)) {
            fetched.setPointWillDo(true);
        }
    }

    public static void hide(Message.Builder reply) {
        if (hasShape(reply)) {
            reply.setFailure(
                    Wire.failure(
                            Failure.Code.INVALID,
                            "these layers have shapes, which a client or gateway of 0.6.0 cannot get, list, export or follow; upgrade it"));
        } else if (reply.hasFetchReply()) {
            for (Fetched.Builder fetched : reply.getFetchReplyBuilder().getResultsBuilderList()) {
                if (fetched.getPointWillDo()) {
                    toPoint(fetched.hasItem() ? fetched.getItemBuilder() : fetched.getDepartedBuilder());
                }
            }
        } else if (reply.hasLocateReply()) {
            LocateReply.Builder located = reply.getLocateReplyBuilder();
            located.getPlacesBuilderList().forEach(place -> place.setFromHome(true));
            if (located.hasFormer()) {
                located.getFormerBuilder().setFromHome(true);
            }
        }
    }

    private static void toPoint(WireItem.Builder item) {
        byte[] attributes = item.getAttributes().toByteArray();
        int length = Outlines.length(attributes, 0, attributes.length);
        item.setValue(item.getValue().substring(0, Math.max(0, item.getValue().size() - length)))
                .setAttributes(ByteString.copyFrom(Attributes.merge(attributes, Attributes.mark(0))));
    }

    private static boolean isShape(WireItem item) {
        byte[] attributes = item.getAttributes().toByteArray();
        return Outlines.length(attributes, 0, attributes.length) != 0;
    }

    private static boolean hasShape(Message.Builder reply) {
        boolean[] scanned = {false};
        RowPage.forEach(reply.getScanReply().getRows(), (name, row) -> scanned[0] |= Outlines.length(row) != 0);
        return scanned[0]
                || reply.getFetchReply().getResultsList().stream()
                        .anyMatch(fetched -> !fetched.getPointWillDo()
                                && (isShape(fetched.getItem()) || isShape(fetched.getDeparted())))
                || reply.getLocateReply().getArrivingList().stream().anyMatch(Version4Shapes::isShape)
                || HistoryRecord.listOf(reply.getHistoryReply().getRecords().toByteArray()).stream()
                        .anyMatch(record -> record.isOfItem() && Outlines.length(record.row()) != 0);
    }
}
