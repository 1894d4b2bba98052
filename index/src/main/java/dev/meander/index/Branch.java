package dev.meander.index;

import dev.meander.geo.Key;
import dev.meander.protocol.Rows;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An inner node of a B+ tree in key order that also knows each child's exact bounding box, which makes it a Hilbert
 * R-tree: writes go down by key, and searches by box. No child is empty.
 */
final class Branch extends Node {
    static final int MAX_CHILDREN = 24;

    private static final int OBJECT_BYTES = 56;
    private static final int CHILD_BYTES = 16 + 32 + 4;

    Node[] children;
    double[] boxes;

    /** Whether its children are blocks, which it would cost a cache miss to ask them. */
    boolean hasBlocks;

    /** Cell and hash of each child. */
    private long[] keys;

    private long count;
    private long bytes;
    private long memoryBelow;

    Branch(int capacity) {
        children = new Node[capacity];
        boxes = new double[Boxes.WIDTH * capacity];
        keys = new long[2 * capacity];
    }

    /** The block in which the item is, or would be. */
    Block blockOf(Probe probe) {
        return switch (children[route(probe)]) {
            case Block block -> block;
            case Branch branch -> branch.blockOf(probe);
        };
    }

    /**
     * Adds the row, or writes it over one of the same size and position. May leave this branch with too many
     * children, for its parent to cut.
     *
     * @param last whether no row of the layer comes after this branch
     * @return false, with nothing changed, if the item is there with another size or position
     */
    boolean put(Probe probe, NewRow row, boolean last, NameHash hasher) {
        if (size == 0) {
            add(0, blockWith(probe, row, hasher));
            return true;
        }
        int slot = route(probe);
        boolean lastChild = last && slot == size - 1;
        if (children[slot] instanceof Block block) {
            int at = block.find(probe);
            if (at >= 0) {
                return overwrite(block, at, row);
            }
            if (!block.hasRoom(row)) {
                putBesideFull(slot, ~at, probe, row, last, hasher);
                return true;
            }
            tally(block, -1);
            block.insert(~at, probe.cell(), row);
            grew(slot, probe, row);
            return true;
        }
        Branch branch = (Branch) children[slot];
        tally(branch, -1);
        if (!branch.put(probe, row, lastChild, hasher)) {
            tally(branch, 1);
            return false;
        }
        // The row may have replaced one.
        branch.lost();
        grew(slot, probe, row);
        cutIfOverfull(slot, lastChild);
        return true;
    }

    /** Adds a block after all others. Like {@link #put}, it may leave too many children. */
    void append(Block block) {
        if (size > 0 && children[size - 1] instanceof Branch last) {
            tally(last, -1);
            last.append(block);
            adopt(size - 1);
            cutIfOverfull(size - 1, true);
        } else {
            add(size, block);
        }
    }

    /** Cutting the last branch at its end leaves full branches behind a load in key order. */
    void cutIfOverfull(int slot, boolean last) {
        int entries = children[slot].size;
        if (entries > MAX_CHILDREN) {
            cutChild(slot, child -> child.cut(last ? MAX_CHILDREN - 2 : entries / 2));
        }
    }

    byte @Nullable [] remove(Probe probe) {
        int slot = route(probe);
        Node child = children[slot];
        tally(child, -1);
        byte[] row = switch (child) {
            case Branch branch -> branch.remove(probe);
            case Block block -> {
                int at = block.find(probe);
                yield at < 0 ? null : block.remove(at);
            }
        };
        if (row != null) {
            child.lost();
        }
        tally(child, 1);
        if (row == null) {
            return null;
        }
        if (child.size == 0) {
            drop(slot);
            return row;
        }
        renewFirstKey(slot, probe);
        if (Boxes.mayShrink(boxes, slot, Rows.lat(row, 0), Rows.lon(row, 0))) {
            child.measure(boxes, slot);
        }
        if (child.isSparse() && !mergeWithNext(slot)) {
            mergeWithNext(slot - 1);
        }
        return row;
    }

    void add(int slot, Node child) {
        if (size == children.length) {
            resize(size + Math.min(size + 1, 4));
        }
        copy(this, slot, slot + 1, size - slot);
        size++;
        children[slot] = child;
        hasBlocks = child instanceof Block;
        adopt(slot);
    }

    @Override
    long cell(int slot) {
        return keys[2 * slot];
    }

    @Override
    long hash(int slot) {
        return keys[2 * slot + 1];
    }

    @Override
    Branch cut(int from) {
        Branch rest = new Branch(size > MAX_CHILDREN ? MAX_CHILDREN + 1 : size - from);
        rest.takeFrom(this, from);
        Arrays.fill(children, size, children.length, null);
        return rest;
    }

    @Override
    Branch splitOff(Key from) {
        Branch rest = cut(rank(from));
        if (size > 0) {
            // This child starts before the key, so it keeps a row.
            tally(children[size - 1], -1);
            Node tail = children[size - 1].splitOff(from);
            adopt(size - 1);
            if (tail.size > 0) {
                rest.add(0, tail);
            }
        }
        return rest;
    }

    @Override
    boolean isSparse() {
        return size < MAX_CHILDREN / 3;
    }

    @Override
    boolean absorb(Node next) {
        if (size + next.size > MAX_CHILDREN * 7 / 8) {
            return false;
        }
        if (size + next.size > children.length) {
            resize(size + next.size);
        }
        takeFrom((Branch) next, 0);
        return true;
    }

    @Override
    void measure(double[] into, int slot) {
        Boxes.clear(into, slot);
        for (int i = 0; i < size; i++) {
            Boxes.include(into, slot, Boxes.south(boxes, i), Boxes.west(boxes, i));
            Boxes.include(into, slot, Boxes.north(boxes, i), Boxes.east(boxes, i));
        }
    }

