package dev.meander.bench.world;

/** One of {@code count} equal parts of the work, from 0. It owns every number that leaves {@code index} over. */
public record Shard(int index, int count) {
    public static final Shard WHOLE = new Shard(0, 1);

    public Shard {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("a shard is I/N with I from 0 to N-1, not " + index + "/" + count);
        }
    }

    public static Shard parse(String text) {
        if (!text.matches("\\d{1,4}/\\d{1,4}")) {
            throw new IllegalArgumentException("a shard is I/N, such as 0/4, not '" + text + "'");
        }
        int slash = text.indexOf('/');
        return new Shard(Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    /** One of several parts of this part. */
    public Shard part(int part, int parts) {
        return new Shard(index + count * part, count * parts);
    }

    public boolean owns(long number) {
        return Math.floorMod(number, count) == index;
    }

    /** How many of the numbers below {@code total} it owns. */
    public long size(long total) {
        return Math.ceilDiv(total - index, count);
    }

    public long nth(long n) {
        return n * count + index;
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }
}
