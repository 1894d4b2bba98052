package dev.meander.server.home.write;

import com.google.protobuf.ByteString;
import dev.meander.geo.Geo;
import dev.meander.protocol.Attributes;
import dev.meander.protocol.Filter;
import dev.meander.protocol.Increments;
import dev.meander.protocol.KeptVersions;
import dev.meander.protocol.Outlines;
import dev.meander.protocol.RequestLimits;
import dev.meander.protocol.Wire;
import dev.meander.wire.Failure;
import dev.meander.wire.Write;

/** What a client's write must look like, whatever the state of its item. */
final class WriteRules {
    static final String NAME_RULE = "a layer is 1 to 128 bytes of UTF-8, and an id 1 to 512";

    static final Failure TOO_MANY_FIELDS = Wire.failure(
            Failure.Code.TOO_LARGE,
            "the patch would leave the item with more than " + Attributes.MAX_FIELDS + " fields");

    private WriteRules() {}

    /** @throws IllegalArgumentException naming the rule that it breaks */
    static void check(Write write) {
        Geo.checkPosition(write.getLat(), write.getLon());
        if (!write.getAttributes().isEmpty()) {
            ByteString fields = Outlines.isMarked(write.getAttributes())
                    ? Outlines.check(write.getValue(), write.getAttributes(), write.hasPatch())
                    : write.getAttributes();
            Attributes.check(fields.toByteArray(), write.hasPatch());
        }
        if (write.getInsideCount() + write.getOutsideCount()
                > (write.getDelete() ? 0 : RequestLimits.MAX_ZONE_LAYERS)) {
            throw new IllegalArgumentException("inside and outside name at most " + RequestLimits.MAX_ZONE_LAYERS
                    + " layers, and none for a delete");
        }
        if (write.getKeptVersion() != 0
                && (write.getRestore() == 0 || write.hasPatch() || !KeptVersions.isSound(write.getKeptVersion()))) {
            throw new IllegalArgumentException(
                    "only a mirror's put or delete keeps a version, and that is a positive number");
        }
        Filter.of(write.getWhere());
        if (!write.getPatch().getAdd().isEmpty()) {
            Increments.check(write.getPatch().getAdd(), write.getAttributes());
        }
        if (!write.getFieldsAfter().isEmpty()) {
            throw new IllegalArgumentException("only a server sets fields_after");
        }
        if (!write.getKeyDigest().isEmpty()) {
            throw new IllegalArgumentException("only a server sets key_digest");
        }
        if (write.getKey().size() > RequestLimits.MAX_KEY_BYTES) {
            throw new IllegalArgumentException(RequestLimits.KEY_RULE);
        }
        if (write.getTtlMs() < 0 || write.getTtlMs() > RequestLimits.MAX_TTL.toMillis()) {
            throw new IllegalArgumentException(RequestLimits.TTL_RULE);
        }
        if (write.hasPatch()
                && (write.getDelete()
                        || (write.getPatch().getOrInsert() && write.getPatch().getKeepPosition()))) {
            throw new IllegalArgumentException("a patch is no delete, and needs a position to insert its item");
        }
    }
}
