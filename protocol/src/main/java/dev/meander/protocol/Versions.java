package dev.meander.protocol;

/** The versions of one {@link Protocol} that a build has, both ends included. */
public record Versions(int oldest, int newest) {
    public boolean has(int version) {
        return oldest <= version && version <= newest;
    }

    /** The newest that both have, or 0 if there is none. */
    public int agreeWith(Versions other) {
        int version = Math.min(newest, other.newest);
        return has(version) && other.has(version) ? version : 0;
    }

    @Override
    public String toString() {
        return oldest == newest ? "version " + newest : "versions " + oldest + " to " + newest;
    }
}
