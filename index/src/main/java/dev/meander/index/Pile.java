package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * Entries of a node whose rows are all on one position, often just one row. It stands for its first
 * entry, so a pile of any size takes one place in a queue and is read only as far as it is needed.
 */
final class Pile implements Comparable<Pile> {
    final Source source;
    final Node node;
    final double distance;

    /** Whether its entries may hold keys outside the source's span. */
    private final boolean straddles;

    /** Those that are left, as a set of bits. */
    private long entries;

    private int at;
    /** Of the first entry; negative until it is needed. */
    private long hash = -1;

    Pile(Source source, Node node, long entries, boolean straddles, double distance) {
        this.source = source;
        this.node = node;
        this.entries = entries;
        this.at = Long.numberOfTrailingZeros(entries);
        this.straddles = straddles;
        this.distance = distance;
    }

    int at() {
        return at;
    }

    boolean isEmpty() {
        return entries == 0;
    }

    void advance() {
        entries &= entries - 1;
        at = Long.numberOfTrailingZeros(entries);
        hash = -1;
    }

    /** The entries of the first child that may count. */
    Pile open(Branch branch, Selection selection) {
        Node child = branch.children[at];
        long rest = selection.rulesOut(branch, at) ? 0 : straddles ? source.entries(child) : RowSets.first(child.size);
        return new Pile(
                source,
                child,
                child instanceof Block && rest != 0 ? selection.select(branch, at, rest) : rest,
                straddles,
                distance);
    }

    /** By distance, then key, then layer and id: the order of the answer. */
    @Override
    public int compareTo(Pile other) {
        if (distance != other.distance) {
            return distance < other.distance ? -1 : 1;
        }
        int order = Long.compare(node.cell(at), other.node.cell(other.at));
        if (order == 0) {
            order = Long.compare(hash(), other.hash());
        }
        return order != 0 ? order : compareOnOneKey(other);
    }

    /** Branches come first, since any of their rows may have the earliest name. */
    private int compareOnOneKey(Pile other) {
        if (!(node instanceof Block block && other.node instanceof Block otherBlock)) {
            return Boolean.compare(node instanceof Block, other.node instanceof Block);
        }
        int order = Arrays.compareUnsigned(
                source.layer().name.getBytes(UTF_8), other.source.layer().name.getBytes(UTF_8));
        return order != 0 ? order : block.compareId(at, otherBlock, other.at);
    }

    private long hash() {
        if (hash < 0) {
            hash = node.hash(at);
        }
        return hash;
    }
}
