package dev.meander.storage;

/**
 * Two of 32 bits that stand for a row's layer, which is the start of its name: a length, and so many bytes. A run keeps
 * the union of them for each block, as a Bloom filter, so a search of a rare layer reads only the blocks that have it.
 */
final class LayerBits {
    private LayerBits() {}

    /** Of the name, or the layer's prefix alone, that lies between these. */
    static int of(byte[] name, int from, int to) {
        int length = from == to ? 0 : Math.min(to - from, 1 + Byte.toUnsignedInt(name[from]));
        int hash = 0;
        for (int i = from; i < from + length; i++) {
            hash = (hash + name[i]) * 0x9E3779B1;
            hash ^= hash >>> 15;
        }
        return 1 << hash | 1 << (hash >>> 5);
    }
}