    @Override
    void summarize() {
        summary = null;
        for (int i = 0; i < size; i++) {
            summary = Summaries.with(summary, children[i].summary);
        }
    }

    @Override
    long count() {
        return count;
    }

    @Override
    long bytes() {
        return bytes;
    }

    @Override
    long memoryBytes() {
        return OBJECT_BYTES
                + 3 * ARRAY_HEADER_BYTES
                + (long) CHILD_BYTES * children.length
                + Summaries.memoryBytes(summary)
                + memoryBelow;
    }

    @Override
    Key keyOfRow(long rank) {
        int slot = 0;
        long rest = rank;
        while (rest >= children[slot].count()) {
            rest -= children[slot++].count();
        }
        return children[slot].keyOfRow(rest);
    }

    @Override
    int prefetch() {
        return Prefetch.children(this) + boxes.length + Prefetch.lines(keys, 2 * size);
    }

    int prefetchFields() {
        return (int) count + (keys == null ? 1 : 0);
    }

    @Override
    int firstFrom(Key key) {
        return Math.max(0, rank(key) - 1);
    }

    @Override
    int compareId(int slot, Probe probe) {
        return children[slot].compareId(0, probe);
    }

    private int route(Probe probe) {
        int at = find(probe);
        int slot = at >= 0 ? at : Math.max(0, ~at - 1);
        Prefetch.keep((int) Boxes.south(boxes, slot) + children[slot].prefetch());
        return slot;
    }

    private boolean overwrite(Block block, int at, NewRow row) {
        tally(block, -1);
        boolean fits = block.overwrite(at, row);
        if (fits) {
            block.gained(row);
            block.lost();
        }
        tally(block, 1);
        return fits;
    }

    private void putBesideFull(int slot, int at, Probe probe, NewRow row, boolean last, NameHash hasher) {
        Block full = (Block) children[slot];
        if (last && slot == size - 1 && at == full.size) {
            // Probably a load in key order, so this block stays full.
            add(size, blockWith(probe, row, hasher));
        } else if (full.size == 1 || (row.length() > Block.MAX_BYTES / 2 && (at == 0 || at == full.size))) {
            add(slot + Math.min(at, 1), blockWith(probe, row, hasher));
        } else {
            int from = row.length() > Block.MAX_BYTES / 2 ? at : full.size / 2;
            cutChild(slot, block -> block.cut(from));
            put(probe, row, last, hasher);
        }
    }

    private static Block blockWith(Probe probe, NewRow row, NameHash hasher) {
        Block block = new Block(hasher);
        block.insert(0, probe.cell(), row);
        return block;
    }

    private void cutChild(int slot, UnaryOperator<Node> cut) {
        tally(children[slot], -1);
        Node rest = cut.apply(children[slot]);
        adopt(slot);
        add(slot + 1, rest);
    }

    boolean mergeWithNext(int slot) {
        if (slot < 0 || slot + 1 >= size) {
            return false;
        }
        Node next = children[slot + 1];
        tally(children[slot], -1);
        tally(next, -1);
        boolean merged = children[slot].absorb(next);
        if (merged) {
            children[slot].summarize();
        }
        tally(children[slot], 1);
        tally(next, 1);
        if (merged) {
            drop(slot + 1);
            children[slot].measure(boxes, slot);
        }
        return merged;
    }

    private void drop(int slot) {
        tally(children[slot], -1);
        size--;
        copy(this, slot + 1, slot, size - slot);
        Arrays.fill(children, size, size + 1, null);
    }

    /** Moves the other branch's children from {@code from} on, into room that is already there. */
    private void takeFrom(Branch other, int from) {
        copy(other, from, size, other.size - from);
        hasBlocks = other.hasBlocks;
        for (int i = from; i < other.size; i++) {
            tally(other.children[i], 1);
            other.tally(other.children[i], -1);
        }
        size = (byte) (size + other.size - from);
        other.size = (byte) from;
    }

    /** Counts a child that is new, or was taken out of the totals and then changed. */
    private void adopt(int slot) {
        children[slot].summarize();
        tally(children[slot], 1);
        copyFirstKey(slot);
        children[slot].measure(boxes, slot);
    }

    /** As {@link #adopt}, for a child that only gained this row. */
    private void grew(int slot, Probe probe, NewRow row) {
        children[slot].gained(row);
        tally(children[slot], 1);
        renewFirstKey(slot, probe);
        Boxes.include(boxes, slot, row.lat(), row.lon());
    }

    /** For a child that gained or lost this row. */
    private void renewFirstKey(int slot, Probe probe) {
        if (probe.cell() < cell(slot) || (probe.cell() == cell(slot) && probe.hash() <= hash(slot))) {
            copyFirstKey(slot);
        }
    }

    private void copyFirstKey(int slot) {
        keys[2 * slot] = children[slot].cell(0);
        keys[2 * slot + 1] = children[slot].hash(0);
    }

    private void tally(Node child, int sign) {
        count += sign * child.count();
        bytes += sign * child.bytes();
        memoryBelow += sign * child.memoryBytes();
    }

    private void copy(Branch source, int from, int to, int slots) {
        System.arraycopy(source.children, from, children, to, slots);
        System.arraycopy(source.keys, 2 * from, keys, 2 * to, 2 * slots);
        System.arraycopy(source.boxes, Boxes.WIDTH * from, boxes, Boxes.WIDTH * to, Boxes.WIDTH * slots);
    }

    private void resize(int capacity) {
        keys = Arrays.copyOf(keys, 2 * capacity);
        children = Arrays.copyOf(children, capacity);
        boxes = Arrays.copyOf(boxes, Boxes.WIDTH * capacity);
    }
}
