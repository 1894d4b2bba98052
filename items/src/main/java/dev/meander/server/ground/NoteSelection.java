package dev.meander.server.ground;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.meander.geo.Area;
import dev.meander.geo.SpanSet;
import dev.meander.protocol.ItemName;
import dev.meander.protocol.Wire;
import dev.meander.wire.Note;
import dev.meander.wire.QueryReply;
import dev.meander.wire.QueryRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds to one reply the notes that it needs: moves from the answered ground to some other part of the area. */
public final class NoteSelection {
    private final List<String> layers;
    private final Area area;
    private final QueryReply.Builder reply;
    private final SpanSet origins = new SpanSet();
    private final SpanSet safeDestinations;
    private long layerBits;

    /** Where in the reply each name's note is. A client follows only the newest. */
    private final Map<ByteString, Integer> positions = new HashMap<>();

    /** The reply must have its answered spans. */
    public NoteSelection(QueryRequest request, Area area, QueryReply.Builder reply) {
        this.layers = request.getLayersList();
        this.area = area;
        this.reply = reply;
        reply.getAnsweredList().forEach(span -> origins.add(Wire.span(span)));
        // A key that is read in several pages is a source of notes in each, and a safe destination in none.
        safeDestinations = new SpanSet(origins.spans());
        if (reply.hasReadUpTo()) {
            origins.add(Wire.keySpan(reply.getReadUpTo()));
        }
        request.getReadUpToList().forEach(place -> safeDestinations.remove(Wire.keySpan(place)));
        layerBits = layers.isEmpty() ? NotePage.ALL_LAYERS : 0;
        for (String layer : layers) {
            byte[] bytes = layer.getBytes(UTF_8);
            layerBits |= NotePage.layerBit(bytes, 0, bytes.length);
        }
    }

    /** Looks at those that the range did not know to be complete before that time. */
    public void addFrom(GroundState range, long sinceNanos) {
        // A crowd leaves thousands a second, and few concern this page. The area, which may be costly, is asked last.
        range.forEachNoteSince(sinceNanos, layerBits, (page, end) -> {
            if (!origins.contains(page.origin(end))
                    || safeDestinations.contains(page.destination(end))
                    || !page.endsIn(end, area)) {
                return;
            }
            Note note = page.toWire(end);
            if (area.contains(note.getFromLat(), note.getFromLon())
                    && (layers.isEmpty()
                            || layers.contains(ItemName.of(note.getName()).layer()))) {
                add(note);
            }
        });
    }

    private void add(Note note) {
        Integer position = positions.putIfAbsent(note.getName(), reply.getNotesCount());
        if (position == null) {
            reply.addNotes(note);
        } else if (note.getVersion() > reply.getNotes(position).getVersion()) {
            reply.setNotes(position, note);
        }
    }
}
