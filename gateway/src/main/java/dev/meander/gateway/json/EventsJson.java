package dev.meander.gateway.json;

import dev.meander.client.Item;
import dev.meander.client.WatchEvent;
import dev.meander.gateway.common.Bytes;
import java.util.Set;

/** Encodes the events of a watch. */
public final class EventsJson {
    private final Bytes out;
    private final ItemsJson items;
    private final Set<String> numericIds;

    /** The ids of fences that are among {@code numericIds} are written as numbers. */
    public EventsJson(Bytes out, boolean values, Set<String> numericIds) {
        this.out = out;
        this.numericIds = numericIds;
        this.items = new ItemsJson(new ItemsJson.Style(false, values, true), out);
    }

    /** With its name and cursor. */
    public void add(WatchEvent event) {
        addData(event);
        out.setSize(out.size() - 1);
        Strings.add(
                out.add(event.type() == WatchEvent.Type.READY ? "\"event\":" : ",\"event\":"),
                event.type().label());
        Strings.add(out.add(",\"cursor\":"), event.cursor());
        out.add('}');
    }

    public void addData(WatchEvent event) {
        Item item = event.item();
        if (item != null) {
            items.add(item.withoutGeometry());
            out.setSize(out.size() - 1);
        } else if (event.type() == WatchEvent.Type.LEAVE) {
            Strings.add(out.add("{\"layer\":"), event.layer());
            Strings.add(out.add(",\"id\":"), event.id());
            out.add(",\"version\":\"").addLong(event.version());
            Strings.add(out.add("\",\"op\":"), event.cause().label());
        } else {
            out.add('{');
        }
        String fence = event.fence();
        if (fence != null && numericIds.contains(fence)) {
            out.add(",\"fence\":").add(fence);
        } else if (fence != null) {
            Strings.add(out.add(",\"fence\":"), fence);
        }
        out.add('}');
    }
}
