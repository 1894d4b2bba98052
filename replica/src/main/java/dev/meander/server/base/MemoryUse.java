package dev.meander.server.base;

/**
 * A server's memory for ranges: their rows, their logs and the disk's indexes.
 *
 * @param neededBytes the least limit under which every range would be loaded whole
 */
public record MemoryUse(long usedBytes, long neededBytes, long limitBytes) {
    public static final MemoryUse UNKNOWN = new MemoryUse(0, 0, 0);

    public boolean isShort() {
        return neededBytes > limitBytes;
    }
}
