package dev.meander.server.home;

import java.util.Arrays;

/** Small numbers for the layers of one home, so that its rows need not spell them out. */
final class LayerCodes {
    static final int BITS = 6;

    /** The start of a name that each code stands for. Code 0 stands for nothing, and serves once the rest are taken. */
    private byte[][] prefixes = {{}};

    int codeOf(byte[] name) {
        for (int code = 1; code < prefixes.length; code++) {
            if (starts(name, code)) {
                return code;
            }
        }
        if (prefixes.length == 1 << BITS) {
            return 0;
        }
        prefixes = Arrays.copyOf(prefixes, prefixes.length + 1);
        prefixes[prefixes.length - 1] = Arrays.copyOf(name, 1 + (name[0] & 0xFF));
        return prefixes.length - 1;
    }

    byte[] prefix(int code) {
        return prefixes[code];
    }

    boolean starts(byte[] name, int code) {
        int length = prefixes[code].length;
        return name.length > length && Arrays.equals(prefixes[code], 0, length, name, 0, length);
    }
}
