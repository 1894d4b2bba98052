package dev.meander.server;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Link.Access;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.Principal;
import dev.meander.protocol.Wire;
import dev.meander.wire.AccessGrant.Right;
import dev.meander.wire.ControlRequest;
import dev.meander.wire.Failure;
import dev.meander.wire.HistoryRequest;
import dev.meander.wire.InsertRequest;
import dev.meander.wire.LocateRequest;
import dev.meander.wire.Message;
import dev.meander.wire.QueryRequest;
import dev.meander.wire.Write;
import dev.meander.wire.WriteReply;
import dev.meander.wire.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Who may make which request. A kind of request that is not named here is for nodes alone. */
final class Authorization {
    private static final String RESTORE = "restore a backup";

    private Authorization() {}

    /** Null if the request may be carried out. */
    static Message.@Nullable Builder refusal(Principal caller, Message request) {
        if (caller.isUnknown()) {
            return Wire.failed(Failure.Code.UNAVAILABLE, AccessGrants.NOT_LOADED);
        }
        String reason = whyNot(caller, request);
        if (reason == null) {
            return null;
        }
        return request.hasWrite() && caller.rights().contains(Right.WRITE)
                ? Message.newBuilder().setWriteReply(eachRefused(caller, request))
                : Wire.failed(Failure.Code.UNAUTHORIZED, reason);
    }

    /** Whether {@link #refusal} has none for this query, or without one for a ping. */
    static boolean mayRead(Principal caller, @Nullable QueryRequest query) {
        return caller.has(Access.READ)
                || (!caller.isUnknown()
                        && !caller.isRevoked()
                        && (query == null || caller.whyNot(Right.READ, query.getLayersList()) == null));
    }

    /** The request to check and carry out in place of this one: a grant's list of layers has only its own. */
    static Message narrowed(Principal caller, Message request) {
        Set<String> own = caller.layers();
        LocateRequest locate = request.getLocate();
        // An export also counts items. It must be refused a layer, and not find it empty.
        return own != null && locate.getCountLayers() && !locate.getCountItems() && locate.getOnlyLayersCount() == 0
                ? request.toBuilder()
                        .setLocate(locate.toBuilder().addAllOnlyLayers(own))
                        .build()
                : request;
    }

    private static @Nullable String whyNot(Principal caller, Message request) {
        if (caller.has(levelFor(request))) {
            return null;
        }
        return caller.access() == Access.GRANT && !caller.isRevoked()
                ? whyNotGranted(caller, request)
                : lacksLevel(caller, request);
    }

    /** What it takes without a grant. */
    private static Access levelFor(Message request) {
        return switch (request.getBodyCase()) {
            case QUERY, FETCH, SCAN, LOCATE, HISTORY, MAP, PING, CANCEL -> Access.READ;
            case WRITE, INSERT, END_IMPORT, DROP, BEGIN_RESTORE -> Access.WRITE;
            case POLICY -> request.getPolicy().hasChange() ? Access.WRITE : Access.READ;
            case INDEX -> request.getIndex().hasChange() ? Access.WRITE : Access.READ;
            case RECOVERY -> Access.ADMIN;
            case CONTROL -> levelFor(request.getControl());
            default -> Access.PEER;
        };
    }

    private static Access levelFor(ControlRequest request) {
        return switch (request.getBodyCase()) {
            case STATUS -> Access.READ;
            case LAYOUT -> Access.WRITE;
            case READER -> request.getReader().getRemove() ? Access.WRITE : Access.READ;
            case DRAIN, UPGRADE, MIRROR, ACCESS -> Access.ADMIN;
            default -> Access.PEER;
        };
    }

    private static String lacksLevel(Principal caller, Message request) {
        return caller.mayNot("do that, which takes those of "
                + Principal.of(levelFor(request)).name());
    }

    private static @Nullable String whyNotGranted(Principal caller, Message request) {
        return switch (request.getBodyCase()) {
            case MAP, PING, CANCEL -> null;
            case QUERY -> caller.whyNot(Right.READ, request.getQuery().getLayersList());
            case SCAN -> caller.whyNot(Right.READ, request.getScan().getLayersList());
            case LOCATE -> whyNotLocate(caller, request.getLocate());
            case HISTORY -> whyNotHistory(caller, request.getHistory());
            case FETCH ->
                caller.whyNot(
                        Right.READ,
                        Lists.transform(
                                request.getFetch().getPlacesList(), place -> ItemName.layerOf(place.getName())));
            case WRITE -> whyNotWrites(caller, request.getWrite().getWritesList());
            case INSERT -> whyNotInsert(caller, request.getInsert());
            case DROP ->
                request.getDrop().getRestore() != 0
                        ? caller.mayNot(RESTORE)
                        : caller.whyNot(Right.DROP, List.of(request.getDrop().getLayer()));
            case POLICY ->
                caller.whyNotPolicy(
                        request.getPolicy().getLayer(), request.getPolicy().hasChange());
            case INDEX ->
                caller.whyNotPolicy(
                        request.getIndex().getLayer(), request.getIndex().hasChange());
            case CONTROL, END_IMPORT -> isForAnyLayer(caller, request) ? null : lacksLevel(caller, request);
            default -> lacksLevel(caller, request);
        };
    }

