package dev.meander.server.recovery;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.IndexEntries;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.PackedItems;
import dev.meander.protocol.RangeKind;
import dev.meander.protocol.Wire;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.home.state.CutRows;
import dev.meander.server.home.state.HomeRow;
import dev.meander.server.home.state.KeySegment;
import dev.meander.server.home.state.LayerCuts;
import dev.meander.server.shape.Piece;
import dev.meander.storage.Disk;
import dev.meander.wire.Change;
import dev.meander.wire.Evidence;
import dev.meander.wire.Note;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.RecoveryReply;
import dev.meander.wire.RecoveryRequest;
import dev.meander.wire.WireItem;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns a range's stored rows into one page of what they say of each item. May run on the disk's thread. */
final class EvidencePage implements Disk.RowReader {
    private final Key from;
    private final byte[] afterName;
    private final Key end;
    private final Span homes;
    private final Map<Long, Change> pending;
    private final LayerCuts cuts;
    private final RecoveryReply.Builder page = RecoveryReply.newBuilder();
    private final EvidenceFilter filter;

    /** No row from here on is wanted. */
    private final Key wantedEnd;

    private int room;
    private boolean past;

    EvidencePage(RecoveryRequest request, Span range, RangeMeta meta, int pageBytes) {
        RecoveryRequest.Scan scan = request.getScan();
        from = Wire.key(request.getKey());
        afterName = scan.getAfterName().toByteArray();
        end = Key.min(range.end(), Wire.key(scan.getEnd()));
        homes = Wire.span(scan.getHomes());
        pending = Maps.uniqueIndex(PackedItems.unpack(meta.getPendingList()), Change::getVersion);
        cuts = new LayerCuts(meta);
        filter = new EvidenceFilter(scan);
        wantedEnd = meta.getNotesAtStart() && filter.wantsOnlyNotes(range)
                ? Key.min(end, range.start().next())
                : end;
        room = pageBytes;
        page.setNext(Wire.of(end)).setMark(RangeKind.of(from) == RangeKind.HOME ? meta.getMark() : meta.getFloor());
        page.setFloorWhenLost(meta.getFloorWhenLost());
    }

    RecoveryReply.Builder page() {
        return page;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        boolean begun = from.isBefore(key) || (from.equals(key) && Arrays.compareUnsigned(name, afterName) > 0);
        past = !key.isBefore(wantedEnd);
        if (!begun || isFull()) {
            return;
        }
        if (RangeKind.of(key) == RangeKind.HOME) {
            if (KeySegment.isSegment(name)) {
                return;
            }
            HomeRow row = HomeRow.decode(ByteBuffer.wrap(value));
            if (CutRows.isCut(name)) {
                if (filter.wantsCut(row.version())) {
                    add(evidence(Evidence.Kind.DELETED, ByteString.copyFrom(name), row.version()));
                }
            } else if (isWanted(key, name, row)) {
                addHome(name, row);
            }
        } else if (KeptRows.isKept(name) || Piece.isPiece(name) || IndexEntries.isEntry(name)) {
            return;
        } else if (!GroundRows.isItem(name)) {
            GroundRows.forEachNote(key, value, (note, kept) -> addNote(key, note, kept));
        } else if (isWanted(UnsafeByteOperations.unsafeWrap(name), Key.home(key.hash()), filter.wantsGround(key))) {
            WireItem item = GroundRows.item(new ItemName(name), value);
            add(evidence(Evidence.Kind.ITEM, item.getName(), item.getVersion())
                    .setCell(key.cell())
                    .setLat(item.getLat())
                    .setLon(item.getLon())
                    .setDeadlineMs(GroundRows.deadline(value)));
        }
        if (room <= 0) {
            page.setNext(Wire.of(key)).setAfterName(ByteString.copyFrom(name));
        }
    }

    @Override
    public boolean isFull() {
        return past || room <= 0;
    }

    private boolean isWanted(Key homeKey, byte[] name, HomeRow row) {
        ItemName item = new ItemName(name);
        Change change = pending.isEmpty() ? null : pending.get(row.version());
        return filter.wantsItem(UnsafeByteOperations.unsafeWrap(name), homeKey)
                || (row.exists() && filter.wantsGround(item.groundKey(row.cell())))
                || (change != null && filter.wantsGroundOf(item, change));
    }

    private boolean isWanted(ByteString name, Key homeKey, boolean onWantedGround) {
        return homes.contains(homeKey) && (onWantedGround || filter.wantsItem(name, homeKey));
    }

    /** @param pending the home's changes, by version */
    static Evidence.Builder ofHome(ByteString name, HomeRow row, Map<Long, Change> pending) {
        Evidence.Builder home =
                evidence(Evidence.Kind.HOME, name, row.version()).setCell(row.cell());
        Change change = pending.get(row.version());
        return change != null && change.getName().equals(name)
                ? home.setPending(change.toBuilder().clearName().clearValue().clearAttributes())
                : home;
    }

    private void addHome(byte[] name, HomeRow row) {
        Evidence.Builder home = ofHome(ByteString.copyFrom(name), row, pending);
        if (!home.hasPending() && row.exists() && cuts.covers(new ItemName(name), row.version())) {
            // A drop has deleted it, so the ground may rightly lack it.
            home.setCell(HomeRow.NOWHERE).setVersion(row.version() + 1);
        }
        add(home);
        long dropped = cuts.upTo(new ItemName(name));
        if (dropped != 0 && dropped < row.version()) {
            // It must not go back to a version from before the drop: another home may repeat that, and erase it.
            add(evidence(Evidence.Kind.DELETED, home.getName(), dropped + 1));
        }
    }

    private void addNote(Key key, Note note, @Nullable Key kept) {
        ItemName name = ItemName.of(note.getName());
        boolean touches =
                filter.wantsGround(key) || (!note.getDeleted() && filter.wantsGround(name.groundKey(note.getToCell())));
        if (isWanted(note.getName(), name.homeKey(), touches)) {
            Evidence.Kind kind = note.getDeleted() ? Evidence.Kind.DELETED : Evidence.Kind.MOVED;
            Evidence.Builder evidence =
                    evidence(kind, note.getName(), note.getVersion()).setCell(note.getToCell());
            add(kept == null ? evidence : evidence.setKeptAt(kept.cell()));
        }
    }

    private static Evidence.Builder evidence(Evidence.Kind kind, ByteString name, long version) {
        return Evidence.newBuilder().setKind(kind).setName(name).setVersion(version);
    }

    private void add(Evidence.Builder evidence) {
        Evidence built = evidence.build();
        room -= built.getSerializedSize();
        page.addEvidence(built);
    }
}
