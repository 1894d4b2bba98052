package dev.meander.client.internal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.meander.client.internal.call.Checks;
import dev.meander.wire.Drop;
import java.util.HexFormat;

/** The name of a drop as a text, which a gateway's caller keeps between its requests. */
public final class DropNames {
    private DropNames() {}

    /** It ends with a checksum that takes in the layer, so that no other layer is dropped under it by mistake. */
    public static String text(Drop drop) {
        String numbers = "%016x%016x%016x".formatted(drop.getId(), drop.getStamp(), drop.getCaller());
        return numbers + Hashing.crc32c().hashString(numbers + drop.getLayer(), UTF_8);
    }

    public static Drop.Builder parse(String layer, String text) {
        Drop.Builder drop = Drop.newBuilder().setLayer(layer).setCloses(true);
        if (text.matches("[0-9a-f]{56}")) {
            drop.setId(HexFormat.fromHexDigitsToLong(text, 0, 16))
                    .setStamp(HexFormat.fromHexDigitsToLong(text, 16, 32))
                    .setCaller(HexFormat.fromHexDigitsToLong(text, 32, 48));
        }
        if (drop.getStamp() <= 0 || drop.getCaller() < 0 || !text(drop.build()).equals(text)) {
            throw Checks.invalid("that is no name of a drop of this layer");
        }
        return drop;
    }
}
