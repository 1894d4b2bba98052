package dev.meander.server.recovery;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.meander.geo.Key;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Rows;
import dev.meander.server.ground.GroundRows;
import dev.meander.server.ground.KeptRows;
import dev.meander.server.shape.Piece;
import dev.meander.storage.Disk;
import dev.meander.wire.Evidence;
import dev.meander.wire.Place;
import dev.meander.wire.RecoveryReply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Finds out which of some items had left their keys, by a sound copy of the ground. Those are the items that it lacks,
 * and would refuse as late: it has a later note of them, or its floor has reached their version. Any copy also
 * tells the newest row and the newest note that it has of each. Beside a bad block it may have a row that is older than a note.
 */
final class GroundDepartureCheck implements Disk.RowReader {
    private final Set<Place> held = new HashSet<>();
    private final Map<ByteString, Long> lastNotes = new HashMap<>();

    private final Map<ByteString, Evidence> newestRows = new LinkedHashMap<>();
    private final Map<ByteString, Evidence> newestNotes = new LinkedHashMap<>();

    private final Set<ByteString> asked;

    private GroundDepartureCheck(List<Place> items) {
        asked = Set.copyOf(Lists.transform(items, Place::getName));
    }

    /** The span must have all the items' keys. */
    static void run(Rebuild copy, Span span, List<Place> items, Consumer<RecoveryReply.Builder> done) {
        GroundDepartureCheck read = new GroundDepartureCheck(items);
        copy.read(span, read, () -> false, () -> done.accept(read.answer(copy.floor(), items)));
    }

    private RecoveryReply.Builder answer(long floor, List<Place> items) {
        RecoveryReply.Builder reply =
                RecoveryReply.newBuilder().addAllEvidence(newestRows.values()).addAllEvidence(newestNotes.values());
        for (Place item : items) {
            boolean late = item.getVersion() <= floor || item.getVersion() < lastNotes.getOrDefault(item.getName(), 0L);
            if (late && !held.contains(at(item.getName(), item.getCell()))) {
                reply.addGone(item);
            }
        }
        return reply;
    }

    @Override
    public void row(Key key, byte[] name, byte[] value) {
        if (GroundRows.isItem(name)) {
            ByteString item = new ItemName(name).toWire();
            if (asked.contains(item)) {
                held.add(at(item, key.cell()));
                add(Evidence.Kind.ITEM, item, key.cell(), Rows.version(value, 0));
            }
        } else if (!KeptRows.isKept(name) && !Piece.isPiece(name)) {
            GroundRows.forEachNote(key, value, (note, _) -> {
                if (asked.contains(note.getName())) {
                    lastNotes.merge(note.getName(), note.getVersion(), Math::max);
                    Evidence.Kind kind = note.getDeleted() ? Evidence.Kind.DELETED : Evidence.Kind.MOVED;
                    add(kind, note.getName(), note.getToCell(), note.getVersion());
                }
            });
        }
    }

    private void add(Evidence.Kind kind, ByteString name, long cell, long version) {
        Evidence evidence = Evidence.newBuilder()
                .setKind(kind)
                .setName(name)
                .setCell(cell)
                .setVersion(version)
                .build();
        (kind == Evidence.Kind.ITEM ? newestRows : newestNotes)
                .merge(name, evidence, BinaryOperator.maxBy(EvidenceOrder.BY_AGE));
    }

    private static Place at(ByteString name, long cell) {
        return Place.newBuilder().setName(name).setCell(cell).build();
    }
}
