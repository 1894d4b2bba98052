package dev.meander.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.meander.geo.Key;
import dev.meander.protocol.IdHash;
import dev.meander.protocol.IndexEntries;
import org.jspecify.annotations.Nullable;

/** The items of one layer in one range. */
final class Layer {
    /** This object, its name, its hasher and its entry in the range's map. */
    private static final int OBJECT_BYTES = 192;

    private static final Interner<String> NAMES = Interners.newWeakInterner();

    /** The same object in all ranges, which keeps it in the cache. */
    final String name;

    final int nameBytes;

    /** Tells the same id in two layers apart, in a table of {@link IdHash}es. */
    final long idHashOffset;

    /** It holds the entries of an index, and only a search that names it finds them. */
    final boolean hasEntries;

    Branch root = new Branch(1);

    final NameHash hasher;

    Layer(String name, NameHash hasher) {
        this.name = NAMES.intern(name);
        this.hasEntries = IndexEntries.isEntryLayer(name);
        this.nameBytes = utf8().length;
        this.idHashOffset = 2 * IdHash.of(utf8(), 0, nameBytes);
        this.hasher = hasher;
    }

    /** Of the name. */
    byte[] utf8() {
        return name.getBytes(UTF_8);
    }

    void put(Probe probe, NewRow row) {
        if (!root.put(probe, row, true, hasher)) {
            remove(probe);
            root.put(probe, row, true, hasher);
        }
        growIfOverfull();
    }

    /** Adds a block of rows that come after all others. */
    void append(Block block) {
        root.append(block);
        growIfOverfull();
    }

    private void growIfOverfull() {
        if (root.size > Branch.MAX_CHILDREN) {
            Branch above = above(root);
            above.cutIfOverfull(0, true);
            root = above;
        }
    }

    byte @Nullable [] remove(Probe probe) {
        byte[] row = root.remove(probe);
        shorten();
        return row;
    }

    Layer splitOff(Key from) {
        Layer rest = new Layer(name, hasher);
        rest.root = root.splitOff(from);
        rest.shorten();
        shorten();
        return rest;
    }

    /** Neither may be empty. */
    void absorb(Layer higher) {
        Branch next = higher.root;
        while (height(root) < height(next)) {
            root = above(root);
        }
        while (height(next) < height(root)) {
            next = above(next);
        }
        root = above(root);
        root.add(1, next);
        root.mergeWithNext(0);
        shorten();
    }

    private static Branch above(Branch child) {
        Branch above = new Branch(2);
        above.add(0, child);
        return above;
    }

    private static int height(Node node) {
        return node instanceof Branch branch ? 1 + height(branch.children[0]) : 0;
    }

    boolean isEmpty() {
        return root.size == 0;
    }

    long memoryBytes() {
        return OBJECT_BYTES + 3L * name.length() + root.memoryBytes();
    }

    private void shorten() {
        while (root.size == 1 && root.children[0] instanceof Branch only) {
            root = only;
        }
    }
}