    /** A status, and what an import asks of placement, neither show nor change an item. */
    private static boolean isForAnyLayer(Principal caller, Message request) {
        return request.getControl().hasStatus()
                || ((request.hasEndImport() || request.getControl().hasLayout())
                        && caller.rights().contains(Right.WRITE));
    }

    private static @Nullable String whyNotHistory(Principal caller, HistoryRequest request) {
        boolean onlyEndsWait = request.getSpansCount() == 0 && request.getWaitMs() != 0;
        return onlyEndsWait ? null : caller.whyNot(Right.READ, request.getLayersList());
    }

    private static @Nullable String whyNotLocate(Principal caller, LocateRequest request) {
        boolean byName = !request.getName().isEmpty();
        boolean countsOne = !request.getCountLayer().isEmpty();
        boolean lists = request.getCountLayers() || !(byName || countsOne || request.getCountItems());
        List<String> layers = new ArrayList<>(request.getOnlyLayersList());
        if (request.getSurvey()) {
            // It names layers of any grant.
            return caller.whyNot(Right.READ, List.of());
        }
        if (lists && layers.isEmpty()) {
            return caller.whyNot(Right.READ, layers);
        }
        if (byName) {
            layers.add(ItemName.layerOf(request.getName()));
        }
        if (countsOne) {
            layers.add(request.getCountLayer());
        }
        request.getMoreNamesList().forEach(name -> layers.add(ItemName.layerOf(name)));
        // What names no layer asks for a home's totals, which a status shows too.
        return layers.isEmpty() ? null : caller.whyNot(Right.READ, layers);
    }

    private static @Nullable String whyNotWrites(Principal caller, List<Write> writes) {
        String reason = null;
        for (int i = 0; reason == null && i < writes.size(); i++) {
            reason = whyNotWrite(caller, writes.get(i));
        }
        return reason;
    }

    private static @Nullable String whyNotWrite(Principal caller, Write write) {
        boolean hasZones = write.getInsideCount() + write.getOutsideCount() > 0;
        String ofZones = hasZones
                ? caller.whyNot(
                        Right.READ,
                        ImmutableList.copyOf(Iterables.concat(write.getInsideList(), write.getOutsideList())))
                : null;
        if (ofZones != null) {
            return ofZones;
        }
        return write.getRestore() != 0
                ? caller.mayNot(RESTORE)
                : caller.whyNotWrite(
                        ItemName.layerOf(write.getName()),
                        !write.getWhere().isEmpty()
                                || !write.getPatch().getAdd().isEmpty()
                                // That tells where the item is.
                                || (hasZones && write.getPatch().getKeepPosition()));
    }

    private static @Nullable String whyNotInsert(Principal caller, InsertRequest request) {
        List<String> layers = new ArrayList<>();
        try {
            for (PackedItems item = new PackedItems(request.getItems()); item.next(); ) {
                layers.add(ItemName.layerOf(item.name()));
            }
        } catch (IllegalArgumentException malformed) {
            return caller.mayNot("insert items whose layers cannot be read");
        }
        return request.getRestore() != 0 ? caller.mayNot(RESTORE) : caller.whyNot(Right.WRITE, layers);
    }

    /** Unrelated calls of a client share a request, so it is told to send the permitted writes again. */
    private static WriteReply.Builder eachRefused(Principal caller, Message request) {
        WriteReply.Builder reply = WriteReply.newBuilder();
        Failure again = Wire.failure(Failure.Code.NOT_SENT, "it came with a write that the credentials do not allow");
        for (Write write : request.getWrite().getWritesList()) {
            String reason = whyNotWrite(caller, write);
            reply.addResults(WriteResult.newBuilder()
                    .setFailure(reason == null ? again : Wire.failure(Failure.Code.UNAUTHORIZED, reason)));
        }
        return reply;
    }
}
