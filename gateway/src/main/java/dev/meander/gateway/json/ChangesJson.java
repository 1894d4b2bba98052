package dev.meander.gateway.json;

import dev.meander.client.ChangePage;
import dev.meander.client.Item;
import dev.meander.client.ItemChange;
import dev.meander.gateway.common.Bytes;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/** Encodes the change feed. */
public final class ChangesJson {
    private static final ItemsJson.Style WHOLE = new ItemsJson.Style(false, true, true);

    /** Of one length, so that times sort as texts. */
    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    private final Bytes out;
    private final ItemsJson items;
    private boolean anyListed;

    public ChangesJson(Bytes out) {
        this.out = out;
        this.items = new ItemsJson(WHOLE, out);
    }

    public void begin() {
        out.add("{\"changes\":[");
    }

    /** Adds the next change of a page. */
    public void addListed(ItemChange change) {
        if (anyListed) {
            out.add(',');
        }
        anyListed = true;
        add(change);
    }

    public void end(ChangePage page) {
        Strings.add(out.add("],\"cursor\":"), page.cursor());
        out.add(",\"more\":" + page.more()).add('}');
    }

    public void add(ItemChange change) {
        Strings.add(out.add("{\"op\":"), change.op().label());
        out.add(",\"time\":\"").add(TIME.format(change.time())).add('"');
        Item item = change.item();
        if (item != null) {
            // The item's members go on in this object.
            int brace = out.size();
            items.add(item);
            out.room(0)[brace] = ',';
            return;
        }
        Strings.add(out.add(",\"layer\":"), change.layer());
        if (change.op() != ItemChange.Op.DROP) {
            Strings.add(out.add(",\"id\":"), change.id());
            out.add(",\"version\":\"").addLong(change.version()).add('"');
        }
        out.add('}');
    }
}
