package dev.meander.server.shape;

import static com.google.common.base.Preconditions.checkState;

import dev.meander.server.range.state.RangeState.Shortage;
import dev.meander.storage.Changes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All pieces of a range that is open. Each is either in its {@link PieceTable}, or on the disk alone and listed in its
 * {@link PieceDirectory}. Tombstones are always in the table. Which are where is this server's own affair, so whoever uses the table
 * first makes sure that it {@linkplain #lacking lacks} none that matter. The range's row lock guards both.
 */
public final class Pieces {
    /** Each look for pieces that may go starts from the first, so it takes at least so many bytes of them. */
    private static final long LEAST_SHED_BYTES = 1 << 20;

    final PieceTable table = new PieceTable();
    private final PieceDirectory directory = new PieceDirectory();

    /** Query threads set it without a lock. A lost update costs the table its second chance, and no more. */
    private boolean used;

    /** The number of the checkpoint that has all that the directory lists. */
    private long listedIn;

    /** That of the last piece that was stored. */
    private long storedIn;

    /** What the next entry waits for. */
    private @Nullable PieceNeed pinned;

    /** Takes a stored row for which {@link Piece#isPiece} holds. */
    public void load(byte[] value) {
        table.add(Piece.ofStored(value));
    }

    /** Likewise, but leaves it on the disk if it can. */
    public void list(byte[] value) {
        Piece piece = Piece.ofStored(value);
        if (piece.isTombstone()) {
            table.add(piece);
        } else {
            directory.add(piece.extent());
        }
    }

    /** For those that take the place of others, and were read when not all of those need have been durable. */
    void follow(Pieces earlier) {
        storedIn = Math.max(storedIn, earlier.storedIn);
        listedIn = Math.max(listedIn, storedIn);
    }

    public long memoryBytes() {
        return table.memoryBytes() + directory.memoryBytes();
    }

    /** What they take when all are in memory. */
    long bytes() {
        return table.memoryBytes() + directory.pieceBytes();
    }

    boolean isWhole() {
        return directory.isEmpty();
    }

    boolean isEmpty() {
        return table.isEmpty() && directory.isEmpty();
    }

    void forEach(Consumer<Extent> action) {
        table.all().forEach(piece -> action.accept(piece.extent()));
        forEachListed(action);
    }

    void forEachListed(Consumer<Extent> action) {
        directory.forEachOver(0, Long.MAX_VALUE, action);
    }

    /** Those of the needed pieces that are on the disk alone. */
    Set<Extent> lacking(PieceNeed need) {
        Set<Extent> lacking = new LinkedHashSet<>();
        need.nameHashes.forEach(hash -> directory.forEachOf(hash, lacking::add));
        if (need.goesByLeaves()) {
            directory.forEachOver(need.firstLeaf(), need.lastLeaf(), piece -> {
                if (need.includes(piece)) {
                    lacking.add(piece);
                }
            });
        }
        return lacking;
    }

    /** For a lookup, on any thread: whether the table has all pieces over the leaf. */
    boolean use(long leaf) {
        if (!used) {
            used = true;
        }
        if (isWhole()) {
            return true;
        }
        PieceNeed need = new PieceNeed();
        need.addLeaf(leaf);
        return lacking(need).isEmpty();
    }

    /** A copy of those of the piece's shape. */
    List<Piece> ofSameShape(Piece piece) {
        directory.forEachOf(piece.name.hash(), _ -> checkState(false, "a shape's pieces have not been read"));
        return table.of(piece.name);
    }

    /** The table, for what needs all. */
    PieceTable whole() {
        checkState(isWhole(), "some pieces have not been read");
        return table;
    }

    /** One that the checkpoint of its {@link Piece#storedIn} has. */
    void hold(Piece piece) {
        table.add(piece);
        storedIn = Math.max(storedIn, piece.storedIn);
    }

    /** One that this checkpoint has. */
    void list(Extent piece, long checkpoint) {
        directory.add(piece);
        storedIn = Math.max(storedIn, checkpoint);
        listedIn = Math.max(listedIn, checkpoint);
    }

    void store(Piece piece, Changes changes) {
        piece.store(changes);
        hold(piece);
    }

    void delete(List<Piece> pieces, Changes changes) {
        table.removeAll(pieces);
        pieces.forEach(piece -> piece.delete(changes));
        storedIn = Math.max(storedIn, changes.number());
    }

    long listedIn() {
        return listedIn;
    }

    void pin(@Nullable PieceNeed need) {
        pinned = need;
    }

    /** One that has been read. A split may have given it away meanwhile, or it was read for another shape's, of the same extent. */
    void takeBack(Piece piece, long nowNanos) {
        boolean isHeld = table.of(piece.name).stream().anyMatch(held -> !held.isTombstone() && held.from == piece.from);
        if (!isHeld && directory.remove(piece.extent())) {
            piece.loadedNanos = nowNanos;
            table.add(piece);
        }
    }

    /** Gives up the listed pieces from this leaf on. */
    List<Extent> unlistFrom(long leaf) {
        List<Extent> leaving = new ArrayList<>();
        directory.forEachOver(leaf, Long.MAX_VALUE, leaving::add);
        leaving.forEach(directory::remove);
        return leaving;
    }

    /** Leaves about so many bytes of them on the disk alone, unless lookups have used them since the last call. */
    void shed(long wantedBytes, Shortage shortage) {
        if (used && !shortage.urgent()) {
            used = false;
            return;
        }
        List<Piece> leaving = new ArrayList<>();
        long left = Math.max(wantedBytes, LEAST_SHED_BYTES);
        for (Iterator<Piece> all = table.all().iterator(); left > 0 && all.hasNext(); ) {
            Piece piece = all.next();
            if (mayShed(piece, shortage)) {
                leaving.add(piece);
                left -= piece.memoryBytes();
            }
        }
        table.removeAll(leaving);
        leaving.forEach(piece -> list(piece.extent(), piece.storedIn));
    }

    private boolean mayShed(Piece piece, Shortage shortage) {
        return !piece.isTombstone()
                && (shortage.urgent() || piece.storedIn <= shortage.durableCheckpoint())
                && !shortage.spares(piece.loadedNanos)
                && (pinned == null || !pinned.includes(piece.extent()));
    }
}
