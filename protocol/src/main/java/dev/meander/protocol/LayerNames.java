package dev.meander.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.meander.geo.Key;

/** What stands for a whole layer among the names of items. */
public final class LayerNames {
    /** Holds the progress of an unfinished restore. Dropping it ends the restore. */
    public static final String RESTORE = "meander-restore";

    /** As the layer of a restore: it is a mirror's, which closes all layers to the writes of others. */
    public static final String MIRROR = RESTORE;

    /** The {@code Failure.cause} of a write whose layer is being dropped. With the code {@code NOT_SENT}, it is to be sent again. */
    public static final String CLOSED = "layer_closed";

    private LayerNames() {}

    /** What to tell an operator whose cluster is closed, and has no {@link #RESTORE} to say by what. The layer is empty for all. */
    public static String lostRestore(String layer) {
        return (layer.isEmpty() ? "the cluster" : "the layer " + layer)
                + " is closed by an unfinished restore whose record is gone, as after a recovery. It may hold only a part of the backup."
                + " Drop the layer " + RESTORE + " and then " + (layer.isEmpty() ? "all others" : layer)
                + ", and restore again";
    }

    /** The bytes that the {@link ItemName}s of this layer start with, and no others. */
    public static byte[] prefix(String layer) {
        return ItemName.of(layer.getBytes(UTF_8), new byte[0]).bytes();
    }

    /** The leader of the home that owns this key runs the layer's drops. */
    public static Key homeKey(String layer) {
        return new ItemName(prefix(layer)).homeKey();
    }
}
