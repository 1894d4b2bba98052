package dev.meander.protocol;

import com.google.protobuf.ByteString;
import dev.meander.wire.Fetched;
import dev.meander.wire.LayerRows;
import dev.meander.wire.Message;
import dev.meander.wire.MessageOrBuilder;
import dev.meander.wire.WireItem;
import dev.meander.wire.Write;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fields and conditions beside release 0.4.0, which has no {@link Long} and only plain comparisons in a {@link Filter}. It would
 * misread the bytes of a long, and it rounds the whole numbers that it is given to doubles. All of this class goes when
 * {@link Protocol#SINCE_0_5} is the oldest version.
 */
public final class OldFields {
    public static final String UPGRADE_CLIENT = "whole numbers of 2^53 and more in fields need a client or gateway"
            + " of Meander 0.5.0 or later, since older ones round them; upgrade this one";

    private static final String UPGRADE_CLUSTER =
            "whole numbers of 2^53 and more in fields need cluster version 3; run `meander upgrade`";

    private interface EntryTest {
        boolean passes(byte[] entry, int at);
    }

    private OldFields() {}

    /** Whether a server at the other end of this link will find more than the search asks for. */
    static boolean widens(Link link, Message request) {
        return link.version() < Protocol.SINCE_0_5
                && hasAlternatives(request.getQuery().getWhere());
    }

    /** Marks the reply to such a search, which is not the whole answer to what was asked. */
    static Message unfiltered(Message reply) {
        return reply.hasQueryReply()
                ? reply.toBuilder()
                        .setQueryReply(reply.getQueryReply().toBuilder()
                                .setUnfiltered(true)
                                .clearWhole())
                        .build()
                : reply;
    }

    /** A request as a server at the other end of this link can read it. Such a server refuses a long. */
    static Message request(Link link, Message request) {
        if (link.version() >= Protocol.SINCE_0_5 || !(widens(link, request) || request.hasWrite())) {
            return request;
        }
        Message.Builder old = request.toBuilder();
        if (request.hasQuery()) {
            old.getQueryBuilder()
                    .setWhere(plainClauses(request.getQuery().getWhere()))
                    .clearWithoutAttributes();
        } else {
            old.getWriteBuilder().clearWrites();
            request.getWrite()
                    .getWritesList()
                    .forEach(write -> old.getWriteBuilder().addWrites(write(write)));
        }
        return old.build();
    }

    /** A write as servers of 0.4.0 can log it. */
    public static Write write(Write write) {
        return write.getWhere().isEmpty()
                ? write
                : write.toBuilder()
                        .setWhere(withoutAlternatives(write.getWhere(), ByteString.EMPTY))
                        .build();
    }

    /** Why a cluster of this version cannot take a well-formed write, or null. */
    public static @Nullable String whyRefused(Write write, int clusterVersion) {
        if (clusterVersion < Protocol.SINCE_0_5
                && (write.getPatch().getUpsert() || !write.getPatch().getAdd().isEmpty())) {
            return "adding to a field, and an upsert with a condition, need cluster version 3; run `meander upgrade`";
        }
        if (write.getAttributes().isEmpty() && write.getWhere().isEmpty()) {
            return null;
        }
        if (clusterVersion >= Protocol.SINCE_0_5) {
            return any(write, OldFields::mayBeRounded) ? UPGRADE_CLIENT : null;
        }
        List<Clause> clauses = Filter.of(write.getWhere()).clauses();
        if (!clauses.stream().allMatch(OldFields::canNarrow)) {
            return "such a filter on a write needs cluster version 3; run `meander upgrade`";
        }
        if (clauses.size() > Filter.MAX_CONDITIONS) {
            return "so many conditions with != need cluster version 3; run `meander upgrade`";
        }
        return any(write, Attributes::isLong) ? UPGRADE_CLUSTER : null;
    }

    /** Whether a client of 0.4.0 may have rounded a number of this search's conditions. */
    public static boolean mayBeRounded(ByteString where) {
        try {
            return any(Filter.of(where), OldFields::mayBeRounded);
        } catch (IllegalArgumentException malformed) {
            // The search is refused for that.
            return false;
        }
    }

    /** Whether the client at the other end of this link would misread the reply. */
    public static boolean wouldMisread(Link link, MessageOrBuilder reply) {
        if (link.version() >= Protocol.SINCE_0_5) {
            return false;
        }
        boolean[] inScan = {false};
        RowPage.forEach(
                reply.getScanReply().getRows(),
                (name, row) -> inScan[0] |= any(row, Rows.attributesAt(row), row.length, Attributes::isLong));
        return inScan[0]
                || reply.getQueryReply().getLayersList().stream().anyMatch(OldFields::hasLong)
                || reply.getFetchReply().getResultsList().stream().anyMatch(OldFields::hasLong)
                || reply.getLocateReply().getArrivingList().stream().anyMatch(OldFields::hasLong);
    }

    public static boolean hasAlternatives(ByteString where) {
        return !where.isEmpty() && plainClauses(where).size() < where.size();
    }

    /**
     * Keeps one comparison of each clause: the first that an item with these attributes meets, or else the last, which is how
     * 0.4.0 reads a condition's text. A clause that is more than such alternatives stays, so that 0.4.0 refuses it.
     */
    public static ByteString withoutAlternatives(ByteString where, ByteString attributes) {
        return mapClauses(
                where, clauses -> clauses.map(clause -> canNarrow(clause) ? narrowed(clause, attributes) : clause));
    }

    private static boolean canNarrow(Clause clause) {
        return clause.alternatives().stream().allMatch(Clause::isPlain);
    }

    private static Clause narrowed(Clause clause, ByteString attributes) {
        List<Clause> alternatives = clause.alternatives();
        return alternatives.stream()
                .filter(comparison -> Filter.of(comparison.wire()).matches(attributes))
                .findFirst()
                .orElse(alternatives.get(alternatives.size() - 1));
    }

    private static ByteString plainClauses(ByteString where) {
        return mapClauses(where, clauses -> clauses.filter(Clause::isPlain).limit(Filter.MAX_CONDITIONS));
    }

    private static ByteString mapClauses(ByteString where, UnaryOperator<Stream<Clause>> mapping) {
        List<Clause> clauses;
        try {
            clauses = Filter.of(where).clauses();
        } catch (IllegalArgumentException malformed) {
            // A relay passes on what it has not checked, and the far server refuses it.
            return where;
        }
        return clauses.isEmpty()
                ? where
                : ByteString.copyFrom(
                        mapping.apply(clauses.stream()).map(Clause::wire).toList());
    }

    /** Later clients send each such number as a long. */
    private static boolean mayBeRounded(byte[] entry, int at) {
        return Attributes.isNumber(entry, at)
                && !Attributes.isLong(entry, at)
                && FieldValues.isLong(Attributes.number(entry, at));
    }

    private static boolean hasLong(Fetched fetched) {
        return hasLong(fetched.getItem()) || hasLong(fetched.getDeparted());
    }

    private static boolean hasLong(WireItem item) {
        return any(item.getAttributes(), Attributes::isLong);
    }

    private static boolean hasLong(LayerRows layer) {
        byte[] bytes = layer.getPacks().toByteArray();
        for (int pack = 0; pack < bytes.length; ) {
            int rows = Packs.rows(bytes, pack);
            int packing = pack + Packs.SIZES_BYTES;
            int values = Packs.valueBytes(bytes, pack);
            int end = packing
                    + Packs.PACKING_BYTES
                    + Packs.prefixBytes(bytes, packing)
                    + Packs.headerBytes(bytes, packing) * rows
                    + Packs.tailBytes(bytes, pack)
                    + (values == 0 ? 0 : Packs.LENGTH_BYTES * rows + values);
            if (Packs.hasAttributes(bytes, pack)) {
                int attributes = end + Packs.END_BYTES * rows;
                end = attributes + Packs.attributeOffset(bytes, end, rows);
                if (any(bytes, attributes, end, Attributes::isLong)) {
                    return true;
                }
            }
            pack = end;
        }
        return false;
    }

    private static boolean any(Write write, EntryTest test) {
        return any(write.getAttributes(), test) || any(Filter.of(write.getWhere()), test);
    }

    private static boolean any(Filter filter, EntryTest test) {
        boolean[] found = {false};
        filter.forEach((operator, entry, at) -> found[0] |= test.passes(entry, at));
        return found[0];
    }

    private static boolean any(ByteString attributes, EntryTest test) {
        return any(attributes.toByteArray(), 0, attributes.size(), test);
    }

    private static boolean any(byte[] entries, int from, int to, EntryTest test) {
        for (int at = from; at < to; at = Attributes.next(entries, at)) {
            if (test.passes(entries, at)) {
                return true;
            }
        }
        return false;
    }
}
