package dev.meander.server.home.state;

import java.util.Arrays;

/**
 * Small numbers for the layers of a home, so that its rows need not spell them out. The parts of a split share them, and
 * may apply their entries on different threads.
 */
final class LayerCodes {
    static final int BITS = 6;

    /**
     * The start of a name that each code stands for. Code 0 stands for nothing, and serves once the rest are taken.
     * Replaced and never changed.
     */
    private volatile byte[][] prefixes = {{}};

    int codeOf(byte[] name) {
        int code = find(name);
        return code >= 0 ? code : add(name);
    }

    boolean areAllTaken() {
        return prefixes.length == 1 << BITS;
    }

    byte[] prefix(int code) {
        return prefixes[code];
    }

    boolean starts(byte[] name, int code) {
        byte[] prefix = prefixes[code];
        return name.length > prefix.length && Arrays.equals(prefix, 0, prefix.length, name, 0, prefix.length);
    }

    /** -1 if the name's layer has no code yet, and can get one. */
    private int find(byte[] name) {
        int count = prefixes.length;
        for (int code = 1; code < count; code++) {
            if (starts(name, code)) {
                return code;
            }
        }
        return count == 1 << BITS ? 0 : -1;
    }

    private synchronized int add(byte[] name) {
        int code = find(name);
        if (code >= 0) {
            return code;
        }
        byte[][] more = Arrays.copyOf(prefixes, prefixes.length + 1);
        more[more.length - 1] = Arrays.copyOf(name, 1 + (name[0] & 0xFF));
        prefixes = more;
        return more.length - 1;
    }
}
